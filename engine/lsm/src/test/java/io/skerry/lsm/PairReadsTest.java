package io.skerry.lsm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Schema;
import io.skerry.series.LabelSink;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An HA pair's copies are read as one series, with each scrape once. */
final class PairReadsTest {
  private static final long SECOND = 1_000_000_000L;
  private static final double STALE = Double.longBitsToDouble(Points.STALE_BITS);
  private static final Map<String, String> METER = Map.of("device", "m1");

  /** Asks for small parts, and makes batches of a few keys. */
  private static final ScanGuard SMALL =
      new ScanGuard() {
        @Override
        public void check() {}

        @Override
        public int partPoints() {
          return 50;
        }

        @Override
        public int batchBytes() {
          return 500;
        }
      };

  private final FileStore store = new Fixtures().start(LsmSettings.defaults());
  private final List<FileInfo> files = new ArrayList<>();
  private BatchBuilder batch = new BatchBuilder();
  private Tombstones tombstones = Tombstones.NONE;

  @ParameterizedTest
  @CsvSource({"15, 0", "15, 1", "15, 7", "15, -7", "60, 29", "900, 420", "3600, -1500"})
  void eachScrapeThatEitherTookShowsOnce(int interval, int offset) {
    Set<Integer> missedByA = Set.of(3, 6, 7, 8, 15, 16, 17, 18, 19);
    for (int scrape = 0; scrape < 20; scrape++) {
      if (!missedByA.contains(scrape)) {
        write("a", scrape * interval, scrape);
      }
      if (scrape != 11) {
        write("b", scrape * interval + offset, scrape);
      }
    }
    write("a", 20 * interval, 20);
    assertThat(shown().values()).map(Double::intValue).isEqualTo(upTo(21));
  }

  @ParameterizedTest
  @ValueSource(ints = {-25, -12, -3, 0, 3, 12, 25})
  void aChangeOfReplicaFakesNoResetThoughTheirClocksDiffer(int skew) {
    for (int second = 0; second < 600; second += 15) {
      if (second < 150 || second > 400) {
        write("a", second, 1000 + second);
      }
      write("b", second + 2 + skew, 1000 + second + 2);
    }
    assertThat(List.copyOf(shown().values())).isSorted().hasSizeBetween(38, 42);
  }

