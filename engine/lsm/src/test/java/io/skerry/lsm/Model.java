package io.skerry.lsm;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.lsm.coding.Column;
import io.skerry.series.LabelSink;
import io.skerry.series.Labels;
import io.skerry.series.Points;
import io.skerry.series.ScanBuffers;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What a region must hold, kept the plainest way: a map in which the last put wins. */
final class Model {
  /** A float by its bits, so that every NaN and both zeros are told apart. */
  record FloatBits(long bits) {}

  private final Map<Labels, NavigableMap<Long, Object>> series = new TreeMap<>();

  void put(Labels labels, long nanos, Object written) {
    Object value =
        switch (written) {
          case Double number -> new FloatBits(Double.doubleToRawLongBits(number));
          case BigDecimal number ->
              new FloatBits(Double.doubleToRawLongBits(Double.parseDouble(number.toString())));
          default -> written;
        };
    series.computeIfAbsent(labels, _ -> new TreeMap<>()).put(nanos, value);
  }

  Model copy() {
    Model copy = new Model();
    copy.putAll(this);
    return copy;
  }

  void putAll(Model later) {
    later.series.forEach(
        (labels, points) -> series.computeIfAbsent(labels, _ -> new TreeMap<>()).putAll(points));
  }

  void dropBefore(long nanos) {
    series.values().forEach(points -> points.headMap(nanos).clear());
  }

  void delete(Selection selection) {
    series.forEach(
        (labels, points) -> {
          if (matches(selection, labels)) {
            points.subMap(selection.minNanos(), true, selection.maxNanos(), true).clear();
          }
        });
  }

  Map<Labels, NavigableMap<Long, Object>> expected(Selection selection) {
    Map<Labels, NavigableMap<Long, Object>> expected = new TreeMap<>();
    series.forEach(
        (labels, points) -> {
          var inRange = points.subMap(selection.minNanos(), true, selection.maxNanos(), true);
          if (!inRange.isEmpty() && matches(selection, labels)) {
            expected.put(labels, inRange);
          }
        });
    return expected;
  }

  /** Checks every kind of read. */
  void check(SeriesSnapshot snapshot, Selection selection) {
    var expected = expected(selection);
    var all = read(snapshot, selection);
    assertThat(all.keySet()).as("%s", selection).isEqualTo(expected.keySet());
    expected.forEach((labels, points) -> assertThat(all.get(labels)).isEqualTo(points));
    // Reading in parts is slow, so it takes turns.
    int turn = all.values().stream().mapToInt(Map::size).sum() % 6;
    if (turn < 2) {
      var inParts = read(snapshot, selection, turn == 0 ? 30 : 400);
      assertThat(inParts.equals(all)).as("in parts: %s", selection).isTrue();
    }
    var latest = read(snapshot, selection.withNeed(Selection.Need.LATEST_NUMBER));
    assertThat(latestNumbers(latest)).as("%s", selection).isEqualTo(latestNumbers(expected));
    latest = read(snapshot, selection.withNeed(Selection.Need.LATEST_NUMBER), ScanGuard.NONE);
    assertThat(latestNumbers(latest)).as("%s", selection).isEqualTo(latestNumbers(expected));
    checkFromInstant(snapshot, selection, expected);

    var named = read(snapshot, selection.withNeed(Selection.Need.LABELS)).keySet();
    assertThat(named.containsAll(expected.keySet())).as("%s", selection).isTrue();
    assertThat(named).allMatch(labels -> series.containsKey(labels) && matches(selection, labels));
  }

  /** With small batches, so that series which are walked ahead are often given up. */
  private static void checkFromInstant(
      SeriesSnapshot snapshot,
      Selection selection,
      Map<Labels, NavigableMap<Long, Object>> expected) {
    List<Long> times = expected.values().stream().flatMap(each -> each.keySet().stream()).toList();
    long instant = times.isEmpty() ? 0 : times.get(times.size() / 2);
    var found =
        read(snapshot, selection.withFirstInstant(instant), new PartGuard(Integer.MAX_VALUE, true));
    assertThat(found.keySet()).as("%s", selection).isEqualTo(expected.keySet());
    expected.forEach(
        (labels, points) -> {
          long from =
              points.headMap(instant, true).descendingMap().entrySet().stream()
                  .filter(point -> !(point.getValue() instanceof String))
                  .map(Map.Entry::getKey)
                  .findFirst()
                  .orElse(points.firstKey());
          assertThat(requireNonNull(found.get(labels)).tailMap(from))
              .as("from %d: %s", instant, selection)
              .isEqualTo(points.tailMap(from));
        });
  }

  /** The series and the labels that a snapshot lists. */
  static Set<String> lookUps(SeriesSnapshot snapshot, Selection selection) {
    Set<String> found = labels(snapshot, selection);
    snapshot.labelNames(selection, ScanGuard.NONE, LabelSink.of(found::add));
    read(snapshot, selection.withNeed(Selection.Need.LABELS))
        .keySet()
        .forEach(series -> found.add(series.toString()));
    return found;
  }

