package io.skerry.ingest.otlp;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.output.Output;
import io.skerry.ingest.output.PointWriter;
import io.skerry.ingest.request.DataPoints;
import io.skerry.rows.Partitioner;
import io.skerry.rows.Schema;
import io.skerry.rows.Values;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers points into rows. OTLP lists points metric by metric, so those that share their labels
 * and time lie far apart. In one row, the rest of the system pays for their labels once.
 *
 * <p>A group is the series that differ only in their metric name. Groups, rows and values are
 * numbers and flat arrays that serve one request after another: as objects, those of the requests
 * being parsed kept the collector busy for a third of the time.
 */
final class OtlpRows {
  /** A list of metric names, which all rows with those names share. */
  private static final class Metrics {
    final List<String> names;
    final Map<String, Metrics> longer = new HashMap<>();
    @Nullable Schema schema;

    Metrics(List<String> names) {
      this.names = names;
    }
  }

  private interface ValueVisitor {
    void visit(String metric, int offset, int point);
  }

  private static final int ROW_VALUES_MAX = 64;

  /** Roughly what the objects of a list of names take, and a row's places in the arrays. */
  private static final int LIST_BYTES = 256;

  private static final int ROW_BYTES = 24;
  private static final int VALUE_HEAD_BYTES = 2 * Integer.BYTES + 1;
  private static final int BUFFERED_BYTES_MAX = 4 << 20;
  private static final int NONE = TextTable.ABSENT;

  /**
   * Each group's key, and its latest row. Only that takes values, so the later value still wins.
   */
  private final TextTable groups = new TextTable();

  /** Each group by how a request spells its labels, which spares making its key again. */
  private final TextTable sentLabels = new TextTable();

  /** Each value, after the offset of its row's next, its point's number and a byte of length. */
  private final ByteWriter values = new ByteWriter();

  /** By group and time, the latest row. */
  private final TextTable moments = new TextTable();

  private final ByteWriter moment = new ByteWriter();
  private final ByteWriter rowValues = new ByteWriter();
  private final List<Metrics> rowMetrics = new ArrayList<>();
  private final BitSet closedRows = new BitSet();
  private Slice replicaLabel = Slice.EMPTY;

  /** For each group, that of its labels without the replica's. */
  private int[] unmarkedGroups = new int[16];

  private int[] rowGroups = new int[16];
  private long[] rowNanos = new long[16];
  private int[] firstValues = new int[16];
  private int[] lastValues = new int[16];
  private Metrics none = new Metrics(List.of());
  private long listBytes;
  private int point;
  private int pointCount;
  private boolean ofDeltas;
  private ReplacedPoints replaced = new ReplacedPoints(values);
  private IntStream.Builder dataPoints = IntStream.builder();

  void beginRequest(String replicaLabelName) {
    replicaLabel = Slice.of(replicaLabelName.getBytes(StandardCharsets.UTF_8));
    pointCount = 0;
    replaced = new ReplacedPoints(values);
    dataPoints = IntStream.builder();
    clear();
  }

  /** Forgets every group and row. */
  private void clear() {
    groups.clear();
    sentLabels.clear();
    moments.clear();
    values.reset();
    closedRows.clear();
    rowMetrics.clear();
    none = new Metrics(List.of());
    listBytes = 0;
  }

  /** Ends a request whose rows are all flushed. */
  DataPoints takeDataPoints() {
    var all = new DataPoints(dataPoints.build().toArray());
    dataPoints = IntStream.builder();
    return all;
  }

  TextTable sentLabels() {
    return sentLabels;
  }

  /** Holds until the next {@link #flush}. */
  int group(Slice key) {
    int known = groups.size();
    int group = groups.entryOf(key);
    if (group == known) {
      if (group == unmarkedGroups.length) {
        unmarkedGroups = Arrays.copyOf(unmarkedGroups, 2 * group);
      }
      Slice series = withoutReplica(key);
      int unmarked = series.length() < key.length() ? group(series) : group;
      unmarkedGroups[group] = unmarked;
    }
    return group;
  }

  private Slice withoutReplica(Slice key) {
    for (var in = new ByteReader(key); replicaLabel.length() > 0 && in.hasRemaining(); ) {
      int start = in.position();
      Slice name = in.readSized();
      int end = in.readSized().end();
      if (name.equals(replicaLabel)) {
        var rest = new ByteWriter(key.length());
        rest.write(key.array(), key.offset(), start - key.offset());
        rest.write(key.array(), end, key.end() - end);
        return rest.slice();
      }
    }
    return key;
  }

  Slice key(int group) {
    return groups.text(group);
  }

  /** Says whether the data points that follow are deltas. */
  void beginMetric(boolean deltas) {
    ofDeltas = deltas;
  }

  /** The values that follow are of the next data point. */
  void beginPoint() {
    point = ++pointCount;
  }

  /** The values that follow are the parser's own. */
  void beginAddedPoint() {
    point = DataPoints.ADDED;
  }

