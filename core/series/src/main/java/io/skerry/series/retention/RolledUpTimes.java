package io.skerry.series.retention;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Tells, from the settings alone, where a read may meet rollups. Immutable and thread-safe. */
public final class RolledUpTimes {

  /** Points before a time may be rolled up to a resolution. */
  public record Reach(long resolutionMillis, long untilNanos) {}

  private final List<RollupCutoffs> all = new ArrayList<>();
  private final List<Policy> policies = new ArrayList<>();
  private final long earliestNanos;
  private final long latestNanos;

  public RolledUpTimes(ClusterSettings settings) {
    this(settings, false);
  }

  /** The same for what is stored, which includes buckets that are hidden in their grace. */
  public static RolledUpTimes withHidden(ClusterSettings settings) {
    return new RolledUpTimes(settings, true);
  }

  private RolledUpTimes(ClusterSettings settings, boolean withHidden) {
    Cutoffs purgeable = settings.get(Retention.SETTING).purgeable();
    Cutoffs visible = settings.get(Retention.SETTING).visible();
    all.add(new RollupCutoffs(visible));
    policies.addAll(purgeable.policies());
    for (FormerRollups.Former former : settings.get(FormerRollups.SETTING).list()) {
      policies.addAll(former.policies());
    }
    long coarsestMillis = coarsestMillis();
    for (RollupCutoffs former : settings.get(FormerRollups.SETTING).closed()) {
      all.add(new RollupCutoffs(former.expiry().amongBucketsOf(coarsestMillis)));
    }
    for (Policy policy : withHidden ? purgeable.policies() : List.<Policy>of()) {
      all.add(new RollupCutoffs(new Cutoffs(List.of(policy), visible.clockMillis())));
    }
    earliestNanos =
        (withHidden ? purgeable : visible).amongBucketsOf(coarsestMillis).earliestNanos();
    latestNanos = all.stream().mapToLong(RollupCutoffs::latestNanos).max().orElseThrow();
  }

  /** Nothing is rolled up at or after this time. */
  public long latestNanos() {
    return latestNanos;
  }

  /** The end of any bucket that a time may lie in, or else that time. */
  public long throughBucket(long nanos) {
    return all.stream()
        .filter(cutoffs -> nanos < cutoffs.latestNanos())
        .mapToLong(
            cutoffs -> Rollup.bucketEnd(nanos, cutoffs.levels().getLast().resolutionMillis()))
        .reduce(nanos, Math::max);
  }

  /** The times at which former rules may have left a series rollups. They take no writes. */
  public TimeRanges byFormerRules(SeriesKey key) {
    TimeRanges times = TimeRanges.NONE;
    for (RollupCutoffs former : all.subList(1, all.size())) {
      times = former.addRolledUp(times, key);
    }
    return times;
  }

  /** The coarsest that a series may have at a time, or zero. */
  public long resolutionAt(SeriesKey key, long nanos) {
    return all.stream()
        .flatMap(
            cutoffs -> cutoffs.levels().stream().filter(level -> nanos < cutoffs.of(key, level)))
        .mapToLong(RollupCutoffs.Level::resolutionMillis)
        .max()
        .orElse(0);
  }

  /** The times that may be rolled up in a series, by the present rules or by former ones. */
  public TimeRanges timesOf(SeriesKey key) {
    return all.getFirst().addRolledUp(byFormerRules(key), key);
  }

  private boolean mayBeRolledUp(SeriesKey key, long nanos) {
    return nanos < all.getFirst().of(key) || byFormerRules(key).contains(nanos);
  }

  /** Whether a series may have a bucket of a resolution at a time. */
  public boolean mayHaveBucket(SeriesKey key, long resolutionMillis, long nanos) {
    return mayBeRolledUp(key, nanos)
        && resolutionMillis <= resolutionAt(key, nanos)
        && LongStream.of(resolutions()).anyMatch(each -> each == resolutionMillis);
  }

  /** For a reader of stored points. */
  public String warningForPoints() {
    return "points before %s may be rolled up, and a rollup then shows as its last point"
        .formatted(Instant.EPOCH.plusNanos(latestNanos));
  }

  /** Those that a selection's series and times may meet, finest first. */
  public List<Reach> within(Selection read) {
    long fromNanos = Math.max(read.minNanos(), earliestNanos);
    if (fromNanos >= latestNanos || fromNanos > read.maxNanos()) {
      return List.of();
    }
    Map<Long, Long> untilByResolution = new TreeMap<>();
    for (RollupCutoffs cutoffs : all) {
      for (RollupCutoffs.Level level : cutoffs.levels()) {
        untilByResolution.merge(
            level.resolutionMillis(), cutoffs.latestFor(read.matchers(), level), Math::max);
      }
    }
    return untilByResolution.entrySet().stream()
        .filter(each -> each.getValue() > fromNanos)
        .map(each -> new Reach(each.getKey(), each.getValue()))
        .toList();
  }

  /** Lists the values that a label has among a selection's stored series. */
  public interface StoredValues {
    Collection<String> of(String label) throws IOException;
  }

  /** The labels for which a selection has a pattern, and a former rule only digests. */
  public List<String> labelsInDoubt(Selection read) {
    return read.matchers().stream()
        .filter(matcher -> matcher.requiredValues() == null)
        .map(Matcher::name)
        .distinct()
        .filter(this::isMasked)
        .toList();
  }

  private boolean isMasked(String label) {
    return policies.stream()
        .flatMap(policy -> policy.rules().stream())
        .flatMap(rule -> rule.selector().masked().stream())
        .flatMap(masked -> masked.selector().conditions().stream())
        .anyMatch(masked -> masked.condition().label().equals(label));
  }

  /** Whether a selection may meet rollups, going by the stored values of its labels in doubt. */
  public boolean mayBeMetBy(Selection read, StoredValues stored) throws IOException {
    List<Matcher> listed = new ArrayList<>();
    for (String label : labelsInDoubt(read)) {
      List<String> values = new ArrayList<>(stored.of(label));
      if (read.matchers().stream()
          .allMatch(each -> !each.name().equals(label) || each.matchesEmpty())) {
        values.add("");
      }
      if (values.isEmpty()) {
        return false;
      }
      listed.add(Matcher.anyOf(label, values));
    }
    return !within(read.and(listed)).isEmpty();
  }

  /** Every resolution that a rule has, or that files may have, ascending. */
  public long[] resolutions() {
    return Policy.resolutionsOf(policies).toArray();
  }

  /** The shortest resolution whose buckets cut none that files may have, or zero. */
  public long coarsestMillis() {
    return LongStream.of(resolutions())
        .reduce(
            (one, other) ->
                one
                    / BigInteger.valueOf(one).gcd(BigInteger.valueOf(other)).longValueExact()
                    * other)
        .orElse(0);
  }

  /** Whether a bucket of any resolution lies within one bucket of each coarser one. */
  public boolean resolutionsNest() {
    long[] each = resolutions();
    return IntStream.range(1, each.length).allMatch(at -> each[at] % each[at - 1] == 0);
  }
}
