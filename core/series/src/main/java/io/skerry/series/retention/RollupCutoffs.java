package io.skerry.series.retention;

import io.skerry.series.Matcher;
import io.skerry.series.SeriesKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * For each series and resolution, the time before which no rule wants anything finer, so that its
 * points may be rolled up. Immutable and thread-safe.
 */
public final class RollupCutoffs {
  public static final RollupCutoffs NONE = new RollupCutoffs(Cutoffs.NONE);

  /** Rolling up rewrites a month's files, so it waits for up to this fraction of a point's age. */
  private static final int STEPS_PER_AGE = 8;

  private static final long STEP_MILLIS_MAX = Duration.ofDays(45).toMillis();

  /**
   * One resolution.
   *
   * @param finer when all that is finer expires
   */
  public record Level(long resolutionMillis, Cutoffs finer) {}

  private final Cutoffs expiry;
  private final List<Level> levels;
  private final long latestNanos;
  private final Map<Selector, List<Matcher>> compiled = new ConcurrentHashMap<>();

  public RollupCutoffs(Cutoffs expiry) {
    this.expiry = expiry;
    levels =
        Policy.resolutionsOf(expiry.policies())
            .mapToObj(resolution -> new Level(resolution, expiry.finerThan(resolution)))
            .toList();
    latestNanos = levels.stream().mapToLong(this::latestNanos).reduce(Cutoffs.NEVER, Math::max);
  }

  private long latestNanos(Level level) {
    Stream<Policy.Rule> rules = expiry.policies().stream().flatMap(Policy::rulesAndDefault);
    return Math.min(level.finer.latestNanos(), latestUnder(rules, level));
  }

  private long latestUnder(Stream<Policy.Rule> rules, Level level) {
    return rules
        .flatMap(rule -> rule.rollups().stream())
        .filter(rollup -> rollup.resolutionMillis() == level.resolutionMillis)
        .mapToLong(rollup -> expiry.nanosFor(rollup.afterMillis()))
        .reduce(Cutoffs.NEVER, Math::max);
  }

  /** When points go altogether. */
  public Cutoffs expiry() {
    return expiry;
  }

  /** Finest first. */
  public List<Level> levels() {
    return levels;
  }

  /** Nothing is rolled up at or after this time. */
  public long latestNanos() {
    return latestNanos;
  }

  /** {@link Cutoffs#NEVER} if the series' points expire before they get to the level. */
  public long of(SeriesKey key, Level level) {
    return unlessExpired(level.finer.of(key), expiry.of(key));
  }

  /** The time before which a series' points may be rolled up to any resolution. */
  public long of(SeriesKey key) {
    return levels.isEmpty() ? Cutoffs.NEVER : of(key, levels.getFirst());
  }

  /** The same for a series that no rule matches. */
  public long ordinaryNanos() {
    return levels.isEmpty()
        ? Cutoffs.NEVER
        : unlessExpired(levels.getFirst().finer.ordinaryNanos(), expiry.ordinaryNanos());
  }

  private static long unlessExpired(long nanos, long expiredBeforeNanos) {
    return nanos > expiredBeforeNanos ? nanos : Cutoffs.NEVER;
  }

  /** The time before which compaction does roll a series up. It is the start of a bucket. */
  public long dueNanos(SeriesKey key, Level level) {
    return inSteps(of(key, level), level, expiry.clockMillis());
  }

  /** Every value that {@link #dueNanos} has at a time, and more, in an order that is fixed. */
  public long[] allDueAt(long clockMillis) {
    LongStream.Builder all = LongStream.builder();
    for (Level level : levels) {
      long latest = latestNanos(level);
      level.finer.policies().stream()
          .flatMapToLong(Policy::periods)
          .filter(period -> expiry.nanosFor(period) <= latest)
          .map(period -> inSteps(Cutoffs.nanosFor(period, clockMillis), level, clockMillis))
          .forEach(all);
    }
    return all.build().toArray();
  }

  private static long inSteps(long nanos, Level level, long clockMillis) {
    long ageMillis = clockMillis - Duration.ofNanos(nanos).toMillis();
    long buckets = Math.min(ageMillis / STEPS_PER_AGE, STEP_MILLIS_MAX) / level.resolutionMillis;
    return Rollup.bucketStart(nanos, Math.max(1, buckets) * level.resolutionMillis);
  }

