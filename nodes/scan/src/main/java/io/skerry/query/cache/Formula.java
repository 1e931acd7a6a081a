package io.skerry.query.cache;

import io.skerry.base.bytes.Slice;
import io.skerry.promql.function.RangeCall;
import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Scalars;
import io.skerry.promql.pipeline.Pipeline;
import io.skerry.promql.pipeline.Stage;
import io.skerry.promql.pipeline.StepRange;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.ReadTask.Evaluate;
import io.skerry.query.protocol.ReadTask.Filter;
import io.skerry.series.ChangedTimes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** One fragment of a task that has an output, together with the partners that it needs. */
record Formula(Evaluate task, int fragment) {
  /**
   * A task that is put together from steps of formulas.
   *
   * @param origins for each fragment, the one that it was cut from
   */
  record Cuts(List<Filter> filters, List<Pipeline> pipelines, List<Integer> origins) {
    Cuts() {
      this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }

    /** Returns the number of the fragment that yields those steps. */
    int add(Formula formula, StepRange steps) {
      Map<Integer, Integer> shifts = new HashMap<>();
      Pipeline cut =
          steps.of(
              formula.pipeline(),
              (needed, partner) ->
                  shifts.put(partner, add(new Formula(formula.task, partner), needed) - partner));
      List<Stage> stages = new ArrayList<>(cut.stages());
      stages.replaceAll(stage -> stage.after(shifts.getOrDefault(stage.partner().orElse(-1), 0)));
      Filter whole = formula.task.filters().get(formula.fragment);
      filters.add(whole.between(cut.source().minNanos(), cut.source().maxNanos()));
      pipelines.add(cut.with(cut.source(), stages, cut.output()));
      origins.add(formula.fragment);
      return origins.size() - 1;
    }
  }

  /**
   * What is left the same when a panel moves on by some steps.
   *
   * @param varyingValues how many it leaves out, of scalars that differ from step to step
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Shape(byte[] coded, long varyingValues) {}

  Pipeline pipeline() {
    return task.pipelines().get(fragment);
  }

  StepRange allSteps() {
    return new StepRange(0, pipeline().steps());
  }

  /** Whether any fragment of its task has one. */
  boolean hasSubquery() {
    for (Pipeline pipeline : task.pipelines()) {
      for (Stage stage : pipeline.stages()) {
        if (stage instanceof Stage.OverSubquery) {
          return true;
        }
      }
    }
    return false;
  }

  /** The longest time that its own selector, or that of a partner, reads. */
  long spanMillis() {
    RangeCall source = pipeline().source();
    long span = Grid.toMillis(source.maxNanos()) - Grid.toMillis(source.minNanos());
    for (Stage stage : pipeline().stages()) {
      if (stage.partner().isPresent()) {
        span = Math.max(span, new Formula(task, stage.partner().getAsInt()).spanMillis());
      }
    }
    return span;
  }

  /** Some of its steps, in a task that has nothing else. */
  Formula cut(StepRange steps) {
    var cuts = new Cuts();
    int last = cuts.add(this, steps);
    return new Formula(new Evaluate(cuts.filters, cuts.pipelines), last);
  }

  Slice coded() {
    return Slice.of(ReadTask.CODEC.encode(task));
  }

  Shape shape() {
    long[] varyingValues = {0};
    UnaryOperator<Scalars> constants =
        scalars -> {
          varyingValues[0] += scalars.constant() ? 0 : scalars.values().length;
          return scalars.constant() ? scalars : Scalars.UNUSED;
        };
    List<Filter> filters = new ArrayList<>();
    List<Pipeline> pipelines = new ArrayList<>();
    task.filters().forEach(filter -> filters.add(filter.between(0, 0)));
    task.pipelines().forEach(pipeline -> pipelines.add(shapeOf(pipeline, constants)));
    return new Shape(ReadTask.CODEC.encode(new Evaluate(filters, pipelines)), varyingValues[0]);
  }

  /** The steps whose values may depend on points at those times. */
  BitSet stepsReading(ChangedTimes times) {
    var steps = new BitSet();
    for (int range = 0; range < times.size(); range++) {
      addReading(pipeline().source(), times.minNanos(range), times.maxNanos(range), steps);
    }
    for (Stage stage : pipeline().stages()) {
      if (stage instanceof Stage.OverSubquery(Grid inner, RangeCall call, _)) {
        List<StepRange> innerSteps = runsOf(steps, 0);
        steps.clear();
        for (StepRange run : innerSteps) {
          long minNanos = Grid.firstNano(inner.at(run.from()));
          addReading(call, minNanos, Grid.lastNano(inner.at(run.to() - 1)), steps);
        }
      }
      stage.partner().ifPresent(other -> steps.or(new Formula(task, other).stepsReading(times)));
    }
    return steps;
  }

  /** Ranges that cover the steps, with more than {@code gapMax} others between any two. */
  static List<StepRange> runsOf(BitSet steps, long gapMax) {
    List<StepRange> runs = new ArrayList<>();
    for (int from = steps.nextSetBit(0); from >= 0; from = steps.nextSetBit(runs.getLast().to())) {
      boolean joins = !runs.isEmpty() && from - runs.getLast().to() <= gapMax;
      runs.add(new StepRange(joins ? runs.removeLast().from() : from, steps.nextClearBit(from)));
    }
    return runs;
  }

  private static void addReading(RangeCall call, long minNanos, long maxNanos, BitSet steps) {
    if (maxNanos >= call.earliestNanos() && minNanos <= call.maxNanos()) {
      StepRange reading = StepRange.reading(call, minNanos, maxNanos);
      steps.set(reading.from(), reading.to());
    }
  }

  private static Pipeline shapeOf(Pipeline pipeline, UnaryOperator<Scalars> constants) {
    List<Stage> stages = new ArrayList<>(pipeline.stages());
    stages.replaceAll(stage -> shapeOf(stage, constants));
    return pipeline.with(
        shapeOf(pipeline.source(), constants), stages, pipeline.output().withScalars(constants));
  }

  private static Stage shapeOf(Stage stage, UnaryOperator<Scalars> constants) {
    return stage instanceof Stage.OverSubquery(Grid inner, RangeCall call, boolean joins)
        ? new Stage.OverSubquery(shapeOf(inner), shapeOf(call, constants), joins)
        : stage.withScalars(constants);
  }

  private static RangeCall shapeOf(RangeCall call, UnaryOperator<Scalars> constants) {
    Grid ends = call.ends();
    long base = ends.stepMillis() == 0 ? 0 : call.times().startMillis();
    var offset = new Grid(ends.startMillis() - base, ends.stepMillis(), 0);
    return call.at(shapeOf(call.times()), offset, constants);
  }

  private static Grid shapeOf(Grid grid) {
    long step = grid.stepMillis();
    return new Grid(
        step == 0 ? grid.startMillis() : Math.floorMod(grid.startMillis(), step), step, 0);
  }
}
