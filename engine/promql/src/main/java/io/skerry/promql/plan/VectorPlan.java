package io.skerry.promql.plan;

import io.skerry.promql.model.Row;
import io.skerry.promql.pipeline.Fragment;
import java.util.List;
import java.util.function.Function;

/** How to get an instant vector. */
sealed interface VectorPlan {
  /** So far a pipeline over one selector. More stages, or an aggregation, can still be added. */
  record Pushed(Fragment fragment) implements VectorPlan {}

  /**
   * The result of a join in two parts, which share no series.
   *
   * @param placed the series that have the first partition label, which are joined in their regions
   */
  record Divided(VectorPlan placed, VectorPlan rest) implements VectorPlan {}

  /** A selector in parts that have different lookbacks, and share no series. */
  record Parts(List<VectorPlan> each) implements VectorPlan {}

  /** Work for the gateway. Each call yields rows whose arrays the caller may overwrite. */
  record Local(Function<Run, List<Row>> rows) implements VectorPlan {}
}
