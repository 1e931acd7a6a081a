package io.skerry.query.cache;

import io.skerry.promql.function.Reduction;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.Row;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.pipeline.Pipeline;
import io.skerry.promql.pipeline.StepRange;
import io.skerry.series.Labels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Puts a pipeline's partials together from those of ranges of its steps. Several can have the same
 * labels, as a quantile's members do. Only a step's values matter then, and not which are in a row.
 */
final class Splice {
  private final int steps;

  /** How many numbers a step has, and what they are if it has no value. */
  private final int width;

  private final double blank;
  private final QueryBudget budget;
  private final List<Partial> rows = new ArrayList<>();
  private final Map<Labels, List<double[]>> byLabels = new HashMap<>();

  Splice(Pipeline pipeline, QueryBudget budget) {
    this.budget = budget;
    steps = pipeline.steps();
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
    rows.forEach(row -> Arrays.fill(row.values(), range.from() * width, range.to() * width, blank));
  }

  /** What the rows of another splice would take in this one. */
  long bytesFor(List<Partial> others) {
    long bytes = 0;
    for (Partial row : others) {
      bytes += row.heapBytes() + (long) Double.BYTES * (steps * width - row.values().length);
    }
    return bytes;
  }

  /** Gives up its rows, and returns those that have a value. */
  List<Partial> drain() {
    List<Partial> kept = rows.stream().filter(row -> hasValue(row.values())).toList();
    rows.clear();
    byLabels.clear();
    return kept;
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
      var added = new Partial(labels, Partial.NO_NANOS, new double[steps * width]);
      budget.reserve(added.heapBytes());
      Arrays.fill(added.values(), blank);
      rows.add(added);
      alike.add(added.values());
    }
    return alike.get(number);
  }
}
