package io.skerry.query.node;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.promql.model.QueryMemory;
import io.skerry.query.ReadSettings;

/**
 * What the scans of one node share.
 *
 * @param helpers the workers that long scans may have beyond one each. Each holds memory, so there
 *     are no more than could run at once
 * @param exportHelpers the same for exports, which keep theirs while clients read
 */
record ScanServices(
    Loop loop,
    RegionSource regions,
    ReadSettings settings,
    QueryMemory memory,
    SliceScheduler scheduler,
    LongScans longScans,
    Prefetcher prefetcher,
    Allowance helpers,
    Allowance exportHelpers) {
  static ScanServices of(NodeContext context, RegionSource regions, ReadSettings settings) {
    var memory = new QueryMemory(settings.memoryBytes());
    Metrics.Gauge queued =
        context.metrics().gauge("skerry_storage_scans_queued", "Long scans that wait to begin");
    return new ScanServices(
        context.loop(),
        regions,
        settings,
        memory,
        new SliceScheduler(settings.parallelism()),
        new LongScans(settings.parallelism() + settings.spareLongScans(), memory, queued),
        new Prefetcher(context.loop()),
        new Allowance(settings.parallelism() - 1),
        new Allowance(settings.parallelism() - 1));
  }
}
