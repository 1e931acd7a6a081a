package io.skerry.gateway.replicas;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Setting;
import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Rows;
import io.skerry.rows.Schema;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Turns the replica label of an HA pair's rows into a {@linkplain ReplicaMarks mark}. Every row is
 * then written like any other, and reads choose between the copies.
 */
public final class Replicas {
  public static final Setting<String> LABEL = ReplicaMarks.LABEL;

  /** Prometheus' own two, the label that confines a token, and the usual one for a pair. */
  private static final Set<String> SENDER_LABELS = Set.of("cluster", "db", "instance", "job");

  private static final int INTERVAL_DAYS_MAX = 366;
  private static final int NONE = -1;

  private Replicas() {}

  /** The setting's value for a name or for {@code none}, or an IllegalArgumentException. */
  public static String labelOf(String name, List<String> partitionBy) {
    if (name.equals("none")) {
      return "";
    } else if (!name.matches("[a-zA-Z_][a-zA-Z0-9_]{0,127}") || name.equals("__name__")) {
      throw new IllegalArgumentException("the replica label must be a label's name, or none");
    } else if (SENDER_LABELS.contains(name)) {
      throw new IllegalArgumentException(
          "the replica label cannot be " + name + ", which tells different senders apart");
    } else if (partitionBy.contains(name)) {
      throw new IllegalArgumentException(
          "the replica label cannot be " + name + ", which is a partition label");
    }
    return name;
  }

  /** The {@link ReplicaMarks#INTERVAL} for a time, or an IllegalArgumentException. */
  public static long intervalOf(Duration interval) {
    if (interval.compareTo(ReplicaMarks.DEFAULT_INTERVAL) < 0
        || interval.toDays() > INTERVAL_DAYS_MAX) {
      throw new IllegalArgumentException("out of range");
    }
    return interval.toMillis();
  }

  /** The same rows, with a mark in place of the label. */
  public static RoutedRows mark(RoutedRows rows, String label, Partitioner partitioner) {
    byte[] name = label.getBytes(UTF_8);
    if (name.length == 0
        || IntStream.range(0, rows.count()).allMatch(row -> find(rows, row, name) == NONE)) {
      return rows;
    }
    byte[] bodies = rows.bodies();
    RoutedRows.Builder marked = new RoutedRows.Builder(partitioner);
    int[] values = Arrays.stream(rows.schemas()).mapToInt(Schema::size).toArray();
    for (int row = 0; row < rows.count(); row++) {
      Schema schema = rows.schema(row);
      int count = values[rows.schemaIndexes()[row]];
      int body = rows.offsets()[row];
      int found = find(rows, row, name);
      byte[] out = marked.reserve(rows.bytes(row));
      if (found == NONE) {
        copy(bodies, body, rows.offsets()[row + 1], out, marked.end());
        marked.add(schema, count, 0);
        continue;
      }
      int at = copyWithoutLabel(bodies, body, found, out, marked.end());
      at = ReplicaMarks.put(valueOf(bodies, found), out, at);
      int end = copy(bodies, Rows.valuesOffset(bodies, body), rows.offsets()[row + 1], out, at);
      putHeader(out, marked.end(), at, end, Rows.timestamp(bodies, body));
      marked.add(schema, count, 0);
    }
    return marked.build();
  }

  /** Copies a body up to the end of its key, but for one label, and returns where that ends. */
  private static int copyWithoutLabel(byte[] bodies, int body, int label, byte[] out, int at) {
    int labelEnd = valueOf(bodies, label).end();
    int keyEnd = Rows.valuesOffset(bodies, body);
    return copy(bodies, labelEnd, keyEnd, out, copy(bodies, body, label, out, at));
  }

  private static Slice valueOf(byte[] bodies, int label) {
    int value = Keys.textEnd(bodies, label);
    int start = Keys.textStart(bodies, value);
    return new Slice(bodies, start, Keys.textEnd(bodies, value) - start);
  }

  private static void putHeader(byte[] out, int body, int keyEnd, int end, long nanos) {
    Rows.putHeader(out, body, keyEnd - Rows.keyOffset(body), end - keyEnd, nanos);
  }

  /** Where a row's label of this name starts. */
  private static int find(RoutedRows rows, int row, byte[] name) {
    byte[] bodies = rows.bodies();
    int body = rows.offsets()[row];
    for (int label = Rows.keyOffset(body), end = Rows.valuesOffset(bodies, body); label < end; ) {
      int nameEnd = Keys.textEnd(bodies, label);
      if (Arrays.equals(name, 0, name.length, bodies, Keys.textStart(bodies, label), nameEnd)) {
        return label;
      }
      label = Keys.textEnd(bodies, nameEnd);
    }
    return NONE;
  }

  private static int copy(byte[] bytes, int from, int to, byte[] out, int at) {
    System.arraycopy(bytes, from, out, at, to - from);
    return at + to - from;
  }
}
