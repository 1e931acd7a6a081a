package io.skerry.query.cache;

import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.pipeline.StepRange;
import io.skerry.series.ChangeLog;
import io.skerry.series.ChangedTimes;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One output of a region in the making: the cached steps that still hold, and the others. */
final class RegionOutput {
  /** About what it costs to look into the files of a day, though they have nothing. */
  private static final int DAY_POINTS = 512;

  final Formula formula;

  /** The steps that are to be computed. */
  final List<StepRange> missing;

  private final CachedTask task;
  private final int region;
  private final Question question;
  private final ChangeLog.Version version;
  private final QueryBudget budget;
  private final Partial.Sink out;
  private final long bytesMax;
  private final @Nullable Entry earlier;

  /** The earlier entry, if any of its steps still hold. */
  private final @Nullable Entry reused;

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
    bytesMax = task.bytesMax(question);
    splice = new Splice(formula.pipeline(), budget);
    earlier = task.find(region, output);
    missing = earlier == null ? List.of(formula.allSteps()) : missingFrom(earlier);
    reused = missing.contains(formula.allSteps()) ? null : earlier;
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
  void finish(boolean scansJoinedCopies, long pointsRead) {
    int missed = missing.stream().mapToInt(StepRange::count).sum();
    task.countSteps(question.times.count() - missed, missed);
    if (!tooLarge) {
      List<Partial> all = reused != null && isAllOf(reused) ? reused.partials : splice.drain();
      all.forEach(this::emit);
      boolean joinsCopies = scansJoinedCopies || (reused != null && reused.joinsCopies);
      var entry = new Entry(region, question, version, joinsCopies, all);
      long saved = pointsRead + DAY_POINTS * question.days;
      if (reused != null || entry.heapBytes <= task.bytesPerPointMax * saved) {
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

  private List<StepRange> missingFrom(Entry entry) {
    Optional<ChangedTimes> changed = version.differenceFrom(entry.version, entry.joinsCopies);
    if (changed.isEmpty()
        || splice.bytesFor(entry.partials, entry.question.times.count()) > bytesMax) {
      return List.of(formula.allSteps());
    }
    StepRange shared = question.stepsAlsoOf(entry.question);
    BitSet steps = formula.stepsReading(changed.get());
    steps.set(0, shared.from());
    steps.set(shared.to(), question.times.count());
    List<StepRange> runs = Formula.runsOf(steps, 0);
    return runs.size() < 2 ? runs : Formula.runsOf(steps, stepsInWindow());
  }

  /** Ranges that are closer than this would read the same points twice. */
  private long stepsInWindow() {
    return formula.cut(StepRange.only(0)).spanMillis() / question.times.stepMillis();
  }
}
