package io.skerry.query.node;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.promql.model.QueryMemory;
import io.skerry.query.ReadSettings;
import io.skerry.query.cache.ResultCache;
import io.skerry.query.protocol.QueueDelay;

/**
 * What the scans of one node share.
 *
 * @param delay how long slices outside the long lane wait for a thread, and then for the loop
 * @param timerDelay how late the loop runs a timer while scans are open
 * @param shortScans those that are more than a glance, and promise to stay short
 * @param trials those that promise to be long, but have yet to prove it
 * @param helpers the workers that long scans may have beyond one each. Each holds memory, so there
 *     are no more than could run at once. The last {@code parallelism} are for idle cores
 * @param exportHelpers the same for exports, which keep theirs while clients read
 */
record ScanServices(
    Loop loop,
    RegionSource regions,
    ReadSettings settings,
    QueryMemory memory,
    SliceScheduler scheduler,
    QueueDelay delay,
    QueueDelay timerDelay,
    ScanQueue shortScans,
    ScanQueue trials,
    ScanQueue longScans,
    Prefetcher prefetcher,
    Allowance helpers,
    Allowance exportHelpers,
    IdleCores idleCores,
    ResultCache results,
    IdenticalScans identical,
    SlowScans slow,
    WideScanMeter wideScans) {
  static ScanServices of(
      NodeContext context, RegionSource regions, ResultCache results, ReadSettings settings) {
    var memory = new QueryMemory(settings.memoryBytes());
    int places = settings.parallelism() + settings.spareLongScans();
    return new ScanServices(
        context.loop(),
        regions,
        settings,
        memory,
        new SliceScheduler(settings.parallelism()),
        new QueueDelay(),
        new QueueDelay(),
        new ScanQueue(places, () -> true, queued(context, "short")),
        new ScanQueue(1, () -> true, queued(context, "trial")),
        new ScanQueue(
            places, () -> memory.usedBytes() < memory.queryBytesMax(), queued(context, "long")),
        new Prefetcher(context.loop(), regions::isRecovering),
        new Allowance(2 * settings.parallelism() - 1),
        new Allowance(settings.parallelism() - 1),
        new IdleCores(context.loop()),
        results,
        new IdenticalScans(context.metrics()),
        new SlowScans(context.loop(), context.metrics()),
        new WideScanMeter(context.loop(), settings.parallelism()));
  }

  /** What the node tells gateways of its delay. */
  long delayMicros() {
    return Math.max(delay.micros(), timerDelay.micros());
  }

  private static Metrics.Gauge queued(NodeContext context, String size) {
    return context
        .metrics()
        .gauge("skerry_storage_scans_queued", "Scans that wait to begin", "size", size);
  }
}
