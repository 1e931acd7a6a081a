package io.skerry.api.admin;

import io.skerry.base.NameKeptApart;
import io.skerry.query.protocol.ReadTask;
import io.skerry.series.Condition;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.Selector;
import io.skerry.series.retention.TimeRanges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Some of the points that a change of retention hides or rolls up. A series is governed by the
 * longest rule that it matches, and there is one drop for each pair of rules that can govern a
 * series before and after. So every point that goes is in exactly one drop, and no other point is
 * in any.
 *
 * @param match what its series match. It is empty for those that match no rule
 * @param except they match none of these, which would govern them instead
 * @param fromNanos inclusive
 * @param beforeNanos exclusive
 * @param resolutionMillis what they are rolled up to, or {@link #FOR_GOOD}
 */
record RetentionDrop(
    Selector match,
    List<Selector> except,
    long fromNanos,
    long beforeNanos,
    long resolutionMillis,
    boolean ofSecondSpellings) {
  /** Coarser than any resolution. */
  static final long FOR_GOOD = Long.MAX_VALUE;

  private static final Selector SECOND_SPELLINGS =
      new Selector(
          List.of(
              new Condition(
                  Matcher.Type.REGEX, Labels.METRIC_NAME, ".+" + NameKeptApart.SEPARATOR + ".+")));

  /** All but those {@linkplain #withSecondSpellings of second spellings}. */
  static List<RetentionDrop> between(Retention before, Retention after) {
    return resolutionsOf(after)
        .boxed()
        .flatMap(each -> between(before, after, each).stream())
        .toList();
  }

  private static LongStream resolutionsOf(Retention retention) {
    return LongStream.concat(
        Policy.resolutionsOf(List.of(retention.policy())), LongStream.of(FOR_GOOD));
  }

  private static List<RetentionDrop> between(Retention before, Retention after, long resolution) {
    List<Policy.Rule> oldRules = byPrecedence(before.policy(), resolution);
    List<Policy.Rule> newRules = byPrecedence(after.policy(), resolution);
    long[] oldCutoffs = cutoffs(before, oldRules);
    long[] newCutoffs = cutoffs(after, newRules);
    List<RetentionDrop> drops = new ArrayList<>();
    for (int old = 0; old < oldRules.size(); old++) {
      for (int next = 0; next < newRules.size(); next++) {
        if (newCutoffs[next] <= oldCutoffs[old]) {
          continue;
        }
        Selector match = both(oldRules.get(old).selector(), newRules.get(next).selector());
        List<Selector> ahead =
            Stream.concat(oldRules.stream().limit(old), newRules.stream().limit(next))
                .map(Policy.Rule::selector)
                .distinct()
                .toList();
        if (ahead.stream().noneMatch(rule -> match.conditions().containsAll(rule.conditions()))
            && canMatch(match)
            && (resolution == FOR_GOOD
                || mayRollUp(after.policy(), newRules.get(next), ahead, resolution))) {
          List<Selector> except =
              ahead.stream().filter(rule -> canMatch(both(match, rule))).toList();
          drops.add(
              new RetentionDrop(
                  match, except, oldCutoffs[old], newCutoffs[next], resolution, false));
        }
      }
    }
    return drops;
  }

  /** Whether a rule with this resolution can match a series that another rule governs. */
  private static boolean mayRollUp(
      Policy policy, Policy.Rule governing, List<Selector> unmatched, long resolution) {
    boolean byDefault = governing.selector().equals(Selector.EVERYTHING);
    return (byDefault ? Stream.of(policy.byDefault()) : policy.rules().stream())
        .filter(
            rule -> rule.rollups().stream().anyMatch(each -> each.resolutionMillis() == resolution))
        .anyMatch(
            rule ->
                !unmatched.contains(rule.selector())
                    && canMatch(both(governing.selector(), rule.selector())));
  }

  /**
   * Adds drops for the series of {@linkplain NameKeptApart second spellings}. Those go by the rules
   * of two names, so no pair of rules describes them.
   */
  static List<RetentionDrop> withSecondSpellings(Retention before, Retention after) {
    List<RetentionDrop> all = new ArrayList<>(between(before, after));
    for (long resolution : resolutionsOf(after).toArray()) {
      long from = before.visible().finerThan(resolution).earliestNanos();
      long to = after.visible().finerThan(resolution).latestNanos();
      if (from < to) {
        all.add(new RetentionDrop(SECOND_SPELLINGS, List.of(), from, to, resolution, true));
      }
    }
    return all;
  }

  /** Its points, and more. */
  ReadTask.Filter filter() {
    return new ReadTask.Filter(
        match.conditions(), fromNanos, beforeNanos - 1, Selection.Need.ALL_POINTS);
  }

  /** Gives the times that are its own, of a series that passes the {@link #filter}. */
  Function<SeriesKey, TimeRanges> takes(Retention before, Retention after) {
    List<Selection> others = except.stream().map(Selector::compile).toList();
    Cutoffs old = before.visible().finerThan(resolutionMillis);
    Cutoffs next = after.visible().finerThan(resolutionMillis);
    Cutoffs further =
        resolutionMillis == FOR_GOOD
            ? Cutoffs.NONE
            : after.visible().finerThan(resolutionMillis + 1);
    return key -> {
      boolean secondSpelling = !NameKeptApart.asSent(key.metric()).equals(key.metric());
      long from = Math.max(old.of(key), further.of(key));
      long to = next.of(key);
      return from < to
              && secondSpelling == ofSecondSpellings
              && others.stream().noneMatch(other -> other.matches(key))
          ? TimeRanges.NONE.with(from, to - 1)
          : TimeRanges.NONE;
    };
  }

  /** The first that a series matches governs it. The default period comes last. */
  private static List<Policy.Rule> byPrecedence(Policy whole, long resolution) {
    Policy policy = whole.finerThan(resolution);
    return Stream.concat(
            policy.rules().stream()
                .sorted(Comparator.comparingLong(Policy.Rule::periodMillis).reversed()),
            Stream.of(policy.byDefault()))
        .toList();
  }

  private static long[] cutoffs(Retention retention, List<Policy.Rule> rules) {
    return rules.stream()
        .mapToLong(Policy.Rule::periodMillis)
        .map(retention.visible()::nanosFor)
        .toArray();
  }

  private static Selector both(Selector first, Selector second) {
    return new Selector(
        Stream.concat(first.conditions().stream(), second.conditions().stream())
            .distinct()
            .toList());
  }

  private static boolean canMatch(Selector selector) {
    List<Matcher> matchers =
        selector.conditions().stream()
            .filter(
                each ->
                    selector.conditions().stream()
                        .anyMatch(
                            exact ->
                                exact.type() == Matcher.Type.EQUAL
                                    && exact.label().equals(each.label())))
            .map(Condition::compile)
            .toList();
    return Selector.mayOverlap(matchers, matchers);
  }
}
