package io.skerry.promql.pipeline;

import io.skerry.promql.function.RangeCall;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import java.util.List;
import java.util.stream.Stream;

/**
 * A part of a query that runs beside the data. However the series are divided among runners, the
 * union of their {@link Partial}s gives the same answer, so long as each series is seen once and
 * those that differ only in their metric name stay together.
 */
public record Fragment(List<Matcher> matchers, Pipeline pipeline) {
  public Fragment then(Stage stage) {
    return new Fragment(matchers, pipeline.then(stage));
  }

  public Fragment narrowed(Matcher matcher) {
    return new Fragment(Stream.concat(matchers.stream(), Stream.of(matcher)).toList(), pipeline);
  }

  public Fragment yielding(Pipeline.Output output) {
    return new Fragment(matchers, pipeline.yielding(output));
  }

  /** Whether all its series have the same metric name, and so differ in their other labels. */
  public boolean hasOneMetric() {
    return matchers.stream()
        .anyMatch(matcher -> matcher.onMetricName() && matcher.type() == Matcher.Type.EQUAL);
  }

  /** Whether it yields several metrics, whose names are due to go and have not gone yet. */
  public boolean namesMayCollide() {
    return !hasOneMetric() && pipeline.dropsName() && !pipeline.erasesName();
  }

  public Selection selection() {
    RangeCall source = pipeline.source();
    var need = source.needsOnlyLatest() ? Selection.Need.LATEST_NUMBER : Selection.Need.ALL_POINTS;
    return new Selection(matchers, source.minNanos(), source.maxNanos(), need);
  }
}
