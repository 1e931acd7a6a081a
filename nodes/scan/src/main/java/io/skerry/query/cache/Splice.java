package io.skerry.query.cache;

import io.skerry.promql.function.Reduction;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.Row;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.pipeline.Pipeline;
import io.skerry.promql.pipeline.StepRange;
import io.skerry.series.Labels;
import java.nio.DoubleBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Puts a pipeline's partials together from those of ranges of its steps. Several can have the same
 * labels, as a quantile's members do. Only a step's values matter then, and not which are in a row.
 */
final class Splice {
  /** For a set of labels, besides their text. */
  private static final int LABELS_BYTES = 128;

  private final int steps;

  /** A group's members go many to a partial, as they do without the cache. */
  private final int rowsInPartial;

  /** How many numbers a step has, and what they are if it has no value. */
  private final int width;

  private final double blank;
  private final QueryBudget budget;
  private final Map<Labels, List<double[]>> byLabels = new LinkedHashMap<>();

  Splice(Pipeline pipeline, QueryBudget budget) {
    this.budget = budget;
    steps = pipeline.steps();
    rowsInPartial =
        pipeline.output() instanceof Pipeline.Aggregation all && all.aggregator().needsEveryValue()
            ? Partial.membersMax(steps)
            : 1;
    if (pipeline.output() instanceof Pipeline.Aggregation(var aggregator, _, _)
        && !aggregator.picksSeries()
        && !aggregator.needsEveryValue()) {
      width = Reduction.of(aggregator).width();
      blank = 0;
    } else {
      width = 1;
      blank = Row.ABSENT;
    }
  }

  /** Takes partials of {@code theirSteps} steps, and puts some of those in place from a step on. */
  Consumer<Partial> filler(int theirSteps, StepRange taken, int firstStep) {
    Map<Labels, Integer> counts = new HashMap<>();
    return partial -> {
      for (int at = 0; at < partial.values().length; at += theirSteps * width) {
        double[] row = row(partial.labels(), counts.merge(partial.labels(), 1, Integer::sum) - 1);
        System.arraycopy(
            partial.values(),
            at + taken.from() * width,
            row,
            firstStep * width,
            taken.count() * width);
      }
    };
  }

  void erase(StepRange range) {
    for (List<double[]> rows : byLabels.values()) {
      rows.forEach(row -> Arrays.fill(row, range.from() * width, range.to() * width, blank));
    }
  }

  /** Gives up its rows, and returns those that have a value. */
  List<Partial> drain() {
    List<Partial> partials = new ArrayList<>();
    byLabels.forEach(
        (labels, rows) -> {
          rows.removeIf(row -> !hasValue(row));
          for (int from = 0; from < rows.size(); from += rowsInPartial) {
            List<double[]> piece = rows.subList(from, Math.min(rows.size(), from + rowsInPartial));
            partials.add(new Partial(labels, Partial.NO_NANOS, concat(piece)));
          }
        });
    byLabels.clear();
    return partials;
  }

  private double[] concat(List<double[]> rows) {
    if (rows.size() == 1) {
      return rows.getFirst();
    }
    DoubleBuffer all = DoubleBuffer.allocate(rows.size() * steps * width);
    rows.forEach(all::put);
    return all.array();
  }

  private boolean hasValue(double[] row) {
    for (int at = 0; at < row.length; at += width) {
      if (Double.doubleToRawLongBits(row[at]) != Double.doubleToRawLongBits(blank)) {
        return true;
      }
    }
    return false;
  }

  private double[] row(Labels labels, int number) {
    List<double[]> alike = byLabels.computeIfAbsent(labels, _ -> new ArrayList<>(1));
    if (number == alike.size()) {
      budget.reserve(number == 0 ? LABELS_BYTES + labels.heapBytes() : Long.BYTES);
      alike.add(budget.doubles((long) steps * width));
      Arrays.fill(alike.getLast(), blank);
    }
    return alike.get(number);
  }
}
