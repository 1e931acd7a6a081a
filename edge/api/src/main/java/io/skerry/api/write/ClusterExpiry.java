package io.skerry.api.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.control.ControlLink;
import io.skerry.gateway.limits.Limit;
import io.skerry.ingest.request.Expiry;
import io.skerry.series.LabelKeys;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.FormerRollups;
import io.skerry.series.retention.Lapses;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RolledUpTimes;
import io.skerry.series.retention.RollupCutoffs;
import io.skerry.series.retention.RollupHolds;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Keeps the cluster's cutoffs and its bound on the future ready for the threads that parse writes.
 */
final class ClusterExpiry {
  /**
   * Judges a key as it will be stored.
   *
   * @param all those of retention, and of the lapses that are being deleted. The highest counts
   * @param rolledUp likewise. The last is of the rules in force
   * @param selecting all that can single a series out
   * @param maxAgeMillis of each token that has one
   * @param closedThroughMillis likewise
   * @param takenOff the label that keys lose after they are parsed, or an empty text
   */
  private record Current(
      List<Cutoffs> all,
      List<RollupCutoffs> rolledUp,
      RolledUpTimes times,
      List<Cutoffs> selecting,
      long latestCutoff,
      long ordinaryCutoff,
      long maxFutureMillis,
      Map<String, Long> maxAgeMillis,
      Map<String, Long> closedThroughMillis,
      String token,
      String takenOff)
      implements Expiry {
    @Override
    public long oldest() {
      Long millis = maxAgeMillis.get(token);
      Long closed = closedThroughMillis.get(token);
      return TimeUnit.MILLISECONDS.toNanos(
          Math.max(
              millis == null ? Long.MIN_VALUE : System.currentTimeMillis() - millis,
              closed == null ? Long.MIN_VALUE : closed + 1));
    }

    @Override
    public long horizon() {
      return maxFutureMillis == Limit.NONE
          ? Long.MAX_VALUE
          : TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis() + maxFutureMillis);
    }

    @Override
    public boolean singlesOutKey(byte[] key, int offset, int length) {
      Slice stored = stored(key, offset, length);
      for (int index = 0; index < selecting.size(); index++) {
        if (selecting.get(index).singlesOutKey(stored.array(), stored.offset(), stored.length())) {
          return true;
        }
      }
      return false;
    }

    @Override
    public boolean singlesOutMetric(String metric) {
      for (int index = 0; index < selecting.size(); index++) {
        if (selecting.get(index).singlesOutMetric(metric)) {
          return true;
        }
      }
      return false;
    }

    @Override
    public long cutoff(String metric, byte[] key, int offset, int length) {
      SeriesKey series = seriesOf(metric, key, offset, length);
      long highest = expiredBefore(series);
      for (int index = 0; index < rolledUp.size() - 1; index++) {
        highest = Math.max(highest, rolledUp.get(index).of(series));
      }
      return highest;
    }

    @Override
    public Closed closedBefore(long cutoff, String metric, byte[] key, int offset, int length) {
      if (rolledUp.size() == 1) {
        return Expiry.super.closedBefore(cutoff, metric, key, offset, length);
      }
      SeriesKey series = seriesOf(metric, key, offset, length);
      return new Closed(expiredBefore(series), times.byFormerRules(series)::contains);
    }

    private long expiredBefore(SeriesKey series) {
      long highest = rolledUp.getLast().of(series);
      for (int index = 0; index < all.size(); index++) {
        highest = Math.max(highest, all.get(index).of(series));
      }
      return highest;
    }

    private SeriesKey seriesOf(String metric, byte[] key, int offset, int length) {
      Slice stored = stored(key, offset, length);
      return new SeriesKey().set(metric, stored.array(), stored.offset(), stored.length());
    }

    private Slice stored(byte[] key, int offset, int length) {
      return takenOff.isEmpty()
          ? new Slice(key, offset, length)
          : Slice.of(LabelKeys.without(key, offset, length, takenOff.getBytes(UTF_8)));
    }
  }

  private volatile Current current;
  private volatile RollupHolds holds;

  /** Called on the loop. */
  ClusterExpiry(ControlLink link) {
    current = of(link.settings());
    holds = link.settings().get(RollupHolds.SETTING);
    link.watchSettings(
        settings -> {
          current = of(settings);
          holds = settings.get(RollupHolds.SETTING);
        });
  }

  /** For a token's write whose rows lose this label, or none if it is empty. */
  Expiry current(String takenOff, String token) {
    Current now = current;
    return new Current(
        now.all,
        now.rolledUp,
        now.times,
        now.selecting,
        now.latestCutoff,
        now.ordinaryCutoff,
        now.maxFutureMillis,
        now.maxAgeMillis,
        now.closedThroughMillis,
        token,
        takenOff);
  }

  /** The same for a restore, to which rolled-up times are open. */
  Expiry forRestore(String takenOff, String token) {
    Current now = current;
    return new Current(
        now.all,
        List.of(RollupCutoffs.NONE),
        now.times,
        now.all,
        now.latestCutoff,
        now.all.stream().mapToLong(Cutoffs::ordinaryNanos).max().orElseThrow(),
        now.maxFutureMillis,
        now.maxAgeMillis,
        now.closedThroughMillis,
        token,
        takenOff);
  }

  RollupHolds holds() {
    return holds;
  }

  RolledUpTimes rolledUp() {
    return current.times;
  }

  private static Current of(ClusterSettings settings) {
    List<Cutoffs> all = new ArrayList<>(Lapses.inForce(settings).closed());
    all.add(settings.get(Retention.SETTING).visible());
    List<RollupCutoffs> rolledUp = new ArrayList<>(settings.get(FormerRollups.SETTING).closed());
    List<Cutoffs> selecting = new ArrayList<>(all);
    rolledUp.forEach(former -> selecting.add(former.expiry()));
    rolledUp.add(new RollupCutoffs(all.getLast()));
    return new Current(
        all,
        rolledUp,
        new RolledUpTimes(settings),
        selecting,
        LongStream.concat(
                all.stream().mapToLong(Cutoffs::latestNanos),
                rolledUp.stream().mapToLong(RollupCutoffs::latestNanos))
            .max()
            .orElseThrow(),
        LongStream.concat(
                all.stream().mapToLong(Cutoffs::ordinaryNanos),
                rolledUp.stream().mapToLong(RollupCutoffs::ordinaryNanos))
            .max()
            .orElseThrow(),
        settings.get(Limit.MAX_FUTURE),
        Limit.maxAges(settings),
        Limit.closings(settings),
        "",
        "");
  }
}
