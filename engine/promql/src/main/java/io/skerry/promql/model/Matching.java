package io.skerry.promql.model;

import java.util.List;

/**
 * How a binary operator pairs series.
 *
 * @param grouping the labels that must be equal, whose values are a series' <i>signature</i>
 * @param included the labels that {@code group_left} or {@code group_right} copies
 */
public record Matching(Grouping grouping, Cardinality cardinality, List<String> included) {
  public static final Matching DEFAULT =
      new Matching(new Grouping(true, List.of()), Cardinality.ONE_TO_ONE, List.of());

  /** How many series of the left and of the right side may share a signature. */
  public enum Cardinality {
    ONE_TO_ONE,
    MANY_TO_ONE,
    ONE_TO_MANY
  }

  /** Whether the results are the right side's series, as with {@code group_right}. */
  public boolean isSwapped() {
    return cardinality == Cardinality.ONE_TO_MANY;
  }
}
