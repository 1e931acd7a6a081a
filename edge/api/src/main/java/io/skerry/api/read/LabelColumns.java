package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryException;
import io.skerry.query.protocol.ReadTask;
import io.skerry.rows.Keys;
import io.skerry.series.Labels;
import io.skerry.series.SeriesKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** An export's column for each label. The names are looked up first, since a header comes first. */
final class LabelColumns {
  static final String PARAMETER = "label_columns";

  private static final int COLUMNS_MAX = 256;
  private static final List<String> OTHER_COLUMNS =
      List.of("metric", "timestamp", "value", "integer", "unsigned", "text");

  private final Map<Slice, Integer> places = new HashMap<>();
  private final List<String> headings = new ArrayList<>();

  /** Readers take two headings that differ only in case for one, so the second gets a prefix. */
  LabelColumns(Collection<String> labels) {
    Set<String> taken = new HashSet<>(OTHER_COLUMNS);
    for (String label : labels) {
      if (!label.equals(Labels.METRIC_NAME)) {
        String heading = label;
        while (!taken.add(heading.toLowerCase(Locale.ROOT))) {
          heading = "label_" + heading;
        }
        places.put(Slice.of(label.getBytes(UTF_8)), headings.size());
        headings.add(heading);
      }
    }
    if (headings.size() > COLUMNS_MAX) {
      throw QueryException.execution(
          "the series have over %d labels between them: select fewer, or leave out %s"
              .formatted(COLUMNS_MAX, PARAMETER));
    }
  }

  /** Blocks. */
  static Collection<String> namesIn(List<ReadTask.Filter> filters, Request request)
      throws IOException {
    // The metric's name is listed too.
    return LabelEndpoints.valuesIn(filters, Optional.empty(), COLUMNS_MAX + 2, request);
  }

  List<String> headings() {
    return headings;
  }

  /** A series' values, in the order of the headings. One that it lacks is empty. */
  List<Slice> valuesOf(SeriesKey key) {
    List<Slice> values = new ArrayList<>(Collections.nCopies(headings.size(), Slice.EMPTY));
    List<Slice> texts = textsOf(key);
    for (int name = 0; name < texts.size(); name += 2) {
      Integer place = places.get(texts.get(name));
      if (place == null) {
        throw new QueryException(
            QueryException.Kind.UNAVAILABLE,
            "a series with a new label was written during the export, so it has no column: try"
                + " again");
      }
      values.set(place, texts.get(name + 1));
    }
    return values;
  }

  /** A copy of a series' label names and values, in turn. */
  static List<Slice> textsOf(SeriesKey key) {
    byte[] copy = Arrays.copyOfRange(key.bytes(), key.offset(), key.offset() + key.length());
    List<Slice> texts = new ArrayList<>();
    for (int text = 0; text < copy.length; text = Keys.textEnd(copy, text)) {
      int start = Keys.textStart(copy, text);
      texts.add(new Slice(copy, start, Keys.textEnd(copy, text) - start));
    }
    return texts;
  }
}
