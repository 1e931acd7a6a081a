package io.skerry.lsm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.lsm.scan.SourceScan;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import io.skerry.series.LabelSink;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesSnapshot;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Selector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Data of any shape is read within a query's memory, and with work in proportion to its size. */
final class AwkwardReadsTest {
  private static final long MEMORY = 8 << 20;
  private static final int PART_POINTS = 15_000;
  private static final Selection V = Selection.of(Matcher.metric("v"));

  private final Fixtures fixtures = new Fixtures();
  private final Model model = new Model();
  private final List<FileInfo> files = new ArrayList<>();
  private FileStore store = fixtures.start(LsmSettings.defaults());
  private BatchBuilder batch = new BatchBuilder();
  private Tombstones tombstones = Tombstones.NONE;
  private Cutoffs cutoffs = Cutoffs.NONE;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHistoryOfManyFilesIsRead(boolean cached) throws IOException {
    Random random = new Random(1);
    for (int day = 0; day < 200; day++) {
      for (int site = 0; site < 3; site++) {
        put("v", Map.of("site", "s" + site), day, (long) random.nextInt());
        put("w", Map.of("site", "s" + site), random.nextInt(200), (long) day);
      }
      put("text", Map.of(), day, day + "x".repeat(100_000));
      flush();
    }
    if (!cached) {
      store = fixtures.start(LsmSettings.defaults().withMemoryCacheBytes(0));
    }
    checkExport(Selection.of());
    checkExport(Selection.of(new Matcher(Matcher.Type.REGEX, "__name__", "a|v|w")));
    checkPromQl(Selection.of(Matcher.equal("site", "s1")));
  }

  @Test
  void filesThatFitAreOpenedOnce() throws IOException {
    assertThat(opensToRead(60, 50)).isEqualTo(60);
  }

  @Test
  void filesThatDoNotFitAreNotAllOpenedForEachSeries() throws IOException {
    assertThat(opensToRead(90, 50)).isBetween(91, 90 * 50 * 9 / 10);
  }

  private int opensToRead(int days, int sites) throws IOException {
    Random random = new Random(1);
    for (int day = 0; day < days; day++) {
      for (int site = 0; site < sites; site++) {
        put("v", Map.of("site", "s" + site), day, (long) random.nextInt());
      }
      put("text", Map.of(), day, day + "x".repeat(100_000));
      flush();
    }
    LimitedGuard guard = LimitedGuard.promQl(MEMORY);
    assertThat(Model.read(view(), V, guard).equals(model.expected(V))).isTrue();
    return guard.holds();
  }

  @Test
  void aListingHoldsNoTextOfASeriesWithADeletedPoint() throws IOException {
    for (int time = 0; time < 80; time++) {
      put("v", Map.of(), time, time + "x".repeat(200_000));
    }
    flush();
    tombstones =
        tombstones.with(1, new Deletion(List.of(Selector.of(V.matchers())), 5, 5), files.size());
    try (var cursor = view().open(V.withNeed(Selection.Need.LABELS), LimitedGuard.promQl(MEMORY))) {
      assertThat(cursor.next()).isTrue();
      assertThat(cursor.next()).isFalse();
    }
  }

  /** A delete of a tenth of the series, or of so many that only a scan can list the rest. */
  @ParameterizedTest
  @ValueSource(strings = {".*3", ".*[1-9]"})
  void aListingPaysForOneFileAtATime(String hidden) throws IOException {
    String padding = "x".repeat(600);
    for (int day = 0; day < 60; day++) {
      for (int site = 0; site < 2000; site++) {
        put("v", Map.of("site", padding + site), day, 1L);
      }
      flush();
    }
    Matcher matcher = new Matcher(Matcher.Type.REGEX, "site", hidden);
    Selector selector = Selector.of(List.of(matcher));
    tombstones = tombstones.with(1, new Deletion(List.of(selector), 0, 100), files.size());
    LimitedGuard guard = LimitedGuard.promQl(MEMORY);
    assertThat(listed(sink -> view().labelNames(Selection.of(), guard, sink)))
        .containsExactly("__name__", "site");
    assertThat(listed(sink -> view().labelValues("__name__", Selection.of(), guard, sink)))
        .containsExactly("v");
    assertThat(listed(sink -> view().labelValues("site", Selection.of(), guard, sink)))
        .hasSize(hidden.equals(".*3") ? 1800 : 200);
  }

