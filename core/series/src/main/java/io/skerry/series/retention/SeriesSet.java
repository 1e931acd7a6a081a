package io.skerry.series.retention;

import io.skerry.series.Condition;
import io.skerry.series.Matcher;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The series that match any of some selectors. Each step may throw {@link TooComplex}. */
record SeriesSet(List<Selector> selectors) {
  static final SeriesSet NONE = new SeriesSet(List.of());

  private static final int SELECTORS_MAX = 1_000;

  /** The set needs more selectors than one delete may have. */
  static final class TooComplex extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  SeriesSet {
    if (selectors.size() > SELECTORS_MAX) {
      throw new TooComplex();
    }
  }

  static SeriesSet all() {
    return new SeriesSet(
        List.of(new Selector(List.of(new Condition(Matcher.Type.NOT_EQUAL, "__name__", "")))));
  }

  SeriesSet or(SeriesSet other) {
    return of(Stream.concat(selectors.stream(), other.selectors.stream()));
  }

  SeriesSet matchingAny(List<Selector> rules) {
    return of(selectors.stream().flatMap(own -> rules.stream().flatMap(rule -> both(own, rule))));
  }

  SeriesSet matchingNone(List<Selector> rules) {
    SeriesSet rest = this;
    for (Selector rule : rules) {
      rest = of(rest.selectors.stream().flatMap(own -> without(own, rule)));
    }
    return rest;
  }

  private static SeriesSet of(Stream<Selector> selectors) {
    return new SeriesSet(selectors.distinct().limit(SELECTORS_MAX + 1).toList());
  }

  /** One for each of the rule's conditions that can be the first to fail. */
  private static Stream<Selector> without(Selector own, Selector rule) {
    if (both(own, rule).findAny().isEmpty()) {
      return Stream.of(own);
    }
    List<Selector> parts = new ArrayList<>();
    for (int failing = 0; failing < rule.conditions().size(); failing++) {
      List<Condition> conditions = new ArrayList<>(rule.conditions().subList(0, failing));
      conditions.add(opposite(rule.conditions().get(failing)));
      both(own, new Selector(conditions)).forEach(parts::add);
    }
    return parts.stream();
  }

  /** Empty if they plainly contradict each other. */
  private static Stream<Selector> both(Selector first, Selector second) {
    for (Condition one : first.conditions()) {
      for (Condition other : second.conditions()) {
        if (one.equals(opposite(other)) || rulesOut(one, other) || rulesOut(other, one)) {
          return Stream.empty();
        }
      }
    }
    return Stream.of(
        new Selector(
            Stream.concat(first.conditions().stream(), second.conditions().stream())
                .distinct()
                .toList()));
  }

  private static boolean rulesOut(Condition one, Condition other) {
    return one.type() == Matcher.Type.EQUAL
        && other.type() == Matcher.Type.EQUAL
        && one.label().equals(other.label())
        && !one.value().equals(other.value());
  }

  private static Condition opposite(Condition condition) {
    Matcher.Type type =
        switch (condition.type()) {
          case EQUAL -> Matcher.Type.NOT_EQUAL;
          case NOT_EQUAL -> Matcher.Type.EQUAL;
          case REGEX -> Matcher.Type.NOT_REGEX;
          case NOT_REGEX -> Matcher.Type.REGEX;
        };
    return new Condition(type, condition.label(), condition.value());
  }
}
