package io.skerry.log.store;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.format.Since;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A file of runs, each the consecutive entries of one region: a regrouped segment, a side file or a
 * copy from a peer. It is a header with the runs' {@link Chunks}, and then their entries as a page
 * holds them. Last comes a checksum for each entry, which is read only if its chunk is damaged.
 * Those that 0.5.0 wrote lack the checksums, and those of earlier releases are {@link IndexFile}s.
 */
final class RunFile {
  static final StoredFormat<Header> FORMAT = StoredFormat.of("skerry-log-runs", 1, Header.class);

  @Since(2)
  record Header(List<Run> runs) {}

  record Run(int topic, int region, long first, int[] chunks) {}

  /** A run that is to be written. */
  record Content(int topic, int region, long first, List<Block> blocks) {}

  private RunFile() {}

  /** Blocks. The layout has one run for each content, in order. */
  static Layout write(
      NodeContext context, LogSettings settings, StoredFile file, List<Content> contents)
      throws IOException {
    List<Slice> body = new ArrayList<>();
    int entries = 0;
    for (Content content : contents) {
      for (Block block : content.blocks) {
        body.add(block.bytes());
        entries += block.count();
      }
    }
    ByteWriter checksums = new ByteWriter(Integer.BYTES * entries);
    List<Run> runs = new ArrayList<>();
    for (Content content : contents) {
      int[] chunks = Chunks.of(content.first, content.blocks, settings.chunkBytes());
      runs.add(new Run(content.topic, content.region, content.first, chunks));
      addChecksums(content, checksums);
    }
    body.add(checksums.slice());
    Header header = new Header(runs);
    Slice encoded = FORMAT.encode(header);
    List<Slice> parts = Trailer.afterRuns(encoded, body, file.generation);
    if (file.reuses != null && context.disk().list().contains(file.reuses)) {
      context.disk().rename(file.reuses, file.name() + Framed.UNFINISHED);
      // Or a power loss could bring back the old name with the new bytes.
      context.disk().syncDirectory();
    }
    long size = Framed.write(context.disk(), file.name(), encoded, parts);
    return layoutOf(header, Framed.sizeOf(encoded), size);
  }

  static Layout layoutOf(Header header, long bodyStart, long size) {
    List<Layout.Placed> placed = new ArrayList<>();
    long position = bodyStart;
    long checksums =
        bodyStart + header.runs.stream().mapToLong(run -> Chunks.bytes(run.chunks)).sum();
    for (Run run : header.runs) {
      int count = Chunks.entries(run.chunks);
      long bytes = Chunks.bytes(run.chunks);
      var whole = new IndexFile.Run(run.topic, run.region, run.first, count, bytes, 0);
      placed.add(new Layout.Placed(whole, position, checksums, run.chunks));
      checksums += (long) Integer.BYTES * count;
      position += bytes;
    }
    return new Layout(Optional.empty(), placed, size);
  }

  private static void addChecksums(Content content, ByteWriter out) {
    Slots checksums = new Slots();
    long sequence = content.first;
    for (Block block : content.blocks) {
      for (ByteReader in = new ByteReader(block.bytes()); in.hasRemaining(); sequence++) {
        int length = in.readVarInt();
        out.writeInt(checksums.checksum(sequence, in.array(), in.skip(length), length));
      }
    }
  }
}
