package io.skerry.lsm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.scan.DeleteReach;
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
import java.io.UncheckedIOException;
import java.time.Duration;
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
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An HA pair's copies are read as one series, with each scrape once. */
@ParameterizedClass
@CsvSource({"false, false", "false, true", "true, true"})
final class PairReadsTest {
  private static final long SECOND = 1_000_000_000L;
  private static final double STALE = Double.longBitsToDouble(Points.STALE_BITS);
  private static final Map<String, String> METER = Map.of("device", "m1");
  private static final Matcher ALL_COPIES =
      new Matcher(Matcher.Type.REGEX, "replica", ".*").asOnReplica();

  /** The others join copies as the first does. */
  private static final List<Selection.Use> USES =
      List.of(Selection.Use.POINTS, Selection.Use.COUNTERS, Selection.Use.INSTANTS);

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

  /** Whether samples are stored as 0.6.0 stored them before its upgrade was finalized. */
  @Parameter(0)
  boolean withClaims;

  /** Whether they are written before format level 6. */
  @Parameter(1)
  boolean ordered;

  private final FileStore store = new Fixtures().start(LsmSettings.defaults());
  private final List<FileInfo> files = new ArrayList<>();
  private BatchBuilder batch = new BatchBuilder();
  private int nextSerial;
  private List<Volume> volumes = List.of();
  private Tombstones tombstones = Tombstones.NONE;
  private int written;
  private Duration declared = ReplicaMarks.DEFAULT_INTERVAL;

  @BeforeEach
  void chooseTheLevel() {
    tombstones = ordered ? Tombstones.NONE : Tombstones.NONE.allRanked();
  }

  @ParameterizedTest
  @CsvSource({
    "15, 0",
    "15, 1",
    "15, 7",
    "15, -7",
    "60, 29",
    "900, 420",
    "3600, -1500",
    "86400, 1700",
    "604800, 172800",
    "7200, 2400",
    "7200, -3000",
    "86400, 36000",
    "172800, 80000",
    "604800, -3600",
    "2592000, 86400"
  })
  void eachScrapeThatEitherTookShowsOnce(int interval, int offset) {
    // Only slow polls whose replicas are over half an hour apart need the setting.
    declared = Math.abs(offset) > 1800 ? Duration.ofSeconds(interval) : declared;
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
    assertThat(List.copyOf(counted().values())).isSorted().hasSizeBetween(38, 42);
  }

  @ParameterizedTest
  @CsvSource({"1, 5", "1, -5", "1, 100", "1, -100", "15, 110", "15, -110", "15, 900", "15, -900"})
  void clocksThatAreManyIntervalsApartFakeNoReset(int interval, int skew) {
    for (int scrape = 0; scrape < 1500; scrape++) {
      if (scrape != 300 && (scrape < 600 || scrape > 900) && scrape < 1200) {
        write("a", scrape * interval, 1_000_000 + scrape);
      }
      // With claims, two samples of the same time would share one place.
      writeAt(
          METER,
          "b",
          (scrape * interval + skew) * SECOND + (withClaims ? 1 : 0),
          1_000_000.0 + scrape);
    }
    SeriesSnapshot view = view();
    var whole = read(view, Selection.of().withUse(Selection.Use.COUNTERS), SMALL).get(nameOf("m1"));
    List<Double> values = List.copyOf(whole.values());
    assertThat(values).isSorted().endsWith(1_001_499.0);
    // At two changes of replica, the scrapes within the skew have no time left to show at.
    assertThat(values.stream().distinct())
        .hasSizeGreaterThanOrEqualTo(1499 - 2 * Math.abs(skew) / interval);
    for (long from = 0; from < 1500 * SECOND * interval; from += 29 * SECOND * interval) {
      long to = from + 10 * SECOND * interval;
      var range =
          new Selection(List.of(), from, to, Selection.Need.ALL_POINTS)
              .withUse(Selection.Use.COUNTERS);
      assertThat(read(view, range, ScanGuard.NONE).getOrDefault(nameOf("m1"), new TreeMap<>()))
          .isEqualTo(whole.subMap(from, true, to, true));
    }
  }

  /** The first replica misses the reset, and the counter then passes its old value. */
  @ParameterizedTest
  @ValueSource(ints = {20, 22, 40})
  void aReaderOfCountersSeesARealResetInAGap(int resetAt) {
    for (int scrape = 0; scrape < 100; scrape++) {
      int value = scrape < resetAt ? scrape : scrape - resetAt;
      if (scrape < 20 || scrape > 40) {
        write("a", 15 * scrape, value);
      }
      write("b", 15 * scrape + 3, value);
    }
    assertThat(
            read(view(), Selection.of().withUse(Selection.Use.COUNTERS), SMALL).get(nameOf("m1")))
        .hasSize(100);
  }

  @ParameterizedTest
  @CsvSource({"2, -12, 1", "-2, 20, 164"})
  void aCounterThatSeldomRisesFakesNoResetAtEitherEnd(int offset, int skew, int risesAt) {
    for (int second = 0; second <= 165; second += 15) {
      write("a", second, second > risesAt ? 1001 : 1000);
      write("b", second + offset + skew, second + offset > risesAt ? 1001 : 1000);
    }
    assertThat(List.copyOf(counted().values())).isSorted().hasSize(12);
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
    assertThatShortReadsHoldLittle(view, whole, 2000, 50);
  }

  /** The last release stored the series up to a minute before the pair's first claims. */
  @ParameterizedTest
  @ValueSource(ints = {1, 30_000})
  void aShortReadOfAFastPairHoldsLittleBesideUnclaimedPoints(int unclaimed) throws IOException {
    withClaims = true;
    long step = SECOND / 100;
    for (int sample = 0; sample < 150_000; sample++) {
      if (sample < unclaimed) {
        writeAt(METER, "", sample * step, (double) sample);
      } else if (sample >= unclaimed + 6000) {
        writeAt(METER, "a", sample * step, (double) sample);
        writeAt(METER, "b", sample * step + step / 3, (double) sample);
      }
      if (sample == 110_000) {
        flush();
      }
    }
    SeriesSnapshot view = view();
    var whole = read(view, Selection.of(), ScanGuard.NONE).get(nameOf("m1"));
    assertThat(whole).hasSize(144_000);
    assertThatShortReadsHoldLittle(view, whole, 1500, 120);
  }

  @Test
  void aBlipAtAChangeOfReplicaHidesNoneOfTheOthersSamples() {
    for (int scrape = 0; scrape < 60; scrape++) {
      if (scrape <= 20 || scrape >= 40) {
        write("a", 15 * scrape, scrape == 20 ? 2 : scrape == 40 ? 0 : 1);
      }
      write("b", 15 * scrape + 3, 1);
    }
    assertThat(shown()).hasSize(60);
  }

  @Test
  void theSecondsLastScrapeShowsThoughItCameBeforeTheFirstsWasDue() {
    for (int scrape = 0; scrape < 6; scrape++) {
      if (scrape < 5) {
        write("a", 15 * scrape, scrape);
      }
      write("b", 15 * scrape - 3, scrape);
    }
    assertThat(shown().values()).map(Double::intValue).isEqualTo(upTo(6));
  }

