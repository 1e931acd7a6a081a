package io.skerry.api.read;

import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Notes;
import io.skerry.query.protocol.Cardinality;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.Tally;
import io.skerry.series.Selection;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** {@code status/tsdb}. The series of the last two hours stand for Prometheus' head block. */
final class CardinalityEndpoint {
  private static final long WINDOW_MILLIS = Duration.ofHours(2).toMillis();
  private static final int LIMIT_DEFAULT = 10;

  private CardinalityEndpoint() {}

  static void serve(Request request, JsonResponse out) throws IOException {
    Parameters parameters = request.parameters();
    int limit = parameters.text("limit").isPresent() ? parameters.limit() : LIMIT_DEFAULT;
    if (limit > Cardinality.LIMIT_MAX) {
      throw Parameters.invalid("limit", "it must be from 1 to " + Cardinality.LIMIT_MAX);
    }
    Optional<Long> end = parameters.millis("end");
    long endMillis = end.orElseGet(request::nowMillis);
    long startMillis = parameters.startMillis().orElse(endMillis - WINDOW_MILLIS);
    // Without an end, series whose clocks run ahead count too.
    long lastNano = end.map(Grid::lastNano).orElse(Long.MAX_VALUE);
    Cardinality counts =
        request.gather(
            new ReadTask.CountSeries(
                request.throughBuckets(
                    parameters.filters(
                        Grid.firstNano(startMillis), lastNano, Selection.Need.LABELS, true))),
            Cardinality::new,
            (gathered, chunk) -> {
              gathered.merge(chunk);
              return true;
            });

    out.beginData().raw("{\"headStats\":{\"numSeries\":").integer(counts.series());
    out.raw(",\"numLabelPairs\":").integer(counts.labelPairs());
    out.raw(",\"minTime\":").integer(startMillis).raw(",\"maxTime\":").integer(endMillis).raw('}');
    write("seriesCountByMetricName", counts.seriesByMetric(limit), out);
    write("labelValueCountByLabelName", counts.valuesByLabelName(limit), out);
    write("memoryInBytesByLabelName", counts.bytesByLabelName(limit), out);
    write("seriesCountByLabelValuePair", counts.seriesByLabel(limit), out);
    out.raw('}');
    out.endData(new Notes(), false);
  }

  private static void write(String name, List<Tally.Entry> entries, JsonResponse out)
      throws IOException {
    out.raw(',').string(name).raw(":[");
    for (int index = 0; index < entries.size(); index++) {
      Slice text = entries.get(index).text();
      out.comma(index).raw("{\"name\":").string(text.array(), text.offset(), text.end());
      out.raw(",\"value\":").integer(entries.get(index).count()).raw('}');
      out.sendIfFull();
    }
    out.raw(']');
  }
}
