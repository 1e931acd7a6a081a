package io.skerry.series.retention;

import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** Matchers that must all hold, in a form that can be stored, sent and compared. */
public record Selector(List<Term> terms) {
  /** One {@link Matcher}, not compiled. */
  public record Term(Matcher.Type type, String name, String value) {
    Matcher compile() {
      return new Matcher(type, name, value);
    }
  }

  /** The order of the matchers makes no difference. */
  public static Selector of(List<Matcher> matchers) {
    return new Selector(
        matchers.stream()
            .distinct()
            .sorted(Comparator.comparing(Matcher::toString))
            .map(matcher -> new Term(matcher.type(), matcher.name(), matcher.value()))
            .toList());
  }

  /** Every point of the matching series. */
  public Selection compile() {
    return Selection.of(terms.stream().map(Term::compile).toArray(Matcher[]::new));
  }

  /** As PromQL writes it. */
  @Override
  public String toString() {
    return terms.stream()
        .map(term -> term.compile().toString())
        .collect(Collectors.joining(",", "{", "}"));
  }
}