  /** The samples come at uneven times, and the corrections are a little higher than the next. */
  @ParameterizedTest
  @CsvSource({"1, 1", "1, 2", "1, 3", "2, 2", "2, 3"})
  void correctionsHideNoOtherPoint(int replicas, int every) throws IOException {
    Random random = new Random(every);
    NavigableMap<Long, Double> expected = new TreeMap<>();
    for (int scrape = 0, second = 0; scrape < 200; scrape++, second += 1 + random.nextInt(30)) {
      for (String replica : List.of("a", "b").subList(0, replicas)) {
        write(replica, second, scrape);
      }
      expected.put(second * SECOND, (double) scrape);
    }
    flush();
    List<Long> times = List.copyOf(expected.keySet());
    for (int scrape = 50; scrape < 150; scrape += every) {
      writeAt(METER, "", times.get(scrape), scrape + 1.5);
      expected.put(times.get(scrape), scrape + 1.5);
    }
    flush();
    assertThat(shown()).isEqualTo(expected);
    merge(0);
    assertThat(shown()).isEqualTo(expected);
  }

  /** A merge may end a file between a series' keys. */
  @Test
  void aReplicasVoidInALaterFileReplacesNothing() throws IOException {
    write("", 0, 2);
    flush();
    withClaims = false;
    write("a", 0, Double.longBitsToDouble(ReplicaMarks.VOID_BITS));
    flush();
    assertThat(shown()).isEqualTo(Map.of(0L, 2.0));
    merge(0);
    assertThat(shown()).isEqualTo(Map.of(0L, 2.0));
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("pair.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aGaugeWithBlipsCorrectionsAndDeletesAgreesWithAPlainModel(long seed) throws IOException {
    Random random = new Random(seed);
    PairModel model =
        new PairModel(
            random, withClaims, (replica, nanos, value) -> writeAt(METER, replica, nanos, value));
    flush();
    for (int step = 0; step < 12; step++) {
      NavigableMap<Long, Double> before = shown();
      model.check(before);
      switch (random.nextInt(4)) {
        case 0 -> merge(random.nextInt(files.size()));
        case 1 -> {
          List<Long> gone = model.delete(before);
          delete(gone.getFirst(), gone.getLast());
        }
        default -> {
          model.correct(before);
          flush();
        }
      }
    }
    merge(0);
    SeriesSnapshot view = view();
    var whole = read(view, Selection.of(), SMALL).get(nameOf("m1"));
    model.check(whole);
    for (int round = 0; round < 10; round++) {
      long from = random.nextLong(whole.lastKey());
      assertThatARangeAgrees(view, whole, from, from + 60 * SECOND);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {7200, 259_200})
  void aSlowPairShowsTheSamePointsInEveryRange(int interval) throws IOException {
    declared = Duration.ofSeconds(interval);
    for (int poll = 0; poll < 40; poll++) {
      if (poll % 7 != 3) {
        write("a", interval * poll, poll);
        write(Map.of("device", "fast"), "a", 15 * poll, poll);
      }
      write("b", interval * poll + interval / 3, poll);
      if (poll % 9 == 0) {
        flush();
      }
    }
    SeriesSnapshot view = view();
    var whole = read(view, Selection.of(), SMALL).get(nameOf("m1"));
    assertThat(whole.values()).map(Double::intValue).isEqualTo(upTo(40));
    for (long from = 0; from < 40 * SECOND * interval; from += SECOND * interval / 6) {
      assertThatARangeAgrees(view, whole, from, from + 60 * SECOND);
    }
  }

  @ParameterizedTest
  @CsvSource({"2000, 13000, 0", "2000, 7000, 0", "100, 15000, 1000", "-100, 15000, 1000"})
  void aStallOfTheSecondReplicaAddsNoSample(
      long skewMillis, long stallMillis, long nextLateMillis) {
    Map<Integer, Long> late = Map.of(9, stallMillis, 10, nextLateMillis);
    NavigableMap<Long, Double> ofTheFirst = new TreeMap<>();
    for (int scrape = 0; scrape < 20; scrape++) {
      long nanos = (100 + 15L * scrape) * SECOND;
      ofTheFirst.put(nanos, (double) scrape);
      writeAt(METER, "a", nanos, (double) scrape);
      writeAt(
          METER,
          "b",
          nanos + (skewMillis + late.getOrDefault(scrape, 0L)) * 1_000_000,
          (double) scrape);
    }
    assertThat(shown()).isEqualTo(ofTheFirst);
  }

  @Test
  void pointsThatAreDeletedBesideARangeDoNotChangeWhatItShows() throws IOException {
    long step = SECOND / 10;
    for (int sample = 0; sample < 12_000; sample++) {
      writeAt(METER, "a", sample * step, 1);
      writeAt(METER, "b", sample * step + 6 * step / 10, 1);
      // Markers weigh on a margin as deleted points do.
      for (String replica : sample == 999 ? List.of("a", "b") : List.<String>of()) {
        IntStream.range(1, 10_000).forEach(at -> writeAt(METER, replica, 1000 * step - at, STALE));
      }
    }
    flush();
    tombstones = tombstones.with(1, deletionOf(1000 * step, 11_000 * step - 1), 1);
    SeriesSnapshot view = view();
    var whole = read(view, Selection.of(), ScanGuard.NONE).get(nameOf("m1"));
    assertThatARangeAgrees(view, whole, 900 * step, 999 * step + 7 * step / 10);
  }

  @Test
  void longTextsBesideARangeDoNotChangeWhatItShows() {
    for (int scrape = 0; scrape < 11; scrape++) {
      String text = Integer.toString(scrape % 10).repeat(70_000);
      if (scrape != 5) {
        writeAt(METER, "a", 15 * SECOND * scrape, text);
      }
      if (scrape != 4 && scrape != 6) {
        writeAt(METER, "b", (15L * scrape + 1) * SECOND, text);
      }
    }
    var range = new Selection(List.of(), 70 * SECOND, 80 * SECOND, Selection.Need.ALL_POINTS);
    assertThat(read(view(), range, ScanGuard.NONE).get(nameOf("m1"))).containsOnlyKeys(76 * SECOND);
  }

  /** Each bit of the number puts a flush after one of the four rounds of writes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15})
  void theLastWriteWinsBetweenAPairAndPointsWithNoMark(int flushes) throws IOException {
    beforeLevel6();
    WriteBuffer buffer = new WriteBuffer();
    Map<Long, Double> expected = new TreeMap<>();
    for (int round = 0; round < 4; round++) {
      for (int scrape = 0; scrape < 700; scrape += round + 1) {
        for (String replica : round % 2 == 0 ? List.of("") : List.of("a", "b")) {
          write(replica, 15 * scrape, round);
        }
        expected.put(15 * SECOND * scrape, (double) round);
      }
      buffer.append(batch.build());
      batch = new BatchBuilder();
      if ((flushes >> round & 1) == 1) {
        files.add(store.flush(atTheLevel(buffer.freeze()), "f" + round));
        buffer = new WriteBuffer();
      }
      var view = viewWith(buffer);
      assertThat(read(view, Selection.of(), SMALL).get(nameOf("m1"))).isEqualTo(expected);
    }
    if (!buffer.isEmpty()) {
      files.add(store.flush(atTheLevel(buffer.freeze()), "last"));
    }
    while (files.size() > 1) {
      merge(files.size() - 2);
      assertThat(shown()).isEqualTo(expected);
    }
    assertThat(shown()).isEqualTo(expected);
  }

  @Test
  void aLateReplicaWithACorrectionsOwnValueDoesNotReplaceIt() {
    beforeLevel6();
    withClaims = false;
    Stream.of("a", "", "b").forEach(writer -> write(writer, 60, 5));
    assertThat(read(view(), Selection.of(ALL_COPIES), SMALL))
        .isEqualTo(Map.of(nameOf("m1"), Map.of(60 * SECOND, 5.0)));
  }

  /** Each time has another order of five writes. */
  @ParameterizedTest
  @ValueSource(strings = {"same", "empty", "unmarked"})
  void importsOfCopiesGiveTheSameCopiesHoweverOftenTheyCome(String target) throws IOException {
    withClaims = false;
    if (target.equals("unmarked")) {
      // Only then do a replica's lines replace points with no mark.
      beforeLevel6();
    }
    List<String> writers = List.of("", "a", "b");
    for (int order = 0; order < 243; order++) {
      for (int digit = 1; digit < 243; digit *= 3) {
        write(writers.get(order / digit % 3), 60 * order, digit);
      }
    }
    flush();
    var shown = shown();
    var copies = read(view(), Selection.of(ALL_COPIES), SMALL);
    var exported = read(view(), Selection.of(ALL_COPIES, Matcher.COPIES_FOR_IMPORT), SMALL);
    if (!target.equals("same")) {
      files.clear();
      volumes = List.of();
    }
    if (target.equals("unmarked")) {
      shown.keySet().forEach(nanos -> writeAt(METER, "", nanos, -1.0));
    }
    for (int round = 0; round < 2; round++) {
      for (String writer : writers) {
        String name =
            writer.isEmpty()
                ? nameOf("m1")
                : Labels.of(Labels.METRIC_NAME, "kw", "device", "m1", "replica", writer).toString();
        exported.get(name).forEach((nanos, value) -> writeAt(METER, writer, nanos, value));
      }
      flush();
      assertThat(shown()).isEqualTo(shown);
      assertThat(read(view(), Selection.of(ALL_COPIES), SMALL)).isEqualTo(copies);
    }
  }

  /** An import below format level 6 would otherwise have the replica replace the correction. */
  @Test
  void copiesAsStoredEndWithTheCorrections() throws IOException {
    withClaims = false;
    write("", 0, 1);
    write("a", 15, 2);
    write("b", 15, 3);
    flush();
    List<Double> values = new ArrayList<>();
    Selection copies = Selection.of(Matcher.COPIES_AS_STORED, Matcher.metric("kw"));
    try (SeriesCursor cursor = view().open(copies, ScanGuard.NONE)) {
      while (cursor.next()) {
        values.add(cursor.points().number(0));
      }
    }
    assertThat(values).containsExactly(2.0, 3.0, 1.0);
  }

  /** Writes of one time, where a dash has no mark, under every pattern of flushes and merges. */
  @ParameterizedTest
  @CsvSource({
    "a-b, 1",
    "b-a, 1",
    "a-bb, 1",
    "a-ba, 3",
    "ab-b, 3",
    "-b, 1",
    "-a-b, 2",
    "a-a-b, 3",
    "a-b-b, 4"
  })
  void aReplicaThatIsOnlyLateUndoesNoCorrection(String writers, double winner) throws IOException {
    beforeLevel6();
    withClaims = false;
    for (int flushes = 0; flushes < 1 << writers.length(); flushes++) {
      files.clear();
      WriteBuffer buffer = new WriteBuffer();
      for (int at = 0; at < writers.length(); at++) {
        write(writers.substring(at, at + 1).replace("-", ""), 60, at);
        buffer.append(batch.build());
        batch = new BatchBuilder();
        if ((flushes >> at & 1) == 1) {
          files.add(store.flush(atTheLevel(buffer.freeze()), "f" + written++));
          buffer = new WriteBuffer();
        }
      }
      var view = viewWith(buffer);
      assertThat(read(view, Selection.of(), SMALL).get(nameOf("m1")).values())
          .containsExactly(winner);
      if (!buffer.isEmpty()) {
        files.add(store.flush(atTheLevel(buffer.freeze()), "f" + written++));
      }
      while (files.size() > 1) {
        merge(files.size() - 2);
        view = viewWith(new WriteBuffer());
        assertThat(read(view, Selection.of(), SMALL).get(nameOf("m1")).values())
            .containsExactly(winner);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"15, 3", "15, -3", "14, 7", "15, 0", "7200, 2400", "604800, 3600", "604800, -86400"})
  void aDeleteTakesWhatShowedInItsRangeAndUncoversNothing(int interval, int offset)
      throws IOException {
    declared = Duration.ofSeconds(Math.max(3600, interval));
    for (int scrape = 0; scrape < 60; scrape++) {
      if (scrape != 21 && scrape != 39) {
        write("a", scrape * interval, scrape);
      }
      write("b", scrape * interval + offset, scrape);
      if (scrape % 10 == 0) {
        flush();
      }
    }
    flush();
    NavigableMap<Long, Double> expected = shown();
    List<Long> times = List.copyOf(expected.keySet());
    for (int[] range : new int[][] {{10, 10}, {16, 20}, {30, 33}, {40, 40}, {50, 51}}) {
      dropTwins(deletionOf(times.get(range[0]), times.get(range[1])));
      delete(times.get(range[0]), times.get(range[1]));
      expected.subMap(times.get(range[0]), true, times.get(range[1]), true).clear();
      assertThat(shown()).isEqualTo(expected);
    }
    merge(0);
    tombstones = Tombstones.NONE;
    assertThat(shown()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"-30 -15 0 15 45 60 90 120 165, -29 -14 31 76 136 151 166, 5, 36", "0, 1500, 0, 0"})
  void aDeleteTakesNoOtherScrapeForATwin(String ofA, String ofB, int from, int to)
      throws IOException {
    withClaims = false;
    Stream.of(ofA.split(" ")).forEach(second -> write("a", Integer.parseInt(second), 1));
    Stream.of(ofB.split(" ")).forEach(second -> write("b", Integer.parseInt(second), 1));
    flush();
    Deletion deletion = deletionOf(from * SECOND, to * SECOND);
    var erasures = new Erasures(Cutoffs.NONE, tombstones);
    assertThat(
            store
                .rewritesBeneath(deletion, new DeleteReach(declared.toNanos(), 0), files, erasures)
                .list())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void aDeletedCorrectionUncoversNoTwin(int offset) throws IOException {
    withClaims = false;
    for (int scrape = 0; scrape < 10; scrape++) {
      write("a", 15 * scrape, scrape == 5 ? 9999 : 1);
      write("b", 15 * scrape + offset, scrape == 5 ? 9999 : 1);
    }
    write("", 75, 1);
    flush();
    dropTwins(deletionOf(75 * SECOND, 75 * SECOND));
    delete(75 * SECOND, 75 * SECOND);
    assertThat(shown().values()).hasSize(9).containsOnly(1.0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void aDeleteUncoversNoStaleMarkerAndTakesNoneThatShowed(String failing) throws IOException {
    withClaims = false;
    for (int scrape = 0; scrape < 20; scrape++) {
      write(failing, 15 * scrape, scrape == 8 || scrape == 10 ? STALE : 1);
      write("b", 15 * scrape + 5, scrape == 8 ? STALE : 1);
    }
    flush();
    NavigableMap<Long, Double> expected = shown();
    expected.subMap(153 * SECOND, 220 * SECOND).clear();
    dropTwins(deletionOf(153 * SECOND, 220 * SECOND));
    delete(153 * SECOND, 220 * SECOND);
    assertThat(shown()).isEqualTo(expected).containsKey(120 * SECOND);
  }

  private void dropTwins(Deletion deletion) throws IOException {
    var erasures = new Erasures(Cutoffs.NONE, tombstones);
    apply(
        store
            .rewritesBeneath(
                deletion, new DeleteReach(declared.toNanos(), 0), List.copyOf(files), erasures)
            .list());
  }

  private void apply(List<Compaction> rewrites) throws IOException {
    for (Compaction rewrite : rewrites) {
      Merge merge = store.merge(rewrite);
      while (!merge.isDone()) {
        var _ = merge.writeNext("m" + written++);
      }
      files.addAll(files.indexOf(rewrite.inputs().getFirst()), merge.outputs());
      files.removeAll(rewrite.inputs());
    }
  }

  /** A pair that never had the deleted samples is the model. */
  @ParameterizedTest
  @ValueSource(ints = {3, -3, -1, 7})
  void aTombstoneTakesExactlyItsRangeFromBothCopies(int offset) throws IOException {
    List<List<Integer>> ranges = List.of(List.of(30, 45), List.of(75, 210), List.of(450, 450));
    Map<String, String> model = Map.of("device", "model");
    for (int scrape = 0; scrape < 60; scrape++) {
      for (String replica : scrape % 20 == 1 ? List.of("b") : List.of("a", "b")) {
        int second = 15 * scrape + (replica.equals("b") ? offset : 0);
        write(replica, second, scrape);
      }
    }
    flush();
    ranges.forEach(range -> delete(range.getFirst() * SECOND, range.getLast() * SECOND));
    for (int scrape = 0; scrape < 60; scrape++) {
      for (String replica : scrape % 20 == 1 ? List.of("b") : List.of("a", "b")) {
        int second = 15 * scrape + (replica.equals("b") ? offset : 0);
        if (ranges.stream().noneMatch(it -> it.getFirst() <= second && second <= it.getLast())) {
          write(model, replica, second, scrape);
        }
      }
    }
    flush();
    for (int round = 0; round < 2; round++) {
      var series = read(view(), Selection.of(), SMALL);
      assertThat(series.get(nameOf("m1")))
          .containsValue(1.0)
          .isEqualTo(series.get(nameOf("model")));
      merge(0);
    }
  }

  @Test
  void aGaugeThatTheSecondReplicaReadsLowerLosesNoScrape() {
    for (int scrape = 0; scrape < 20; scrape++) {
      if (scrape < 10) {
        write("a", 15 * scrape, 100 + scrape);
      }
      write("b", 15 * scrape + 1, 97 + scrape);
    }
    assertThat(shown()).hasSize(20);
  }

  @Test
  void aReplicaThatReachedTheTargetOnlyNowAndThenFillsItsGaps() {
    for (int scrape = 0; scrape < 40; scrape++) {
      write(scrape % 10 == 5 ? "b" : "a", 15 * scrape + (scrape % 10 == 5 ? 4 : 0), scrape);
    }
    assertThat(shown().values()).map(Double::intValue).isEqualTo(upTo(40));
  }

  /** A late twin looks like the only sample of the next scrape, until that comes. */
  @ParameterizedTest
  @ValueSource(ints = {1, 6, 7, 8, 9, 14})
  void onlyTheNewestScrapeCanCountTwiceAndOnlyUntilTheNext(int offset) throws IOException {
    for (int scrape = 0; scrape < 10; scrape++) {
      write("a", 15 * scrape, scrape);
      flush();
      assertThat(shown().values()).map(Double::intValue).isEqualTo(upTo(scrape + 1));
      write("b", 15 * scrape + offset, scrape);
      flush();
      assertThat(shown()).hasSize(scrape + (scrape > 0 && offset > 7 ? 2 : 1));
    }
  }

  /** With more skew, a counter looks like a gauge that fell at the change of replica. */
  @ParameterizedTest
  @ValueSource(ints = {-7, -3, 3, 7})
  void clocksWithinHalfAnIntervalLowerNoCounterInAnyRead(int skew) {
    for (int offset = 0; offset < 15; offset++) {
      Map<String, String> labels = Map.of("offset", "" + offset);
      for (int second = 0; second < 900; second += 15) {
        if (second % 105 > 30) {
          write(labels, "a", second, second);
        }
        write(labels, "b", second + offset + skew, second + offset);
      }
    }
    assertThat(read(view(), Selection.of(), SMALL).values())
        .hasSize(15)
        .allSatisfy(points -> assertThat(List.copyOf(points.values())).isSorted());
  }

  /** The rule's bound on what a reader of counters misses beside a real reset. */
  @ParameterizedTest
  @ValueSource(ints = {-28, -12, 12, 28})
  void anIncreaseAcrossAResetIsLowByAtMostTheSkewAndTwoIntervals(int skew) {
    for (int resetAt = 241; resetAt < 680; resetAt += 5) {
      Map<String, String> labels = Map.of("reset", "" + resetAt);
      for (int second = 0; second <= 900; second += 15) {
        if (second <= 300 || second >= 600) {
          write(labels, "a", second, second < resetAt ? 1_000_000 + second : second - resetAt);
        }
        int taken = second + 3;
        if (30 < second && second < 870) {
          write(labels, "b", taken + skew, taken < resetAt ? 1_000_000 + taken : taken - resetAt);
        }
      }
    }
    for (var points :
        read(view(), Selection.of().withUse(Selection.Use.COUNTERS), SMALL).values()) {
      List<Double> values = List.copyOf(points.values());
      double increase = 0;
      for (int at = 1; at < values.size(); at++) {
        increase += values.get(at) - (values.get(at) < values.get(at - 1) ? 0 : values.get(at - 1));
      }
      assertThat(increase).isBetween(900.0 - Math.abs(skew) - 30, 900.0);
    }
  }

  /** Three replicas poll at uneven times, and the samples beyond the reach are then taken away. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void nothingBeyondTheReachBearsOnWhatShows(long seed) throws IOException {
    Random random = new Random(seed);
    declared = Duration.ofMinutes(1);
    for (String replica : List.of("", "a", "b", "c")) {
      int stepMax = replica.isEmpty() ? 300 : 10 + random.nextInt(90);
      for (int second = 0; second < 3000; second += 1 + random.nextInt(stepMax)) {
        write(replica, second, random.nextInt(8) == 0 ? STALE : second + random.nextInt(40));
      }
    }
    flush();
    for (Selection.Use use : USES) {
      tombstones = Tombstones.NONE;
      var whole = read(view(), Selection.of().withUse(use), SMALL).get(nameOf("m1"));
      for (long from = 0; from < 3000 * SECOND; from += 20 * SECOND) {
        long to = from + 20 * SECOND;
        tombstones = Tombstones.NONE;
        delete(Long.MIN_VALUE, from - declared.toNanos() - 1);
        delete(to + declared.toNanos() + 1, Long.MAX_VALUE);
        var near = read(view(), Selection.of().withUse(use), SMALL).get(nameOf("m1"));
        assertThat(near.subMap(from, to)).isEqualTo(whole.subMap(from, to));
      }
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

  /** The first replica dies, or has yet to send its next sample. */
  @ParameterizedTest
  @CsvSource({"15, 3, 158", "15, 14, 158", "15, 40, 175", "60, 1890, 2430"})
  void aSeriesEndsOnceTheOtherReplicaIsOverdue(int interval, int silence, int endsBefore) {
    int marked = 9 * interval + silence;
    for (int scrape = 0; scrape < 10; scrape++) {
      write("a", scrape * interval, 1);
    }
    for (int second = silence % interval; second <= marked; second += interval) {
      write("b", second, second == marked ? STALE : 1);
    }
    SeriesSnapshot view = view();
    var points = read(view, Selection.of(), SMALL).get(nameOf("m1"));
    assertThat(points.lastEntry()).isEqualTo(Map.entry(marked * SECOND, STALE));
    var instants =
        read(view, Selection.of().withUse(Selection.Use.INSTANTS), SMALL).get(nameOf("m1"));
    assertThat(instants.lastEntry().getValue()).isNaN();
    assertThat(instants.lastKey()).isBetween((endsBefore - 1) * SECOND, endsBefore * SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {-28, -12, 0, 12, 28})
  void aRealResetBesideAChangeOfReplicaCountsOnce(int skew) {
    for (int resetAt = 241; resetAt < 680; resetAt += 5) {
      for (int second = 0; second < 900; second += 15) {
        Map<String, String> labels = Map.of("reset", "" + resetAt);
        if (second <= 300 || second >= 600) {
          write(labels, "a", second, second < resetAt ? 1_000_000 + second : second - resetAt);
        }
        int taken = second + 3;
        write(labels, "b", taken + skew, taken < resetAt ? 1_000_000 + taken : taken - resetAt);
      }
    }
    assertThat(read(view(), Selection.of().withUse(Selection.Use.COUNTERS), SMALL))
        .hasSize(88)
        .allSatisfy(
            (series, points) -> {
              List<Double> values = List.copyOf(points.values());
              assertThat(
                      IntStream.range(1, values.size())
                          .filter(at -> values.get(at) < values.get(at - 1)))
                  .as("the falls of %s in %s", series, points)
                  .hasSize(1);
            });
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 7})
  void aTargetThatKeepsRestartingLosesNoResetAtAChangeOfReplica(int every) {
    for (int scrape = 0; scrape < 100; scrape++) {
      if (scrape % 23 < 12) {
        write("a", 15 * scrape, scrape % every);
      }
      write("b", 15 * scrape + 3, scrape % every);
    }
    assertThat(
            read(view(), Selection.of().withUse(Selection.Use.COUNTERS), SMALL).get(nameOf("m1")))
        .hasSize(100);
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
    // Claimed samples may be the unmarked ones' sender's, so none is hidden for their sake. That is
    // the known issue pair_counted_twice_by_old_gateway.
    List<Integer> besideClaims = List.of(0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 6, 7, 8, 9);
    assertThat(shown().values())
        .map(Double::intValue)
        .isEqualTo(withClaims ? besideClaims : upTo(10));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5})
  void scrapesThroughOldGatewaysHideNoneThroughANewOne(int gateways) {
    withClaims = true;
    for (int scrape = 0; scrape < 40; scrape++) {
      write(scrape % gateways == 0 ? "a" : "", 15 * scrape, scrape);
    }
    assertThat(shown().values()).map(Double::intValue).isEqualTo(upTo(40));
  }

  /** One sender's scrapes reach old and new gateways by chance, at even or uneven times. */
  @ParameterizedTest
  @CsvSource({"0, 2", "300, 2", "300, 5", "14000, 2", "14000, 5"})
  void aLoneReplicaLosesNothingAmongOldAndNewGateways(int jitterMillis, int gateways) {
    withClaims = true;
    Random random = new Random(gateways);
    for (int scrape = 0; scrape < 5000; scrape++) {
      long nanos = 15 * SECOND * scrape + random.nextInt(jitterMillis + 1) * 1_000_000L;
      writeAt(METER, random.nextInt(gateways) == 0 ? "a" : "", nanos, (double) scrape);
    }
    assertThat(shown().values()).map(Double::intValue).isEqualTo(upTo(5000));
  }

  /** A balancer deals one sender's requests out in turn, so each half keeps a steady step. */
  @ParameterizedTest
  @CsvSource({
    "2500, 1000, 0",
    "1500, 1000, 0",
    "1000, 1, 150",
    "5000, 1, 1000",
    "15000, 1, 3000",
    "7500, 15000, 3000"
  })
  void aLoneReplicaLosesNothingToGatewaysInTurn(int stepMillis, int unitMillis, int lateMillis) {
    withClaims = true;
    Random random = new Random(1);
    NavigableMap<Long, Double> sent = new TreeMap<>();
    for (int scrape = 0; scrape < 4000; scrape++) {
      long millis =
          (long) scrape * stepMillis / unitMillis * unitMillis + random.nextInt(lateMillis + 1);
      if (sent.putIfAbsent(millis * 1_000_000, (double) scrape) == null) {
        writeAt(METER, scrape % 2 == 0 ? "a" : "", millis * 1_000_000, (double) scrape);
      }
    }
    SeriesSnapshot view = view();
    for (Selection.Use use : USES) {
      var shown = read(view, Selection.of().withUse(use), SMALL).get(nameOf("m1"));
      assertThat(shown).hasSameSizeAs(sent).isEqualTo(sent);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-20, -6, 3, 20})
  void whatTheLastReleaseStoredHidesAMarkedBacklogButNoClaimedOne(int skew) throws IOException {
    for (int scrape = 0; scrape < 60; scrape++) {
      if (scrape < 25 || scrape > 34) {
        write("", 15 * scrape, 1000 + scrape);
      }
    }
    flush();
    for (int scrape = 0; scrape < 60; scrape++) {
      write("b", 15 * scrape + skew, 1000 + scrape);
    }
    SeriesSnapshot view = view();
    var whole = read(view, Selection.of(), SMALL).get(nameOf("m1"));
    if (withClaims) {
      // The known issue pair_backlog_counted_twice_before_finalize: none is lost, and all show.
      NavigableMap<Long, Double> all = new TreeMap<>();
      for (int scrape = 0; scrape < 60; scrape++) {
        all.put((15L * scrape + skew) * SECOND, 1000.0 + scrape);
        if (scrape < 25 || scrape > 34) {
          all.put(15L * scrape * SECOND, 1000.0 + scrape);
        }
      }
      assertThat(whole).hasSize(50 + 60).isEqualTo(all);
    } else {
      assertThat(List.copyOf(whole.values())).isSorted().hasSizeBetween(59, 61);
    }
    for (long from = 0; from < 900 * SECOND; from += 7 * SECOND) {
      assertThatARangeAgrees(view, whole, from, from + 10 * SECOND);
    }
  }

  /** Some of a pair's requests go through an old gateway, and some samples are corrected. */
  @ParameterizedTest
  @CsvSource({"1, 1, 0", "2, 15, 0", "3, 60, 0", "4, 1, 300", "5, 15, 300", "6, 60, 20"})
  void everyRangeShowsTheSamePointsBesideUnclaimedOnes(long seed, int interval, int correctOneIn)
      throws IOException {
    withClaims = true;
    Random random = new Random(seed);
    for (int scrape = 0; scrape < 1000; scrape++) {
      for (int replica = 0; replica < 2; replica++) {
        long nanos = (3L * scrape + replica) * interval * SECOND / 3;
        if (random.nextInt(8) > 0) {
          boolean isClaimed = random.nextInt(scrape / 100 % 2 == 0 ? 2 : 50) > 0;
          double value = random.nextInt(20) == 0 ? STALE : scrape;
          writeAt(METER, isClaimed ? "r" + replica : "", nanos, value);
          if (correctOneIn > 0 && random.nextInt(correctOneIn) == 0) {
            writeAt(METER, "", nanos, -1.0);
          }
        }
      }
      if (scrape == 400) {
        flush();
      }
    }
    SeriesSnapshot view = view();
    for (Selection.Use use : USES) {
      var whole = read(view, Selection.of().withUse(use), ScanGuard.NONE).get(nameOf("m1"));
      assertThat(read(view, Selection.of().withUse(use), SMALL).get(nameOf("m1")))
          .as("read in parts")
          .isEqualTo(whole);
      for (int round = 0; round < 240; round++) {
        long from = random.nextInt(1000 * interval) * SECOND;
        long to = from + 3L * interval * SECOND;
        var range = new Selection(List.of(), from, to, Selection.Need.ALL_POINTS).withUse(use);
        assertThat(read(view, range, ScanGuard.NONE).getOrDefault(nameOf("m1"), new TreeMap<>()))
            .isEqualTo(whole.subMap(from, true, to, true));
      }
    }
  }

  /** Each bit of the number puts a flush after one of the three rounds of writes. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void aCorrectionOfTheSecondReplicaOutlastsTheFirstsBacklog(int flushes) throws IOException {
    List<Runnable> rounds =
        List.of(
            () -> IntStream.range(0, 20).forEach(scrape -> write("b", 15 * scrape + 3, 9999)),
            () -> write("", 15 * 15 + 3, 231),
            () -> IntStream.range(0, 20).forEach(scrape -> write("a", 15 * scrape, 9999)));
    for (int round = 0; round < rounds.size(); round++) {
      rounds.get(round).run();
      if ((flushes >> round & 1) == 1) {
        flush();
      }
    }
    NavigableMap<Long, Double> expected = new TreeMap<>(Map.of(228 * SECOND, 231.0));
    IntStream.range(0, 20)
        .filter(scrape -> scrape != 15)
        .forEach(scrape -> expected.put(15 * SECOND * scrape, 9999.0));
    BatchBuilder unflushed = batch;
    assertThat(shown()).isEqualTo(expected);
    batch = unflushed;
    flush();
    assertThat(shown()).isEqualTo(expected);
    while (files.size() > 1) {
      merge(files.size() - 2);
      assertThat(shown()).isEqualTo(expected);
    }
  }

  @Test
  void aReplicaCorrectsItsOwnSampleAfterAnUpgrade() throws IOException {
    for (int scrape = 0; scrape < 20; scrape++) {
      write("a", 15 * scrape, 9999);
      write("b", 15 * scrape + 3, 9999);
    }
    flush();
    withClaims = false;
    write("a", 225, 231);
    flush();
    assertThat(shown()).hasSize(20).containsEntry(225 * SECOND, 231.0);
    merge(0);
    assertThat(shown()).hasSize(20).containsEntry(225 * SECOND, 231.0);
  }

  /** The other replica's next sample has a mark, or comes through an old gateway. */
  @ParameterizedTest
  @ValueSource(strings = {"b", ""})
  void aStaleMarkerEndsNothingThatGoesOnInAnotherForm(String goesOnAs) {
    for (int scrape = 0; scrape < 10; scrape++) {
      write("a", 15 * scrape, scrape);
      write("b", 15 * scrape + 3, scrape);
    }
    write("a", 150, STALE);
    withClaims = false;
    IntStream.range(10, 20).forEach(scrape -> write(goesOnAs, 15 * scrape + 3, scrape));
    var instants = read(view(), Selection.of().withUse(Selection.Use.INSTANTS), SMALL);
    assertThat(instants.get(nameOf("m1")).values()).map(Double::intValue).isEqualTo(upTo(20));
  }

  /** The replicas' gateways learn of it apart, and each replica sends its last scrapes again. */
  @ParameterizedTest
  @CsvSource({"20, 22, 3", "22, 20, 3", "20, 22, 0", "22, 20, -3"})
  void eachScrapeShowsOnceAcrossTheEndOfAnUpgrade(int aFrom, int bFrom, int offset)
      throws IOException {
    for (int scrape = 0; scrape < 40; scrape++) {
      for (String replica : List.of("a", "b")) {
        int from = replica.equals("a") ? aFrom : bFrom;
        withClaims = scrape < from;
        for (int sent = scrape == from ? scrape - 2 : scrape; sent <= scrape; sent++) {
          if (replica.equals("b") || sent % 13 != 5) {
            write(replica, 15 * sent + (replica.equals("b") ? offset : 0), sent);
          }
        }
      }
      if (scrape % 7 == 0) {
        flush();
      }
    }
    flush();
    assertThat(shown().values()).map(Double::intValue).isEqualTo(upTo(40));
    merge(0);
    assertThat(shown().values()).map(Double::intValue).isEqualTo(upTo(40));
  }

  /** 0.6.0 covered the other replica's sample of a deleted scrape. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatTheLastReleaseVoidedStaysGoneUntilItIsWrittenAgain(boolean writtenAgain)
      throws IOException {
    for (int scrape = 0; scrape < 5; scrape++) {
      write("a", 15 * scrape, scrape);
      write("b", 15 * scrape + 3, scrape);
    }
    flush();
    if (withClaims) {
      write("", 18, STALE);
    }
    batch.row(
        Schema.of("kw"),
        keyOf(METER, "b"),
        18 * SECOND,
        withClaims ? STALE : Double.longBitsToDouble(ReplicaMarks.VOID_BITS));
    flush();
    delete(15 * SECOND, 15 * SECOND);
    if (writtenAgain) {
      write("", 18, 7);
      flush();
    }
    List<Double> left =
        writtenAgain ? List.of(0.0, 7.0, 2.0, 3.0, 4.0) : List.of(0.0, 2.0, 3.0, 4.0);
    assertThat(shown().values()).containsExactlyElementsOf(left);
    merge(0);
    assertThat(shown().values()).containsExactlyElementsOf(left);
  }

  @Test
  void claimsThatWerePartedFromTheirSamplesListNoSeries() {
    withClaims = true;
    batch.row(Schema.of("kw"), keyOf(METER, "a"), 0, "");
    assertThat(read(view(), Selection.of().withNeed(Selection.Need.LABELS), SMALL)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"EQUAL, b, b", "NOT_EQUAL, a, b none", "REGEX, .+, a b", "EQUAL, '', none"})
  void aMatcherOnTheReplicaReadsAndDeletesExactlyThoseCopies(
      Matcher.Type type, String value, String selected) throws IOException {
    withClaims = false;
    Map<String, NavigableMap<Long, Double>> sent = new HashMap<>();
    Set<String> matching = new TreeSet<>();
    for (int device = 0; device < 40; device++) {
      for (String replica : device == 0 ? List.of("") : List.of("", "a", "b")) {
        Map<String, String> labels = Map.of("device", "m" + device, "site", "s");
        String name =
            replica.isEmpty()
                ? Labels.of(Labels.METRIC_NAME, "kw", "device", "m" + device, "site", "s")
                    .toString()
                : Labels.of(
                        Labels.METRIC_NAME,
                        "kw",
                        "device",
                        "m" + device,
                        "replica",
                        replica,
                        "site",
                        "s")
                    .toString();
        if (List.of(selected.split(" ", -1)).contains(replica.isEmpty() ? "none" : replica)) {
          matching.add(name);
        }
        for (int second = replica.hashCode() % 15; second < 1500; second += 15) {
          write(labels, replica, second, second);
          sent.computeIfAbsent(name, _ -> new TreeMap<>()).put(second * SECOND, (double) second);
        }
      }
    }
    flush();
    Matcher matcher = new Matcher(type, "replica", value).asOnReplica();
    Selection each = Selection.of(new Matcher(Matcher.Type.REGEX, "replica", ".*").asOnReplica());
    assertThat(read(view(), each, SMALL)).isEqualTo(sent);
    for (Selection.Need need : Selection.Need.values()) {
      assertThat(read(view(), Selection.of(matcher).withNeed(need), SMALL).keySet())
          .isEqualTo(matching);
    }

    var deletion =
        new Deletion(List.of(Selector.of(List.of(matcher))), Long.MIN_VALUE, Long.MAX_VALUE);
    tombstones = tombstones.with(1, deletion, 1);
    sent.keySet().removeAll(matching);
    assertThat(read(view(), each, SMALL)).isEqualTo(sent);
    Compaction purge = new Compaction(files, Long.MIN_VALUE, Compaction.Coding.THRIFTY);
    assertThat(store.erasesAny(purge.erasing(new Erasures(Cutoffs.NONE, tombstones)))).isTrue();
    merge(0);
    tombstones = Tombstones.NONE;
    assertThat(read(view(), each, SMALL)).isEqualTo(sent);
  }

  /** A claimed sample is stored without its replica, so a matcher takes it for nobody's. */
  @Test
  void aCopyLacksOnlyWhatALaterWriteHasReplacedWhetherOrNotItIsMerged() throws IOException {
    beforeLevel6();
    write("a", 0, 1);
    write("a", 15, 1);
    flush();
    write("", 15, 2);
    flush();
    Selection each = Selection.of(new Matcher(Matcher.Type.REGEX, "replica", ".*").asOnReplica());
    var expected =
        withClaims
            ? List.of(Map.of(0L, 1.0, 15 * SECOND, 2.0))
            : List.of(Map.of(0L, 1.0), Map.of(15 * SECOND, 2.0));
    assertThat(Set.<Object>copyOf(read(view(), each, SMALL).values()))
        .isEqualTo(Set.copyOf(expected));
    merge(0);
    assertThat(Set.<Object>copyOf(read(view(), each, SMALL).values()))
        .isEqualTo(Set.copyOf(expected));
  }

  @Test
  void lookUpsForgetWhatOnlyADeletedReplicaHadSent() throws IOException {
    withClaims = false;
    write("b", 0, 1);
    flush();
    var ofB = Selector.of(List.of(Matcher.equal("replica", "b").asOnReplica()));
    tombstones = tombstones.with(1, new Deletion(List.of(ofB), Long.MIN_VALUE, Long.MAX_VALUE), 1);
    Set<String> found = new TreeSet<>();
    for (String label : List.of(Labels.METRIC_NAME, "device")) {
      view().labelValues(label, Selection.of(), ScanGuard.NONE, LabelSink.of(found::add));
    }
    assertThat(found).containsExactly("other");
  }

  @Test
  void theLabelsOfAVoidThatTheLastReleaseLeftGoWithADeleteOfItsTime() throws IOException {
    withClaims = false;
    write("b", 3, Double.longBitsToDouble(ReplicaMarks.VOID_BITS));
    flush();
    delete(Long.MIN_VALUE, Long.MAX_VALUE);
    merge(0);
    Set<String> devices = new TreeSet<>();
    view().labelValues("device", Selection.of(), ScanGuard.NONE, LabelSink.of(devices::add));
    assertThat(devices).isEmpty();
  }

  /** The other point is near the void, or in a file far from it. */
  @ParameterizedTest
  @CsvSource({",", "45", "-9000000"})
  void oldVoidsGoWithTheirSamplesIfTheSeriesHasNoOtherPoint(Integer otherSecond)
      throws IOException {
    withClaims = false;
    if (otherSecond != null) {
      write("b", otherSecond, 7);
      flush();
    }
    for (int scrape = 0; scrape < 3; scrape++) {
      write("a", 15 * scrape, 1);
      write("b", 15 * scrape + 2, 1);
    }
    flush();
    write("b", 32, Double.longBitsToDouble(ReplicaMarks.VOID_BITS));
    flush();
    delete(0, 30 * SECOND);
    var before = read(view(), Selection.of(), ScanGuard.NONE);

    List<Compaction> rewrites =
        store.rewritesOfVoids(
            List.of(deletionOf(0, 30 * SECOND)),
            new DeleteReach(declared.toNanos(), 0),
            List.copyOf(files),
            new Erasures(Cutoffs.NONE, tombstones));
    apply(rewrites);

    assertThat(read(view(), Selection.of(), ScanGuard.NONE)).isEqualTo(before);
    tombstones = Tombstones.NONE;
    Set<String> devices = new TreeSet<>();
    view().labelValues("device", Selection.of(), ScanGuard.NONE, LabelSink.of(devices::add));
    assertThat(devices.isEmpty()).isEqualTo(otherSecond == null);
    assertThat(rewrites.isEmpty()).isEqualTo(otherSecond != null);
  }

  @Test
  void anExpiryTakesExactlyItsRangeSoTheOtherSampleOfThatScrapeShows() throws IOException {
    for (int scrape = 0; scrape < 4; scrape++) {
      write("a", 15 * scrape, scrape);
      write("b", 15 * scrape + 3, scrape);
    }
    flush();
    var view = store.view(files, List.of(), SECOND, () -> {});
    assertThat(read(view, Selection.of(), SMALL).get(nameOf("m1")))
        .containsOnlyKeys(3 * SECOND, 15 * SECOND, 30 * SECOND, 45 * SECOND);
  }

  @Test
  void theFirstOfRarePollsShowsOnce() {
    declared = Duration.ofHours(2);
    write("a", 0, 1);
    write("b", 2400, 1);
    assertThat(shown()).containsOnlyKeys(0L);
  }

  /** The delete leaves the void of the point that the replica had replaced, and no mark. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVoidNeverShowsThoughNoReplicaIsLeft(boolean merged) throws IOException {
    withClaims = false;
    write("", 0, 6);
    write("", 15, 7);
    write("a", 15, 8);
    write("", 15, Double.longBitsToDouble(ReplicaMarks.VOID_BITS));
    flush();
    var ofA = Selector.of(List.of(Matcher.equal("replica", "a").asOnReplica()));
    tombstones = tombstones.with(1, new Deletion(List.of(ofA), Long.MIN_VALUE, Long.MAX_VALUE), 1);
    if (merged) {
      merge(0);
    }
    for (Selection.Need need : List.of(Selection.Need.ALL_POINTS, Selection.Need.LATEST_NUMBER)) {
      assertThat(read(view(), Selection.of().withNeed(need), SMALL).get(nameOf("m1")))
          .isEqualTo(Map.of(0L, 6.0));
      assertThat(read(view(), Selection.of().withNeed(need).from(SECOND), SMALL)).isEmpty();
    }
  }

  /** As 0.6.0 stored them, all had the meaning of a delete of both copies. */
  @Test
  void anOrdinaryConditionOnTheLabelSeesNoReplica() throws IOException {
    write("a", 0, 1);
    write("b", 3, 1);
    flush();
    var notA = Selector.of(List.of(new Matcher(Matcher.Type.NOT_EQUAL, "replica", "a")));
    tombstones = tombstones.with(1, new Deletion(List.of(notA), 0, Long.MAX_VALUE), 1);
    assertThat(read(view(), Selection.of(), SMALL)).isEmpty();
  }

  @Test
  void aShortReadOfAFastPairHoldsLittleBesideACorrection() throws IOException {
    long step = SECOND / 100;
    for (int sample = 0; sample < 120_000; sample++) {
      writeAt(METER, "a", sample * step, 1.0);
      writeAt(METER, "b", sample * step + step / 3, 1.0);
    }
    write("", 0, 2);
    flush();
    SeriesSnapshot view = view();
    assertThatShortReadsHoldLittle(
        view, read(view, Selection.of(), ScanGuard.NONE).get(nameOf("m1")), 1200, 600);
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
    Set<String> marks = new TreeSet<>();
    view().labelValues("", Selection.of(), ScanGuard.NONE, LabelSink.of(marks::add));
    assertThat(marks).isEmpty();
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

  private void beforeLevel6() {
    ordered = true;
    chooseTheLevel();
  }

  private BufferSnapshot atTheLevel(BufferSnapshot rows) {
    return ordered ? rows.asOrdered() : rows;
  }

  private SeriesSnapshot viewWith(WriteBuffer buffer) {
    return store.view(
        files,
        List.of(atTheLevel(buffer.snapshot())),
        Long.MIN_VALUE,
        new Erasures(Cutoffs.NONE, tombstones),
        () -> {});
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

  private void writeAt(Map<String, String> labels, String replica, long nanos, Object value) {
    if (withClaims && !replica.isEmpty()) {
      batch.row(Schema.of("kw"), keyOf(labels, ""), nanos, value);
      batch.row(Schema.of("kw"), keyOf(labels, replica), nanos, "");
    } else {
      batch.row(Schema.of("kw"), keyOf(labels, replica), nanos, value);
    }
  }

  private Slice keyOf(Map<String, String> labels, String replica) {
    Slice key = Keys.encode(labels);
    if (replica.isEmpty()) {
      return key;
    }
    byte[] marked = Arrays.copyOf(key.toArray(), key.length() + 16);
    Slice name = Slice.of(replica.getBytes(UTF_8));
    int end = ReplicaMarks.put(name, marked, key.length());
    if (withClaims) {
      marked[end - 1] = 0;
    }
    return new Slice(marked, 0, end);
  }

  private static Deletion deletionOf(long minNanos, long maxNanos) {
    return new Deletion(List.of(Selector.of(List.of(Matcher.metric("kw")))), minNanos, maxNanos);
  }

  private static void assertThatARangeAgrees(
      SeriesSnapshot view, NavigableMap<Long, Double> whole, long from, long to) {
    var range = new Selection(List.of(), from, to, Selection.Need.ALL_POINTS);
    assertThat(read(view, range, ScanGuard.NONE).getOrDefault(nameOf("m1"), new TreeMap<>()))
        .isEqualTo(whole.subMap(from, true, to, true));
  }

  private static void assertThatShortReadsHoldLittle(
      SeriesSnapshot view, NavigableMap<Long, Double> whole, int seconds, int every) {
    ScanGuard limited =
        new ScanGuard() {
          @Override
          public void check() {}

          @Override
          public void admitPoints(int count) {
            assertThat(count).isLessThan(100_000);
          }
        };
    for (long from = 0; from < seconds * SECOND; from += every * SECOND) {
      var range = new Selection(List.of(), from, from + SECOND, Selection.Need.ALL_POINTS);
      assertThat(read(view, range, limited).getOrDefault(nameOf("m1"), new TreeMap<>()))
          .isEqualTo(whole.subMap(from, true, from + SECOND, true));
    }
  }

  private void delete(long minNanos, long maxNanos) {
    long id = tombstones.appliedThrough() + 1;
    tombstones = tombstones.with(id, deletionOf(minNanos, maxNanos), nextSerial);
  }

  /** Merges the files from a place on. */
  private void merge(int first) throws IOException {
    int end = files.size();
    List<FileInfo> inputs = files.subList(first, end);
    Merge merge =
        store.merge(
            new Compaction(inputs, Long.MIN_VALUE, Compaction.Coding.THRIFTY)
                .erasing(new Erasures(Cutoffs.NONE, tombstones)));
    while (!merge.isDone()) {
      var _ = merge.writeNext("m" + written++);
    }

    inputs.clear();
    files.addAll(first, merge.outputs());
  }

  private void flush() throws IOException {
    batch.point("other", Map.of(), -SECOND, 0);
    files.add(
        store
            .flush(atTheLevel(Fixtures.buffer(batch.build())), "f" + written++)
            .withSerial(nextSerial++));
    batch = new BatchBuilder();
  }

  private SeriesSnapshot view() {
    try {
      volumes = store.indexing(files, volumes, Ownership.WHOLE).run("v" + written++);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    batch.point("other", Map.of(), -SECOND, 0);
    List<BufferSnapshot> buffers = List.of(atTheLevel(Fixtures.buffer(batch.build())));
    batch = new BatchBuilder();
    return store.view(
        files,
        new Volumes(volumes),
        buffers,
        Long.MIN_VALUE,
        declared,
        new Erasures(Cutoffs.NONE, tombstones),
        () -> {});
  }

  private NavigableMap<Long, Double> counted() {
    return read(view(), Selection.of().withUse(Selection.Use.COUNTERS), SMALL).get(nameOf("m1"));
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
        view.open(
            selection.withMatchers(
                Stream.concat(selection.matchers().stream(), Stream.of(Matcher.metric("kw")))
                    .toList()),
            guard)) {
      while (cursor.next()) {
        NavigableMap<Long, Double> points = new TreeMap<>();
        assertThat(found.put(cursor.key().toString(), points)).isNull();
        cursor.nextPart();
        cursor.rewind();
        do {
          Points part = cursor.points();
          for (int at = 0; at < part.size(); at++) {
            assertThat(points.ceilingKey(part.timestamps()[at])).isNull();
            points.put(
                part.timestamps()[at], part.kinds()[at] == Points.STRING ? 0 : part.number(at));
          }
        } while (cursor.nextPart());
      }
    }
    return found;
  }
}
