package io.skerry.query.node;

import io.skerry.promql.pipeline.FragmentRunner;
import io.skerry.promql.pipeline.FragmentRunner.Taken;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.pipeline.Pipeline;
import io.skerry.promql.pipeline.Rereading;
import io.skerry.query.cache.CachedTask;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Evaluates each region by itself, and only at the steps that the result cache lacks. */
final class CachingCollector implements Collector {
  /** How many of a partial's numbers cost as much to pass on as a point does to read. */
  private static final int NUMBERS_PER_POINT = 8;

  /** What a series and its key cost beyond its points. */
  private static final int SERIES_POINTS = 24;

  private record Current(RegionResult result, Evaluating missing) {}

  private final CachedTask task;
  private final List<Pipeline> pipelines;

  /** Takes the results of all the worker's regions. */
  private final Evaluating whole;

  private final ScanWorker guard;
  private @Nullable Current current;
  private long earlierWork;

  /** What it has read of the current region. */
  private long points;

  CachingCollector(CachedTask task, List<Pipeline> pipelines, Evaluating whole, ScanWorker guard) {
    this.task = task;
    this.pipelines = pipelines;
    this.whole = whole;
    this.guard = guard;
  }

  @Override
  public BegunRegion beginRegion(RegionSource.Pinned region, List<Selection> selections) {
    var result = new RegionResult(task, region, whole.job().budget);
    return new BegunRegion(region, result.selections(), result);
  }

  @Override
  public void enterRegion(BegunRegion region) {
    RegionResult result = Objects.requireNonNull(region.result);
    Partial.Sink sink = (fragment, partial) -> result.accept(fragment, partial, this::passOn);
    current = new Current(result, new Evaluating(whole.job(), result.newRunner(guard), sink));
  }

  @Override
  public SeriesCursor open(SeriesSnapshot region, Selection selection, ScanWorker worker) {
    SeriesCursor cursor = region.open(selection, worker);
    current().result.onOpened(cursor);
    return cursor;
  }

  @Override
  public void accept(int filter, SeriesCursor series) {
    points += SERIES_POINTS + series.pointCount() + series.buckets().size();
    current().missing.accept(filter, series);
  }

  @Override
  public Taken acceptSeveral(int filter, SeriesCursor series) {
    Taken taken = current().missing.acceptSeveral(filter, series);
    points += (long) SERIES_POINTS * taken.series() + taken.points();
    return taken;
  }

  @Override
  public @Nullable Rereading endScan(int filter, Selection selection) {
    return current().missing.endScan(filter, selection);
  }

  @Override
  public long work() {
    return earlierWork + (current == null ? 0 : current.missing.work());
  }

  @Override
  public void limitMemory() {
    FragmentRunner runner = current().missing.runner();
    if (runner.aggregateBytes() > whole.job().settings.workerAggregateBytes()) {
      runner.drain(current().missing.sink());
      whole.limitMemory();
    }
  }

  @Override
  public void leaveRegion() {
    Current left = current();
    left.missing.leaveRegion();
    earlierWork = work();
    current = null;
    left.result.end(left.missing.runner(), points);
    points = 0;
  }

  @Override
  public void endRegion(BegunRegion region) {
    // A cached result would come without its warning.
    Objects.requireNonNull(region.result).finish(this::passOn, !whole.job().metRarePolls);
    whole.limitMemory();
  }

  @Override
  public void finish() {
    whole.finish();
  }

  private void passOn(int fragment, Partial partial) {
    earlierWork += partial.values().length / NUMBERS_PER_POINT;
    if (pipelines.get(fragment).output() instanceof Pipeline.Aggregation(var aggregator, _, _)
        && !aggregator.needsEveryValue()) {
      whole.runner().merge(fragment, partial);
    } else {
      whole.sink().accept(fragment, partial);
    }
  }

  private Current current() {
    return Objects.requireNonNull(current);
  }
}
