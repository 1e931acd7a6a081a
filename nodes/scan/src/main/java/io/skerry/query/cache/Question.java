package io.skerry.query.cache;

import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.Grid;
import io.skerry.promql.pipeline.StepRange;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Formula} as the cache keeps it, which all the regions of one scan share. Its conditions
 * include those that confine a token, so equal questions may be given the same answer.
 */
final class Question {
  /** Decoded records and texts take more than their coding. */
  private static final int HEAP_PER_CODED_BYTE = 6;

  final Grid times;

  /** A digest, so that {@link StoredResults} hold no label value that a selector names. */
  final Slice shape;

  /**
   * Whether its shape and times are all there is to it, since it has no scalar that varies and no
   * subquery.
   */
  final boolean isPlain;

  final long days;
  final long heapBytes;

  /** Null if it came from the store. */
  private final @Nullable Formula formula;

  Question(Formula inTask) {
    formula = inTask.cut(inTask.allSteps());
    times = formula.pipeline().times();
    Formula.Shape found = formula.shape();
    shape = digestOf(found.coded());
    isPlain = found.varyingValues() == 0 && !formula.hasSubquery();
    days = Duration.ofMillis(formula.spanMillis()).toDays();
    heapBytes =
        (long) HEAP_PER_CODED_BYTE * found.coded().length + Double.BYTES * found.varyingValues();
  }

  /** A plain one, of which no more is known. */
  Question(Slice shape, Grid times) {
    this.shape = shape;
    this.times = times;
    isPlain = true;
    days = 0;
    heapBytes = 0;
    formula = null;
  }

  /** Only of one that a scan has asked. */
  Formula formula() {
    return Objects.requireNonNull(formula);
  }

  /** Its steps that are at the times of another of its shape. There may be none. */
  StepRange stepsAlsoOf(Question other) {
    long later =
        (other.times.startMillis() - times.startMillis()) / Math.max(1, times.stepMillis());
    return new StepRange(
        Math.clamp(later, 0, times.count()),
        Math.clamp(later + other.times.count(), 0, times.count()));
  }

  /**
   * Whether two of one shape compute the very same at the times that they share, which are some.
   */
  boolean agreesWith(Question other) {
    return (isPlain || other.isPlain) ? isPlain == other.isPlain : hasSameFormulaAs(other);
  }

  boolean hasSameFormulaAs(Question other) {
    return formula()
        .cut(stepsAlsoOf(other))
        .coded()
        .equals(other.formula().cut(other.stepsAlsoOf(this)).coded());
  }

  /** Whether it looks like the next refresh of the same panel. */
  boolean supersedes(Question other) {
    return 4L * stepsAlsoOf(other).count() >= 3L * Math.max(times.count(), other.times.count());
  }

  private static Slice digestOf(byte[] coded) {
    try {
      return Slice.of(MessageDigest.getInstance("SHA-256").digest(coded));
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException("every JDK has SHA-256", impossible);
    }
  }
}
