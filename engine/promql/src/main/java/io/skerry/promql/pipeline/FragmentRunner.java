package io.skerry.promql.pipeline;

import io.skerry.promql.function.RangeCall;
import io.skerry.promql.function.Samples;
import io.skerry.promql.function.Window;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.Row;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Feeds stored series through a query's pipelines. Used by one thread at a time.
 *
 * <p>Within each region the caller supplies the fragments in order, then calls {@link #endRegion}.
 * A region holds all the metrics of a label set, so binary operators find their partners in it.
 */
public final class FragmentRunner {
  /** One pipeline with its working memory. */
  private final class Lane {
    final Pipeline pipeline;
    final boolean erasesName;
    final double[] sourceValues;
    final List<UnaryOperator<double[]>> stages;
    final Partners partners = new Partners();
    @Nullable GroupedSeries grouped;

    Lane(Pipeline pipeline) {
      this.pipeline = pipeline;
      erasesName = pipeline.erasesName();
      sourceValues = budget.doubles(pipeline.source().times().count());
      stages =
          pipeline.stages().stream()
              .map(stage -> stage.start(budget, guard, window, FragmentRunner.this::partner))
              .toList();
    }

    GroupedSeries grouped() {
      if (grouped == null) {
        grouped =
            new GroupedSeries((Pipeline.Aggregation) pipeline.output(), pipeline.steps(), budget);
      }
      return grouped;
    }
  }

  private final QueryBudget budget;
  private final ScanGuard guard;
  private final List<Lane> lanes = new ArrayList<>();
  private final Samples samples = new Samples();
  private final Window window = new Window();
  private final SeriesKey current = new SeriesKey();

  public FragmentRunner(List<Pipeline> pipelines, QueryBudget budget) {
    this(pipelines, budget, budget);
  }

  /** The guard is asked now and then within a long series. */
  public FragmentRunner(List<Pipeline> pipelines, QueryBudget budget, ScanGuard guard) {
    this.guard = guard;
    this.budget = budget;
    pipelines.forEach(pipeline -> lanes.add(new Lane(pipeline)));
  }

  /** Takes in one series. Unless it is aggregated, its output goes to the sink at once. */
  public void accept(int fragment, SeriesKey key, Points points, Partial.Sink sink) {
    Lane lane = lanes.get(fragment);
    RangeCall source = lane.pipeline.source();
    samples.load(points, source.function().seesStaleMarkers());
    if (samples.size() == 0) {
      return;
    }
    Pipeline.Output output = lane.pipeline.output();
    if (output instanceof Pipeline.RawPoints) {
      sink.accept(fragment, new Partial(key.toLabels(), samples.copyNanos(), samples.copyValues()));
      return;
    }
    current.set(lane.erasesName ? "" : key.metric(), key.bytes(), key.offset(), key.length());
    double[] values = lane.sourceValues;
    source.evaluate(samples, window, values, guard);
    for (int i = 0; i < lane.stages.size(); i++) {
      values = lane.stages.get(i).apply(values);
    }
    if (!Row.anyPresent(values)) {
      return;
    }
    if (output instanceof Pipeline.Aggregation) {
      lane.grouped().add(current, values);
    } else if (output instanceof Pipeline.KeptAsPartner) {
      lane.partners.add(current, values, budget);
    } else {
      sink.accept(fragment, new Partial(current.toLabels(), Partial.NO_NANOS, values));
    }
  }

  /** A measure of the arithmetic done so far, in points. */
  public long work() {
    return window.work();
  }

  public void endRegion() {
    lanes.forEach(lane -> lane.partners.clear());
  }

  /** The memory that {@link #drain} would release. */
  public long aggregateBytes() {
    long bytes = 0;
    for (Lane lane : lanes) {
      bytes += lane.grouped == null ? 0 : lane.grouped.heapBytes();
    }
    return bytes;
  }

  /** Adds what another runner of the same pipelines drained. */
  public void merge(int fragment, Partial partial) {
    lanes.get(fragment).grouped().merge(partial);
  }

  /** Hands on the aggregates so far, and starts them afresh. */
  public void drain(Partial.Sink sink) {
    for (int index = 0; index < lanes.size(); index++) {
      int fragment = index;
      GroupedSeries grouped = lanes.get(fragment).grouped;
      if (grouped != null) {
        lanes.get(fragment).grouped = null;
        grouped.finish(partial -> sink.accept(fragment, partial));
      }
    }
  }

  private double @Nullable [] partner(int fragment) {
    return lanes.get(fragment).partners.find(current);
  }
}