  static Set<String> labels(SeriesSnapshot snapshot, Selection selection) {
    Set<String> names = new TreeSet<>();
    snapshot.labelNames(selection, ScanGuard.NONE, LabelSink.of(names::add));
    Set<String> found = new TreeSet<>();
    for (String name : names) {
      snapshot.labelValues(
          name, selection, ScanGuard.NONE, LabelSink.of(value -> found.add(name + "=" + value)));
    }
    return found;
  }

  /** Checks that the names and values are those of the series, with none from nowhere. */
  void checkLabels(SeriesSnapshot snapshot) {
    Set<String> found = labels(snapshot, Selection.of());
    Set<String> expected = new TreeSet<>();
    series.forEach(
        (labels, points) -> {
          if (!points.isEmpty()) {
            labels.forEach((name, value) -> expected.add(name + "=" + value));
          }
        });
    assertThat(found).isEqualTo(expected);
  }

  private static boolean matches(Selection selection, Labels labels) {
    return selection.matchers().stream().allMatch(matcher -> matcher.matches(labels));
  }

  private static Map<Labels, Object> latestNumbers(Map<Labels, NavigableMap<Long, Object>> all) {
    Map<Labels, Object> latest = new TreeMap<>();
    all.forEach(
        (labels, points) ->
            points.descendingMap().entrySet().stream()
                .filter(point -> !(point.getValue() instanceof String))
                .findFirst()
                .ifPresent(
                    point -> latest.put(labels, Map.entry(point.getKey(), point.getValue()))));
    return latest;
  }

  static Map<Labels, NavigableMap<Long, Object>> read(
      SeriesSnapshot snapshot, Selection selection) {
    return read(snapshot, selection, Integer.MAX_VALUE);
  }

  static Map<Labels, NavigableMap<Long, Object>> read(
      SeriesSnapshot snapshot, Selection selection, int partPoints) {
    boolean plain =
        selection.need() == Selection.Need.ALL_POINTS && partPoints == Integer.MAX_VALUE;
    return read(snapshot, selection, new PartGuard(partPoints, !plain));
  }

  static Map<Labels, NavigableMap<Long, Object>> read(
      SeriesSnapshot snapshot, Selection selection, ScanGuard guard) {
    Map<Labels, NavigableMap<Long, Object>> found = new TreeMap<>();
    int partPoints = guard.partPoints();
    try (SeriesCursor cursor = snapshot.open(selection, guard)) {
      while (cursor.next()) {
        NavigableMap<Long, Object> values = readParts(cursor, partPoints);
        if (partPoints < Integer.MAX_VALUE) {
          cursor.rewind();
          assertThat(readParts(cursor, partPoints).equals(values)).as("read again").isTrue();
        }
        if (found.put(cursor.key().toLabels(), values) != null) {
          throw new AssertionError(cursor.key() + " came twice");
        }
      }
    }
    return found;
  }

  private static final class PartGuard implements ScanGuard {
    private final int partPoints;
    private final boolean smallBatches;
    private final ScanBuffers holdings;

    PartGuard(int partPoints, boolean smallBatches) {
      this.partPoints = partPoints;
      this.smallBatches = smallBatches;
      holdings = new ScanBuffers(this, 10L * batchBytes());
    }

    @Override
    public void check() {}

    @Override
    public int partPoints() {
      return partPoints;
    }

    /** With small batches, only a file or two stay open. */
    @Override
    public void hold(long bytes, long cachedBytes, Runnable letGo) {
      holdings.hold(bytes, cachedBytes, letGo);
    }

    /** Batches of a few keys, except for plain reads of all points. */
    @Override
    public int batchBytes() {
      return smallBatches ? 1000 : ScanGuard.super.batchBytes();
    }
  }

  private static NavigableMap<Long, Object> readParts(SeriesCursor cursor, int partPoints) {
    NavigableMap<Long, Object> values = new TreeMap<>();
    do {
      Points points = cursor.points();
      if (points.size() > 3L * partPoints + 2 * Column.CHUNK_POINTS) {
        throw new AssertionError("a part of " + cursor.key() + " has " + points.size() + " points");
      }
      for (int index = 0; index < points.size(); index++) {
        if (!values.isEmpty() && points.timestamps()[index] <= values.lastKey()) {
          throw new AssertionError("times do not ascend in " + cursor.key());
        }
        values.put(points.timestamps()[index], value(points, index));
      }
    } while (cursor.nextPart());
    return values;
  }

  private static Object value(Points points, int index) {
    long bits = points.values()[index];
    return switch (points.kinds()[index]) {
      case Points.FLOAT -> new FloatBits(bits);
      case Points.INTEGER -> bits;
      case Points.UNSIGNED -> new BigInteger(Long.toUnsignedString(bits));
      default -> points.string(index);
    };
  }
}
