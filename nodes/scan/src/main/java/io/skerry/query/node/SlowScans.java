package io.skerry.query.node;

import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.query.protocol.ReadClient;
import io.skerry.query.protocol.ReadCost;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the phases of scans that took a second or more. Under overload that is all of them, so it
 * writes one line a second at most. It leaves out the task, whose labels a purge could not reach.
 */
final class SlowScans {
  private static final Logger LOG = LoggerFactory.getLogger(SlowScans.class);
  private static final long SECOND_NANOS = 1_000_000_000;

  private final Loop loop;
  private final Metrics.Counter count;
  private long loggedNanos;

  SlowScans(Loop loop, Metrics metrics) {
    this.loop = loop;
    count = metrics.counter("skerry_storage_slow_scans_total", "Scans that took 1 s or more");
    loggedNanos = loop.nowNanos() - SECOND_NANOS;
  }

  void onEnded(ReadClient client, ScanPhases phases, ReadCost cost) {
    if (phases.ownNanos() < SECOND_NANOS) {
      return;
    }
    count.increment();
    if (loop.nowNanos() - loggedNanos >= SECOND_NANOS) {
      loggedNanos = loop.nowNanos();
      LOG.info(
          "Slow scan: {} ms ({}) for rank {} of token '{}'; {} regions, {} points, {} of {} steps"
              + " cached",
          phases.ownNanos() / 1_000_000,
          phases,
          client.rank(),
          client.token(),
          cost.regions(),
          cost.points(),
          cost.cachedSteps(),
          cost.cachedSteps() + cost.computedSteps());
    }
  }
}
