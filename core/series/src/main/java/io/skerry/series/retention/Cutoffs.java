package io.skerry.series.retention;

import io.skerry.base.NameKeptApart;
import io.skerry.base.codec.Codec;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Lapses.MaskedRule;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** For each series, the time before which its points have expired. Immutable and thread-safe. */
public final class Cutoffs {
  /** The cutoff of a series that is kept for good. */
  public static final long NEVER = Long.MIN_VALUE;

  public static final Cutoffs NONE = new Cutoffs(List.of(Policy.KEEP_ALL), 0);

  private static final long NANOS_PER_MILLI = 1_000_000;

  /** About 5 MB for each label that rules test with many regular expressions. */
  private static final int VALUES_REMEMBERED_MAX = 1 << 16;

  /** One policy at one time. */
  private record CompiledPolicy(
      long defaultNanos,
      SelectorIndex rules,
      List<Long> ruleNanos,
      MaskedRules masked,
      List<Long> maskedNanos) {
    long of(SeriesKey key) {
      int[] matching = rules.matching(key);
      int[] matchingMasked = masked.matching(key);
      long cutoff = matching.length + matchingMasked.length == 0 ? defaultNanos : Long.MAX_VALUE;
      for (int rule : matching) {
        cutoff = Math.min(cutoff, ruleNanos.get(rule));
      }
      for (int rule : matchingMasked) {
        cutoff = Math.min(cutoff, maskedNanos.get(rule));
      }
      return cutoff;
    }
  }

  private final List<Policy> policies;
  private final List<MaskedRule> masked;
  private final long clockMillis;
  private final long earliestNanos;
  private final long latestNanos;
  private final long ordinaryNanos;
  private final long fingerprint;
  private final long bucketMillis;

  /** Made by the first thread that needs it, since a deciding loop makes the rest. */
  private volatile @Nullable List<CompiledPolicy> compiled;

  /** A point has expired only if it has under every one of the policies. */
  public Cutoffs(List<Policy> policies, long clockMillis) {
    this(policies, List.of(), clockMillis);
  }

  /** Those of a lapse, whose policies may have masked rules besides. */
  Cutoffs(List<Policy> policies, List<MaskedRule> masked, long clockMillis) {
    this(policies, masked, clockMillis, 0);
  }

  private Cutoffs(
      List<Policy> policies, List<MaskedRule> masked, long clockMillis, long bucketMillis) {
    this.bucketMillis = bucketMillis;
    this.policies = List.copyOf(policies);
    this.masked = masked;
    this.clockMillis = clockMillis;
    ordinaryNanos = nanosFor(policies.stream().mapToLong(Policy::periodMillis).max().orElseThrow());
    CRC32C checksum = new CRC32C();
    policies.forEach(policy -> checksum.update(Codec.of(Policy.class).encode(policy)));
    fingerprint = checksum.getValue();
    earliestNanos = all().min().orElseThrow();
    latestNanos =
        nanosFor(
            IntStream.range(0, policies.size())
                .mapToLong(this::shortestMillis)
                .max()
                .orElseThrow());
  }

  /** The same, for files that may have rollups. See {@link RolledUpTimes#coarsestMillis}. */
  public Cutoffs amongBucketsOf(long coarsestMillis) {
    return new Cutoffs(policies, masked, clockMillis, coarsestMillis);
  }

  /** The start of any bucket that a time may lie in, or else that time. */
  public long fromBucket(long nanos) {
    return bucketMillis == 0 ? nanos : Rollup.bucketStart(nanos, bucketMillis);
  }

  /** Likewise its end. */
  public long throughBucket(long nanos) {
    return bucketMillis == 0 ? nanos : Rollup.bucketEnd(nanos, bucketMillis);
  }

  private long shortestMillis(int policy) {
    return maskedOf(policy).stream()
        .mapToLong(MaskedRule::periodMillis)
        .reduce(policies.get(policy).shortestMillis(), Math::min);
  }

  private List<MaskedRule> maskedOf(int policy) {
    return masked.stream().filter(rule -> rule.policy() == policy).toList();
  }

  private List<CompiledPolicy> compiled() {
    List<CompiledPolicy> known = compiled;
    if (known == null) {
      known =
          IntStream.range(0, policies.size())
              .mapToObj(at -> compile(policies.get(at), maskedOf(at)))
              .toList();
      compiled = known;
    }
    return known;
  }

  private CompiledPolicy compile(Policy policy, List<MaskedRule> besides) {
    List<Policy.Rule> clear = new ArrayList<>();
    List<MaskedRule> itsMasked = new ArrayList<>(besides);
    for (Policy.Rule rule : policy.rules()) {
      MaskedRules.of(rule).ifPresentOrElse(itsMasked::add, () -> clear.add(rule));
    }
    return new CompiledPolicy(
        nanosFor(policy.periodMillis()),
        new SelectorIndex(
            clear.stream().map(Policy.Rule::selector).toList(), VALUES_REMEMBERED_MAX),
        clear.stream().map(rule -> nanosFor(rule.periodMillis())).toList(),
        new MaskedRules(itsMasked),
        itsMasked.stream().map(rule -> nanosFor(rule.periodMillis())).toList());
  }

