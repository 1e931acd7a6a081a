package io.skerry.storage.rollup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.lsm.Compaction;
import io.skerry.lsm.CompactionPlanner;
import io.skerry.lsm.Erasures;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.FileStore;
import io.skerry.lsm.LsmSettings;
import io.skerry.lsm.Merge;
import io.skerry.lsm.Months;
import io.skerry.lsm.RollingUp;
import io.skerry.lsm.RollupPlan;
import io.skerry.lsm.WriteBuffer;
import io.skerry.lsm.scan.DeleteReach;
import io.skerry.promql.Query;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.model.Row;
import io.skerry.promql.pipeline.FragmentRunner;
import io.skerry.promql.plan.PushDown;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.protocol.ReadTask;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Schema;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.RollupMark;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import io.skerry.series.SeriesSnapshot;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.RollupCutoffs;
import io.skerry.series.retention.Selector;
import io.skerry.storage.manifest.DeletePurge;
import io.skerry.storage.manifest.FileSet;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.Purge;
import io.skerry.storage.manifest.RulePurge;
import io.skerry.testkit.SimMetrics;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** One region's files, with no node around them. Times are in milliseconds. */
final class RolledUpRegion {
  static final long MILLI = 1_000_000;
  static final long LOOKBACK = Duration.ofMinutes(5).toMillis();

  private final FileStore store;
  private FileSet set = Manifest.empty(0).fileSet();
  private BatchBuilder batch = new BatchBuilder();
  private int names;

  private Cutoffs expiry = Cutoffs.NONE;
  private long coarsestMillis = Duration.ofHours(1).toMillis();

  RolledUpRegion(long mergeHeapBytes) {
    SimWorld world = new SimWorld(1, SimWorld.spec(1, 1, 3));
    LsmSettings settings =
        LsmSettings.defaults().withDiskCacheBytes(0).withMergeHeapBytes(mergeHeapBytes);
    store =
        new FileStore(
            world.store(),
            world.addHost(Role.STORAGE, "s").start(NodeContext::disk),
            new SimMetrics(),
            settings,
            () -> 0);
  }

  void write(String metric, String meter, String replica, long millis, Object value) {
    Slice key = Keys.encode(Map.of("meter", meter));
    byte[] marked = Arrays.copyOf(key.toArray(), key.length() + 16);
    int end =
        replica.isEmpty()
            ? key.length()
            : ReplicaMarks.put(Slice.of(replica.getBytes(UTF_8)), marked, key.length());
    batch.row(Schema.of(metric), new Slice(marked, 0, end), millis * MILLI, value);
  }

  void writeLine(String measurement, String field, String meter, long millis) {
    Schema schema = Schema.ofLine(measurement, List.of(field));
    batch.row(schema, Keys.encode(Map.of("meter", meter)), millis * MILLI, 1.0);
  }

  /** Adds a point to one column of rollups, as an earlier release may have stored it. */
  void writeColumn(String meter, RollupMark mark, long millis, Object value) {
    Slice key = Keys.encode(Map.of("meter", meter));
    var series = new SeriesKey().set("kwh", key.array(), key.offset(), key.length());
    batch.row(Schema.of("kwh"), Slice.of(mark.after(series)), millis * MILLI, value);
    coarsestMillis = Math.max(coarsestMillis, mark.resolutionMillis());
  }

  /** From now on, reads and merges leave out what has expired by these. */
  void expireBy(Policy policy, long clockMillis) {
    expiry = new Cutoffs(List.of(policy), clockMillis);
  }

  List<FileInfo> files() {
    return set.files();
  }

  void flush() throws IOException {
    WriteBuffer buffer = new WriteBuffer();
    buffer.append(batch.build());
    batch = new BatchBuilder();
    set = set.withFlushed(store.flush(buffer.freeze(), name())).withLastingSerials();
  }

  private String name() {
    return "f" + names++;
  }

  void delete(String meter, long firstMillis, long lastMillis) {
    delete(meter, firstMillis, lastMillis, true);
  }

  void delete(String meter, long firstMillis, long lastMillis, boolean takesWholeBuckets) {
    Deletion deletion = deletionOf(meter, firstMillis, lastMillis, takesWholeBuckets);
    set = set.withDelete(set.tombstones().appliedThrough() + 1, deletion, set.serialsEnd());
  }

  /** The same, with the rewrites that a leader of this release commits with the tombstone. */
  void deleteAsLeader(String meter, long firstMillis, long lastMillis, boolean takesWholeBuckets)
      throws IOException {
    Deletion deletion = deletionOf(meter, firstMillis, lastMillis, takesWholeBuckets);
    var reach = new DeleteReach(ReplicaMarks.DEFAULT_INTERVAL.toNanos(), coarsestMillis);
    for (Compaction each : store.rewritesBeneath(deletion, reach, set.files(), erasures()).list()) {
      set = replaced(each, merge(each));
    }
    delete(meter, firstMillis, lastMillis, takesWholeBuckets);
  }

  private static Deletion deletionOf(
      String meter, long firstMillis, long lastMillis, boolean takesWholeBuckets) {
    var selector = Selector.of(List.of(Matcher.equal("meter", meter)));
    return new Deletion(List.of(selector), firstMillis * MILLI, lastMillis * MILLI)
        .takingWholeBuckets(takesWholeBuckets);
  }

  void rollUp(Policy policy, long clockMillis) throws IOException {
    for (int steps = 0; rollUpOnce(policy, clockMillis); steps++) {
      assertThat(steps).isLessThan(3);
    }
  }

