package io.skerry.lsm.rollup;

import io.skerry.lsm.coding.Column;
import io.skerry.rows.Values;
import io.skerry.series.Bucket;
import io.skerry.series.Points;
import io.skerry.series.RollupMark;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Some of one series' new rollups, in the form in which files store them. */
final class RollupColumns {
  /** In arrays that grow by doubling. */
  private static final int POINT_HEAP_BYTES = 34;

  private final Map<Long, Map<RollupMark.Column, Column>> byResolution = new TreeMap<>();
  private final byte[] value = new byte[2 * Values.MAX_NUMBER_BYTES];
  private long points;

  /** That of its points. */
  long heapBytes() {
    return POINT_HEAP_BYTES * points;
  }

  /** Adds some ascending times from an end on, as their distances from times just before it. */
  void addLater(long resolutionMillis, RollupMark.Column name, long endNanos, long[] laterNanos) {
    for (int at = 0; at < laterNanos.length; at++) {
      long nanos = endNanos - laterNanos.length + at;
      addNote(resolutionMillis, name, nanos, laterNanos[at] - nanos);
    }
  }

  void addNote(long resolutionMillis, RollupMark.Column name, long nanos, long value) {
    add(columnsOf(resolutionMillis), name, nanos, Points.INTEGER, value);
  }

  void add(long resolutionMillis, Bucket bucket) {
    Map<RollupMark.Column, Column> columns = columnsOf(resolutionMillis);
    bucket.forEachField((name, nanos, kind, bits) -> add(columns, name, nanos, kind, bits));
  }

  private Map<RollupMark.Column, Column> columnsOf(long resolutionMillis) {
    return byResolution.computeIfAbsent(
        resolutionMillis, _ -> new EnumMap<>(RollupMark.Column.class));
  }

  private void add(
      Map<RollupMark.Column, Column> columns,
      RollupMark.Column name,
      long nanos,
      byte kind,
      long bits) {
    switch (kind) {
      case Points.INTEGER -> Values.putInteger(value, 0, bits);
      case Points.UNSIGNED -> Values.putUnsigned(value, 0, bits);
      default -> Values.putDouble(value, 0, Double.longBitsToDouble(bits));
    }
    Column column = columns.computeIfAbsent(name, _ -> new Column());
    points++;
    int at = column.extend(1);
    column.times()[at] = nanos;
    column.setValue(at, value, 0, 0);
  }

  Map<RollupMark, Column> markedFor(RollupMark.Readers readers) {
    Map<RollupMark, Column> all = new LinkedHashMap<>();
    byResolution.forEach(
        (resolution, columns) ->
            columns.forEach(
                (name, column) -> all.put(new RollupMark(resolution, readers, name), column)));
    return all;
  }

  boolean areSameAs(RollupColumns others) {
    Map<RollupMark, Column> own = markedFor(RollupMark.Readers.ALL);
    Map<RollupMark, Column> theirs = others.markedFor(RollupMark.Readers.ALL);
    return own.keySet().equals(theirs.keySet())
        && own.entrySet().stream()
            .allMatch(
                each ->
                    areSame(each.getValue(), Objects.requireNonNull(theirs.get(each.getKey()))));
  }

  private static boolean areSame(Column one, Column other) {
    return Arrays.equals(one.times(), 0, one.size(), other.times(), 0, other.size())
        && Arrays.equals(one.numbers(), 0, one.size(), other.numbers(), 0, other.size())
        && Arrays.equals(one.tags(), 0, one.size(), other.tags(), 0, other.size());
  }
}
