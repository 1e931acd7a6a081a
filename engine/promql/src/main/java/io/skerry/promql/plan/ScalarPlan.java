package io.skerry.promql.plan;

import io.skerry.promql.model.Scalars;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How to get a scalar.
 *
 * @param known its values if they depend on no stored data, in which case it can be pushed down
 */
public record ScalarPlan(@Nullable Scalars known, Function<Run, Scalars> compute) {
  static final ScalarPlan UNUSED = of(Scalars.UNUSED);

  static ScalarPlan of(Scalars values) {
    return new ScalarPlan(values, _ -> values);
  }

  static ScalarPlan of(double value) {
    return of(Scalars.of(value));
  }

  Scalars requireKnown() {
    return Objects.requireNonNull(known);
  }

  public Scalars evaluate(Run run) {
    return compute.apply(run);
  }
}
