package io.skerry.api.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.control.ControlLink;
import io.skerry.gateway.limits.Limit;
import io.skerry.ingest.Expiry;
import io.skerry.series.LabelKeys;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Retention;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the cluster's cutoffs and its bound on the future ready for the threads that parse writes.
 */
final class ClusterExpiry {
  /**
   * Judges a key as it will be stored.
   *
   * @param takenOff the label that keys lose after they are parsed, or an empty text
   */
  private record Current(Cutoffs cutoffs, long maxFutureMillis, String takenOff) implements Expiry {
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
      Slice stored = stored(key, offset, length);
      return cutoffs.singlesOutKey(stored.array(), stored.offset(), stored.length());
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
      Slice stored = stored(key, offset, length);
      return cutoffs.of(
          new SeriesKey().set(metric, stored.array(), stored.offset(), stored.length()));
    }

    private Slice stored(byte[] key, int offset, int length) {
      return takenOff.isEmpty()
          ? new Slice(key, offset, length)
          : Slice.of(LabelKeys.without(key, offset, length, takenOff.getBytes(UTF_8)));
    }
  }

  private volatile Current current;

  /** Called on the loop. */
  ClusterExpiry(ControlLink link) {
    current = of(link.settings());
    link.watchSettings(settings -> current = of(settings));
  }

  /** For a write whose rows lose this label, or none if it is empty. */
  Expiry current(String takenOff) {
    Current now = current;
    return new Current(now.cutoffs, now.maxFutureMillis, takenOff);
  }

  private static Current of(ClusterSettings settings) {
    return new Current(
        settings.get(Retention.SETTING).visible(), settings.get(Limit.MAX_FUTURE), "");
  }
}
