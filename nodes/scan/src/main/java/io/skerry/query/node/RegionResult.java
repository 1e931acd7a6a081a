package io.skerry.query.node;

import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.pipeline.FragmentRunner;
import io.skerry.promql.pipeline.Partial;
import io.skerry.query.cache.CachedRegion;
import io.skerry.query.cache.CachedTask;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Lets the workers of one region fill its {@link CachedRegion}. Thread-safe. */
final class RegionResult {
  private final QueryBudget budget;
  private final CachedRegion cached;

  /** The sink of the worker that has the lock. */
  private Partial.@Nullable Sink out;

  /** The aggregates of the workers that have ended, so that the cache holds each group once. */
  private @Nullable FragmentRunner ended;

  RegionResult(CachedTask task, RegionSource.Pinned region, QueryBudget scanBudget) {
    budget = scanBudget.newPart();
    cached =
        new CachedRegion(
            task,
            region.region(),
            region.snapshot().version(),
            budget,
            (fragment, partial) -> Objects.requireNonNull(out).accept(fragment, partial));
  }

  List<Selection> selections() {
    return cached.selections();
  }

  FragmentRunner newRunner(ScanGuard guard) {
    return new FragmentRunner(cached.pipelines(), budget, guard);
  }

  synchronized void onOpened(SeriesCursor cursor) {
    cached.onOpened(cursor);
  }

  /** Takes a runner's partial. What is too large to cache goes on to the worker's sink. */
  synchronized void accept(int fragment, Partial partial, Partial.Sink workers) {
    out = workers;
    cached.accept(fragment, partial);
  }

  /** Takes over a runner that has had all its series. */
  synchronized void end(FragmentRunner runner, long pointsRead) {
    cached.onRead(pointsRead);
    if (ended == null) {
      ended = runner;
    } else {
      runner.drain(ended::merge);
    }
  }

  /** Gives the last worker the whole region's result. */
  synchronized void finish(Partial.Sink workers, boolean mayBeKept) {
    out = workers;
    Objects.requireNonNull(ended).drain(cached);
    cached.finish(mayBeKept);
    budget.close();
  }
}
