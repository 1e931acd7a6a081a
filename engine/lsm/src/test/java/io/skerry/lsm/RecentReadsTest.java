package io.skerry.lsm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Digests;
import io.skerry.rows.Keys;
import io.skerry.rows.NumberedTexts;
import io.skerry.rows.Schema;
import io.skerry.rows.Spellings;
import io.skerry.series.Floats;
import io.skerry.series.FloatsTaker;
import io.skerry.series.GroupedValues;
import io.skerry.series.Grouper;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import io.skerry.series.SeriesSnapshot;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Lapses;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Selector;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads of one metric as PromQL makes them, over buffers with many blocks and the files before
 * them. Snapshots are also read long after they were taken.
 */
final class RecentReadsTest {
  private static final long MILLI = 1_000_000;
  private static final List<String> METRICS = List.of("a", "b", "c");
  private static final Selection ALL =
      new Selection(List.of(Matcher.metric("a")), 0, 9, Selection.Need.ALL_POINTS);
  private static final List<Matcher> MATCHERS =
      List.of(
          new Matcher(Matcher.Type.REGEX, "zone", "z0|z1|z3"),
          new Matcher(Matcher.Type.NOT_EQUAL, "site", "s1"),
          new Matcher(Matcher.Type.NOT_REGEX, "device", ".*7"),
          new Matcher(Matcher.Type.REGEX, "site", "s.+"),
          Matcher.equal("device", "d3"),
          Matcher.equal("site", "s0"));

  private static final class PromQl implements ScanGuard {
    long keys;

    @Override
    public void check() {}

    @Override
    public boolean wantsText() {
      return false;
    }

    @Override
    public void admitKeys(int count) {
      keys += count;
    }
  }

  private static final class ByZone implements Grouper {
    @Override
    public List<byte[]> labelNames() {
      return List.of("zone".getBytes(UTF_8));
    }

    @Override
    public int groupOf(SeriesKey key) {
      return zoneOf(key.toLabels());
    }
  }

  private record Moment(SeriesSnapshot view, Model model, long ticks) {}

