package io.skerry.promql.pipeline;

import io.skerry.base.codec.Tag;
import io.skerry.promql.function.RangeCall;
import io.skerry.promql.function.Samples;
import io.skerry.promql.function.ValueFunction;
import io.skerry.promql.function.Window;
import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Matching;
import io.skerry.promql.model.Operator;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.Row;
import io.skerry.promql.model.Scalars;
import io.skerry.series.ScanGuard;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One step of a pipeline: a change to one series' values. */
public sealed interface Stage {
  /** Finds the values that an earlier fragment gave for the label key now being processed. */
  @FunctionalInterface
  interface PartnerSource {
    double @Nullable [] partner(int fragment);
  }

  boolean dropsName();

  /** The earlier fragment that it needs, if any. */
  default OptionalInt partner() {
    return switch (this) {
      case WithPartner with -> OptionalInt.of(with.fragment);
      case Joined joined -> OptionalInt.of(joined.fragment);
      case Transform _, WithScalar _, OverSubquery _ -> OptionalInt.empty();
    };
  }

  /** The same, with other scalars. A subquery's go with its times: see {@link RangeCall#at}. */
  default Stage withScalars(UnaryOperator<Scalars> change) {
    return switch (this) {
      case Transform(var function, var first, var second) ->
          new Transform(function, change.apply(first), change.apply(second));
      case WithScalar(var operator, var returnBool, var onLeft, var scalar) ->
          new WithScalar(operator, returnBool, onLeft, change.apply(scalar));
      case WithPartner _, Joined _, OverSubquery _ -> this;
    };
  }

  /** See {@link Pipeline#after}. */
  default Stage after(int others) {
    return switch (this) {
      case WithPartner(var operator, var returnBool, int fragment, boolean stopsAtTypes) ->
          new WithPartner(operator, returnBool, others + fragment, stopsAtTypes);
      case Joined(var operator, var returnBool, var matching, int fragment) ->
          new Joined(operator, returnBool, matching, others + fragment);
      default -> this;
    };
  }

  /** Makes the function that does it, for one thread. Its result may be reused by its next call. */
  UnaryOperator<double[]> start(
      QueryBudget budget, ScanGuard guard, Window window, PartnerSource partners);

  /** A function of each value. */
  @Tag(1)
  record Transform(ValueFunction function, Scalars first, Scalars second) implements Stage {
    @Override
    public boolean dropsName() {
      return true;
    }

    @Override
    public UnaryOperator<double[]> start(
        QueryBudget budget, ScanGuard guard, Window window, PartnerSource partners) {
      return values -> {
        for (int step = 0; step < values.length; step++) {
          if (Row.present(values[step])) {
            values[step] = function.apply(values[step], first.at(step), second.at(step));
          }
        }
        return values;
      };
    }
  }

  /** A binary operator whose other side is a scalar. */
  @Tag(2)
  record WithScalar(Operator operator, boolean returnBool, boolean scalarOnLeft, Scalars scalar)
      implements Stage {
    @Override
    public boolean dropsName() {
      return !operator.isComparison() || returnBool;
    }

    @Override
    public UnaryOperator<double[]> start(
        QueryBudget budget, ScanGuard guard, Window window, PartnerSource partners) {
      return values -> {
        for (int step = 0; step < values.length; step++) {
          double value = values[step];
          if (Row.present(value)) {
            values[step] =
                scalarOnLeft
                    ? operator.applyOrFilter(scalar.at(step), value, returnBool, value)
                    : operator.applyOrFilter(value, scalar.at(step), returnBool, value);
          }
        }
        return values;
      };
    }
  }

  /**
   * A binary operator whose right side is the series with the same labels in an earlier fragment.
   * Each side has one metric name, so there is at most one such series, and it is in the same
   * region.
   *
   * @param stopsAtTypes whether either side's {@link io.skerry.promql.model.TypeLabels} fail the
   *     scan. A gateway of 0.8.0 would not plan again, and leaves it out
   */
  @Tag(4)
  record WithPartner(Operator operator, boolean returnBool, int fragment, boolean stopsAtTypes)
      implements Stage {
    @Override
    public boolean dropsName() {
      return !operator.isSetOperator() && (!operator.isComparison() || returnBool);
    }

    @Override
    public UnaryOperator<double[]> start(
        QueryBudget budget, ScanGuard guard, Window window, PartnerSource partners) {
      return values -> {
        double[] rights = partners.partner(fragment);
        for (int step = 0; step < values.length; step++) {
          values[step] = combine(values[step], rights == null ? Row.ABSENT : rights[step]);
        }
        return values;
      };
    }

    private double combine(double left, double right) {
      if (operator.isSetOperator()) {
        return Row.present(right) == (operator == Operator.AND) ? left : Row.ABSENT;
      }
      return Row.present(left) && Row.present(right)
          ? operator.applyOrFilter(left, right, returnBool, left)
          : Row.ABSENT;
    }
  }

  /**
   * A binary operator whose other side is an earlier fragment's series in the same region. Each
   * side has one metric name. Results have other labels, so the {@link FragmentRunner} does the
   * work. A series may come out in several pieces, which share no step.
   */
  @Tag(5)
  record Joined(Operator operator, boolean returnBool, Matching matching, int fragment)
      implements Stage {
    /** It removes the name at once, if at all. */
    @Override
    public boolean dropsName() {
      return false;
    }

    @Override
    public UnaryOperator<double[]> start(
        QueryBudget budget, ScanGuard guard, Window window, PartnerSource partners) {
      return UnaryOperator.identity();
    }
  }

  /**
   * A range function of a subquery, whose values so far are at {@code innerTimes}.
   *
   * @param joinsMetrics whether the metrics of a label key have lost their names, and so are one
   *     series from here on
   */
  @Tag(3)
  record OverSubquery(Grid innerTimes, RangeCall call, boolean joinsMetrics) implements Stage {
    @Override
    public boolean dropsName() {
      return call.function().dropsName();
    }

    @Override
    public UnaryOperator<double[]> start(
        QueryBudget budget, ScanGuard guard, Window window, PartnerSource partners) {
      budget.reserve(16L * innerTimes.count());
      var samples = new Samples();

      double[] out = budget.doubles(call.times().count());
      return values -> {
        call.evaluate(samples.load(innerTimes, values), window, out, guard);
        return out;
      };
    }
  }
}
