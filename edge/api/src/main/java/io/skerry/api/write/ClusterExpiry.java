package io.skerry.api.write;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.control.ControlLink;
import io.skerry.gateway.limits.Limit;
import io.skerry.ingest.Expiry;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Retention;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the cluster's cutoffs and its bound on the future ready for the threads that parse writes.
 */
final class ClusterExpiry {
  private record Current(Cutoffs cutoffs, long maxFutureMillis) implements Expiry {
    @Override
    public long horizon() {
      return maxFutureMillis == Limit.NONE
          ? Long.MAX_VALUE
          : TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis() + maxFutureMillis);
    }

    @Override
    public long latestCutoff() {
      return cutoffs.latestNanos();
    }

    @Override
    public boolean singlesOutKey(byte[] key, int offset, int length) {
      return cutoffs.singlesOutKey(key, offset, length);
    }

    @Override
    public boolean singlesOutMetric(String metric) {
      return cutoffs.singlesOutMetric(metric);
    }

    @Override
    public long ordinaryCutoff() {
      return cutoffs.ordinaryNanos();
    }

    @Override
    public long cutoff(String metric, byte[] key, int offset, int length) {
      return cutoffs.of(new SeriesKey().set(metric, key, offset, length));
    }
  }

  private volatile Expiry current = Expiry.NONE;

  /** Called on the loop. */
  ClusterExpiry(ControlLink link) {
    update(link.settings());
    link.watchSettings(this::update);
  }

  Expiry current() {
    return current;
  }

  private void update(ClusterSettings settings) {
    current =
        new Current(settings.get(Retention.SETTING).visible(), settings.get(Limit.MAX_FUTURE));
  }
}
