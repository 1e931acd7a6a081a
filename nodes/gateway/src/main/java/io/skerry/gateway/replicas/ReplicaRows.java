package io.skerry.gateway.replicas;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Rows;
import io.skerry.rows.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One request's rows, sorted into {@link Scrape}s. A row without the replica label is in none. */
final class ReplicaRows {
  /** A question about a row, by its scrape's place and its time. */
  interface RowTest {
    boolean passes(int scrape, long nanos);
  }

  private record Identity(long target, long replica) {}

  /**
   * Rows that differ in one of these are never each other's copies. Besides Prometheus' own two,
   * they are the label that confines a token, and the usual one for a pair.
   */
  private static final byte[][] TARGET_LABELS =
      Stream.of("cluster", "db", "instance", "job")
          .map(name -> name.getBytes(UTF_8))
          .toArray(byte[][]::new);

  private static final int NONE = -1;
  private static final long SCRAPE_BYTES = 256;

  private final RoutedRows rows;
  private final byte[] bodies;
  private final byte[] replicaLabel;
  private final List<Scrape> scrapes = new ArrayList<>();
  private final Map<Identity, Integer> places = new HashMap<>();

  /** For each row, its scrape's place and where its replica label starts. */
  private final int[] scrapeOf;

  private final int[] labelOf;

  /** Where each of the current row's other labels starts and ends. */
  private int[] labels = new int[32];

  ReplicaRows(RoutedRows rows, byte[] replicaLabel) {
    this.rows = rows;
    this.replicaLabel = replicaLabel;
    bodies = rows.bodies();
    scrapeOf = new int[rows.count()];
    labelOf = new int[rows.count()];
    for (int row = 0, last = NONE; row < rows.count(); row++) {
      last = sort(row, last);
      scrapeOf[row] = last;
    }
  }

  static boolean namesTarget(String name) {
    return Stream.of(TARGET_LABELS).anyMatch(label -> Arrays.equals(label, name.getBytes(UTF_8)));
  }

  List<Scrape> scrapes() {
    return scrapes;
  }

  long heapBytes() {
    return rows.heapBytes() + 2L * Integer.BYTES * rows.count() + SCRAPE_BYTES * scrapes.size();
  }

  BitSet all() {
    BitSet all = new BitSet();
    all.set(0, rows.count());
    return all;
  }

  /** The rows of scrapes that pass a test. */
  BitSet where(RowTest test) {
    BitSet passing = new BitSet();
    for (int row = 0; row < rows.count(); row++) {
      if (scrapeOf[row] != NONE
          && test.passes(scrapeOf[row], Rows.timestamp(bodies, rows.offsets()[row]))) {
        passing.set(row);
      }
    }
    return passing;
  }

  /** The places of the scrapes that some rows are in. */
  int[] scrapesOf(BitSet some) {
    BitSet found = new BitSet();
    some.stream().forEach(row -> found.set(scrapeOf[row]));
    return found.stream().toArray();
  }

  /** A copy of some rows, without the replica label. */
  RoutedRows withoutLabel(BitSet some, Partitioner partitioner) {
    RoutedRows.Builder kept = new RoutedRows.Builder(partitioner);
    int[] values = Arrays.stream(rows.schemas()).mapToInt(Schema::size).toArray();
    for (int row = some.nextSetBit(0); row >= 0; row = some.nextSetBit(row + 1)) {
      int body = rows.offsets()[row];
      int scrape = scrapeOf[row];
      long nanos = Rows.timestamp(bodies, body);
      int cut = scrape == NONE ? Rows.keyOffset(body) : labelOf[row];
      int rest = scrape == NONE ? cut : Keys.textEnd(bodies, Keys.textEnd(bodies, cut));
      byte[] out = kept.reserve(rows.bytes(row));
      System.arraycopy(bodies, body, out, kept.end(), cut - body);
      System.arraycopy(bodies, rest, out, kept.end() + cut - body, rows.offsets()[row + 1] - rest);
      int keyLength = Rows.keyLength(bodies, body) - (rest - cut);
      Rows.putHeader(out, kept.end(), keyLength, Rows.valuesLength(bodies, body), nanos);
      kept.add(rows.schema(row), values[rows.schemaIndexes()[row]], 0);
    }
    return kept.build();
  }

  /** Returns the place of the row's scrape, which is likely that of the row before. */
  private int sort(int row, int likely) {
    int body = rows.offsets()[row];
    long target = 0;
    long replica = 0;
    int labelsEnd = 0;
    for (int label = Rows.keyOffset(body), end = Rows.valuesOffset(bodies, body); label < end; ) {
      int name = Keys.textStart(bodies, label);
      int nameEnd = Keys.textEnd(bodies, label);
      int next = Keys.textEnd(bodies, nameEnd);
      if (is(replicaLabel, name, nameEnd)) {
        labelOf[row] = label;
        replica = Partitioner.hash(bodies, label, next - label);
      } else if (isTargetLabel(name, nameEnd)) {
        target += Partitioner.hash(bodies, label, next - label);
      } else {
        labels = labelsEnd < labels.length ? labels : Arrays.copyOf(labels, 2 * labelsEnd);
        labels[labelsEnd++] = label;
        labels[labelsEnd++] = next;
      }
      label = next;
    }
    if (labelOf[row] == 0) {
      return NONE;
    }
    int place = likely;
    if (place == NONE
        || scrapes.get(place).target != target
        || scrapes.get(place).replica != replica) {
      place = places.computeIfAbsent(new Identity(target, replica), _ -> scrapes.size());
      if (place == scrapes.size()) {
        scrapes.add(new Scrape(target, replica, bodies, labels, labelsEnd));
      }
    }
    scrapes.get(place).add(Rows.timestamp(bodies, body), labels, labelsEnd);
    return place;
  }

  private boolean isTargetLabel(int name, int nameEnd) {
    for (byte[] wanted : TARGET_LABELS) {
      if (is(wanted, name, nameEnd)) {
        return true;
      }
    }
    return false;
  }

  private boolean is(byte[] wanted, int name, int nameEnd) {
    return wanted.length == nameEnd - name
        && wanted[0] == bodies[name]
        && Arrays.equals(wanted, 0, wanted.length, bodies, name, nameEnd);
  }
}
