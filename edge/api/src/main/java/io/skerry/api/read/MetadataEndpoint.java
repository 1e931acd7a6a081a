package io.skerry.api.read;

import io.skerry.promql.model.DeltaNames;
import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Notes;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadTask;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * {@code metadata}. Skerry stores none, and tools then go by a name's ending. That is wrong only
 * for {@linkplain DeltaNames delta histograms}, so those of the last day are listed as gauges.
 */
final class MetadataEndpoint {
  private static final long WINDOW_MILLIS = Duration.ofDays(1).toMillis();
  private static final String GAUGE =
      ":[{\"type\":\"gauge\",\"help\":\"Amounts since the point before. Add them up with"
          + " sum_over_time.\",\"unit\":\"\"}]";

  private MetadataEndpoint() {}

  static void serve(Request request, JsonResponse out) throws IOException {
    // Here Prometheus takes a negative limit for none.
    boolean all = request.parameters().text("limit").orElse("").startsWith("-");
    int limit = all ? Integer.MAX_VALUE : request.parameters().limit();
    out.beginData().raw('{');
    int count = 0;
    for (String name : names(request)) {
      if (count < limit) {
        out.comma(count++).string(name).raw(GAUGE);
        out.sendIfFull();
      }
    }
    out.raw('}');
    out.endData(new Notes(), false);
  }

  private static Set<String> names(Request request) throws IOException {
    Matcher deltas = new Matcher(Matcher.Type.REGEX, Labels.METRIC_NAME, DeltaNames.OF_HISTOGRAMS);
    Optional<String> asked = request.parameters().text("metric");
    if (asked.isPresent() && !deltas.matches(asked.get())) {
      return Set.of();
    }
    Selection recent =
        Selection.of(asked.map(Matcher::metric).orElse(deltas))
            .withNeed(Selection.Need.LABELS)
            .between(Grid.firstNano(System.currentTimeMillis() - WINDOW_MILLIS), Long.MAX_VALUE);
    List<ReadTask.Filter> filters =
        request.parameters().scope().narrow(List.of(ReadTask.Filter.of(recent)));
    var task = new ReadTask.ListLabels(filters, Optional.of(Labels.METRIC_NAME), 0);
    return Chunks.readTexts(request.fetch(task), request.budget());
  }
}
