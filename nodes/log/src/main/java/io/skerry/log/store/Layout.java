package io.skerry.log.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.DiskFile;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the header of an {@link IndexFile} or a {@link RunFile} says. */
record Layout(Optional<Image> image, List<Placed> runs, long size) {
  static final List<StoredFormat<?>> FORMATS = List.of(IndexFile.FORMAT, RunFile.FORMAT);

  /**
   * A run, and where it lies.
   *
   * @param dataStart where its first chunk is, or what its slots' positions count from
   * @param slotStart where its slots are, or if it has chunks, its entries' own checksums
   * @param chunks null if it has slots
   */
  record Placed(IndexFile.Run run, long dataStart, long slotStart, int @Nullable [] chunks) {
    /** What it takes of the file that describes it. */
    long bytes() {
      return (chunks == null ? run.slotBytes() : 0) + (run.segment() == 0 ? run.bytes() : 0);
    }
  }

  /** Reads a header, unless it is damaged and no {@link Trailer} makes up for that. Blocks. */
  static Optional<Layout> read(DiskRead.Opener disk, StoredFile stored, Runnable onMadeUpFor)
      throws IOException {
    try (DiskFile file = disk.open(stored.name())) {
      long size = file.size();
      Optional<Slice> header = Framed.read(file, FORMATS, stored.generation).map(Slice::of);
      Trailer trailer = Trailer.read(file, stored.generation).orElse(null);
      if (trailer == null) {
        return header.map(only -> decode(only, Framed.sizeOf(only), size));
      }
      long bodyStart = trailer.soundBodyStart(file);
      if (header.isEmpty() || bodyStart != trailer.bodyStart()) {
        onMadeUpFor.run();
      }
      return Optional.of(decode(header.orElse(trailer.header()), bodyStart, size));
    }
  }

  private static Layout decode(Slice header, long bodyStart, long size) {
    return RunFile.FORMAT.isNamedBy(header)
        ? RunFile.layoutOf(RunFile.FORMAT.decode(header), bodyStart, size)
        : IndexFile.layoutOf(IndexFile.FORMAT.decode(header), bodyStart, size);
  }
}
