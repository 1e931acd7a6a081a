package io.skerry.log.store;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes committed entries to files of their own, and indexes them once those are durable. */
final class CopyWriter {
  private static final Logger LOG = LoggerFactory.getLogger(CopyWriter.class);

  /**
   * Consecutive entries of a region, each as a varint length and its bytes.
   *
   * @param onDone told whether they were kept
   */
  record Part(RegionIndex region, long from, Slice entries, Consumer<Boolean> onDone) {}

  private final NodeContext context;
  private final Catalog catalog;
  private List<Part> fetched = new ArrayList<>();
  private boolean writingFetched;

  CopyWriter(NodeContext context, Catalog catalog) {
    this.context = context;
    this.catalog = catalog;
  }

  /** A side file holds one region, so that it goes as soon as that region flushes. */
  void keepAside(Part part) {
    write(StoredFile.Kind.SIDE, List.of(part), () -> {});
  }

  /** Parts that arrive together share a file, or a sync for each region would set the pace. */
  void keepFetched(Part part) {
    fetched.add(part);
    writeFetched();
  }

  private void writeFetched() {
    if (writingFetched || fetched.isEmpty()) {
      return;
    }
    writingFetched = true;
    List<Part> parts = fetched;
    fetched = new ArrayList<>();
    write(
        StoredFile.Kind.COPY,
        parts,
        () -> {
          writingFetched = false;
          writeFetched();
        });
  }

  private void write(StoredFile.Kind kind, List<Part> parts, Runnable then) {
    StoredFile file = catalog.describe(kind);
    context
        .loop()
        .offload(
            Loop.Pool.FLUSH,
            () -> write(file, parts),
            layout -> {
              catalog.add(file, layout.size());
              long slotStart = layout.slotStart();
              for (int i = 0; i < parts.size(); i++) {
                IndexFile.Run run = layout.header().runs().get(i);
                parts.get(i).region.add(run, file, layout.dataStart(), file, slotStart);
                file.charge(run.topic(), run.bytes());
                slotStart += run.slotBytes();
              }
              parts.forEach(part -> part.onDone.accept(true));
              then.run();
            },
            failure -> {
              LOG.warn("cannot write {}: {}", file.name(), failure.toString());
              parts.forEach(part -> part.onDone.accept(false));
              then.run();
            });
  }

  private IndexFile.Layout write(StoredFile file, List<Part> parts) throws IOException {
    Slots checksums = new Slots();
    ByteWriter slots = new ByteWriter();
    List<IndexFile.Run> runs = new ArrayList<>();
    List<Slice> body = new ArrayList<>();
    int start = 0;
    for (Part part : parts) {
      int count = 0;
      for (ByteReader in = new ByteReader(part.entries); in.hasRemaining(); count++) {
        int length = in.readVarInt();
        int offset = in.skip(length);
        int position = start + offset - part.entries.offset();
        checksums.add(slots, position, part.from + count, in.array(), offset, length);
      }
      int bytes = part.entries.length();
      runs.add(
          new IndexFile.Run(part.region.topic(), part.region.region(), part.from, count, bytes, 0));
      body.add(part.entries);
      start = Math.addExact(start, bytes);
    }
    body.addFirst(slots.slice());
    var header = new IndexFile.Header(Optional.empty(), runs);
    return IndexFile.write(context.disk(), file.name(), header, body);
  }
}
