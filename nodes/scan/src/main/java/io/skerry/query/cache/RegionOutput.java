package io.skerry.query.cache;

import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.pipeline.StepRange;
import io.skerry.series.ChangeLog;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One output of a region in the making: the cached steps that still hold, and the others. */
final class RegionOutput {
  /** About what it costs to look into the files of a day, though they have nothing. */
  private static final int DAY_POINTS = 512;

  private final Formula formula;

  /** The steps that are to be computed. */
  final List<StepRange> missing;

  private final CachedTask task;
  private final int region;
  private final Question question;
  private final ChangeLog.Version version;
  private final QueryBudget budget;
  private final Partial.Sink out;
  private final long bytesMax;

  /** A panel that is refreshed is kept however few points it reads, since each step costs too. */
  private final boolean askedLately;

  private final @Nullable Entry earlier;

  /** The earlier entry, if any of its steps still hold. */
  private final @Nullable Entry reused;

  private final int missed;
  private final Splice splice;
  private boolean tooLarge;

  RegionOutput(
      CachedTask task,
      CachedTask.Output output,
      int region,
      ChangeLog.Version version,
      QueryBudget budget,
      Partial.Sink out) {
    this.task = task;
    this.region = region;
    this.version = version;
    this.budget = budget;
    this.out = out;
    formula = output.formula();
    question = output.question();
    askedLately = output.askedLately();
    bytesMax = task.bytesMax(question);
    splice = new Splice(formula.pipeline(), budget);
    MissingSteps lacking = MissingSteps.of(task, output, region, version);
    earlier = lacking.earlier();
    missing = lacking.ranges();
    int missedSteps = 0;
    for (StepRange range : missing) {
      missedSteps += range.count();
    }
    missed = missedSteps;
    reused = missed == question.times.count() ? null : earlier;
    if (reused != null && !isAllOf(reused)) {
      StepRange shared = reused.question.stepsAlsoOf(question);
      int first = question.stepsAlsoOf(reused.question).from();
      reused.partials.forEach(splice.filler(reused.question.times.count(), shared, first));
      missing.forEach(splice::erase);
    }
  }

  /** Takes the partials of one of the {@link #missing} ranges. */
  Consumer<Partial> filler(StepRange range) {
    Consumer<Partial> filler =
        splice.filler(range.count(), new StepRange(0, range.count()), range.from());
    return partial -> {
      if (tooLarge) {
        emit(partial);
      } else {
        filler.accept(partial);
        limitMemory();
      }
    };
  }

  /** Yields and caches all the steps, once the missing ones are filled in. */
  void finish(boolean scansJoinedCopies, long pointsRead, boolean mayBeKept) {
    task.countSteps(question.times.count() - missed, missed);
    if (!tooLarge) {
      List<Partial> all = reused != null && isAllOf(reused) ? reused.partials : splice.drain();
      all.forEach(this::emit);
      boolean joinsCopies = scansJoinedCopies || (reused != null && reused.joinsCopies);
      long nowNanos = task.cache.clockNanos.getAsLong();
      long stepPoints =
          missed == 0 && reused != null ? reused.stepPoints : pointsRead / Math.max(1, missed);
      var entry =
          new Entry(region, question, version, joinsCopies, all, nowNanos, stepPoints, null);
      long saved = pointsRead + DAY_POINTS * question.days;
      if (mayBeKept
          && (reused != null
              || entry.heapBytes <= task.bytesPerPointMax * saved
              || (askedLately && !all.isEmpty()))) {
        task.add(entry, earlier != null);
      }
    }
    budget.close();
  }

  private void emit(Partial partial) {
    out.accept(formula.fragment(), partial);
  }

  /** A part of the steps cannot be passed on as it comes, so that scan has to begin again. */
  private void limitMemory() {
    if (reused == null && budget.reservedBytes() > bytesMax) {
      tooLarge = true;
      splice.drain().forEach(this::emit);
      budget.close();
    } else if (reused != null && budget.reservedBytes() > 2 * bytesMax) {
      // The other regions have probably grown too, and each would end one more attempt.
      task.outputs.forEach(each -> task.cache.forget(each.question().shape));
      throw new QueryException(
          QueryException.Kind.UNAVAILABLE, "a cached result has grown too large to keep");
    }
  }

  private boolean isAllOf(Entry entry) {
    return missing.isEmpty() && entry.question.times.equals(question.times);
  }
}
