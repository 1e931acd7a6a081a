package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import io.skerry.base.format.Feature;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.WriteResult;
import io.skerry.log.store.LogSettings;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.FileStore;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Schema;
import io.skerry.series.Bucket;
import io.skerry.series.LabelKeys;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.RollupPeriods;
import io.skerry.series.retention.Selector;
import io.skerry.sim.cluster.RankModel.Place;
import io.skerry.storage.backup.Backup;
import io.skerry.storage.backup.BackupScan;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.Workforce;
import io.skerry.storage.manifest.Manifest;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Pairs, corrections and plain neighbours agree with the {@link RankModel} after every step, by
 * matcher and joined. Three seeds in four begin below format level 6, and are finalized midway.
 */
final class RankTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long STEP_NANOS = Duration.ofHours(3).toNanos();
  private static final int TIMES = 4;
  private static final int PAIRS = 6;
  private static final int PLAIN = 150;
  private static final int STEPS = 90;
  private static final int SPLITS_MAX = 2;

  private record Row(Place place, String replica, double value) {}

  private final RankModel model = new RankModel();
  private final List<Integer> regions = new ArrayList<>(List.of(0, 1));
  private List<Row> backedUp = List.of();
  private SimCluster cluster;
  private SimWorld world;
  private Random random;
  private long firstNanos;
  private int counter;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("rank.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReadAgreesWithTheModel(long seed) throws IOException {
    int finalizeAt = seed % 4 == 0 ? 0 : STEPS / 2;
    start(seed, finalizeAt > 0);
    writeToAll();
    for (int step = 0; step < STEPS; step++) {
      if (step == finalizeAt) {
        finalizeUpgrade(seed % 4 == 1);
      }
      takeAStep();
      check("step " + step);
    }
    call(new AdminRequest.FlushAll());
    world.runFor(Duration.ofSeconds(10));
    check("the end");
    assertThatRollupsKeepWhatShowed();
  }

  /** Nothing is written after the finalize, so no entry marks it. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void anIdleRegionSettlesItsContestsAndNoAnswerChanges(long seed) throws IOException {
    start(seed, true);
    for (int round = 0; round < 3; round++) {
      writeSome(60);
      call(new AdminRequest.FlushAll());
    }
    writeSome(60);
    world.hosts().forEach(SimHost::finalizeUpgrade);
    model.finalizeUpgrade();
    for (int second = 0; second < 60; second += 2) {
      check("second " + second);
      world.runFor(Duration.ofSeconds(2));
    }
    for (int region : regions) {
      List<String> keys = world.store().list(ManifestKey.regionPrefix(world.cluster(), region));
      Checkpoint newest =
          ManifestKey.among(keys).stream()
              .map(ManifestKey::checkpoint)
              .max(Comparator.comparingLong(Checkpoint::version))
              .orElseThrow();
      Manifest manifest = Manifest.load(world.store(), region, newest);
      assertThat(manifest.files()).isNotEmpty().noneMatch(manifest.tombstones()::isOrdered);
    }
    backUp();
  }

  /** A storage node takes writes without the lease that would tell it of the finalize. */
  @Test
  void aResendAfterTheFinalizeUndoesNoCorrectionThoughItsLeaderHasNotHeard() {
    start(1, true);
    var place = new Place(anyPair(), anyTime());
    write(List.of(new Row(place, "a", 1)));
    write(List.of(new Row(place, "", 2)));
    world.hosts(Role.GATEWAY).forEach(SimHost::finalizeUpgrade);
    model.finalizeUpgrade();
    write(List.of(new Row(place, "a", 1)));
    check("the resend");
    call(new AdminRequest.FlushAll());
    check("its flush");
  }

  private void takeAStep() throws IOException {
    switch (random.nextInt(20)) {
      case 0, 1, 2, 3 -> call(new AdminRequest.FlushAll());
      case 4 -> new Operator(cluster).moveAnyRegion();
      case 5 -> restart(world.pick(world.hosts(Role.STORAGE)));
      case 6 -> split();
      case 7, 8 -> delete();
      case 9 -> backUp();
      case 10 -> write(model.isRanked() ? backedUp : List.of());
      default -> writeSome(1 + random.nextInt(30));
    }
  }

  /**
   * Nodes that have not heard of it may then take the regions over. They must go on ranking, and
   * since they settle nothing, both kinds of file stay side by side.
   */
  private void finalizeUpgrade(boolean nodesForget) {
    world.hosts().forEach(SimHost::finalizeUpgrade);
    model.finalizeUpgrade();
    check("the finalize");
    if (nodesForget) {
      writeToAll();
      for (SimHost late : world.hosts(Role.STORAGE)) {
        late.setFormatLevel(Feature.FIXED_RANK.level() - 1);
        restart(late);
      }
    }
  }

  private void restart(SimHost host) {
    host.kill();
    world.runFor(Duration.ofSeconds(random.nextInt(5)));
    cluster.start(host);
    cluster.awaitReady(PATIENCE);
  }

  private void split() {
    int made = regions.size() - 2;
    if (made < SPLITS_MAX) {
      call(new AdminRequest.Split(regions.removeFirst()));
      int child = world.cluster().firstAddedRegion() + 2 * made;
      regions.addAll(List.of(child, child + 1));
    }
  }

  private void writeToAll() {
    write(
        IntStream.range(0, PLAIN)
            .mapToObj(device -> new Row(new Place("plain" + device, anyTime()), "", ++counter))
            .toList());
  }

  private void writeSome(int count) {
    write(
        Stream.generate(
                () ->
                    new Row(
                        new Place(anyPair(), anyTime()),
                        RankModel.BY_RANK.get(random.nextInt(3)),
                        ++counter))
            .limit(count)
            .toList());
  }

  private String anyPair() {
    return "pair" + random.nextInt(PAIRS);
  }

  private long anyTime() {
    return firstNanos + STEP_NANOS * random.nextInt(TIMES);
  }

  private void write(List<Row> rows) {
    if (rows.isEmpty()) {
      return;
    }
    BatchBuilder batch = new BatchBuilder();
    for (Row row : rows) {
      Slice key = Keys.encode(Map.of("d", row.place.device(), "replica", row.replica));
      batch.row(Schema.of("kwh"), key, row.place.nanos(), row.value);
      model.write(row.place, row.replica, row.value);
    }
    SimHost host = world.hosts(Role.GATEWAY).getFirst();
    GatewayNode gateway = (GatewayNode) cluster.node(host);
    RoutedRows routed = RoutedRows.of(batch.build(), gateway.partitioner(), "replica");
    List<WriteResult> results = new ArrayList<>();
    host.post(() -> gateway.write(routed, results::add));
    world.await("the write", PATIENCE, () -> !results.isEmpty());
    assertThat(results).containsExactly(new WriteResult.Stored());
  }

  private void delete() {
    String device = anyPair();
    long from = anyTime();
    long to = from + STEP_NANOS * random.nextInt(2);
    Predicate<Place> places =
        place -> place.device().equals(device) && from <= place.nanos() && place.nanos() <= to;
    List<Matcher> matchers = new ArrayList<>(List.of(Matcher.equal("d", device)));
    if (model.isRanked() && random.nextInt(4) > 0) {
      String replica = RankModel.BY_RANK.get(random.nextInt(3));
      matchers.add(Matcher.equal("replica", replica).asOnReplica());
      model.deleteCopy(places, replica);
    } else {
      model.delete(places);
    }
    var deletion = new Deletion(List.of(Selector.of(matchers)), from, to);
    call(
        new AdminRequest.Delete(
            deletion, Deletes.Reach.EVERYWHERE, deletion.requestKey("id" + ++counter)));
  }

  /** Its lines, written into an empty cluster, must show what this one does. */
  private void backUp() throws IOException {
    call(new AdminRequest.FlushAll());
    world.cluster().format(world.store());
    SimStore backups = new SimWorld(0, world.cluster()).store();
    new Backup(new Copier(world.store(), backups, Workforce.SERIAL)).run(0);
    List<Row> rows = new ArrayList<>();
    new BackupScan(backups, backups.copy(), FileStore::forOneJob, OptionalLong.empty())
        .run(List.of(Selection.of()), Cutoffs.NONE, Workforce.SERIAL, () -> sinkInto(rows));
    RankModel restored = new RankModel();
    restored.finalizeUpgrade();
    rows.forEach(row -> restored.write(row.place, row.replica, row.value));
    assertThat(restored.shown()).isEqualTo(model.shown());
    RankModel.BY_RANK.forEach(each -> assertThat(restored.copy(each)).isEqualTo(model.copy(each)));
    backedUp = rows;
  }

  private static BackupScan.Sink sinkInto(List<Row> rows) {
    return new BackupScan.Sink() {
      @Override
      public void add(SeriesKey key, Points part) {
        long mark = LabelKeys.findReplica(key.bytes(), key.offset(), key.length());
        String replica = mark == LabelKeys.ABSENT ? "" : LabelKeys.text(key.bytes(), mark);
        for (int at = 0; at < part.size(); at++) {
          rows.add(
              new Row(
                  new Place(key.toLabels().get("d"), part.timestamps()[at]),
                  replica,
                  part.number(at)));
        }
      }

      @Override
      public void addBuckets(SeriesKey key, List<Bucket> buckets) {
        throw new AssertionError("nothing is rolled up yet");
      }

      @Override
      public void finish() {}
    };
  }

  private void assertThatRollupsKeepWhatShowed() {
    var kept = List.of(new RollupPeriods.Kept(DAY_MILLIS / 2, 100 * DAY_MILLIS));
    call(
        new AdminRequest.ChangeRetention(
            new RetentionChange(
                Optional.empty(),
                Optional.of(DAY_MILLIS),
                false,
                Optional.of(1_000L),
                false,
                Optional.of(RollupPeriods.after(DAY_MILLIS, kept))),
            true,
            false));
    Map<String, Double> expected = new HashMap<>();
    model.shown().forEach((place, value) -> expected.merge(place.device(), value, Double::sum));
    for (int round = 0; !read(onReplica("a")).isEmpty() || round == 0; round++) {
      assertThat(round).as("rounds until the replicas' samples are rolled up").isLessThan(30);
      world.runFor(Duration.ofSeconds(10));
      Map<String, Double> sums = new HashMap<>();
      forEachSeries(
          Selection.of().withUse(Selection.Use.SUMS),
          (device, series) -> {
            series.buckets().forEach(bucket -> sums.merge(device, bucket.sum(), Double::sum));
            for (int at = 0; at < series.points().size(); at++) {
              sums.merge(device, series.points().number(at), Double::sum);
            }
          });
      assertThat(sums).isEqualTo(expected);
    }
  }

  private void check(String when) {
    assertThat(read(Selection.of())).as("what shows after %s", when).isEqualTo(model.shown());
    for (String replica : RankModel.BY_RANK) {
      assertThat(read(onReplica(replica)))
          .as("replica '%s' after %s", replica, when)
          .isEqualTo(model.copy(replica));
    }
  }

  private static Selection onReplica(String replica) {
    return Selection.of(Matcher.equal("replica", replica).asOnReplica());
  }

  private Map<Place, Double> read(Selection selection) {
    Map<Place, Double> found = new HashMap<>();
    forEachSeries(
        selection,
        (device, series) -> {
          Points points = series.points();
          for (int at = 0; at < points.size(); at++) {
            assertThat(found.put(new Place(device, points.timestamps()[at]), points.number(at)))
                .isNull();
          }
        });
    return found;
  }

  /** A region that is on the move, or is held after its leaders were killed, is asked again. */
  private void forEachSeries(Selection selection, BiConsumer<String, SeriesCursor> action) {
    Set<Integer> left = new TreeSet<>(regions);
    for (int round = 0; !left.isEmpty(); round++) {
      assertThat(round).as("rounds until regions %s have a leader", left).isLessThan(600);
      world.runFor(Duration.ofMillis(20L * round));
      Leaders.forEachRegion(
          cluster,
          left.stream().mapToInt(Integer::intValue).toArray(),
          (region, snapshot) -> {
            try (SeriesCursor series = snapshot.open(selection, ScanGuard.NONE)) {
              for (boolean isFirst = left.remove(region); isFirst && series.next(); ) {
                action.accept(series.key().toLabels().get("d"), series);
              }
            }
          });
    }
  }

  private void start(long seed, boolean unfinalized) {
    random = new Random(seed);
    cluster =
        new SimCluster(
            seed, new Shape(3, 2, 1, 1, 2, 1, (int) seed % 2, 4 << 20, 0), LogSettings.defaults());
    world = cluster.world();
    if (unfinalized) {
      world.hosts().forEach(host -> host.setFormatLevel(Feature.FIXED_RANK.level() - 1));
    }
    cluster.onStart(
        (context, _) ->
            firstNanos = TimeUnit.DAYS.toNanos(context.loop().wallMillis() / DAY_MILLIS - 3));
    world.hosts().forEach(cluster::start);
    cluster.onStart((_, _) -> {});
    cluster.awaitReady(PATIENCE);
    call(AdminRequest.Configure.of(ReplicaMarks.LABEL, "replica"));
  }

  private void call(AdminRequest request) {
    new Operator(cluster).await(request, PATIENCE, reply -> !(reply instanceof AdminReply.Failed));
  }
}
