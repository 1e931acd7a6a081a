package io.skerry.log.store;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.Disk;
import io.skerry.base.env.DiskFile;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * The layout of index files, side files and copies: the header's length, the header, each run's
 * {@link Slots} in turn, and then any entries that the file holds itself. Calls block.
 */
final class IndexFile {
  static final String UNFINISHED = ".tmp";

  private static final StoredFormat<Header> FORMAT =
      StoredFormat.of("skerry-log-index", 1, Header.class);
  private static final int WRITE_BYTES = 256 << 10;

  record Header(Optional<Image> image, List<Run> runs) {}

  /**
   * An {@link Extent} at rest.
   *
   * @param segment the generation of the segment that holds the entries; 0 for this file
   */
  record Run(int topic, int region, long first, int count, long bytes, long segment) {
    static Run of(Extent extent) {
      return new Run(
          extent.region.topic(),
          extent.region.region(),
          extent.first,
          extent.count,
          extent.bytes,
          extent.data.generation);
    }

    long slotBytes() {
      return (long) count * Slots.BYTES;
    }
  }

  record Layout(Header header, long slotStart, long size) {
    long dataStart() {
      return slotStart + header.runs.stream().mapToLong(Run::slotBytes).sum();
    }
  }

  private IndexFile() {}

  /** Writes a file that is, after any crash, whole or absent. */
  static Layout write(Disk disk, String name, Header header, List<Slice> body) throws IOException {
    ByteWriter out = Framed.of(FORMAT.encode(header));
    long slotStart = out.size();
    long size = 0;
    try (DiskFile file = disk.open(name + UNFINISHED)) {
      for (Slice part : body) {
        if (out.size() >= WRITE_BYTES) {
          size += drain(out, file, size);
        }
        out.write(part);
      }
      size += drain(out, file, size);
      file.sync();
    } catch (IOException e) {
      disk.delete(name + UNFINISHED);
      throw e;
    }
    disk.rename(name + UNFINISHED, name);
    disk.syncDirectory();
    return new Layout(header, slotStart, size);
  }

  private static int drain(ByteWriter out, DiskFile file, long position) throws IOException {
    int length = out.size();
    file.write(position, out.array(), 0, length);
    out.reset();
    return length;
  }

  /** Reads a header, unless it is damaged. */
  static Optional<Layout> read(Disk disk, String name) throws IOException {
    try (DiskFile file = disk.open(name)) {
      long size = file.size();
      return Framed.read(file)
          .map(
              header ->
                  new Layout(FORMAT.decode(header), (long) Integer.BYTES + header.length, size));
    }
  }
}