  /** The cutoff that goes with a period. */
  public long nanosFor(long periodMillis) {
    return nanosFor(periodMillis, clockMillis);
  }

  static long nanosFor(long periodMillis, long clockMillis) {
    return periodMillis == Policy.FOREVER || clockMillis - periodMillis <= NEVER / NANOS_PER_MILLI
        ? NEVER
        : Math.min(clockMillis - periodMillis, Long.MAX_VALUE / NANOS_PER_MILLI) * NANOS_PER_MILLI;
  }

  /**
   * A second spelling is kept for as long as its gateway, which knew only its name as sent, said.
   */
  public long of(SeriesKey key) {
    if (latestNanos == earliestNanos) {
      return latestNanos;
    }
    String sent = NameKeptApart.asSent(key.metric());
    return sent.equals(key.metric())
        ? byName(key)
        : Math.min(
            byName(key),
            byName(new SeriesKey().set(sent, key.bytes(), key.offset(), key.length())));
  }

  private long byName(SeriesKey key) {
    long cutoff = latestNanos;
    List<CompiledPolicy> all = compiled();
    for (int index = 0; index < all.size() && cutoff > earliestNanos; index++) {
      cutoff = Math.min(cutoff, all.get(index).of(key));
    }
    return cutoff;
  }

  /** The times before which nothing finer than a {@linkplain Rollup resolution} is kept. */
  public Cutoffs finerThan(long resolutionMillis) {
    return new Cutoffs(
        policies.stream().map(policy -> policy.finerThan(resolutionMillis)).toList(),
        masked,
        clockMillis);
  }

  /** The cutoff of a series that no rule matches. */
  public long ordinaryNanos() {
    return ordinaryNanos;
  }

  /** See {@link SelectorIndex#singlesOutKey}. */
  public boolean singlesOutKey(byte[] key, int offset, int length) {
    List<CompiledPolicy> all = compiled();
    for (int index = 0; index < all.size(); index++) {
      CompiledPolicy policy = all.get(index);
      if (policy.rules.singlesOutKey(key, offset, length)
          || policy.masked.singlesOutKey(key, offset, length)) {
        return true;
      }
    }
    return false;
  }

  public boolean singlesOutMetric(String metric) {
    String sent = NameKeptApart.asSent(metric);
    return singlesOutName(metric) || (!sent.equals(metric) && singlesOutName(sent));
  }

  private boolean singlesOutName(String metric) {
    List<CompiledPolicy> all = compiled();
    for (int index = 0; index < all.size(); index++) {
      if (all.get(index).rules.singlesOutMetric(metric)) {
        return true;
      }
    }
    return false;
  }

  boolean namesMetrics() {
    return compiled().stream()
        .anyMatch(policy -> policy.rules.namesMetrics() || policy.masked.namesMetrics());
  }

  int stepsPerKey() {
    return compiled().stream()
        .mapToInt(policy -> policy.rules.stepsPerKey() + policy.masked.stepsPerKey())
        .sum();
  }

  /** Earlier points have expired, whatever their series, and so have their buckets. */
  public long earliestNanos() {
    return fromBucket(earliestNanos);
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
    return LongStream.concat(
            policies.stream().flatMapToLong(Policy::periods),
            masked.stream().mapToLong(MaskedRule::periodMillis))
        .map(period -> nanosFor(period, millis));
  }

  /** The policies, under all of which an expired point has expired. */
  public List<Policy> policies() {
    return policies;
  }

  public long clockMillis() {
    return clockMillis;
  }

  /** Whether these are the same cutoffs as some others, or what time has made of them. */
  public boolean followFrom(Cutoffs earlier) {
    return policies.equals(earlier.policies)
        && masked.equals(earlier.masked)
        && clockMillis >= earlier.clockMillis;
  }

  /** Whether there can be a series that these policies keep for longer than the others do. */
  boolean mayKeepLongerThan(Cutoffs others) {
    return policies.stream()
        .filter(own -> !others.policies.contains(own))
        .anyMatch(own -> others.policies.stream().allMatch(other -> other.shortens(own)));
  }

  /** Whether all the policies differ from another in their default periods at most. */
  boolean haveRulesOf(Policy other) {
    return masked.isEmpty()
        && policies.stream().allMatch(each -> each.rules().equals(other.rules()));
  }

  /** Tells these policies from others, in any process. */
  public long fingerprint() {
    return fingerprint;
  }
}
