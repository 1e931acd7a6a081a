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
import io.skerry.series.retention.Lapses;
import io.skerry.series.retention.Retention;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the cluster's cutoffs and its bound on the future ready for the threads that parse writes.
 */
final class ClusterExpiry {
  /**
   * Judges a key as it will be stored.
   *
   * @param all those of retention, and of the lapses that are being deleted. The highest counts
   * @param takenOff the label that keys lose after they are parsed, or an empty text
   */
  private record Current(
      List<Cutoffs> all,
      long latestCutoff,
      long ordinaryCutoff,
      long maxFutureMillis,
      String takenOff)
      implements Expiry {
    @Override
    public long horizon() {
      return maxFutureMillis == Limit.NONE
          ? Long.MAX_VALUE
          : TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis() + maxFutureMillis);
    }

    @Override
    public boolean singlesOutKey(byte[] key, int offset, int length) {
      Slice stored = stored(key, offset, length);
      for (int index = 0; index < all.size(); index++) {
        if (all.get(index).singlesOutKey(stored.array(), stored.offset(), stored.length())) {
          return true;
        }
      }
      return false;
    }

    @Override
    public boolean singlesOutMetric(String metric) {
      for (int index = 0; index < all.size(); index++) {
        if (all.get(index).singlesOutMetric(metric)) {
          return true;
        }
      }
      return false;
    }

    @Override
    public long cutoff(String metric, byte[] key, int offset, int length) {
      Slice stored = stored(key, offset, length);
      SeriesKey series =
          new SeriesKey().set(metric, stored.array(), stored.offset(), stored.length());
      long highest = Cutoffs.NEVER;
      for (int index = 0; index < all.size(); index++) {
        highest = Math.max(highest, all.get(index).of(series));
      }
      return highest;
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
    return new Current(
        now.all, now.latestCutoff, now.ordinaryCutoff, now.maxFutureMillis, takenOff);
  }

  private static Current of(ClusterSettings settings) {
    List<Cutoffs> all = new ArrayList<>(Lapses.inForce(settings).closed());
    all.add(settings.get(Retention.SETTING).visible());
    return new Current(
        all,
        all.stream().mapToLong(Cutoffs::latestNanos).max().orElseThrow(),
        all.stream().mapToLong(Cutoffs::ordinaryNanos).max().orElseThrow(),
        settings.get(Limit.MAX_FUTURE),
        "");
  }
}
