package io.skerry.log.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes committed entries to files of their own, and indexes them once those are durable. */
final class CopyWriter {
  private static final Logger LOG = LoggerFactory.getLogger(CopyWriter.class);

  /** Longer than the gaps between one replica's pages. */
  private static final long FETCH_GAP_NANOS = 500_000_000;

  /**
   * Consecutive entries of a region, each as a varint length and its bytes.
   *
   * @param onDone told whether they were kept
   */
  record Part(RegionIndex region, long from, Slice entries, Consumer<Boolean> onDone) {}

  private final NodeContext context;
  private final LogSettings settings;
  private final Catalog catalog;
  private List<Part> fetched = new ArrayList<>();
  private long fetchedBytes;
  private boolean writingFetched;
  private long fetchEndsNanos;

  CopyWriter(NodeContext context, LogSettings settings, Catalog catalog) {
    this.settings = settings;
    this.context = context;
    this.catalog = catalog;
    fetchEndsNanos = context.loop().nowNanos();
  }

  /** Whether entries from peers have been arriving just now. */
  boolean fetching() {
    return context.loop().nowNanos() - fetchEndsNanos < 0;
  }

  /** How much has been fetched and is not yet written. */
  long fetchedBytes() {
    return fetchedBytes;
  }

  /** A side file holds one region, so that it goes as soon as that region flushes. */
  void keepAside(Part part) {
    write(StoredFile.Kind.SIDE, List.of(part), () -> {});
  }

  /** Parts that arrive together share a file, or a sync for each region would set the pace. */
  void keepFetched(Part part) {
    fetchEndsNanos = context.loop().nowNanos() + FETCH_GAP_NANOS;
    fetched.add(part);
    fetchedBytes += part.entries.length();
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
          parts.forEach(part -> fetchedBytes -= part.entries.length());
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
              for (int i = 0; i < parts.size(); i++) {
                Layout.Placed placed = layout.runs().get(i);
                parts.get(i).region.add(placed, file, file);
                file.charge(placed.run().topic(), placed.bytes());
              }
              parts.forEach(part -> part.onDone.accept(true));
              then.run();
            },
            failure -> {
              LOG.warn("cannot write {}: {}", file.name(), failure.toString());
              // It may exist all the same, and is then deleted as garbage.
              catalog.add(file, 0);
              parts.forEach(part -> part.onDone.accept(false));
              then.run();
            });
  }

  private Layout write(StoredFile file, List<Part> parts) throws IOException {
    List<RunFile.Content> contents = new ArrayList<>();
    for (Part part : parts) {
      List<Block> blocks = Block.cut(part.entries, settings.chunkBytes());
      contents.add(
          new RunFile.Content(part.region.topic(), part.region.region(), part.from, blocks));
    }
    return RunFile.write(context, settings, file, contents);
  }
}
