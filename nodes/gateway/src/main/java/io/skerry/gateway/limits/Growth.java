package io.skerry.gateway.limits;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.Keys;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.RoutedRows;
import java.util.stream.Collectors;

/**
 * Some new series, described by one of them.
 *
 * @param host the address that sent it
 */
public record Growth(long newSeries, String metric, String example, String host) {
  private static final int EXAMPLE_CHARACTERS_MAX = 500;

  static Growth of(long newSeries, String metric, Slice key, String host) {
    String example =
        Keys.decode(key).entrySet().stream()
            .map(label -> label.getKey() + "=\"" + label.getValue() + "\"")
            .collect(Collectors.joining(",", metric + "{", "}"));
    if (example.codePointCount(0, example.length()) > EXAMPLE_CHARACTERS_MAX) {
      example = example.substring(0, example.offsetByCodePoints(0, EXAMPLE_CHARACTERS_MAX)) + "…";
    }
    return new Growth(newSeries, metric, example, host);
  }

  static Slice keyOf(RoutedRows rows, int row) {
    return ReplicaMarks.seriesOf(rows.key(row));
  }

  Growth withCount(long count) {
    return new Growth(count, metric, example, host);
  }

  /** The sum, with the later one's example. */
  Growth plus(Growth later) {
    return new Growth(newSeries + later.newSeries, later.metric, later.example, later.host);
  }
}
