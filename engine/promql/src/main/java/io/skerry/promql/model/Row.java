package io.skerry.promql.model;

import io.skerry.series.Labels;
import io.skerry.series.Points;
import java.util.Arrays;

/**
 * One series of an instant vector, with a value or {@link #ABSENT} for each step of a grid.
 *
 * @param dropName whether {@code __name__} and the {@link TypeLabels} are to be removed at the end
 *     of the query or subquery. Until then it keeps series apart, so no node needs to know what
 *     series the others hold.
 */
public record Row(Labels labels, boolean dropName, double[] values) {
  /** No value at this step. It is the stale marker, which arithmetic never produces. */
  public static final double ABSENT = Double.longBitsToDouble(Points.STALE_BITS);

  /** Prometheus' words for two values of one series at one step. */
  public static final String SAME_LABELS = "vector cannot contain metrics with the same labelset";

  /** The same, for the results of a join. */
  public static final String SAME_RESULT =
      "multiple matches for labels: grouping labels must ensure unique matches";

  /** A row without a name has none to lose, so rows with equal labels are then the same series. */
  public Row {
    dropName = dropName && (!labels.metric().isEmpty() || TypeLabels.areIn(labels));
  }

  public static boolean present(double value) {
    return Double.doubleToRawLongBits(value) != Points.STALE_BITS;
  }

  public static boolean anyPresent(double[] values) {
    for (double value : values) {
      if (present(value)) {
        return true;
      }
    }
    return false;
  }

  /** Copies the values that are present, and fails with this message if a step has one already. */
  public static void join(double[] values, double[] into, String conflictMessage) {
    for (int step = 0; step < values.length; step++) {
      if (present(values[step])) {
        if (present(into[step])) {
          throw QueryException.execution(conflictMessage);
        }
        into[step] = values[step];
      }
    }
  }

  /** A row with no values yet. */
  public static Row empty(Labels labels, boolean dropName, int steps, QueryBudget budget) {
    budget.reserve(64 + labels.heapBytes());
    double[] values = budget.doubles(steps);
    Arrays.fill(values, ABSENT);
    return new Row(labels, dropName, values);
  }

  public Row withLabels(Labels newLabels, boolean newDropName) {
    return new Row(newLabels, newDropName, values);
  }
}
