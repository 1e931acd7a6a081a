package io.skerry.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.lsm.file.FileMerge;
import io.skerry.lsm.file.FileScan;
import io.skerry.lsm.file.MetricExtent;
import io.skerry.lsm.file.PageSource;
import io.skerry.lsm.scan.ErasingSource;
import io.skerry.lsm.scan.SeriesCursors;
import io.skerry.lsm.scan.Source;
import io.skerry.lsm.scan.SourceScan;
import io.skerry.rows.BatchBuilder;
import io.skerry.series.LabelSink;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Selector;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** What a scan tells its query of its work, by which a node knows a long one from a short one. */
class ScanWorkTest {
  private static final int METERS = 20_000;

  private final FileStore store = new Fixtures().start(LsmSettings.defaults());
  private final BufferSnapshot buffer = meters();
  private final FileInfo file = store.flush(buffer, "f");
  private long keys;

  private final ScanGuard guard =
      new ScanGuard() {
        @Override
        public void check() {}

        @Override
        public void admitKeys(int count) {
          keys += count;
        }
      };

  ScanWorkTest() throws IOException {}

  private static BufferSnapshot meters() {
    var batch = new BatchBuilder().point("rare", Map.of("device", "m0", "note", "x"), 1, 1);
    for (int meter = 0; meter < METERS; meter++) {
      batch.point("kwh", Map.of("device", "m" + meter), 1, 1);
    }
    return Fixtures.buffer(batch.build());
  }

  /** Every other meter is deleted, each by a delete of its own. */
  private static Erasures erasures(int deletes, Matcher.Type type, String suffix) {
    Tombstones tombstones = Tombstones.NONE;
    for (int id = 1; id <= deletes; id++) {
      var matcher = new Matcher(type, "device", "m" + 2 * (id - 1) + suffix);
      tombstones =
          tombstones.with(id, new Deletion(List.of(Selector.of(List.of(matcher))), 0, 9), 1);
    }
    return new Erasures(Cutoffs.NONE, tombstones);
  }

  private SeriesSnapshot erasing(int deletes, Matcher.Type type, String suffix) {
    Erasures erasures = erasures(deletes, type, suffix);
    return store.view(List.of(file), List.of(), Long.MIN_VALUE, erasures, () -> {});
  }

  private int count(SeriesSnapshot region, Matcher matcher) {
    int count = 0;
    for (SeriesCursor series = region.open(Selection.of(matcher), guard); series.next(); ) {
      count++;
    }
    return count;
  }

  private Set<String> values(SeriesSnapshot region, String label) {
    Set<String> values = new TreeSet<>();
    region.labelValues(label, Selection.of(), guard, LabelSink.of(values::add));
    return values;
  }

  @Test
  void pendingErasuresAddLittleToAScan() {
    SeriesSnapshot region = erasing(2_000, Matcher.Type.EQUAL, "");

    assertThat(count(region, Matcher.metric("kwh"))).isEqualTo(METERS - 2_000);
    assertThat(keys).isLessThan(METERS * 6 / 5);
  }

  @Test
  void onlyTheFirstScanLooksUpTheKeysThatNoErasureNames() {
    Erasures erasures = erasures(2_000, Matcher.Type.EQUAL, "");
    // A scan of some keys numbers them differently.
    assertThat(lookUps(erasures, new Matcher(Matcher.Type.REGEX, "device", "m1.*"), 10_556))
        .isEqualTo(11_111);
    assertThat(lookUps(erasures, Matcher.metric("kwh"), 18_000)).isEqualTo(METERS - 10_556);
    assertThat(lookUps(erasures, Matcher.metric("kwh"), 18_000)).isEqualTo(2_000);
  }

  /** How many keys a scan reads in order to match them. */
  private int lookUps(Erasures erasures, Matcher matcher, int expectedSeries) {
    var view = (RegionView) store.view(List.of(file), List.of(), Long.MIN_VALUE, () -> {});
    Source stored = view.opener().source(file);
    int[] lookUps = {0};
    SourceScan inner =
        stored.scan(Selection.of(Matcher.metric("kwh"), matcher), guard).orElseThrow();
    Source source = countingKeys(inner, lookUps);
    SourceScan scan =
        ErasingSource.of(source, erasures.of(file, 0, 9))
            .scan(new Selection(List.of(), 0, 9, Selection.Need.ALL_POINTS), guard)
            .orElseThrow();
    int[] series = {0};
    scan.startBatch(0, scan.keyCount());
    while (scan.nextMetric() != null) {
      scan.listPieces((_, _, _) -> series[0]++);
    }
    assertThat(series[0]).isEqualTo(expectedSeries);
    return lookUps[0];
  }

