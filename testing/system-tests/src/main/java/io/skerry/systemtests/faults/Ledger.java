package io.skerry.systemtests.faults;

import io.skerry.bench.check.ExportReader;
import io.skerry.bench.grid.Mix;
import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Series whose every point follows from a seed and a list of edits, so that an export can be held
 * against each state that they have been in. One thread writes, and any may check.
 */
final class Ledger {
  private static final long START_MILLIS = 1_600_000_000_000L;
  private static final int POINTS_PER_REQUEST = 50_000;

  /**
   * @param channels the rows' keys for each device, which all lie in the device's region
   * @param hundredths the range of the values, which decides how well they compress
   */
  record Shape(String name, int devices, int channels, int fields, long hundredths) {
    int series() {
      return devices * channels * fields;
    }
  }

  /** Gives every series a new value in each of these rows. */
  record Rows(int from, int to, int step) {}

  private final LocalCluster cluster;
  private final Shape shape;
  private final long seed;

  /** For each state, the edit that last wrote each row, or 0. The last may be in flight. */
  private final List<int[]> states = new CopyOnWriteArrayList<>(List.of(new int[0]));

  private volatile int acknowledged;

  Ledger(LocalCluster cluster, Shape shape, long seed) {
    this.cluster = cluster;
    this.shape = shape;
    this.seed = seed;
  }

  String exportPath() {
    return "/api/v1/export?match%5B%5D=" + StoreClient.escape("{ledger=\"" + shape.name + "\"}");
  }

  /** The newest state that a leader read which begins now must at least show. */
  int acknowledged() {
    return acknowledged;
  }

  /** An edit of more than one request is not atomic, so no export may be open meanwhile. */
  void edit(Rows... spans) throws InterruptedException {
    int[] versions = states.getLast();
    BitSet rows = rowsOf(spans);
    int[] next = Arrays.copyOf(versions, Math.max(versions.length, rows.length()));
    rows.stream().forEach(row -> next[row] = states.size());
    states.add(next);
    send(rows);
    acknowledged = states.size() - 1;
  }

  /** Sends the values that these rows already have, which makes new files and no new state. */
  void repeat(Rows span) throws InterruptedException {
    send(rowsOf(span));
  }

  private static BitSet rowsOf(Rows... spans) {
    BitSet rows = new BitSet();
    for (Rows span : spans) {
      for (int row = span.from; row < span.to; row += span.step) {
        rows.set(row);
      }
    }
    return rows;
  }

  private void send(BitSet rows) throws InterruptedException {
    int[] versions = states.getLast();
    StringBuilder lines = new StringBuilder();
    int points = 0;
    for (int row :
        rows.stream().filter(row -> row < versions.length && versions[row] > 0).toArray()) {
      for (int key = 0; key < shape.devices * shape.channels; key++) {
        appendLine(lines, key, row, versions[row]);
      }
      points += shape.series();
      if (points >= POINTS_PER_REQUEST) {
        post(lines);
        points = 0;
      }
    }
    if (points > 0) {
      post(lines);
    }
  }

  private void appendLine(StringBuilder lines, int key, int row, int version) {
    lines.append("ledger,ledger=").append(shape.name).append(",device=").append(shape.name);
    lines.append(key / shape.channels).append(",key=").append(key);
    for (int field = 0; field < shape.fields; field++) {
      lines.append(field == 0 ? ' ' : ',').append('f').append(field).append('=');
      lines.append(value(key * shape.fields + field, row, version));
    }
    lines.append(' ').append(millis(key, row)).append("000000\n");
  }

  private void post(StringBuilder lines) throws InterruptedException {
    String body = lines.toString();
    lines.setLength(0);
    Await.until("the ledger's write is taken", () -> cluster.write(body).statusCode() == 204);
  }

  /**
   * Reads an export to its end. Each series must come once, and whole in one of the states from
   * {@code oldest} on. A series that is complete is checked even if the export later breaks off.
   */
  void check(ExportReader export, int oldest) throws IOException {
    BitSet seen = new BitSet();
    while (export.next()) {
      int key = Integer.parseInt(export.labels().getOrDefault("key", ""));
      String metric = export.labels().getOrDefault("__name__", "");
      int series = key * shape.fields + Integer.parseInt(metric.substring("ledger_f".length()));
      if (series >= shape.series() || seen.get(series)) {
        throw new AssertionError(export.labels() + " is unknown, or came twice");
      }
      seen.set(series);
      List<int[]> known = new ArrayList<>(states);
      List<int[]> allowed = known.subList(oldest, known.size());
      if (allowed.stream().noneMatch(versions -> shows(export, series, versions))) {
        throw new AssertionError(
            "%s, with %d points, is in none of the states %d to %d"
                .formatted(export.labels(), export.size(), oldest, known.size() - 1));
      }
    }
    if (seen.cardinality() != shape.series()) {
      throw new AssertionError(seen.cardinality() + " of " + shape.series() + " series came back");
    }
  }

  /** Exports the series from their leaders, until one export ends normally, and checks it. */
  void checkNow() throws InterruptedException {
    Await.until(
        "the ledger is read back",
        () -> {
          int oldest = acknowledged;
          try (ExportReader export = new ExportReader(cluster.client().open("GET", exportPath()))) {
            check(export, oldest);
          }
          return true;
        });
  }

  private boolean shows(ExportReader export, int series, int[] versions) {
    int index = 0;
    for (int row = 0; row < versions.length; row++) {
      if (versions[row] > 0) {
        if (index == export.size()
            || export.timestamp(index) != millis(series / shape.fields, row)
            || export.value(index) != value(series, row, versions[row])) {
          return false;
        }
        index++;
      }
    }
    return index == export.size();
  }

  private long millis(int key, int row) {
    return START_MILLIS + 10L * row + Mix.below(Mix.of(seed + key, row), 7);
  }

  private double value(int series, int row, int version) {
    return Mix.of(Mix.of(Mix.of(seed, series), version), row) % shape.hundredths / 100.0;
  }
}