  @Test
  void aListingPaysForOneRuleAtATime() throws IOException {
    for (int site = 0; site < 60_000; site++) {
      put("v", Map.of("site", "s" + site), 0, 1L);
    }
    flush();
    // The longest period counts, so none of these rules has expired anything.
    Policy policy = Policy.KEEP_ALL.withRule(Selector.of(V.matchers()), Policy.FOREVER);
    for (int rule = 1; rule < Policy.RULES_MAX; rule++) {
      Matcher most = new Matcher(Matcher.Type.NOT_EQUAL, "site", "s" + rule);
      policy = policy.withRule(Selector.of(List.of(Matcher.metric("v"), most)), 1);
    }
    cutoffs = new Cutoffs(List.of(policy), 1000);
    assertThat(listed(sink -> view().labelNames(Selection.of(), LimitedGuard.promQl(MEMORY), sink)))
        .containsExactly("__name__", "site");
  }

  private static Set<String> listed(Consumer<LabelSink> listing) {
    Set<String> texts = new TreeSet<>();
    listing.accept(
        (bytes, from, to) -> {
          texts.add(new String(bytes, from, to - from, UTF_8));
          return true;
        });
    return texts;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void shortKeysAmongLongOnesDoNotSizeTheBatches(int flushes) throws IOException {
    put("v", Map.of("a", "1"), 0, 1L);
    for (int round = 0; round < 2; round++) {
      for (int key = 0; key < 1500; key++) {
        String padding = "x".repeat(key / 100 % 5 == 4 ? 0 : 8000);
        put("v", Map.of("a", "2", "b", round + "" + (1000 + key), "c", padding + "y"), 0, 2L);
      }
      if (round == 0 || flushes == 2) {
        flush();
      }
    }
    checkExport(V);
    checkPromQl(V);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1000})
  void overwrittenTextIsNotHeld(int writesPerFile) throws IOException {
    for (int write = 1; write <= 60; write++) {
      put("v", Map.of(), 0, write + "x".repeat(250_000));
      put("w", Map.of(), write % 3, write + "x".repeat(100_000));
      if (write % writesPerFile == 0) {
        flush();
      }
    }
    checkExport(Selection.of());
  }

