package io.skerry.log.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.codec.StoredFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The layout of index files, and of a {@link RunFile} below format level 2: the header's length,
 * the header, each run's {@link Slots} in turn, and then any entries that the file holds itself.
 * Calls block.
 */
final class IndexFile {
  static final StoredFormat<Header> FORMAT = StoredFormat.of("skerry-log-index", 1, Header.class);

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

  private IndexFile() {}

  static Layout write(
      NodeContext context, LogSettings settings, StoredFile file, Header header, List<Slice> slots)
      throws IOException {
    long entryBytes = header.image.map(Image::unappliedBytes).orElse(0L);
    Slice encoded = FORMAT.encode(header, Math.toIntExact(entryBytes + entryBytes / 8));
    Framed.bind(encoded, file.generation);

    Slice copy = FORMAT.encode(new Header(header.image.map(Image::withoutAppends), header.runs));
    List<Slice> body =
        Trailer.afterSlots(copy, Framed.sizeOf(encoded), slots, file.generation, settings);
    long size = Framed.write(context.disk(), file.name(), encoded, body);
    return layoutOf(header, Framed.sizeOf(encoded), size);
  }

  static Layout layoutOf(Header header, long bodyStart, long size) {
    long dataStart = bodyStart + header.runs.stream().mapToLong(Run::slotBytes).sum();
    List<Layout.Placed> placed = new ArrayList<>();
    long slotStart = bodyStart;
    for (Run run : header.runs) {
      placed.add(new Layout.Placed(run, run.segment == 0 ? dataStart : 0, slotStart, null));
      slotStart += run.slotBytes();
    }
    return new Layout(header.image, placed, size);
  }
}