  /** Returns whether anything was due. */
  boolean rollUpOnce(Policy policy, long clockMillis) throws IOException {
    var cutoffs = new Cutoffs(List.of(policy), clockMillis);
    coarsestMillis = Policy.resolutionsOf(List.of(policy)).reduce(coarsestMillis, Math::max);
    RollingUp work =
        store.rollUp(
            new RollupPlan(
                set.files(),
                new Erasures(cutoffs.amongBucketsOf(coarsestMillis), set.tombstones()),
                new RollupCutoffs(cutoffs),
                List.of(new FileInfo.Span(Long.MIN_VALUE, Long.MAX_VALUE)),
                coarsestMillis,
                ReplicaMarks.DEFAULT_INTERVAL,
                Months.of(Duration.ofDays(1)),
                true));
    while (!work.isDone()) {
      work.writeNext(name());
    }
    for (Compaction compaction : work.compactions()) {
      List<FileInfo> outputs = merge(compaction);
      boolean isLast = compaction.equals(work.compactions().getLast());
      set = replaced(compaction, isLast ? work.after(outputs) : outputs);
    }
    return !work.compactions().isEmpty();
  }

  /** Rewrites only what a purge would find, and then forgets the deletes. */
  void purge() throws IOException {
    for (List<FileInfo> group : CompactionPlanner.groupsOf(set.files())) {
      Compaction compaction = compactionOf(group);
      if (store.erasesAny(compaction)) {
        set = replaced(compaction, merge(compaction));
      }
    }
    DeletePurge.plan(set, Long.MAX_VALUE)
        .ifPresent(purge -> set = purge.finish(set, purge.candidates().size(), List.of()));
  }

  /** Rewrites the files that a purge by rules takes to be due. */
  void purgeDue(RulePurge rules) throws IOException {
    for (Purge purge :
        rules.plan(set, expiry(), Duration.ofDays(1), Duration.ZERO).stream().toList()) {
      List<FileInfo> written = new ArrayList<>();
      for (List<FileInfo> unit : purge.candidates()) {
        Compaction compaction = compactionOf(unit);
        List<FileInfo> outputs = merge(compaction);
        written.addAll(outputs);
        set = replaced(compaction, outputs);
      }
      set = purge.finish(set, purge.candidates().size(), written);
    }
  }

  void mergeAll() throws IOException {
    Compaction compaction = compactionOf(set.files());
    set = replaced(compaction, merge(compaction));
  }

  private Compaction compactionOf(List<FileInfo> files) {
    return new Compaction(files, expiry().earliestNanos(), Compaction.Coding.QUICK)
        .erasing(erasures());
  }

  private FileSet replaced(Compaction compaction, List<FileInfo> outputs) {
    return set.replace(List.of(compaction), List.of(outputs));
  }

  private Cutoffs expiry() {
    return expiry.amongBucketsOf(coarsestMillis);
  }

  private Erasures erasures() {
    return new Erasures(expiry(), set.tombstones());
  }

  private List<FileInfo> merge(Compaction compaction) throws IOException {
    Merge merge = store.merge(compaction);
    while (!merge.isDone()) {
      merge.writeNext(name());
    }
    return merge.outputs();
  }

  SeriesSnapshot view() {
    return store.view(set.files(), List.of(), expiry().earliestNanos(), erasures(), () -> {});
  }

  Set<String> listedMeters() {
    return metersIn(view());
  }

  /** Those that the files name, with or without a point that shows. */
  Set<String> storedMeters() {
    return metersIn(store.view(set.files(), List.of(), Long.MIN_VALUE, () -> {}));
  }

  private static Set<String> metersIn(SeriesSnapshot view) {
    Set<String> meters = new TreeSet<>();
    view.labelValues(
        "meter",
        Selection.of(),
        ScanGuard.NONE,
        (bytes, from, to) -> {
          meters.add(new String(bytes, from, to - from, UTF_8));
          return true;
        });
    return meters;
  }

  /** By meter, without any buckets that come apart from the points. */
  Map<String, NavigableMap<Long, Double>> points(Selection selection, ScanGuard guard) {
    Map<String, NavigableMap<Long, Double>> all = new TreeMap<>();
    for (SeriesCursor series = view().open(selection, guard); series.next(); ) {
      NavigableMap<Long, Double> points = new TreeMap<>();
      do {
        for (int at = 0; at < series.points().size(); at++) {
          long millis = series.points().timestamps()[at] / MILLI;
          assertThat(points.isEmpty() || points.lastKey() < millis).isTrue();
          if (series.points().kinds()[at] != Points.STRING) {
            points.put(millis, series.points().number(at));
          }
        }
      } while (series.nextPart());
      assertThat(all.put(series.key().toLabels().get("meter"), points)).isNull();
    }
    return all;
  }

  /** By meter. */
  Map<String, NavigableMap<Long, Double>> query(String text, long start, long end, long step) {
    QueryBudget budget = new QueryMemory(256 << 20).newBudget();
    Query query =
        Query.plan(
            text,
            new QueryTimes(start, end, step),
            LOOKBACK,
            new PushDown(true, List.of(), ""),
            budget);
    var task = ReadTask.Evaluate.of(query.fragments());
    var runner = new FragmentRunner(task.pipelines(), budget);
    Map<String, NavigableMap<Long, Double>> all = new TreeMap<>();
    runner.scan(
        0,
        view(),
        task.selections().getFirst(),
        (_, partial) -> {
          for (int at = 0; at < partial.values().length; at++) {
            if (Row.present(partial.values()[at])) {
              all.computeIfAbsent(partial.labels().get("meter"), _ -> new TreeMap<>())
                  .put(start + at * step, partial.values()[at]);
            }
          }
        });
    return all;
  }
}
