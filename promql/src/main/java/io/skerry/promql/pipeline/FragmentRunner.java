package io.skerry.promql.pipeline;

import io.skerry.promql.function.RangeCall;
import io.skerry.promql.function.Samples;
import io.skerry.promql.function.Window;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.Row;
import io.skerry.series.LabelKeys;
import io.skerry.series.Points;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Feeds stored series through a pipeline. Used by one thread at a time. */
public final class FragmentRunner {
  private final Pipeline pipeline;
  private final QueryBudget budget;
  private final Samples samples = new Samples();
  private final Window window = new Window();
  private final double[] sourceValues;
  private final List<UnaryOperator<double[]>> stages;
  private final List<Partial> series = new ArrayList<>();
  private final @Nullable Groups groups;
  private final @Nullable GroupFinder groupFinder;

  public FragmentRunner(Pipeline pipeline, QueryBudget budget) {
    this.pipeline = pipeline;
    this.budget = budget;
    sourceValues = budget.doubles(pipeline.source().times().count());
    stages = pipeline.stages().stream().map(stage -> stage.start(budget)).toList();
    if (pipeline.output() instanceof Pipeline.Aggregation aggregation) {
      groups = Groups.of(aggregation, pipeline.steps(), budget);
      groupFinder = new GroupFinder(aggregation.grouping(), budget);
    } else {
      groups = null;
      groupFinder = null;
    }
  }

  /** Takes in one series. Allocates nothing if it falls into a known group of a reduction. */
  public void accept(SeriesKey key, Points points) {
    RangeCall source = pipeline.source();
    samples.load(points, source.function().seesStaleMarkers());
    if (pipeline.output() instanceof Pipeline.RawPoints) {
      if (samples.size() > 0) {
        keep(key, samples.copyNanos(), samples.copyValues());
      }
      return;
    }
    double[] values = sourceValues;
    source.evaluate(samples, window, values, budget);
    for (int i = 0; i < stages.size(); i++) {
      values = stages.get(i).apply(values);
    }
    if (!Row.anyPresent(values)) {
      return;
    }
    if (groups == null || groupFinder == null) {
      keep(key, Partial.NO_NANOS, values.clone());
    } else if (groups instanceof Picks picks) {
      int group = groupFinder.find(key);
      if (picks.wants(group, values)) {
        picks.add(group, new Row(key.toLabels(), false, values.clone()));
      }
    } else {
      ((Groups.Folding) groups).add(groupFinder.find(key), values);
    }
  }

  /** The output for all the series taken in. Call it once. */
  public List<Partial> finish() {
    if (groups == null || groupFinder == null) {
      return series;
    }
    for (int group = 0; group < groupFinder.size(); group++) {
      if (groups instanceof Picks picks) {
        for (Row row : picks.picked(group)) {
          byte[] key = LabelKeys.encode(row.labels());
          series.add(new Partial(row.labels().metric(), key, Partial.NO_NANOS, row.values()));
        }
      } else {
        for (double[] state : ((Groups.Folding) groups).states(group)) {
          series.add(groupFinder.partial(group, state));
        }
      }
    }
    return series;
  }

  private void keep(SeriesKey key, long[] nanos, double[] values) {
    byte[] bytes = Arrays.copyOfRange(key.bytes(), key.offset(), key.offset() + key.length());
    var partial = new Partial(key.metric(), bytes, nanos, values);
    budget.reserve(partial.heapBytes());
    series.add(partial);
  }
}
