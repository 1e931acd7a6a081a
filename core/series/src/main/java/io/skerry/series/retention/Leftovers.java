package io.skerry.series.retention;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * The points past retention and its grace that compaction has not yet dropped. They may be any part
 * of what was written, so they must go before a change lets files keep that time again.
 */
public final class Leftovers {
  private Leftovers() {}

  /**
   * The deletes that a change needs, which take only what the old retention lets compaction drop.
   * Empty if the rules are too tangled for deletes to say that.
   */
  public static Optional<List<Deletion>> between(Retention old, Retention next) {
    Cutoffs dropped = old.purgeable();
    List<Policy> kept = next.purgeable().policies();
    if (kept.equals(dropped.policies())) {
      return Optional.of(List.of());
    }
    List<Deletion> deletions = new ArrayList<>();
    try {
      for (long period :
          dropped.policies().stream().flatMapToLong(Policy::periods).distinct().toArray()) {
        long cutoff = dropped.nanosFor(period);
        SeriesSet series =
            cutoff == Cutoffs.NEVER ? SeriesSet.NONE : outliving(period, dropped.policies(), kept);
        if (!series.selectors().isEmpty()) {
          deletions.add(new Deletion(series.selectors(), Long.MIN_VALUE, cutoff - 1));
        }
      }
    } catch (SeriesSet.TooComplex _) {
      return Optional.empty();
    }
    return Optional.of(List.copyOf(deletions))
        .filter(
            all -> all.stream().mapToLong(Deletion::characters).sum() <= Deletion.CHARACTERS_MAX);
  }

  /** The series that no old policy keeps for longer than a period, and some new one does. */
  private static SeriesSet outliving(long period, List<Policy> old, List<Policy> next) {
    SeriesSet found = SeriesSet.NONE;
    for (Policy policy : next.stream().filter(each -> !old.contains(each)).toList()) {
      SeriesSet series = keptLonger(period, policy);
      for (Policy earlier : old) {
        series = keptAtMost(series, period, earlier);
      }
      found = found.or(series);
    }
    return found;
  }

  private static SeriesSet keptLonger(long period, Policy policy) {
    SeriesSet ruled = SeriesSet.all().matchingAny(rules(policy, each -> each > period));
    return policy.periodMillis() > period
        ? ruled.or(SeriesSet.all().matchingNone(rules(policy, each -> each <= period)))
        : ruled;
  }

  private static SeriesSet keptAtMost(SeriesSet among, long period, Policy policy) {
    SeriesSet rest = among.matchingNone(rules(policy, each -> each > period));
    return policy.periodMillis() > period
        ? rest.matchingAny(rules(policy, each -> each <= period))
        : rest;
  }

  private static List<Selector> rules(Policy policy, LongPredicate period) {
    return policy.rules().stream()
        .filter(rule -> period.test(rule.periodMillis()))
        .map(Policy.Rule::selector)
        .toList();
  }
}
