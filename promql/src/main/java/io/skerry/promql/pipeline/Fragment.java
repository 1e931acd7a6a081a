package io.skerry.promql.pipeline;

import io.skerry.promql.function.RangeCall;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import java.util.List;

/**
 * A part of a query that runs beside the data. However the series are divided among runners, the
 * union of their {@link Partial}s gives the same answer, so long as each series is seen once.
 */
public record Fragment(List<Matcher> matchers, Pipeline pipeline) {
  public Selection selection() {
    RangeCall source = pipeline.source();
    var need = source.needsOnlyLatest() ? Selection.Need.LATEST_NUMBER : Selection.Need.ALL_POINTS;
    return new Selection(matchers, source.minNanos(), source.maxNanos(), need);
  }
}
