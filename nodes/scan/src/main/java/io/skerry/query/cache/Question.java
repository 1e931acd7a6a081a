package io.skerry.query.cache;

import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.Grid;
import io.skerry.promql.pipeline.StepRange;
import java.time.Duration;

/**
 * A {@link Formula} as the cache keeps it, which all the regions of one scan share. Its conditions
 * include those that confine a token, so equal questions may be given the same answer.
 */
final class Question {
  /** Decoded records and texts take more than their coding. */
  private static final int HEAP_PER_CODED_BYTE = 6;

  final Formula formula;
  final Grid times;
  final Slice shape;
  final long days;
  final long heapBytes;

  Question(Formula inTask) {
    formula = inTask.cut(inTask.allSteps());
    times = formula.pipeline().times();
    shape = formula.shape();
    days = Duration.ofMillis(formula.spanMillis()).toDays();
    heapBytes = (long) HEAP_PER_CODED_BYTE * formula.coded().length();
  }

  /** Its steps that are at the times of another of its shape. There may be none. */
  StepRange stepsAlsoOf(Question other) {
    long later =
        (other.times.startMillis() - times.startMillis()) / Math.max(1, times.stepMillis());
    return new StepRange(
        Math.clamp(later, 0, times.count()),
        Math.clamp(later + other.times.count(), 0, times.count()));
  }

  /** Whether the two compute the very same at the times that they share, which are some. */
  boolean agreesWith(Question other) {
    return formula
        .cut(stepsAlsoOf(other))
        .coded()
        .equals(other.formula.cut(other.stepsAlsoOf(this)).coded());
  }

  /** Whether it looks like the next refresh of the same panel. */
  boolean supersedes(Question other) {
    return 4L * stepsAlsoOf(other).count() >= 3L * Math.max(times.count(), other.times.count());
  }
}
