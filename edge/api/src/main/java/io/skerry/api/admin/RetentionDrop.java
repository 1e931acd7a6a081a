package io.skerry.api.admin;

import io.skerry.query.protocol.ReadTask;
import io.skerry.series.Condition;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.Selector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Some of the points that a change of retention hides. A series is governed by the longest rule
 * that it matches, and there is one drop for each pair of rules that can govern a series before and
 * after. So every point that goes is in exactly one drop, and no other point is in any.
 *
 * @param match what its series match. It is empty for those that match no rule
 * @param except they match none of these, which would govern them instead
 * @param fromNanos inclusive
 * @param beforeNanos exclusive
 */
record RetentionDrop(Selector match, List<Selector> except, long fromNanos, long beforeNanos) {
  private static final Selector EVERYTHING = new Selector(List.of());

  static List<RetentionDrop> between(Retention before, Retention after) {
    List<Policy.Rule> oldRules = byPrecedence(before.policy());
    List<Policy.Rule> newRules = byPrecedence(after.policy());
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
            && canMatch(match)) {
          List<Selector> except =
              ahead.stream().filter(rule -> canMatch(both(match, rule))).toList();
          drops.add(new RetentionDrop(match, except, oldCutoffs[old], newCutoffs[next]));
        }
      }
    }
    return drops;
  }

  /** Its points, and those of the series that {@link #except} leaves out. */
  ReadTask.Filter filter() {
    return new ReadTask.Filter(
        match.conditions(), fromNanos, beforeNanos - 1, Selection.Need.ALL_POINTS);
  }

  /** Tells which of the series that pass the {@link #filter} are its own. */
  Predicate<SeriesKey> owns() {
    List<Selection> others = except.stream().map(Selector::compile).toList();
    return key -> others.stream().noneMatch(other -> other.matches(key));
  }

  /** The first that a series matches governs it. The default period comes last. */
  private static List<Policy.Rule> byPrecedence(Policy policy) {
    return Stream.concat(
            policy.rules().stream()
                .sorted(Comparator.comparingLong(Policy.Rule::periodMillis).reversed()),
            Stream.of(new Policy.Rule(EVERYTHING, policy.periodMillis())))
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

  /** False if it asks a label for one value, which another of its conditions rules out. */
  private static boolean canMatch(Selector selector) {
    for (Condition exact : selector.conditions()) {
      for (Condition other : selector.conditions()) {
        if (exact.type() == Matcher.Type.EQUAL
            && other.label().equals(exact.label())
            && !other.compile().matches(exact.value())) {
          return false;
        }
      }
    }
    return true;
  }
}
