package io.skerry.series.retention;

import io.skerry.base.format.Since;
import io.skerry.series.Condition;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.series.retention.AuditLine.MaskedSelector;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Matchers that must all hold, in a form that can be stored, sent and compared.
 *
 * @param masked more of them, which only the rules of {@link FormerRollups} have
 */
public record Selector(List<Condition> conditions, @Since(5) Optional<Masked> masked) {
  public static final Selector EVERYTHING = new Selector(List.of());

  /** Conditions with the audit's digests in place of their label values. */
  public record Masked(String salt, MaskedSelector selector) {}

  public Selector(List<Condition> conditions) {
    this(conditions, Optional.empty());
  }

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
    return Selection.of(matchers().toArray(Matcher[]::new));
  }

  private Stream<Matcher> matchers() {
    return Stream.concat(
        conditions.stream().map(Condition::compile),
        masked.stream().flatMap(MaskedRules::matchersOf));
  }

  /** Selects the same series, and has no text of a label's value but the metric's name. */
  Selector withValuesMasked(String salt) {
    Map<Boolean, List<Condition>> onMetric =
        conditions.stream()
            .collect(Collectors.partitioningBy(each -> each.label().equals(Labels.METRIC_NAME)));
    var onLabels = new Selector(onMetric.getOrDefault(false, List.of()));
    return onLabels.conditions.isEmpty()
        ? this
        : new Selector(
            onMetric.getOrDefault(true, List.of()),
            Optional.of(new Masked(salt, MaskedSelector.of(onLabels, salt))));
  }

  /** False if one list asks a label for some values, all of which the other rules out. */
  public static boolean mayOverlap(List<Matcher> first, List<Matcher> second) {
    return first.stream()
        .noneMatch(
            one -> second.stream().anyMatch(other -> rulesOut(one, other) || rulesOut(other, one)));
  }

  private static boolean rulesOut(Matcher test, Matcher listing) {
    List<String> values = test.name().equals(listing.name()) ? listing.listedValues() : null;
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
    return matchers().map(Matcher::toString).collect(Collectors.joining(",", "{", "}"));
  }
}