  /** No series that a query's matchers select is rolled up to the level at or after this time. */
  public long latestFor(List<Matcher> asked, Level level) {
    List<Matcher> known = asked.stream().filter(StoredNames::holdsAsSent).toList();
    long anyRule = Cutoffs.NEVER;
    long everyPolicy = Long.MAX_VALUE;
    for (Policy policy : expiry.policies()) {
      List<Policy.Rule> sure =
          policy.rules().stream().filter(rule -> selectsAll(rule, known)).toList();
      List<Policy.Rule> possible =
          (sure.isEmpty() ? policy.rulesAndDefault() : policy.rules().stream())
              .filter(rule -> StoredNames.ofRead(asked).mayBeGovernedBy(matchersOf(rule)))
              .toList();
      long periodMillis =
          sure.isEmpty()
              ? finerMillis(possible, level).min().orElseThrow()
              : finerMillis(sure, level).max().orElseThrow();
      anyRule = Math.max(anyRule, latestUnder(possible.stream(), level));
      everyPolicy = Math.min(everyPolicy, expiry.nanosFor(periodMillis));
    }
    return Math.min(anyRule, everyPolicy);
  }

  private static LongStream finerMillis(List<Policy.Rule> rules, Level level) {
    return rules.stream().mapToLong(rule -> rule.finerMillis(level.resolutionMillis));
  }

  private List<Matcher> matchersOf(Policy.Rule rule) {
    return compiled.computeIfAbsent(rule.selector(), selector -> selector.compile().matchers());
  }

  private boolean selectsAll(Policy.Rule rule, List<Matcher> asked) {
    return matchersOf(rule).stream()
        .allMatch(needed -> asked.stream().anyMatch(given -> implies(given, needed)));
  }

  private static boolean implies(Matcher given, Matcher needed) {
    List<String> values = given.name().equals(needed.name()) ? given.requiredValues() : null;
    return given.equals(needed) || (values != null && values.stream().allMatch(needed::matches));
  }

  /** Adds the times at which a series may have rollups. */
  TimeRanges addRolledUp(TimeRanges times, SeriesKey key) {
    long endNanos = of(key);
    return endNanos == Cutoffs.NEVER
        ? times
        : times.with(expiry.fromBucket(expiry.of(key)), endNanos - 1);
  }

  /** Whether these tell of all that others let be rolled up: its times and its resolutions. */
  boolean cover(RollupCutoffs others) {
    if (others.latestNanos <= expiry.earliestNanos() || expiry.followFrom(others.expiry)) {
      return true;
    }
    List<Policy.Rule> rolling =
        others.expiry.policies().stream()
            .flatMap(Policy::rulesAndDefault)
            .filter(rule -> !rule.rollups().isEmpty())
            .toList();
    return expiry.clockMillis() >= others.expiry.clockMillis()
        && others.levels.stream()
            .noneMatch(
                level ->
                    narrowed(expiry.finerThan(level.resolutionMillis), rolling)
                        .mayKeepLongerThan(narrowed(level.finer, rolling)))
        && rolling.stream().allMatch(this::haveResolutionsOf);
  }

  /**
   * Cutoffs that are the same for the series of some rules, but go by this clock, and have no rule
   * that is only for other series.
   */
  private Cutoffs narrowed(Cutoffs finer, List<Policy.Rule> rules) {
    long laterMillis = expiry.clockMillis() - finer.clockMillis();
    LongUnaryOperator held = period -> Math.min(period, Policy.FOREVER - laterMillis) + laterMillis;
    List<Policy> policies = new ArrayList<>();
    for (Policy policy : finer.policies()) {
      policies.add(
          new Policy(
              held.applyAsLong(policy.periodMillis()),
              policy.rules().stream()
                  .filter(rule -> rules.stream().anyMatch(other -> mayOverlap(rule, other)))
                  .map(
                      rule ->
                          new Policy.Rule(rule.selector(), held.applyAsLong(rule.periodMillis())))
                  .toList()));
    }
    return new Cutoffs(policies, expiry.clockMillis());
  }

  /** Whether both may govern one series. */
  private boolean mayOverlap(Policy.Rule one, Policy.Rule other) {
    return StoredNames.ofRule(matchersOf(other)).mayBeGovernedBy(matchersOf(one));
  }

  /**
   * A former rule's buckets last until a rewrite makes them coarser, of which the settings do not
   * hear. But if no rollups follow them, they have expired.
   */
  private boolean haveResolutionsOf(Policy.Rule former) {
    List<Long> following =
        expiry.policies().stream()
            .flatMap(policy -> rulesAfter(former, policy))
            .flatMap(rule -> rule.rollups().stream())
            .map(Rollup::resolutionMillis)
            .toList();
    return following.isEmpty()
        || former.rollups().stream().allMatch(each -> following.contains(each.resolutionMillis()));
  }

  /** Those of a policy that may govern a former rule's series. */
  private Stream<Policy.Rule> rulesAfter(Policy.Rule former, Policy policy) {
    return (policy.periodOf(former.selector()).isPresent()
            ? policy.rules().stream()
            : policy.rulesAndDefault())
        .filter(rule -> mayOverlap(rule, former));
  }
}
