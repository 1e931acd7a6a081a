package io.skerry.storage.files;

import io.skerry.base.env.Loop;
import io.skerry.lsm.Compaction;
import io.skerry.lsm.Erasures;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Ownership;
import io.skerry.series.retention.Cutoffs;
import io.skerry.storage.data.FrozenEntries;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.services.LocalFile;
import io.skerry.storage.services.Services;
import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges a region's spilled files while they wait, one merge at a time on a node. Reads then open
 * few files after a long outage, and a region whose every upload is slow needs fewer of them.
 *
 * <p>It merges neighbours of which none has over half of the bytes, so a point is rewritten only
 * when its file doubles. With eight to a merge, 500 flushes of 100 KB leave about twenty files. It
 * drops no point: deletes and retention reach a file only once a manifest lists it.
 */
final class SpillMerger {
  private static final Logger LOG = LoggerFactory.getLogger(SpillMerger.class);

  /** Inputs of up to this share of a merge's heap nearly always make a single file. */
  private static final int HEAP_DIVISOR = 8;

  private final Services services;
  private boolean running;

  SpillMerger(Services services) {
    this.services = services;
  }

  /** Returns whether it has begun a merge, at whose end it runs {@code onEnd}. */
  boolean start(RegionData region, Runnable onEnd) {
    int width = services.settings().lsm().mergeFiles();
    if (running || region.buffers().frozen().size() < width) {
      return false;
    }
    List<FrozenEntries> flushed =
        region.buffers().frozen().stream().filter(entries -> entries.file() != null).toList();
    List<LocalFile> files = region.buffers().files();
    for (int first = 0, end = width; end <= files.size(); first++, end++) {
      if (flushed.get(first).ranked() == flushed.get(end - 1).ranked()
          && pays(files.subList(first, end))) {
        int stored = region.manifest().files().size();
        merge(
            region,
            files.subList(first, end),
            region.shown().files().subList(stored + first, stored + end),
            onEnd);
        return true;
      }
    }
    return false;
  }

  private boolean pays(List<LocalFile> inputs) {
    if (!inputs.stream().allMatch(LocalFile::mayBeMerged)) {
      return false;
    }
    LongSummaryStatistics sizes =
        inputs.stream().mapToLong(file -> file.info().bytes()).summaryStatistics();
    return 2 * sizes.getMax() <= sizes.getSum()
        && sizes.getSum() <= services.settings().lsm().mergeHeapBytes() / HEAP_DIVISOR
        && services.spiller().hasRoomFor(sizes.getSum())
        && inputs.getFirst().info().lapsesBefore() == inputs.getLast().info().lapsesBefore();
  }

  private void merge(
      RegionData region, List<LocalFile> inputs, List<FileInfo> placed, Runnable onEnd) {
    Compaction plan =
        new Compaction(placed, Long.MIN_VALUE, Compaction.Coding.QUICK)
            .erasing(new Erasures(Cutoffs.NONE, region.shown().tombstones(), Ownership.WHOLE));
    String name = services.spiller().nextName(plan.lapsesBefore());
    LocalFile.Source source =
        inputs.stream().map(LocalFile::source).reduce(LocalFile.Source::and).orElseThrow();
    running = true;
    inputs.forEach(LocalFile::beginMerge);
    Runnable end =
        () -> {
          running = false;
          inputs.forEach(LocalFile::endMerge);
          onEnd.run();
        };
    services
        .loop()
        .offload(
            Loop.Pool.FLUSH,
            () -> mergeToDisk(plan, name),
            merged -> {
              end.run();
              services.metrics().spillMerges.increment();
              region.onMerged(inputs, services.spiller().add(merged, source));
            },
            failure -> {
              end.run();
              LOG.debug(
                  "region {}: cannot merge spilled files: {}",
                  region.manifest().region(),
                  failure.toString());
            });
  }

  /** Blocks. */
  private FileInfo mergeToDisk(Compaction plan, String name) throws IOException {
    FileInfo merged =
        services
            .files()
            .mergeLocally(plan, name)
            .orElseThrow(() -> new IOException("they do not make one file"));
    try {
      return services.spiller().spill(merged);
    } catch (IOException failure) {
      services.files().removeLocal(name);
      throw failure;
    }
  }
}