  @Test
  void aFileIsMatchedUpWithABufferByTheNumbersOfTheirTable() {
    var view = (RegionView) store.view(List.of(file), List.of(), Long.MIN_VALUE, () -> {});
    Selection all = Selection.of(Matcher.metric("kwh"));
    SourceScan inner = view.opener().source(file).scan(all, guard).orElseThrow();
    int[] spelled = {0};
    List<Source> sources = List.of(countingKeys(inner, spelled), buffer.contents());
    int series = 0;
    for (SeriesCursor cursor = SeriesCursors.open(sources, all, guard); cursor.next(); ) {
      series++;
    }
    assertThat(series).isEqualTo(METERS);
    assertThat(spelled[0]).isLessThan(100);
  }

  @Test
  void latestValuesThatABufferHasNeedNoPagesOfAFile() {
    var view = (RegionView) store.view(List.of(file), List.of(), Long.MIN_VALUE, () -> {});
    FileMerge.Input stored = view.opener().mergeInput(file);
    int[] pageReads = {0};
    PageSource pages =
        proxy(
            PageSource.class,
            (_, method, arguments) -> {
              pageReads[0]++;
              return method.invoke(stored.pages(), arguments);
            });
    int[] tableNumbers = new int[stored.index().keyCount()];
    Map<Integer, MetricExtent> extents = new HashMap<>();
    var opened =
        new FileScan.Opened(
            stored.index(),
            pages,
            false,
            0,
            _ -> tableNumbers,
            (offset, reader) -> extents.computeIfAbsent(offset, _ -> reader.get()));
    Selection latest = Selection.of(Matcher.metric("kwh")).withNeed(Selection.Need.LATEST_NUMBER);
    Source source = sourceOf(() -> FileScan.open(() -> opened, latest, guard));
    for (int scan = 0; scan < 2; scan++) {
      SeriesCursor cursor = SeriesCursors.open(List.of(source, buffer.contents()), latest, guard);
      pageReads[0] = 0;
      int series = 0;
      while (cursor.next()) {
        series++;
      }
      assertThat(series).isEqualTo(METERS);
    }
    assertThat(pageReads[0]).isZero();
  }

  private static Source countingKeys(SourceScan inner, int[] count) {
    SourceScan counted =
        proxy(
            SourceScan.class,
            (_, method, arguments) -> {
              count[0] += method.getName().equals("key") ? 1 : 0;
              return method.invoke(inner, arguments);
            });
    return sourceOf(() -> Optional.of(counted));
  }

  private static Source sourceOf(Supplier<Optional<SourceScan>> scan) {
    return proxy(
        Source.class, (_, method, _) -> method.getName().equals("scan") ? scan.get() : false);
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  @Test
  void lookUpsBesidePendingErasuresNeedOnlyTheIndexAfterTheFirst() {
    SeriesSnapshot region = erasing(2_000, Matcher.Type.EQUAL, "");
    Set<String> names = new TreeSet<>();
    region.labelNames(Selection.of(), guard, LabelSink.of(names::add));
    assertThat(names).containsExactly("__name__", "device");
    assertThat(values(region, "device")).hasSize(METERS - 2_000).doesNotContain("m0");
    assertThat(values(region, "__name__")).containsExactly("kwh");
    keys = 0;

    assertThat(values(region, "__name__")).containsExactly("kwh");
    assertThat(keys).isZero();
  }

  @Test
  void aRuleThatMatchesNothingInAFileIsTriedOnItOnce() {
    Policy policy = Policy.KEEP_ALL;
    for (int rule = 0; rule < 64; rule++) {
      var matcher = new Matcher(Matcher.Type.REGEX, "device", ".*x" + rule);
      policy = policy.withRule(Selector.of(List.of(matcher)), 1_000);
    }
    var erasures = new Erasures(new Cutoffs(List.of(policy), 5_000), Tombstones.NONE);
    SeriesSnapshot region =
        store.view(List.of(file), List.of(), Long.MIN_VALUE, erasures, () -> {});
    count(region, Matcher.metric("rare"));
    values(region, "__name__");
    keys = 0;

    assertThat(values(region, "__name__")).containsExactly("kwh", "rare");
    assertThat(keys).isZero();
  }

  @Test
  void selectorsThatMustBeTriedAreCounted() {
    SeriesSnapshot region = erasing(80, Matcher.Type.REGEX, "x+");

    assertThat(count(region, Matcher.metric("kwh"))).isEqualTo(METERS);
    assertThat(keys).isGreaterThan(10L * METERS);
  }

  @Test
  void keysThatARegexTurnsAwayAreCounted() {
    for (SeriesSnapshot region :
        List.of(
            store.view(List.of(file), List.of(), Long.MIN_VALUE, () -> {}),
            store.view(List.of(), List.of(buffer), Long.MIN_VALUE, () -> {}))) {
      keys = 0;
      assertThat(count(region, new Matcher(Matcher.Type.REGEX, "device", ".*x"))).isZero();
      assertThat(keys).isGreaterThan(METERS * 9 / 10);
    }
  }
}
