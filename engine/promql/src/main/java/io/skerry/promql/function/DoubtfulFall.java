package io.skerry.promql.function;

import io.skerry.promql.model.QueryException;
import io.skerry.series.Bucket;
import io.skerry.series.Labels;
import java.time.Instant;

/**
 * A counter's fall that is more likely a correction than a restart, and so has no one increase.
 *
 * <p>A meter that shows an estimate of 48,151 kWh and then a reading of 48,150 has used nothing
 * meanwhile. A process' counter with those values has restarted, and counted 48,150. The points
 * cannot tell which, and a bill must not guess. So only a fall to half or less counts as a restart.
 */
public final class DoubtfulFall extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long nanos;

  private DoubtfulFall(long nanos) {
    super(null, null, false, false);
    this.nanos = nanos;
  }

  /** Throws unless a value and the lower one that follows it look like a restart. */
  static void check(double before, double after, long nanos) {
    if (!isRestart(before, after)) {
      throw new DoubtfulFall(nanos);
    }
  }

  /** A rollup keeps only the sum of the values that fell, so it must look like a single restart. */
  static void check(Bucket bucket) {
    if (bucket.falls() != 0
        && !Double.isNaN(bucket.falls())
        && !(isRestart(bucket.first(), bucket.last()) && bucket.falls() <= 1.5 * bucket.first())) {
      throw new DoubtfulFall(bucket.lastNanos());
    }
  }

  private static boolean isRestart(double before, double after) {
    return after >= 0 && after <= before / 2;
  }

  public QueryException of(Labels series) {
    return QueryException.execution(
        ("%s had fallen at %s, but not to near zero, so it may have been corrected or have"
             + " restarted, and a counter reset would add its whole value: for a meter use delta(…"
             + " anchored), and for a counter that restarts leave out anchored")
            .formatted(series, Instant.EPOCH.plusNanos(nanos)));
  }
}