  private final Fixtures fixtures = new Fixtures();
  private FileStore store = fixtures.start(LsmSettings.defaults());
  private final List<FileInfo> files = new ArrayList<>();
  private final List<BufferSnapshot> frozen = new ArrayList<>();
  private SeriesTable table = new SeriesTable(1, new Digests(0));
  private WriteBuffer live = new WriteBuffer(table, 0, new Spellings());
  private long tickNanos = MILLI;
  private int reads;
  private int wideReads;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("skerry.seeds", 24));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everySnapshotShowsItsOwnWrites(long seed) throws IOException {
    Random random = new Random(seed * 0x9e3779b97f4a7c15L);
    int devices = List.of(3, 40, 120).get(random.nextInt(3));
    if (seed % 4 == 1) {
      // Lists are then evicted between their uses.
      store = fixtures.start(LsmSettings.defaults().withMemoryCacheBytes(48 << 10));
    }
    // Each of these sends some reads the ordinary way.
    boolean isAwkward = seed % 3 == 0;
    // A file's decoded end reaches back for some seconds.
    tickNanos = seed / 2 % 2 == 0 ? MILLI : 100 * MILLI;
    Model model = new Model();
    List<Moment> moments = new ArrayList<>();
    for (int step = 1; step <= 40; step++) {
      live.append(batch(random, devices, 100L * step, isAwkward, model));
      if (random.nextInt(9) == 0) {
        frozen.add(live.freeze());
        table = isAwkward && random.nextInt(4) == 0 ? new SeriesTable(step, new Digests(0)) : table;
        live = new WriteBuffer(table, 0, new Spellings());
      }
      if (!frozen.isEmpty() && random.nextInt(3) == 0) {
        FileInfo file = store.flush(frozen.removeFirst(), "f" + files.size());
        files.add(isAwkward ? file : file.withTable(table.id()));
      }
      moments.add(new Moment(view(), model.copy(), 100L * step));
      for (int read = random.nextInt(4); read > 0; read--) {
        check(random.nextBoolean() ? moments.getLast() : pick(random, moments), random);
      }
    }
    assertThat(wideReads).isGreaterThanOrEqualTo(isAwkward ? 0 : reads / 2);
  }

  /**
   * Most devices report in every round, so readers need few of an older file's series, and each
   * reader others. Some send a long backlog in any order. Tables start again.
   */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5})
  void readersThatNeedDifferentSeriesOfAFileShareItsLists(long seed) throws IOException {
    Random random = new Random(seed * 0x9e3779b97f4a7c15L);
    if (seed % 2 == 1) {
      store = fixtures.start(LsmSettings.defaults().withMemoryCacheBytes(128 << 10));
    }
    // A file's decoded end reaches back for some seconds.
    tickNanos = seed / 2 % 2 == 0 ? MILLI : 100 * MILLI;
    Model model = new Model();
    List<Moment> moments = new ArrayList<>();
    for (int step = 1; step <= 24; step++) {
      live.append(round(random, step, model));
      moments.add(new Moment(view(), model.copy(), 100L * step + 50));
      for (int read = 0; read < 3; read++) {
        check(random.nextInt(4) > 0 ? moments.getLast() : pick(random, moments), random);
      }
      if (random.nextInt(3) == 0) {
        files.add(store.flush(live.freeze(), "f" + step).withTable(table.id()));
        table = random.nextInt(4) == 0 ? new SeriesTable(step + 1, new Digests(step)) : table;
        live = new WriteBuffer(table, 0, new Spellings());
      }
    }
    assertThat(wideReads).isGreaterThanOrEqualTo(reads / 3);
  }

  private Slice round(Random random, int step, Model model) {
    var batch = new BatchBuilder();
    List<Integer> devices = new ArrayList<>(IntStream.range(0, 200 + 2 * step).boxed().toList());
    Collections.shuffle(devices, random);
    int silentOneIn = pick(random, List.of(5, 5, 50));
    for (int device : devices) {
      int backlog = random.nextInt(300) == 0 ? 600 : 0;
      boolean isSilent = step > 1 && random.nextInt(silentOneIn) == 0;
      for (int row = isSilent ? 1 : 0; row <= backlog; row++) {
        long nanos = tickNanos * (100L * step - (row == 0 ? 0 : random.nextInt(1000)));
        Object[] values = METRICS.stream().map(_ -> rareValue(random)).toArray();
        put(batch, model, labels(device), METRICS, nanos, values);
      }
    }
    return batch.build();
  }

  private static Object rareValue(Random random) {
    return switch (random.nextInt(100)) {
      case 0 -> BigInteger.ONE.shiftLeft(63).add(BigInteger.valueOf(random.nextInt(9999)));
      case 1 -> Double.NaN;
      default -> value(random, false);
    };
  }

  private static void put(
      BatchBuilder batch,
      Model model,
      Map<String, String> labels,
      List<String> metrics,
      long nanos,
      Object... values) {
    batch.row(Schema.of("", metrics), Keys.encode(labels), nanos, values);
    Labels.Builder series = Labels.builder();
    labels.forEach(series::set);
    for (int field = 0; field < values.length; field++) {
      model.put(series.set(Labels.METRIC_NAME, metrics.get(field)).build(), nanos, values[field]);
    }
  }

  private Slice batch(Random random, int devices, long ticks, boolean awkward, Model model) {
    var batch = new BatchBuilder();
    for (int rows = random.nextInt(1, 300); rows > 0; rows--) {
      // The highest devices are seldom heard from.
      int device = random.nextInt(1 + random.nextInt(devices));
      int kind = awkward && random.nextInt(1500) == 0 ? random.nextInt(2) : device % 2;
      List<String> metrics = kind == 0 ? METRICS : List.of(pick(random, METRICS));
      int lag = pick(random, List.of(100, 100, 100, 100, 1000, 100_000));
      long nanos = tickNanos * (ticks - random.nextInt(lag) / 5 * 5L + (device == 4 ? 300 : 0));
      nanos += device == 5 ? random.nextInt(2) : 0;
      Object[] values = metrics.stream().map(_ -> value(random, awkward)).toArray();
      put(batch, model, labels(device), metrics, nanos, values);
    }
    return batch.build();
  }

  private static Map<String, String> labels(int device) {
    var labels = new TreeMap<>(Map.of("device", "d" + device, "zone", "z" + device % 4));
    if (device != 2 && (device < 120 || device % 4 > 0)) {
      labels.put("site", "s" + device % 3);
    }
    return labels;
  }

  private static int zoneOf(Labels series) {
    return series.get("zone").charAt(1) - '0';
  }

  private static Object value(Random random, boolean hasText) {
    return switch (random.nextInt(40)) {
      case 0 -> pick(random, List.of(Double.longBitsToDouble(Points.STALE_BITS), -0.0, 1 / 0.0));
      case 1 -> random.nextLong();
      case 2 -> hasText && random.nextInt(4) == 0 ? "" : random.nextDouble();
      default -> BigDecimal.valueOf(random.nextInt(9999), random.nextInt(3));
    };
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private void check(Moment moment, Random random) {
    List<Matcher> matchers = new ArrayList<>(List.of(Matcher.metric(pick(random, METRICS))));
    random
        .ints(random.nextInt(3), 0, MATCHERS.size())
        .forEach(at -> matchers.add(MATCHERS.get(at)));
    long max = tickNanos * (moment.ticks - random.nextInt(pick(random, List.of(1, 200, 1500))));
    long min = max - 5 * tickNanos * random.nextInt(pick(random, List.of(20, 400)));
    var range = new Selection(matchers, min, max, Selection.Need.ALL_POINTS);
    var expected = moment.model.expected(range);

    assertThat(Model.read(moment.view, range, new PromQl())).isEqualTo(expected);

    long instant = random.nextLong(min, max + 1);
    var fromInstant = Model.read(moment.view, range.withFirstInstant(instant), new PromQl());
    assertThat(needed(fromInstant, instant)).isEqualTo(needed(expected, instant));

    assertThat(
            lastByZone(
                moment.view.open(range.withFirstInstant(instant), new PromQl()),
                () -> random.nextInt(10) == 0))
        .containsExactlyInAnyOrderElementsOf(zonesAndLastValues(needed(expected, max)));
    checkFloats(moment.view, range);
    checkFloats(moment.view, range.withFirstInstant(instant));

    Selection latest = range.withNeed(Selection.Need.LATEST_NUMBER);
    assertThat(needed(Model.read(moment.view, latest, new PromQl()), max))
        .isEqualTo(needed(expected, max));
    assertThat(latestByZone(moment.view.open(latest, new PromQl()), random))
        .containsExactlyInAnyOrderElementsOf(zonesAndLastValues(needed(expected, max)));
  }

  private static List<String> zonesAndLastValues(Map<Labels, NavigableMap<Long, Object>> all) {
    return all.entrySet().stream()
        .map(each -> zoneOf(each.getKey()) + " " + asFloat(each.getValue().lastEntry()))
        .toList();
  }

  /** Reads as an aggregation of ranges does: several series at once, and between those one. */
  private static List<String> lastByZone(SeriesCursor series, BooleanSupplier isFull) {
    var grouper = new ByZone();
    List<String> found = new ArrayList<>();
    var taker =
        new FloatsTaker() {
          private double last;

          @Override
          public boolean isFull() {
            return isFull.getAsBoolean();
          }

          @Override
          public boolean take(Floats points) {
            last = points.values()[points.size() - 1];
            return true;
          }

          @Override
          public void onGroup(int group) {
            found.add(group + " " + last);
          }
        };
    for (series.nextFloats(grouper, taker); series.next(); series.nextFloats(grouper, taker)) {
      addLast(series, grouper, found);
    }
    return found;
  }

  private static void addLast(SeriesCursor series, Grouper grouper, List<String> found) {
    Points points = series.points();
    for (int at = points.size() - 1; at >= 0; at--) {
      if (points.kinds()[at] != Points.STRING) {
        found.add(series.group(grouper) + " " + points.number(at));
        return;
      }
    }
  }

  /** PromQL reads floats where a cursor has them, and those are gathered in another way. */
  private void checkFloats(SeriesSnapshot view, Selection selection) {
    try (SeriesCursor series = view.open(selection, new PromQl())) {
      while (series.next()) {
        Floats floats = series.floats();
        Points points = series.points();
        if (floats != null) {
          assertThat(Arrays.copyOf(floats.timestamps(), floats.size()))
              .isEqualTo(Arrays.copyOf(points.timestamps(), points.size()));
          assertThat(Arrays.copyOf(floats.values(), floats.size()))
              .isEqualTo(IntStream.range(0, points.size()).mapToDouble(points::number).toArray());
        }
      }
    }
  }

  private static double asFloat(Map.Entry<Long, Object> point) {
    return point.getValue() instanceof Model.FloatBits(long bits)
        ? Double.longBitsToDouble(bits)
        : ((Number) point.getValue()).doubleValue();
  }

  /** The numbers after an instant, and the last one up to it. */
  private static Map<Labels, NavigableMap<Long, Object>> needed(
      Map<Labels, NavigableMap<Long, Object>> all, long instant) {
    Map<Labels, NavigableMap<Long, Object>> needed = new TreeMap<>();
    all.forEach(
        (labels, points) -> {
          var numbers = new TreeMap<>(points);
          numbers.values().removeIf(String.class::isInstance);
          Long from = numbers.floorKey(instant);
          if (!numbers.isEmpty()) {
            needed.put(labels, numbers.tailMap(from == null ? instant : from, true));
          }
        });
    return needed;
  }

  private List<String> latestByZone(SeriesCursor series, Random random) {
    int size = random.nextInt(1, 20);
    var room = new GroupedValues(new int[size], new double[size], Long.MIN_VALUE, Long.MAX_VALUE);
    var grouper = new ByZone();
    List<String> found = new ArrayList<>();
    int together = 0;
    while (true) {
      int count = series.nextLatest(grouper, room);
      for (int at = 0; at < count; at++) {
        found.add(room.groups()[at] + " " + room.values()[at]);
      }
      together += count;
      if (count == 0 && !series.next()) {
        reads += found.isEmpty() ? 0 : 1;
        wideReads += together > 0 ? 1 : 0;
        return found;
      }
      if (count == 0) {
        addLast(series, grouper, found);
      }
    }
  }

  @Test
  void aRevisedSeriesLeavesItsNeighboursToTheWideScan() throws IOException {
    int devices = 3000;
    for (int round = 1; round <= 3; round++) {
      var batch = new BatchBuilder();
      for (int device = 0; device < devices; device++) {
        batch.point("a", labels(device), round, 1L);
      }
      if (round == 1) {
        batch.row(Schema.of("a"), RevisionMarks.after(Keys.encode(labels(8)), 1), 3, 5L);
      }
      live.append(batch.build());
      if (round < 3) {
        files.add(store.flush(live.freeze(), "f" + round));
        live = new WriteBuffer(table, 0, new Spellings());
      }
    }
    var latest = new Selection(List.of(Matcher.metric("a")), 0, 9, Selection.Need.LATEST_NUMBER);
    var guard = new PromQl();

    List<String> found = latestByZone(view().open(latest, guard), new Random(1));

    assertThat(found).hasSize(devices).containsOnlyOnce("0 5.0");
    assertThat(wideReads).isOne();
    assertThat(guard.keys).as("the files' keys are not selected again").isLessThan(5L * devices);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void seriesThatHaveOnlyRevisionsFallIntoTheirGroup(int devices) {
    var batch = new BatchBuilder();
    for (int device = 0; device < devices; device++) {
      batch.row(Schema.of("a"), RevisionMarks.after(Keys.encode(labels(device)), 1), 3, 5L);
    }
    live.append(batch.build());
    var oneGroup =
        new Grouper() {
          @Override
          public List<byte[]> labelNames() {
            return List.of();
          }

          @Override
          public int groupOf(SeriesKey key) {
            return 0;
          }
        };

    var latest = new Selection(List.of(Matcher.metric("a")), 0, 9, Selection.Need.LATEST_NUMBER);
    List<String> found = new ArrayList<>();
    for (SeriesCursor series = view().open(latest, new PromQl()); series.next(); ) {
      addLast(series, oneGroup, found);
    }
    assertThat(found).hasSize(devices).containsOnly("0 5.0");
  }

  @Test
  void aFileIsReadByTheNumbersOfATableThatHasStartedAgain() throws IOException {
    var selection = new Selection(List.of(Matcher.metric("a")), 0, 9, Selection.Need.ALL_POINTS);
    Model model = new Model();
    for (int round = 0; round < 3; round++) {
      if (round == 2) {
        table = new SeriesTable(2, new Digests(0));
        live = new WriteBuffer(table, 0, new Spellings());
      }
      var batch = new BatchBuilder();
      for (int row = 0; row < 50; row++) {
        int device = round == 2 ? 49 - row : row;
        batch.point("a", labels(device), round, (long) device);
        Labels.Builder series = Labels.builder().set(Labels.METRIC_NAME, "a");
        labels(device).forEach(series::set);
        model.put(series.build(), round, (long) device);
      }
      live.append(batch.build());
      assertThat(Model.read(view(), selection, new PromQl())).isEqualTo(model.expected(selection));
      files.add(store.flush(live.freeze(), "f" + round));
      live = new WriteBuffer(table, 0, new Spellings());
    }
  }

  @Test
  void olderFilesWhoseListsDoNotFitInTheCacheAreNotReadAgain() throws IOException {
    int devices = 5000;
    int rounds = 12;
    // A file's list takes 145 kB.
    store = fixtures.start(LsmSettings.defaults().withMemoryCacheBytes(600 << 10));
    Model model = new Model();
    for (int round = 0; round <= rounds; round++) {
      var batch = new BatchBuilder();
      // Ten devices fall silent in each round.
      for (int device = 10 * round; device < devices; device++) {
        batch.point("a", labels(device), round + 1, (long) device + round);
        Labels.Builder series = Labels.builder().set(Labels.METRIC_NAME, "a");
        labels(device).forEach(series::set);
        model.put(series.build(), round + 1, (long) device + round);
      }
      live.append(batch.build());
      if (round < rounds) {
        files.add(store.flush(live.freeze(), "f" + round).withTable(table.id()));
        live = new WriteBuffer(table, 0, new Spellings());
      }
    }
    var range = new Selection(List.of(Matcher.metric("a")), 0, 20, Selection.Need.ALL_POINTS);
    var expected = needed(model.expected(range), 15);

    int opens = 0;
    for (int read = 0; read < 6; read++) {
      opens = read == 4 ? fixtures.diskOpens.get() : opens;
      Selection selection =
          read % 2 == 0 ? range.withNeed(Selection.Need.LATEST_NUMBER) : range.withFirstInstant(15);
      assertThat(lastByZone(view().open(selection, new PromQl()), () -> false).stream().sorted())
          .isEqualTo(zonesAndLastValues(expected).stream().sorted().toList());
    }
    assertThat(fixtures.diskOpens).hasValue(opens);
    assertThat(fixtures.metrics.value("skerry_storage_wide_scans_total", "outcome", "served"))
        .isEqualTo(6);

    // The remnants have only the first of these.
    Selection two = range.and(List.of(new Matcher(Matcher.Type.REGEX, "device", "d55|d4000")));
    assertThat(Model.read(view(), two, new PromQl())).isEqualTo(model.expected(two));
    assertThat(fixtures.metrics.value("skerry_storage_wide_scans_total", "outcome", "served"))
        .isEqualTo(7);
  }

  @Test
  void theEndOfAFileIsDecodedOnceForTheRulesThatFollowItsFlush() throws IOException {
    long second = 1000 * MILLI;
    Model model = new Model();
    for (int round = 1; round <= 10; round++) {
      for (int device = 0; device < 100; device++) {
        write(model, labels(device), 8L * round * second + MILLI * device);
      }
    }
    flush();
    write(model, labels(0), 81 * second);

    List<Double> held = new ArrayList<>();
    for (long end : new long[] {82, 75, 100, 115, 200}) {
      Selection range = ALL.between(end > 140 ? 0 : (end - 60) * second, end * second);
      checkFloats(view(), range);
      assertShows(model, view(), range);
      held.add(fixtures.metrics.value("skerry_file_cache_bytes", "cache", "memory"));
    }
    assertThat(held.subList(0, 4)).containsOnly(held.getFirst());
    assertThat(held.getLast())
        .as("once no rule reads it")
        .isLessThan(held.getFirst() - 100 * 8 * 12);
  }

  @Test
  void aFewSeriesAreFoundByTheOutlineOfAFileWithManyKeys() throws IOException {
    var others = new BatchBuilder();
    for (int device = 0; device < 70_000; device++) {
      others.point("b", labels(device), 1, 1L);
    }
    live.append(others.build());
    Model model = new Model();
    for (int round = 1; round <= 2; round++) {
      for (int device = 0; device < 70_000; device += 100) {
        write(model, labels(device), round);
      }
      if (round == 1) {
        flush();
      }
    }
    Model.read(view(), ALL.withNeed(Selection.Need.LATEST_NUMBER), new PromQl());
    // A reader that is far ahead frees the file's list.
    Model.read(
        view(),
        ALL.between(0, 60_000 * MILLI).withNeed(Selection.Need.LATEST_NUMBER),
        new PromQl());

    assertShows(
        model,
        view(),
        ALL.and(List.of(new Matcher(Matcher.Type.REGEX, "device", "d100|d9900|d69900"))));
    assertThat(fixtures.metrics.value("skerry_storage_wide_scans_total", "outcome", "served"))
        .isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFilesKeyIsNotTakenForOneWithItsHash(boolean tableStartsAgain) throws IOException {
    // A table takes a text that it is sure to have for the only one with the same hash.
    var texts = new NumberedTexts(new Digests(0));
    int device = 0;
    int twin;
    while ((twin = texts.onlyWith(texts.hashOf(Keys.encode(labels(device))))) < 0) {
      texts.intern(Keys.encode(labels(device++)));
    }
    Model model = new Model();
    write(model, labels(device), 1);
    flush();
    if (tableStartsAgain) {
      table = new SeriesTable(2, new Digests(0));
      live = new WriteBuffer(table, 0, new Spellings());
    }
    write(model, labels(twin), 2);

    assertShows(model, view(), ALL);
  }

  @Test
  void aTableThatHasStartedAgainUsesNoOutlineOfTheOldOne() throws IOException {
    Model model = new Model();
    write(model, labels(0), 1);
    flush();
    write(model, labels(1), 2);
    assertShows(model, view(), ALL);
    flush();

    table = new SeriesTable(2, new Digests(0));
    live = new WriteBuffer(table, 0, new Spellings());
    write(model, labels(1), 3);
    write(model, labels(0), 0);
    assertShows(model, view(), ALL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofTwoStreamsWithASeriesLatestTimeTheLastWriteShows(boolean endsAlone) {
    Model model = new Model();
    var batch = new BatchBuilder();
    put(batch, model, labels(0), List.of("a"), 5, 1L);
    put(batch, model, labels(0), List.of("a", "b"), 5, 2L, 0L);
    if (endsAlone) {
      put(batch, model, labels(0), List.of("a"), 5, 3L);
    }
    live.append(batch.build());

    assertShows(model, view(), ALL);
  }

  @Test
  void aMatcherThatEveryKeyHasPassedIsTriedOnTheNextOnes() {
    Model model = new Model();
    Selection some = ALL.and(List.of(new Matcher(Matcher.Type.NOT_REGEX, "zone", "new|")));
    for (int device = 0; device < 100; device++) {
      write(model, labels(device), 1);
    }
    for (var next : List.of(labels(100), Map.of("site", "s0"), Map.of("zone", "new"))) {
      write(model, next, 2);
      assertShows(model, view(), some);
    }
  }

  @Test
  void aGraphThatBeginsAtAnyPointOfALongSeriesHasThatPoint() throws IOException {
    writeRounds(0, 1000);
    flush();
    writeRounds(1000, 1001);
    var range = new Selection(List.of(Matcher.metric("a")), 0, 1000, Selection.Need.ALL_POINTS);
    for (long instant = 0; instant <= 1000; instant++) {
      assertThat(Model.read(view(), range.withFirstInstant(instant), new PromQl()).values())
          .hasSize(2)
          .extracting(NavigableMap::firstKey)
          .containsOnly(instant);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a rule", "a lapse", "a split"})
  void aFilesSeriesIsHiddenBy(String cause) throws IOException {
    Model model = new Model();
    write(new Model(), labels(0), 1);
    write(model, labels(1), 1);
    flush();
    write(model, labels(1), 2);

    var policies =
        List.of(Policy.KEEP_ALL.withRule(Selector.of(List.of(Matcher.equal("zone", "z0"))), 1));
    var lapses = new Lapses(List.of(new Lapses.Lapse(1, policies, 1000)));
    var erasures =
        new Erasures(
            cause.equals("a rule") ? new Cutoffs(policies, 1000) : Cutoffs.NONE,
            new TombstoneIndex(Tombstones.NONE),
            cause.equals("a split") ? _ -> key -> zoneOf(key.toLabels()) == 0 : Ownership.WHOLE,
            cause.equals("a lapse") ? new LapseIndex(lapses) : LapseIndex.NONE);
    assertShows(
        model,
        store.view(files, List.of(live.snapshot()), Long.MIN_VALUE, erasures, () -> {}),
        ALL);
  }

  private void write(Model model, Map<String, String> labels, long nanos) {
    var batch = new BatchBuilder();
    put(batch, model, labels, List.of("a"), nanos, nanos);
    live.append(batch.build());
  }

  private void flush() throws IOException {
    files.add(store.flush(live.freeze(), "f" + files.size()).withTable(table.id()));
    live = new WriteBuffer(table, 0, new Spellings());
  }

  private static void assertShows(Model model, SeriesSnapshot view, Selection selection) {
    var expected = model.expected(selection);
    var latest = Model.read(view, selection.withNeed(Selection.Need.LATEST_NUMBER), new PromQl());
    assertThat(needed(latest, Long.MAX_VALUE)).isEqualTo(needed(expected, Long.MAX_VALUE));
    assertThat(Model.read(view, selection, new PromQl())).isEqualTo(expected);
  }

  @Test
  void aGraphLooksBackIntoAFileForTheNumberUnderAString() throws IOException {
    live.append(new BatchBuilder().point("a", labels(0), 1, 7L).build());
    files.add(store.flush(live.freeze(), "f"));
    live = new WriteBuffer(table, 0, new Spellings());
    live.append(new BatchBuilder().point("a", labels(0), 5, "off").build());

    var range = new Selection(List.of(Matcher.metric("a")), 0, 20, Selection.Need.ALL_POINTS);
    assertThat(lastByZone(view().open(range.withFirstInstant(10), new PromQl()), () -> false))
        .containsExactly("0 7.0");
  }

  @Test
  void anOpenCursorKeepsItsRowsWhileTheyArePackedIntoABlock() {
    writeRounds(0, 1000);
    var selection = new Selection(List.of(Matcher.metric("a")), 0, 999, Selection.Need.ALL_POINTS);
    SeriesCursor series = view().open(selection, new PromQl());
    writeRounds(1000, 2000);
    live.snapshot().load();

    for (int device = 0; device < 2; device++) {
      assertThat(series.next()).isTrue();
      assertThat(series.pointCount()).isEqualTo(1000);
    }
  }

  private void writeRounds(int from, int to) {
    var batch = new BatchBuilder();
    for (long nanos = from; nanos < to; nanos++) {
      batch.point("a", labels(0), nanos, 1L).point("a", labels(1), nanos, 1L);
    }
    live.append(batch.build());
  }

  private SeriesSnapshot view() {
    List<BufferSnapshot> buffers = new ArrayList<>(frozen);
    buffers.add(live.snapshot());
    return store.view(List.copyOf(files), buffers, Long.MIN_VALUE, () -> {});
  }
}