  @Test
  void deletedTextIsNotHeld() throws IOException {
    for (int time = 0; time < 150; time++) {
      put("v", Map.of(), time, time + "x".repeat(100_000));
    }
    flush();
    var deletion = new Deletion(List.of(Selector.of(V.matchers())), 1, 145);
    tombstones = tombstones.with(1, deletion, files.size());
    model.delete(new Selection(V.matchers(), 1, 145, V.need()));
    checkExport(V);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void promQlHoldsNoTextThoughTextHidesANumber(boolean flushed) throws IOException {
    put("v", Map.of(), 5, 5L);
    put("v", Map.of(), -1, 7L);
    flush();
    for (int time = 0; time < 40; time++) {
      put("v", Map.of(), time, time + "x".repeat(250_000));
    }
    if (flushed) {
      flush();
    }
    checkPromQl(V);
    checkPromQl(V.withNeed(Selection.Need.LATEST_NUMBER));
  }

  /** A scan checks for each stretch that it reads, so its checks measure its work. */
  @Test
  void shuffledPointsAreReadAFewTimesEach() {
    List<Integer> times = new ArrayList<>(IntStream.range(0, 100_000).boxed().toList());
    Collections.shuffle(times, new Random(1));
    times.forEach(time -> put("v", Map.of(), time, (long) time));
    LimitedGuard guard = LimitedGuard.export(MEMORY, 500);
    assertThat(Model.read(view(), V, guard).equals(model.expected(V))).isTrue();
    assertThat(guard.checks()).isLessThan(10_000);
  }

  @Test
  void cuttingASeriesOfManyStreamsCanBeStopped() {
    for (int time = 0; time < 20_000; time++) {
      batch.row(Schema.of("v", "code" + time), Keys.encode(Map.of()), time, 1L, 1L);
    }
    boolean[] left = {false};
    ScanGuard guard =
        () -> {
          if (left[0]) {
            throw new CancellationException();
          }
        };
    SourceScan scan = Fixtures.buffer(batch.build()).contents().scan(V, guard).orElseThrow();
    scan.startBatch(0, 1);
    scan.nextMetric();
    long[] piece = {0};
    scan.listPieces((_, handle, _) -> piece[0] = handle);
    left[0] = true;
    assertThatThrownBy(() -> scan.split(piece[0], 7500)).isInstanceOf(CancellationException.class);
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("skerry.seeds", 80));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aBufferedSeriesOfAnyOrderAndAnyStreamsMatchesTheModel(long seed) throws IOException {
    Random random = new Random(seed * 0x9e3779b97f4a7c15L);
    int streams = 1 << random.nextInt(10);
    int times = 1 << random.nextInt(14);
    int latePercent = List.of(0, 1, 30, 100).get(random.nextInt(4));
    int textPercent = List.of(0, 5, 100).get(random.nextInt(3));
    for (int row = random.nextInt(1, 5000); row > 0; row--) {
      long nanos = random.nextInt(100) < latePercent ? -random.nextInt(times) : -row;
      if (random.nextInt(2000) == 0) {
        nanos = random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE;
      }
      Object value = random.nextInt(100) < textPercent ? "t".repeat(row % 9) + row : (long) row;
      Map<String, String> labels = Map.of("k", "k" + random.nextInt(2));
      int stream = random.nextInt(streams);
      if (stream % 2 == 0) {
        batch.row(Schema.of("v", "code" + stream), Keys.encode(labels), nanos, value, 0L);
      } else {
        batch.row(Schema.of("code" + stream, "v"), Keys.encode(labels), nanos, 0L, value);
      }
      model.put(labels("v", labels), nanos, value);
      if (random.nextInt(4000) == 0) {
        flush();
      }
    }
    SeriesSnapshot view = view();
    long from = -random.nextInt(times);
    for (Selection selection :
        List.of(V, new Selection(V.matchers(), from, from + random.nextInt(2000), V.need()))) {
      model.check(view, selection);
      var inParts = Model.read(view, selection, random.nextInt(4, 200));
      assertThat(inParts.equals(model.expected(selection))).as("in parts").isTrue();
    }
  }

  private void checkExport(Selection selection) {
    var found = Model.read(view(), selection, LimitedGuard.export(MEMORY, PART_POINTS));
    assertThat(found.equals(model.expected(selection))).as("%s", selection).isTrue();
  }

  private void checkPromQl(Selection selection) {
    var expected = model.copy().expected(selection);
    expected.values().forEach(all -> all.replaceAll((_, one) -> one instanceof String ? "" : one));
    var found = Model.read(view(), selection, LimitedGuard.promQl(MEMORY));
    assertThat(found.equals(expected)).as("%s", selection).isTrue();
  }

  private void put(String metric, Map<String, String> labels, long nanos, Object value) {
    batch.row(Schema.of(metric), Keys.encode(labels), nanos, value);
    model.put(labels(metric, labels), nanos, value);
  }

  private static Labels labels(String metric, Map<String, String> labels) {
    Labels.Builder series = Labels.builder().set(Labels.METRIC_NAME, metric);
    labels.forEach(series::set);
    return series.build();
  }

  private void flush() throws IOException {
    files.add(
        store.flush(Fixtures.buffer(batch.build()), "f" + files.size()).withSerial(files.size()));
    batch = new BatchBuilder();
  }

  private SeriesSnapshot view() {
    return store.view(
        files,
        List.of(Fixtures.buffer(batch.build())),
        Long.MIN_VALUE,
        new Erasures(cutoffs, tombstones),
        () -> {});
  }
}
