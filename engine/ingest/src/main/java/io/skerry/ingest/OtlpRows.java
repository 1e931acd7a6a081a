package io.skerry.ingest;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.PointWriter.Flaw;
import io.skerry.rows.Schema;
import io.skerry.rows.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gathers points into rows. OTLP lists points metric by metric, so those that share their labels
 * and time lie far apart. In one row, the rest of the system pays for their labels once.
 */
final class OtlpRows {
  /** The series that differ only in their metric name. */
  static final class Group {
    private final Slice key;

    /** Only the latest row takes values, so of two values for one time the later still wins. */
    private @Nullable Row latest;

    private Group(Slice key) {
      this.key = key;
    }
  }

  private static final class Row {
    final Slice key;
    final long nanos;
    final ByteWriter values = new ByteWriter(2 * Values.MAX_NUMBER_BYTES);
    Metrics metrics;

    Row(Slice key, long nanos, Metrics metrics) {
      this.key = key;
      this.nanos = nanos;
      this.metrics = metrics;
    }
  }

  /** A list of metric names, which all rows with those names share. */
  private static final class Metrics {
    final List<String> names;
    final Map<String, Metrics> longer = new HashMap<>();
    @Nullable Schema schema;

    Metrics(List<String> names) {
      this.names = names;
    }
  }

  private static final int ROW_VALUES_MAX = 64;

  /** Roughly what the objects of a group, a row or a list of names take. */
  private static final int OBJECT_BYTES = 256;

  private static final int HELD_BYTES_MAX = 4 << 20;

  private final PointWriter points;
  private final Map<Slice, Group> groups = new HashMap<>();
  private final List<Row> rows = new ArrayList<>();
  private Metrics none = new Metrics(List.of());
  private long heldBytes;

  OtlpRows(PointWriter points) {
    this.points = points;
  }

  /** Holds until the next {@link #flush}. */
  Group group(Slice key) {
    heldBytes += OBJECT_BYTES + key.length();
    return groups.computeIfAbsent(key, Group::new);
  }

  /** Adds a number in the form of {@link Values}. */
  void add(Group group, String metric, long nanos, byte[] value, int length) throws Flaw {
    points.checkIsTimely(metric, group.key, nanos);
    Row row = group.latest;
    Metrics metrics = row != null && row.nanos == nanos ? with(row.metrics, metric) : null;
    if (row == null || metrics == null) {
      metrics = extend(none, metric);
      row = new Row(group.key, nanos, metrics);
      group.latest = row;
      rows.add(row);
      heldBytes += OBJECT_BYTES;
    }
    row.metrics = metrics;
    row.values.write(value, 0, length);
  }

  boolean isFull() {
    return heldBytes > HELD_BYTES_MAX;
  }

  /** Writes the rows out, and forgets every group. */
  void flush() {
    for (Row row : rows) {
      Metrics metrics = row.metrics;
      if (metrics.schema == null) {
        metrics.schema = SeriesWriter.schemaOf(metrics.names);
      }
      points.addRow(metrics.schema, metrics.names.size(), row.key, row.nanos, row.values.slice());
    }
    rows.clear();
    groups.clear();
    none = new Metrics(List.of());
    heldBytes = 0;
  }

  /** Null if a row with these metrics cannot take that one too. */
  private @Nullable Metrics with(Metrics metrics, String metric) {
    Metrics known = metrics.longer.get(metric);
    if (known != null) {
      return known;
    }
    return metrics.names.size() == ROW_VALUES_MAX || metrics.names.contains(metric)
        ? null
        : extend(metrics, metric);
  }

  private Metrics extend(Metrics metrics, String metric) {
    Metrics longer = metrics.longer.get(metric);
    if (longer == null) {
      List<String> names = new ArrayList<>(metrics.names);
      names.add(metric);
      longer = new Metrics(names);
      metrics.longer.put(metric, longer);
      heldBytes += OBJECT_BYTES + metric.length() + Long.BYTES * (long) names.size();
    }
    return longer;
  }
}
