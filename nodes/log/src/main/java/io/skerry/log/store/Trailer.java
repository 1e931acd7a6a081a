package io.skerry.log.store;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.DiskFile;
import io.skerry.base.format.Since;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Ends an {@link IndexFile} or a {@link RunFile}, and repeats what its entries are found by. So
 * damage to that loses no entry, even on a topic's last disk. The slots' copy lies just before it,
 * and its own length after it.
 *
 * @param header an image in it is {@link Image#withoutAppends}
 * @param bodyStart where the first header ends
 */
@Since(5)
record Trailer(
    Slice header, long bodyStart, long slotBytes, int slotsChecksum, long slotsCopyStart) {
  private static final StoredFormat<Trailer> FORMAT =
      StoredFormat.of("skerry-log-trailer", 1, Trailer.class);

  private static final int SECTOR_BYTES = 4 << 10;
  private static final int READ_BYTES = 256 << 10;

  /** The body of a file of runs, with its trailer. */
  static List<Slice> afterRuns(Slice header, List<Slice> body, long generation) {
    List<Slice> parts = new ArrayList<>(body);
    parts.add(new Trailer(header, Framed.sizeOf(header), 0, 0, 0).encode(generation));
    return parts;
  }

  /** The body of an index file, with its trailer. A gap keeps the copies in different sectors. */
  static List<Slice> afterSlots(
      Slice header, long bodyStart, List<Slice> slots, long generation, LogSettings settings) {
    CRC32C crc = new CRC32C();
    slots.forEach(part -> crc.update(part.array(), part.offset(), part.length()));
    long bytes = slots.stream().mapToLong(Slice::length).sum();
    int gap = Math.floorMod(-(bodyStart + bytes), Math.min(SECTOR_BYTES, settings.chunkBytes()));
    Trailer trailer =
        new Trailer(header, bodyStart, bytes, (int) crc.getValue(), bodyStart + bytes + gap);
    List<Slice> parts = new ArrayList<>(slots);
    parts.add(Slice.of(new byte[gap]));
    parts.addAll(slots);
    parts.add(trailer.encode(generation));
    return parts;
  }

  private Slice encode(long generation) {
    Slice encoded = FORMAT.encode(this);
    Framed.bind(encoded, generation);
    ByteWriter out = new ByteWriter(encoded.length() + Integer.BYTES);
    out.write(encoded);
    out.writeInt(encoded.length());
    return out.slice();
  }

  /** Blocks. Empty if the file has none, or it is damaged. */
  static Optional<Trailer> read(DiskFile file, long generation) throws IOException {
    return Framed.readAtEnd(file, FORMAT, generation).map(FORMAT::decode);
  }

  /** Blocks. Where the body is to be read: at the slots' copy if only that is sound. */
  long soundBodyStart(DiskFile file) throws IOException {
    return slotsAreSound(file, bodyStart) || !slotsAreSound(file, slotsCopyStart)
        ? bodyStart
        : slotsCopyStart;
  }

  private boolean slotsAreSound(DiskFile file, long start) throws IOException {
    CRC32C crc = new CRC32C();
    byte[] buffer = new byte[(int) Math.min(READ_BYTES, slotBytes)];
    for (long done = 0; done < slotBytes; done += buffer.length) {
      int length = (int) Math.min(buffer.length, slotBytes - done);
      file.read(start + done, buffer, 0, length);
      crc.update(buffer, 0, length);
    }
    return (int) crc.getValue() == slotsChecksum;
  }
}
