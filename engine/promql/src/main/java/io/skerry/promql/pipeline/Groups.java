package io.skerry.promql.pipeline;

import io.skerry.promql.function.Reduction;
import io.skerry.promql.function.Statistics;
import io.skerry.promql.model.Aggregator;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.Row;
import io.skerry.promql.model.Scalars;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** An aggregation in progress, over groups that first appear in the order 0, 1, 2 and so on. */
sealed interface Groups permits Groups.Folding, Picks {
  static Groups of(Pipeline.Aggregation aggregation, int steps, QueryBudget budget) {
    Aggregator aggregator = aggregation.aggregator();
    if (aggregator.picksSeries()) {
      return new Picks(aggregation, steps, budget);
    }
    return aggregator.needsEveryValue()
        ? new Members(aggregation.parameter(), steps, budget)
        : new Reduced(Reduction.of(aggregator), steps, budget);
  }

  /** An aggregation that forgets which series each value came from. */
  sealed interface Folding extends Groups {
    /** Adds one series. The array is not kept. */
    void add(int group, double[] values);

    /** Hands on the group's state, in one or more pieces. */
    void states(int group, Consumer<double[]> sink);

    /** Adds a piece of another node's state. */
    void merge(int group, double[] state);

    double result(int group, int step);
  }

  /** The states of a {@link Reduction}. */
  final class Reduced implements Folding {
    private final Reduction reduction;
    private final int stateLength;
    private final QueryBudget budget;
    private final List<double[]> states = new ArrayList<>();

    Reduced(Reduction reduction, int steps, QueryBudget budget) {
      this.reduction = reduction;
      this.budget = budget;
      stateLength = steps * reduction.width();
    }

    @Override
    public void add(int group, double[] values) {
      reduction.add(state(group), values);
    }

    @Override
    public void states(int group, Consumer<double[]> sink) {
      sink.accept(states.get(group));
    }

    @Override
    public void merge(int group, double[] state) {
      reduction.merge(state(group), state);
    }

    @Override
    public double result(int group, int step) {
      return reduction.result(states.get(group), step);
    }

    private double[] state(int group) {
      if (group == states.size()) {
        states.add(budget.doubles(stateLength));
      }
      return states.get(group);
    }
  }

  /** Every member's values, one member after another, for quantiles and counting values. */
  final class Members implements Folding {
    private final Scalars fraction;
    private final int steps;
    private final QueryBudget budget;
    private final List<double[]> values = new ArrayList<>();
    private int[] lengths = new int[4];

    Members(Scalars fraction, int steps, QueryBudget budget) {
      this.fraction = fraction;
      this.steps = steps;
      this.budget = budget;
    }

    @Override
    public void add(int group, double[] more) {
      if (group == values.size()) {
        values.add(new double[0]);
        lengths = group < lengths.length ? lengths : Arrays.copyOf(lengths, 2 * group);
      }
      double[] gathered = values.get(group);
      if (lengths[group] + more.length > gathered.length) {
        double[] grown = budget.doubles(2L * lengths[group] + more.length);
        System.arraycopy(gathered, 0, grown, 0, lengths[group]);
        budget.release(8L * gathered.length);
        values.set(group, grown);
      }
      System.arraycopy(more, 0, values.get(group), lengths[group], more.length);
      lengths[group] += more.length;
    }

    @Override
    public void states(int group, Consumer<double[]> sink) {
      int pieceLength = steps * Partial.membersMax(steps);

      for (int from = 0; from < lengths[group]; from += pieceLength) {
        int to = Math.min(lengths[group], from + pieceLength);
        sink.accept(Arrays.copyOfRange(values.get(group), from, to));
      }
    }

    @Override
    public void merge(int group, double[] state) {
      add(group, state);
    }

    @Override
    public double result(int group, int step) {
      double[] present = presentAt(group, step);
      return present.length == 0 ? Row.ABSENT : Statistics.quantile(fraction.at(step), present);
    }

    double[] presentAt(int group, int step) {
      budget.check();
      double[] gathered = values.get(group);
      double[] present = new double[lengths[group] / steps];
      int count = 0;
      for (int i = step; i < lengths[group]; i += steps) {
        if (Row.present(gathered[i])) {
          present[count++] = gathered[i];
        }
      }
      return Arrays.copyOf(present, count);
    }
  }
}