  @ParameterizedTest
  @CsvSource({"2, -12, 1", "-2, 20, 164"})
  void aCounterThatSeldomRisesFakesNoResetAtEitherEnd(int offset, int skew, int risesAt) {
    for (int second = 0; second <= 165; second += 15) {
      write("a", second, second > risesAt ? 1001 : 1000);
      write("b", second + offset + skew, second + offset > risesAt ? 1001 : 1000);
    }
    assertThat(List.copyOf(shown().values())).isSorted().hasSize(12);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aShortReadOfAFastPairHoldsLittleAndShowsTheSamePoints(long seed) throws IOException {
    Random random = new Random(seed);
    long step = SECOND / 100;
    for (int sample = 0; sample < 200_000; sample++) {
      double value = random.nextInt(50) == 0 ? STALE : sample + random.nextInt(3);
      if (sample / 20_000 % 3 != 1 && random.nextInt(5) > 0) {
        writeAt(METER, "a", sample * step, value);
      }
      if (sample / 30_000 != 3 && random.nextInt(5) > 0) {
        writeAt(METER, "b", sample * step + step / 3, value);
      }
      if (sample == 110_000) {
        flush();
      }
    }
    SeriesSnapshot view = view();
    var whole = read(view, Selection.of(), ScanGuard.NONE).get(nameOf("m1"));
    ScanGuard limited =
        new ScanGuard() {
          @Override
          public void check() {}

          @Override
          public void admitPoints(int count) {
            assertThat(count).isLessThan(100_000);
          }
        };
    for (long from = 0; from < 2000 * SECOND; from += 50 * SECOND) {
      var range = new Selection(List.of(), from, from + SECOND, Selection.Need.ALL_POINTS);
      assertThat(read(view, range, limited).getOrDefault(nameOf("m1"), new TreeMap<>()))
          .isEqualTo(whole.subMap(from, true, from + SECOND, true));
    }
  }

  @Test
  void aRealResetDuringAChangeOfReplicaShows() {
    for (int scrape = 0; scrape < 10; scrape++) {
      if (scrape < 5) {
        write("a", 15 * scrape, 100 + scrape);
      }
      write("b", 15 * scrape + 1, scrape < 5 ? 100 + scrape : scrape - 5);
    }
    assertThat(shown().values())
        .map(Double::intValue)
        .containsExactly(100, 101, 102, 103, 104, 0, 1, 2, 3, 4);
  }

  @Test
  void aSeriesEndsOnlyWhenBothHaveEndedIt() {
    for (int scrape = 0; scrape <= 8; scrape++) {
      if (scrape <= 4) {
        write("a", 15 * scrape, scrape == 4 ? STALE : scrape);
      }
      write("b", 15 * scrape + 2, scrape == 8 ? STALE : scrape);
    }
    assertThat(shown().values()).containsExactly(0.0, 1.0, 2.0, 3.0, 4.0, 5.0, 6.0, 7.0, STALE);
  }

  @Test
  void whatWasStoredWithNoMarkGoesOnAsTheSameSeries() throws IOException {
    for (int scrape = 0; scrape < 10; scrape++) {
      if (scrape < 5) {
        write("", 15 * scrape, scrape);
        flush();
      } else {
        write("a", 15 * scrape, scrape);
      }
      write("b", 15 * scrape + 3, scrape);
    }
    assertThat(shown().values()).map(Double::intValue).isEqualTo(upTo(10));
  }

  @Test
  void lookUpsNameAPairOnceAndADeleteTakesBothCopies() throws IOException {
    for (String device : List.of("m1", "m2")) {
      write(Map.of("device", device), "a", 0, 1);
      write(Map.of("device", device), "b", 100, 1);
    }
    flush();
    Set<String> names = new TreeSet<>();
    view().labelNames(Selection.of(), ScanGuard.NONE, LabelSink.of(names::add));
    assertThat(names).containsExactly("__name__", "device");
    assertThat(read(view(), Selection.of().withNeed(Selection.Need.LABELS), SMALL)).hasSize(2);

    Selector first = Selector.of(List.of(Matcher.equal("device", "m1")));
    tombstones = tombstones.with(1, new Deletion(List.of(first), 0, Long.MAX_VALUE), 1);
    assertThat(read(view(), Selection.of(), SMALL)).containsOnlyKeys(nameOf("m2"));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void everyRangeAndKindOfReadShowsTheSamePoints(long seed) throws IOException {
    Random random = new Random(seed);
    List<Map<String, String>> keys = new ArrayList<>(List.of(Map.of(), Map.of("a", "1")));
    IntStream.range(0, 6).forEach(n -> keys.add(Map.of("a", "1", "b", "" + n)));
    int[] downUntil = new int[2];
    for (int scrape = 0; scrape < 1000; scrape++) {
      for (int replica = 0; replica < 2; replica++) {
        if (random.nextInt(60) == 0) {
          downUntil[replica] = scrape + random.nextInt(40);
        }
        for (int key = 0; key < keys.size() && scrape >= downUntil[replica]; key++) {
          int second = 30 * scrape + replica * 4 * key + random.nextInt(2);
          double value = random.nextInt(50) == 0 ? STALE : scrape + random.nextInt(2);
          write(keys.get(key), key == 4 ? "" : "r" + replica, second, value);
        }
      }
      if (scrape == 300 || random.nextInt(300) == 0) {
        flush();
      }
    }
    SeriesSnapshot view = view();
    var whole = read(view, Selection.of(), ScanGuard.NONE);
    assertThat(whole).hasSize(keys.size());
    assertThat(read(view, Selection.of(), SMALL)).isEqualTo(whole);
    for (int round = 0; round < 100; round++) {
      long from = random.nextInt(30_000) * SECOND;
      long to = from + random.nextInt(round % 2 == 0 ? 60 : 6000) * SECOND;
      Map<String, NavigableMap<Long, Double>> expected = new HashMap<>();
      whole.forEach((series, points) -> expected.put(series, points.subMap(from, true, to, true)));
      expected.values().removeIf(Map::isEmpty);
      var range = new Selection(List.of(), from, to, Selection.Need.ALL_POINTS);
      assertThat(read(view, range, round % 3 == 0 ? SMALL : ScanGuard.NONE)).isEqualTo(expected);
      var latest = read(view, range.withNeed(Selection.Need.LATEST_NUMBER), ScanGuard.NONE);
      assertThat(latest.keySet()).isEqualTo(expected.keySet());
      latest.forEach(
          (series, points) ->
              assertThat(points.lastEntry()).isEqualTo(expected.get(series).lastEntry()));
    }
  }

  @Test
  void anExportOfALongPairHoldsLittleOfIt() throws IOException {
    for (int scrape = 0; scrape < 300_000; scrape++) {
      write("a", 15 * scrape, scrape);
      write("b", 15 * scrape + 4, scrape);
    }
    flush();
    ExportGuard export = new ExportGuard();
    assertThat(read(view(), Selection.of(), export).values())
        .map(Map::size)
        .containsExactly(300_000);
    assertThat(export.heaviest()).isLessThan(75_000);
  }

  private static String nameOf(String device) {
    return Labels.of(Labels.METRIC_NAME, "kw", "device", device).toString();
  }

  private static List<Integer> upTo(int end) {
    return IntStream.range(0, end).boxed().toList();
  }

  private void write(String replica, int second, double value) {
    write(METER, replica, second, value);
  }

  private void write(Map<String, String> labels, String replica, int second, double value) {
    writeAt(labels, replica, second * SECOND, value);
  }

  private void writeAt(Map<String, String> labels, String replica, long nanos, double value) {
    Slice key = Keys.encode(labels);
    if (!replica.isEmpty()) {
      byte[] marked = Arrays.copyOf(key.toArray(), key.length() + 16);
      int end = ReplicaMarks.put(Slice.of(replica.getBytes(UTF_8)), marked, key.length());
      key = new Slice(marked, 0, end);
    }
    batch.row(Schema.of("kw"), key, nanos, value);
  }

  private void flush() throws IOException {
    batch.point("other", Map.of(), -SECOND, 0);
    files.add(store.flush(Fixtures.buffer(batch.build()), "f" + files.size()));
    batch = new BatchBuilder();
  }

  private SeriesSnapshot view() {
    batch.point("other", Map.of(), -SECOND, 0);
    List<BufferSnapshot> buffers = List.of(Fixtures.buffer(batch.build()));
    batch = new BatchBuilder();
    return store.view(
        files, buffers, Long.MIN_VALUE, new Erasures(Cutoffs.NONE, tombstones), () -> {});
  }

  private NavigableMap<Long, Double> shown() {
    var series = read(view(), Selection.of(), ScanGuard.NONE);
    assertThat(series).containsOnlyKeys(nameOf("m1"));
    return series.values().iterator().next();
  }

  private static Map<String, NavigableMap<Long, Double>> read(
      SeriesSnapshot view, Selection selection, ScanGuard guard) {
    Map<String, NavigableMap<Long, Double>> found = new HashMap<>();
    try (SeriesCursor cursor =
        view.open(selection.withMatchers(List.of(Matcher.metric("kw"))), guard)) {
      while (cursor.next()) {
        NavigableMap<Long, Double> points = new TreeMap<>();
        assertThat(found.put(cursor.key().toString(), points)).isNull();
        cursor.nextPart();
        cursor.rewind();
        do {
          Points part = cursor.points();
          for (int at = 0; at < part.size(); at++) {
            assertThat(points.ceilingKey(part.timestamps()[at])).isNull();
            points.put(part.timestamps()[at], part.number(at));
          }
        } while (cursor.nextPart());
      }
    }
    return found;
  }
}
