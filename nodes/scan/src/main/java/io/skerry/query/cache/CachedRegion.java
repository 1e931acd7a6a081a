package io.skerry.query.cache;

import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.pipeline.Pipeline;
import io.skerry.promql.pipeline.StepRange;
import io.skerry.series.ChangeLog;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * One region of a scan that uses the cache. The caller runs the {@link #pipelines} over the {@link
 * #selections}, which are those of the missing steps, with this for their sink. What comes out is
 * what the task's own pipelines would have given.
 */
public final class CachedRegion implements Partial.Sink {
  private final CachedTask.Plan plan;
  private final List<RegionOutput> outputs = new ArrayList<>();
  private final Map<Integer, Consumer<Partial>> fillers = new HashMap<>();
  private boolean joinsCopies;
  private long points;

  /** The sink must not change the partials. */
  public CachedRegion(
      CachedTask task,
      int region,
      ChangeLog.Version version,
      QueryBudget budget,
      Partial.Sink out) {
    List<List<StepRange>> missing = new ArrayList<>();
    for (CachedTask.Output each : task.outputs) {
      var output = new RegionOutput(task, each, region, version, budget.newPart(), out);
      outputs.add(output);
      missing.add(output.missing);
    }
    plan = task.planFor(missing);
    for (RegionOutput output : outputs) {
      for (StepRange range : output.missing) {
        fillers.put(plan.fragments().get(fillers.size()), output.filler(range));
      }
    }
  }

  public List<Pipeline> pipelines() {
    return plan.pipelines();
  }

  public List<Selection> selections() {
    return plan.selections();
  }

  /** To be called with the cursor of each selection. */
  public void onOpened(SeriesCursor cursor) {
    joinsCopies |= cursor.joinsCopies();
  }

  /** Counts what was read, which is what keeping the result would save. */
  public void onRead(long morePoints) {
    points += morePoints;
  }

  @Override
  public void accept(int fragment, Partial partial) {
    Objects.requireNonNull(fillers.get(fragment)).accept(partial);
  }

  /** Called once the pipelines have yielded all they have. */
  public void finish(boolean mayBeKept) {
    outputs.forEach(output -> output.finish(joinsCopies, points, mayBeKept));
  }
}
