package io.skerry.storage;

import io.skerry.base.env.Loop;
import io.skerry.lsm.Compaction;
import io.skerry.lsm.CompactionPlanner;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Merge;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drops expired files and merges small ones, for a few regions at a time, in turn. */
final class Compactor {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
  private static final int SLOTS = 2;
  private static final int MERGES_PUT_OFF = 4;
  private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(2);

  private final Services services;
  private final SequencedMap<Integer, Checkpointer> queue = new LinkedHashMap<>();
  private int running;

  Compactor(Services services) {
    this.services = services;
  }

  /** Has the region's files looked at, since they have changed or time has passed. */
  void offer(Checkpointer region) {
    if (!region.closed() && !region.data().manifest().files().isEmpty()) {
      queue.put(region.region(), region);
      fillSlots();
    }
  }

  /**
   * Starts what it can. While flushes lag, the store's bandwidth is left to them, unless a region
   * has so many files that its reads suffer.
   */
  void fillSlots() {
    boolean flushesLag = services.memory().used() > services.memory().slowLevel();
    int manyFiles = MERGES_PUT_OFF * services.settings().lsm().mergeFiles();
    for (int left = queue.size(); left > 0 && running < SLOTS && !queue.isEmpty(); left--) {
      Checkpointer region = queue.pollFirstEntry().getValue();
      if (flushesLag && !region.closed() && region.data().manifest().files().size() < manyFiles) {
        queue.put(region.region(), region);
      } else if (region.beginRewrite()) {
        rewrite(region);
      }
    }
  }

  private void rewrite(Checkpointer region) {
    List<FileInfo> files = region.data().manifest().files();
    long retainFromNanos = services.removals().purgeable().earliestNanos();
    List<FileInfo> expired = CompactionPlanner.expired(files, retainFromNanos);
    if (!expired.isEmpty()) {
      logExpiry(region, expired, retainFromNanos);
      region.finishRewrite(
          current -> current.stream().filter(file -> !expired.contains(file)).toList(), List.of());
      return;
    }
    CompactionPlanner.plan(
            files, retainFromNanos, services.removals().adjust(services.settings().lsm()))
        .ifPresentOrElse(compaction -> start(region, compaction), region::cancelRewrite);
  }

  private static void logExpiry(Checkpointer region, List<FileInfo> files, long cutoffNanos) {
    List<String> names =
        files.stream()
            .filter(file -> file.spans().stream().anyMatch(span -> span.minNanos() < cutoffNanos))
            .map(FileInfo::name)
            .toList();
    if (!names.isEmpty()) {
      LOG.info(
          "region {}: retention drops the points before {} from {}",
          region.region(),
          Instant.EPOCH.plusNanos(cutoffNanos),
          names);
    }
  }

  private void start(Checkpointer region, Compaction compaction) {
    running++;
    logExpiry(region, compaction.inputs(), compaction.retainFromNanos());
    writeNext(region, compaction, services.files().merge(compaction));
  }

  /** Each output is a job of its own, so flushes get the pool in between and a move ends it. */
  private void writeNext(Checkpointer region, Compaction compaction, Merge merge) {
    String key = region.reserveFile();
    Loop loop = services.loop();
    loop.offload(
        Loop.Pool.BACKGROUND,
        () -> merge.writeNext(key),
        output -> {
          output.ifPresentOrElse(
              file -> services.metrics().compactedBytes.add(file.bytes()),
              () -> region.abandon(key));
          if (region.closed()) {
            abandon(region, merge);
            freeSlot();
          } else if (merge.isDone()) {
            services.metrics().compactions.increment();
            List<FileInfo> outputs = merge.outputs();
            region.finishRewrite(current -> compaction.applyTo(current, outputs), outputs);
            freeSlot();
          } else {
            writeNext(region, compaction, merge);
          }
        },
        failure -> {
          services.metrics().storeFailures.increment();
          LOG.warn("region {}: cannot compact to {}: {}", region.region(), key, failure.toString());
          region.abandon(key);
          abandon(region, merge);
          loop.after(
              REST_AFTER_FAILURE,
              () -> {
                // Its next checkpoint offers it again, so a damaged file does not hog a slot.
                region.cancelRewrite();
                freeSlot();
              });
        });
  }

  private static void abandon(Checkpointer region, Merge merge) {
    merge.outputs().forEach(file -> region.abandon(file.name()));
  }

  private void freeSlot() {
    running--;
    fillSlots();
  }
}
