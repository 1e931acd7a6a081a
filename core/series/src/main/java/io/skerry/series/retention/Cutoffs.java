package io.skerry.series.retention;

import io.skerry.base.codec.Codec;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/** For each series, the time before which its points have expired. Immutable and thread-safe. */
public final class Cutoffs {
  /** The cutoff of a series that is kept for good. */
  public static final long NEVER = Long.MIN_VALUE;

  public static final Cutoffs NONE = new Cutoffs(List.of(Policy.KEEP_ALL), 0);

  private static final long NANOS_PER_MILLI = 1_000_000;

  private record CompiledRule(Selection series, long nanos) {}

  /**
   * One policy at one time.
   *
   * @param rules earliest cutoff first, so the first match counts
   */
  private record CompiledPolicy(long defaultNanos, List<CompiledRule> rules) {
    long of(SeriesKey key) {
      for (int index = 0; index < rules.size(); index++) {
        if (rules.get(index).series.matches(key)) {
          return rules.get(index).nanos;
        }
      }
      return defaultNanos;
    }
  }

  private final List<Policy> policies;
  private final List<CompiledPolicy> compiled;
  private final long clockMillis;
  private final long earliestNanos;
  private final long latestNanos;
  private final long fingerprint;

  /** A point has expired only if it has under every one of the policies. */
  public Cutoffs(List<Policy> policies, long clockMillis) {
    this.policies = List.copyOf(policies);
    this.clockMillis = clockMillis;
    compiled = policies.stream().map(this::compile).toList();
    CRC32C checksum = new CRC32C();
    policies.forEach(policy -> checksum.update(Codec.of(Policy.class).encode(policy)));
    fingerprint = checksum.getValue();
    earliestNanos = all().min().orElseThrow();
    latestNanos = nanosFor(policies.stream().mapToLong(Policy::shortestMillis).max().orElseThrow());
  }

  private CompiledPolicy compile(Policy policy) {
    return new CompiledPolicy(
        nanosFor(policy.periodMillis()),
        policy.rules().stream()
            .map(rule -> new CompiledRule(rule.selector().compile(), nanosFor(rule.periodMillis())))
            .sorted(Comparator.comparingLong(CompiledRule::nanos))
            .toList());
  }

  /** The cutoff that goes with a period. */
  public long nanosFor(long periodMillis) {
    return nanosFor(periodMillis, clockMillis);
  }

  private static long nanosFor(long periodMillis, long clockMillis) {
    return periodMillis == Policy.FOREVER || clockMillis - periodMillis <= NEVER / NANOS_PER_MILLI
        ? NEVER
        : Math.min(clockMillis - periodMillis, Long.MAX_VALUE / NANOS_PER_MILLI) * NANOS_PER_MILLI;
  }

  public long of(SeriesKey key) {
    long cutoff = latestNanos;
    for (int index = 0; index < compiled.size() && cutoff > earliestNanos; index++) {
      cutoff = Math.min(cutoff, compiled.get(index).of(key));
    }
    return cutoff;
  }

  /** Earlier points have expired, whatever their series. */
  public long earliestNanos() {
    return earliestNanos;
  }

  /** No point at or after this time has expired. */
  public long latestNanos() {
    return latestNanos;
  }

  /**
   * Every value that {@link #of} can give, and perhaps more, in an order that time leaves alone.
   */
  public LongStream all() {
    return allAt(clockMillis);
  }

  /** What {@link #all} would be at another time. */
  public LongStream allAt(long millis) {
    return policies.stream().flatMapToLong(Policy::periods).map(period -> nanosFor(period, millis));
  }

  /** The policies, under all of which an expired point has expired. */
  public List<Policy> policies() {
    return policies;
  }

  public long clockMillis() {
    return clockMillis;
  }

  /** Tells these policies from others, in any process. */
  public long fingerprint() {
    return fingerprint;
  }
}
