package io.skerry.promql.pipeline;

import io.skerry.promql.function.RangeCall;
import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Scalars;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The steps from {@code from} up to {@code to}. No step's value depends on another's. */
public record StepRange(int from, int to) {
  /** The steps whose windows meet an inclusive range of time. */
  public static StepRange reading(RangeCall call, long minNanos, long maxNanos) {
    int steps = call.times().count();
    int from = first(0, steps, step -> call.maxNanosAt(step) >= minNanos);
    return new StepRange(from, first(from, steps, step -> call.earliestNanosAt(step) > maxNanos));
  }

  public static StepRange only(int step) {
    return new StepRange(step, step + 1);
  }

  // A record's own go through method handles, which are slow until a node has optimized them.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StepRange range && from == range.from && to == range.to;
  }

  @Override
  public int hashCode() {
    return 31 * from + to;
  }

  public int count() {
    return to - from;
  }

  /**
   * A pipeline that yields just these steps of another, which must be some.
   *
   * @param partners is told which steps of which earlier fragments that needs
   */
  public Pipeline of(Pipeline pipeline, ObjIntConsumer<StepRange> partners) {
    Stage[] stages = pipeline.stages().toArray(Stage[]::new);
    StepRange needed = this;
    for (int index = stages.length - 1; index >= 0; index--) {
      if (stages[index] instanceof Stage.OverSubquery(Grid inner, var whole, boolean joins)) {
        RangeCall call = needed.of(whole);
        needed = within(inner, call);
        stages[index] = new Stage.OverSubquery(needed.of(inner), call, joins);
      } else {
        stages[index] = stages[index].withScalars(needed::of);
      }
      if (stages[index].partner().isPresent()) {
        partners.accept(needed, stages[index].partner().getAsInt());
      }
    }
    return pipeline.with(
        needed.of(pipeline.source()), List.of(stages), pipeline.output().withScalars(this::of));
  }

  private RangeCall of(RangeCall call) {
    return call.at(of(call.times()), of(call.ends()), this::of);
  }

  private Grid of(Grid grid) {
    return new Grid(grid.at(from), grid.stepMillis(), count());
  }

  private Scalars of(Scalars scalars) {
    return scalars.constant()
        ? scalars
        : new Scalars(Arrays.copyOfRange(scalars.values(), from, to));
  }

  /** A subquery's steps from the first window's start to the last one's end, and at least one. */
  private static StepRange within(Grid inner, RangeCall call) {
    int from =
        first(0, inner.count() - 1, step -> Grid.lastNano(inner.at(step)) >= call.minNanos());
    return new StepRange(
        from,
        first(from + 1, inner.count(), step -> Grid.lastNano(inner.at(step)) > call.maxNanos()));
  }

  /** The first step that passes a test which all later ones pass too, or else {@code to}. */
  private static int first(int from, int to, IntPredicate test) {
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
