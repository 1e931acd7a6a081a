package io.skerry.gateway;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.control.RegionTree;
import io.skerry.rows.NumberCache;
import io.skerry.rows.Searches;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The entries of {@link KeyNumbers}, and their memory. Writing one misses the processor's cache,
 * and now and then moves megabytes. So the loop only gathers them, and one job at a time writes
 * them, in their order. One that is late does no harm, since its stamp says whether it still holds.
 */
final class NumberCaches {
  /** Between jobs, so that a trickle of new keys wakes few threads. */
  private static final Duration REST = Duration.ofMillis(10);

  /** Entries past these are dropped, and their texts are spelled out again. */
  private static final int WAITING_MAX = 1 << 18;

  private final Loop loop;
  private final RegionTree tree;
  private final LongSupplier limitBytes;
  private final Metrics.Gauge usedBytes;

  /** A key's home is its partition, and a schema's its region. */
  private final NumberCache keys;

  private final NumberCache schemas;
  private NumberCache.Puts newKeys = new NumberCache.Puts();
  private NumberCache.Puts newSchemas = new NumberCache.Puts();
  private boolean busy;

  // As of the last job.
  private RegionTree jobsTree;
  private long jobsLimitBytes;
  private long heapBytes;

  NumberCaches(
      NodeContext context,
      RegionTree tree,
      NumberCache.Currency inRegion,
      LongSupplier limitBytes) {
    loop = context.loop();
    this.tree = tree;
    this.limitBytes = limitBytes;
    usedBytes =
        context.metrics().gauge("skerry_gateway_number_bytes", "Memory of the keys' numbers");
    jobsTree = tree.snapshot();
    keys =
        new NumberCache(
            (partition, entry) -> inRegion.isCurrent(jobsTree.regionOf(partition), entry));
    schemas = new NumberCache(inRegion);
  }

  NumberCache keys() {
    return keys;
  }

  /** For any thread. */
  void find(Searches ofKeys, Searches ofSchemas) {
    keys.warm(ofKeys);
    schemas.warm(ofSchemas);
    keys.find(ofKeys);
    schemas.find(ofSchemas);
  }

  /** It is written some time after the next {@link #update}. */
  void add(boolean ofSchema, long low, long high, int home, long entry) {
    if (newKeys.count() + newSchemas.count() < WAITING_MAX) {
      (ofSchema ? newSchemas : newKeys).add(low, high, home, entry);
    }
  }

  /** Sees to it that new entries are written, and as many dropped as the limit calls for. */
  void update() {
    if (busy) {
      return;
    }
    long limit = limitBytes.getAsLong();
    boolean mayBeOver = limit < jobsLimitBytes && heapBytes > limit / 2;
    if (newKeys.count() + newSchemas.count() == 0 && !mayBeOver) {
      return;
    }
    busy = true;
    jobsTree = tree.snapshot();
    jobsLimitBytes = limit;
    NumberCache.Puts ofKeys = newKeys;
    NumberCache.Puts ofSchemas = newSchemas;
    newKeys = new NumberCache.Puts();
    newSchemas = new NumberCache.Puts();
    loop.offload(
        Loop.Pool.FLUSH,
        () -> write(ofKeys, ofSchemas, limit),
        this::onWritten,
        bug -> {
          throw new IllegalStateException("the keys' numbers could not be written", bug);
        });
  }

  /** On the job's thread. Returns the memory that is then used. */
  private long write(NumberCache.Puts ofKeys, NumberCache.Puts ofSchemas, long limit) {
    schemas.fitInto(Math.min(limit / 2, Math.max(limit / 8, limit - keys.heapBytes())));
    schemas.putAll(ofSchemas);
    keys.fitInto(limit - Math.max(limit / 8, schemas.heapBytes()));
    keys.putAll(ofKeys);
    return keys.heapBytes() + schemas.heapBytes();
  }

  private void onWritten(long bytes) {
    heapBytes = bytes;
    usedBytes.set((double) bytes);
    loop.about(
        REST,
        () -> {
          busy = false;
          update();
        });
  }
}
