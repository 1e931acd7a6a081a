package io.skerry.series.retention;

import io.skerry.series.Condition;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** Matchers that must all hold, in a form that can be stored, sent and compared. */
public record Selector(List<Condition> conditions) {
  public static final Selector EVERYTHING = new Selector(List.of());

  /** The order of the matchers makes no difference. */
  public static Selector of(List<Matcher> matchers) {
    return new Selector(
        matchers.stream()
            .distinct()
            .sorted(Comparator.comparing(Matcher::toString))
            .map(Condition::of)
            .toList());
  }

  /** Every point of the matching series. */
  public Selection compile() {
    return Selection.of(conditions.stream().map(Condition::compile).toArray(Matcher[]::new));
  }

  /** False if one list asks a label for some values, all of which the other rules out. */
  public static boolean mayOverlap(List<Matcher> first, List<Matcher> second) {
    return first.stream()
        .noneMatch(
            one -> second.stream().anyMatch(other -> rulesOut(one, other) || rulesOut(other, one)));
  }

  private static boolean rulesOut(Matcher test, Matcher listing) {
    List<String> values = test.name().equals(listing.name()) ? listing.requiredValues() : null;
    return values != null && values.stream().noneMatch(test::matches);
  }

  public boolean names(String label) {
    return conditions.stream().anyMatch(each -> each.label().equals(label));
  }

  /** Whether it asks for this value of a label with {@code =}, and for no other. */
  public boolean isConfinedTo(String label, String value) {
    return conditions.stream()
        .filter(each -> each.type() == Matcher.Type.EQUAL && each.label().equals(label))
        .map(Condition::value)
        .distinct()
        .toList()
        .equals(List.of(value));
  }

  /** As PromQL writes it. */
  @Override
  public String toString() {
    return conditions.stream()
        .map(condition -> condition.compile().toString())
        .collect(Collectors.joining(",", "{", "}"));
  }
}
