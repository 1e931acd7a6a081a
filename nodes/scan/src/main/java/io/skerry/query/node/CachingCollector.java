package io.skerry.query.node;

import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.pipeline.FragmentRunner;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.pipeline.Pipeline;
import io.skerry.query.cache.CachedRegion;
import io.skerry.query.cache.CachedTask;
import io.skerry.series.ChangeLog;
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

  private record Current(CachedRegion cached, Evaluating missing, QueryBudget budget) {}

  private final CachedTask task;
  private final List<Pipeline> pipelines;

  /** Takes the results of all the worker's regions. */
  private final Evaluating whole;

  private final ScanWorker guard;
  private @Nullable Current current;
  private long earlierWork;

  CachingCollector(CachedTask task, List<Pipeline> pipelines, Evaluating whole, ScanWorker guard) {
    this.task = task;
    this.pipelines = pipelines;
    this.whole = whole;
    this.guard = guard;
  }

  @Override
  public List<Selection> beginRegion(RegionSource.Pinned region, List<Selection> selections) {
    QueryBudget budget = whole.job().budget.newPart();
    ChangeLog.Version version = region.snapshot().version();
    var cached = new CachedRegion(task, region.region(), version, budget, this::passOn);
    var runner = new FragmentRunner(cached.pipelines(), budget, guard);
    current = new Current(cached, new Evaluating(whole.job(), runner, cached), budget);
    return cached.selections();
  }

  @Override
  public SeriesCursor open(SeriesSnapshot region, Selection selection, ScanWorker worker) {
    SeriesCursor cursor = region.open(selection, worker);
    current().cached.onOpened(cursor);
    return cursor;
  }

  @Override
  public void accept(int filter, SeriesCursor series) {
    current().missing.accept(filter, series);
  }

  @Override
  public long work() {
    return earlierWork + (current == null ? 0 : current.missing.work());
  }

  @Override
  public void limitMemory() {
    FragmentRunner runner = current().missing.runner();
    if (runner.aggregateBytes() > whole.job().settings.workerAggregateBytes()) {
      runner.drain(current().cached);
      whole.limitMemory();
    }
  }

  @Override
  public void endRegion() {
    Current ended = current();
    ended.missing.endRegion();
    ended.missing.runner().drain(ended.cached);
    ended.cached.finish();
    ended.budget.close();
    earlierWork = work();
    current = null;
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