  /** Adds a number in the form of {@link Values}. */
  void add(int group, String metric, long nanos, byte[] value, int length) {
    int row = groups.get(group);
    Metrics metrics =
        mayGrow(row, group) && rowNanos[row] == nanos ? with(rowMetrics.get(row), metric) : null;
    if (metrics == null) {
      row = addRow(group, nanos, extend(none, metric));
    } else {
      rowMetrics.set(row, metrics);
      Bytes.putInt(values.array(), lastValues[row], values.size());
    }
    lastValues[row] = values.size();
    values.writeInt(NONE);
    values.writeInt(point);
    values.writeByte(length);
    values.write(value, 0, length);
    if (ofDeltas && point != DataPoints.ADDED) {
      replaced.noteDelta(point, values.size() - length);
    }
  }

  /**
   * A replica's value and an unmarked one of its series replace each other, so keep their order.
   */
  private boolean mayGrow(int row, int group) {
    int series = unmarkedGroups[group];
    int unmarked = series == group ? NONE : groups.get(series);
    if (unmarked != NONE) {
      closedRows.set(unmarked);
    }
    return row != NONE && !closedRows.get(row) && (unmarked == NONE || unmarked < row);
  }

  boolean isFull() {
    long rowBytes = values.size() + (long) ROW_BYTES * rowMetrics.size();
    return groups.bytes() + sentLabels.bytes() + rowBytes + listBytes > BUFFERED_BYTES_MAX;
  }

  /** Writes the rows out to make room for more, and forgets every group. */
  void flush(PointWriter points) {
    for (int row = 0; row < rowMetrics.size(); row++) {
      Slice key = key(rowGroups[row]);
      long hash = Partitioner.hash(key.array(), key.offset(), key.length()) + rowNanos[row];
      forEachValue(row, (metric, offset, of) -> replaced.remember(hash, metric, offset, of));
    }
    write(points);
  }

  /** Writes a request's last rows out. */
  void finish(PointWriter points) {
    if (replaced.remembersAny()) {
      flush(points);
      replaced.compareRemembered(points);
      replaced = new ReplacedPoints(values);
    } else {
      write(points);
    }
  }

  private void forEachValue(int row, ValueVisitor visitor) {
    int at = firstValues[row];
    for (String metric : rowMetrics.get(row).names) {
      visitor.visit(
          metric, at + VALUE_HEAD_BYTES, Bytes.getInt(values.array(), at + Integer.BYTES));
      at = Bytes.getInt(values.array(), at);
    }
  }

  private void write(PointWriter points) {
    reportReplaced(points);
    byte[] all = values.array();
    for (int row = 0; row < rowMetrics.size(); row++) {
      Metrics metrics = rowMetrics.get(row);
      if (metrics.schema == null) {
        metrics.schema = Output.schemaOf(metrics.names);
      }
      rowValues.reset();
      for (int at = firstValues[row]; at != NONE; at = Bytes.getInt(all, at)) {
        rowValues.write(all, at + VALUE_HEAD_BYTES, all[at + VALUE_HEAD_BYTES - 1]);
        dataPoints.add(Bytes.getInt(all, at + Integer.BYTES));
      }
      points.addRow(
          metrics.schema,
          metrics.names.size(),
          key(rowGroups[row]),
          rowNanos[row],
          rowValues.slice());
    }
    clear();
  }

  /** A row has each metric once, so a point can be replaced only from another row. */
  private void reportReplaced(PointWriter points) {
    int[] earlier = new int[rowMetrics.size()];
    for (int row = 0; row < earlier.length; row++) {
      moment.reset();
      moment.writeInt(rowGroups[row]);
      moment.writeLong(rowNanos[row]);
      int entry = moments.entryOf(moment.slice());
      earlier[row] = moments.get(entry);
      moments.set(entry, row);
    }
    for (int entry = 0; entry < moments.size(); entry++) {
      if (earlier[moments.get(entry)] != NONE) {
        replaced.beginMoment();
        for (int row = moments.get(entry); row != NONE; row = earlier[row]) {
          forEachValue(row, (metric, offset, of) -> replaced.add(metric, offset, of, points));
        }
      }
    }
  }

  private int addRow(int group, long nanos, Metrics metrics) {
    int row = rowMetrics.size();
    if (row == rowGroups.length) {
      rowGroups = Arrays.copyOf(rowGroups, 2 * row);
      rowNanos = Arrays.copyOf(rowNanos, 2 * row);
      firstValues = Arrays.copyOf(firstValues, 2 * row);
      lastValues = Arrays.copyOf(lastValues, 2 * row);
    }
    rowMetrics.add(metrics);
    rowGroups[row] = group;
    rowNanos[row] = nanos;
    firstValues[row] = values.size();
    groups.set(group, row);
    return row;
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
      listBytes += LIST_BYTES + metric.length() + Long.BYTES * (long) names.size();
    }
    return longer;
  }
}
