package io.skerry.promql.pipeline;

import io.skerry.promql.model.Matching;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.Row;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.SeriesKey;
import java.util.function.Consumer;

/** A {@link Stage.Joined} within one region. */
final class RegionJoin implements AutoCloseable {
  private final QueryBudget budget;
  private final Partners partners;

  /** Only copied labels can make two series of one metric alike. */
  private final boolean resultsMayCollide;

  private final ByteKeyTable results = new ByteKeyTable();
  private final TakenSteps taken;
  private double[] lastValues = new double[0];

  RegionJoin(Stage.Joined stage, QueryBudget queryBudget) {
    budget = queryBudget.newPart();
    Matching matching = stage.matching();
    partners = new Partners(stage.operator(), stage.returnBool(), matching, budget);
    resultsMayCollide = !matching.included().isEmpty();
    taken = new TakenSteps(budget);
  }

  /** Series of metadata are all 1 at the same steps, so neighbours share one array. */
  void addPartner(SeriesKey key, double[] values) {
    if (!isSame(values, lastValues)) {
      budget.reserve(16 + 8L * values.length);
      lastValues = values.clone();
    }
    partners.add(new Row(key.toLabels(), false, lastValues));
  }

  /**
   * Yields the values of each result, with the key pointed at its labels. Returns the {@linkplain
   * Partners#work work}.
   */
  @SuppressWarnings("ReferenceEquality")
  long pair(SeriesKey key, double[] values, Consumer<double[]> sink) {
    long workBefore = partners.work();
    partners.pair(
        new Row(key.toLabels(), false, values),
        budget,
        result -> {
          byte[] labels = result.labels().key();
          if (resultsMayCollide) {
            refuseCollision(labels, result.values());
          }
          key.set(result.labels().metric(), labels, 0, labels.length);
          sink.accept(result.values());
          if (result.values() != values) {
            budget.release(16 + 8L * values.length);
          }
        });
    return partners.work() - workBefore;
  }

  private void refuseCollision(byte[] labels, double[] values) {
    long before = results.heapBytes();
    int number = results.intern(labels, 0, labels.length);
    if (results.heapBytes() > before) {
      budget.reserve(results.heapBytes() - before);
    }
    for (int step = 0; step < values.length; step++) {
      if (Row.present(values[step]) && !taken.take(number, step, values.length)) {
        throw QueryException.execution(Row.SAME_RESULT);
      }
    }
  }

  /** {@code Arrays.equals} would take an absent value for any other NaN. */
  private static boolean isSame(double[] values, double[] others) {
    int same = 0;
    while (same < others.length
        && Double.doubleToRawLongBits(values[same]) == Double.doubleToRawLongBits(others[same])) {
      same++;
    }
    return same == values.length;
  }

  @Override
  public void close() {
    budget.close();
  }
}
