package io.skerry.query.cache;

import io.skerry.promql.pipeline.StepRange;
import io.skerry.series.ChangeLog;
import io.skerry.series.ChangedTimes;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the cache lacks of one output of one region.
 *
 * @param earlier the entry that it has, whether or not any of its steps still hold
 * @param ranges the steps that are to be computed
 */
record MissingSteps(@Nullable Entry earlier, List<StepRange> ranges) {
  static MissingSteps of(
      CachedTask task, CachedTask.Output output, int region, ChangeLog.Version version) {
    Entry earlier = task.find(region, output);
    Formula formula = output.formula();
    Question question = output.question();
    Optional<ChangedTimes> changed = earlier == null ? Optional.empty() : earlier.staleAt(version);
    if (earlier == null
        || changed.isEmpty()
        || earlier.bytesAt(question.times.count()) > task.bytesMax(question)) {
      return new MissingSteps(earlier, List.of(formula.allSteps()));
    }
    StepRange shared = question.stepsAlsoOf(earlier.question);
    BitSet steps = formula.stepsReading(changed.get());
    steps.set(0, shared.from());
    steps.set(shared.to(), question.times.count());
    List<StepRange> runs = Formula.runsOf(steps, 0);
    long gapMax = runs.size() < 2 ? 0 : stepsInWindow(output);
    for (runs = Formula.runsOf(steps, gapMax); runs.size() > task.rangesMax; ) {
      gapMax = 2 * gapMax + 1;
      runs = Formula.runsOf(steps, gapMax);
    }
    return new MissingSteps(earlier, runs);
  }

  /** Ranges that are closer than this would read the same points twice. */
  private static long stepsInWindow(CachedTask.Output output) {
    return output.formula().cut(StepRange.only(0)).spanMillis()
        / output.question().times.stepMillis();
  }
}
