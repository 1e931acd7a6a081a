package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Schema;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.RollupPeriods;
import io.skerry.series.retention.Selector;
import io.skerry.storage.backup.Backup;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.Workforce;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A region's cached results outlive its moves, change no answer, and go with what they hold. */
final class StoredResultsTest {
  private static final long DAY = Duration.ofDays(1).toMillis();
  private static final long STEP = DAY / 4;
  private static final int STEPS = 32;
  private static final long FIRST = (Writers.NOW_NANOS / 1_000_000 / DAY - 9) * DAY;
  private static final QueryTimes TIMES = new QueryTimes(FIRST, FIRST + (STEPS - 1) * STEP, STEP);
  private static final Duration SLOW_PUT = Duration.ofSeconds(90);
  private static final Duration PUT_WINDOW = Duration.ofSeconds(150);
  private static final int METERS = 12;
  private static final String CUSTOMER = "the-customer-who-left";
  private static final String FLEET = "sum(sum_over_time(kwh{kind='solo'}[6h]))";
  private static final List<String> PANELS =
      List.of(
          FLEET,
          "max by (meter) (kwh)",
          "count_over_time(kwh{meter=~'[0-3]'}[1d] offset 6h)",
          "topk(2, kwh{kind='solo'})",
          "sum(kwh - on (site, meter) kwh offset 6h)",
          "sum(delta(kwh{kind='solo'}[1d] anchored))");

  private PairedCluster test;
  private Random random;
  private int counter;
  private boolean pointsExpire;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 3));
  }

  private void start(long seed, Duration flushAge) {
    start(seed, flushAge, _ -> {});
  }

  private void start(long seed, Duration flushAge, Consumer<SimWorld> beforeStart) {
    random = new Random(seed);
    test =
        new PairedCluster(
            seed,
            1,
            cluster -> {
              cluster.setDay(Duration.ofDays(1));
              cluster.setFlushAge(flushAge);
              beforeStart.accept(cluster.world());
            });
    for (int meter = 0; meter < METERS; meter++) {
      write("" + meter, 0, STEPS, 0);
    }
    test.operator.flush(PairedCluster.PATIENCE);
  }

  @Test
  void anHeirComputesOnlyTheStepsOfTheRowsThatItReplays() {
    start(1, Duration.ofMinutes(1));
    watchUntilStored(FLEET);
    write("5", STEPS - 1, STEPS, 0);
    List<String> right = ask(FLEET, false);

    failOver();
    double before = test.cachedSteps();
    assertThat(ask(FLEET, true)).isEqualTo(right);
    assertThat(test.cachedSteps() - before).isEqualTo(2 * STEPS - 1);
  }

  @Test
  void aMoveHandsOverThoseThatWereNeverStored() {
    start(1, Duration.ofDays(1));
    ask(FLEET, true);
    ask(FLEET, true);
    write("5", STEPS - 1, STEPS, 0);
    List<String> right = ask(FLEET, false);

    cause(Event.MOVE);
    test.world.await("both heirs", PairedCluster.PATIENCE, () -> kept("inherited") == 2);
    test.operator.awaitSettled(PairedCluster.PATIENCE);
    double before = test.cachedSteps();
    assertThat(ask(FLEET, true)).isEqualTo(right);
    assertThat(test.cachedSteps() - before).isEqualTo(2 * STEPS - 1);
    assertThat(resultKeys()).isEmpty();
  }

  @Test
  void aMoveNeitherFetchesNorStoresThoseThatItHandsOver() {
    start(1, Duration.ofMinutes(1));
    watchUntilStored(FLEET);
    List<String> calls = new ArrayList<>();
    test.world.store().setLatency(Duration.ofMillis(20));
    test.world.store().watch(calls::add);

    cause(Event.MOVE);
    test.operator.awaitSettled(PairedCluster.PATIENCE);

    assertThat(kept("inherited")).isEqualTo(2);
    assertThat(calls).noneMatch(call -> call.endsWith(".results"));
  }

  @Test
  void anHeirDoubtsWhatHasExpiredSinceTheyWereStored() {
    start(1, Duration.ofMinutes(1));
    long period = ageMillis() - STEP + 180_000;
    var change =
        new RetentionChange(
            Optional.empty(),
            Optional.of(period),
            false,
            Optional.of(DAY),
            false,
            Optional.empty());
    test.change(new AdminRequest.ChangeRetention(change, true, false));
    test.world.runFor(Duration.ofMinutes(1));
    watchUntilStored(FLEET);
    List<String> before = ask(FLEET, false);
    for (int refreshes = 0; ask(FLEET, true).equals(before); refreshes++) {
      assertThat(refreshes).isLessThan(100);
      test.world.runFor(Duration.ofSeconds(10));
    }

    failOver();
    assertThat(ask(FLEET, true)).isEqualTo(ask(FLEET, false));
  }

  /** A replica's sample decides which of the other's show around it. */
  @Test
  void anHeirDoubtsTheNeighboursOfAPairsRows() {
    start(1, Duration.ofMinutes(1));
    var times = new QueryTimes(FIRST, FIRST + 600_000, 1_000);
    String panel = "sum(count_over_time(scraped[1s]))";
    scrape("r1", 4_000, 40);
    test.operator.flush(PairedCluster.PATIENCE);
    for (int refreshes = 0; kept("stored") == 0; refreshes++) {
      assertThat(refreshes).isLessThan(60);
      ask(panel, times, true);
      test.world.runFor(Duration.ofSeconds(5));
    }
    scrape("r0", 0, 20);

    failOver();
    assertThat(ask(panel, times, true)).isEqualTo(ask(panel, times, false));
  }

  @Test
  void aPurgeTakesThemThoughTheirPutIsSlowAndNoSelectorIsStored() {
    start(1, Duration.ofMinutes(1));
    write(CUSTOMER, 0, STEPS, 0);
    String panel = "max by (meter) (kwh{meter!='a-name-in-a-selector'})";
    watchUntilStored(panel);
    test.operator.flush(PairedCluster.PATIENCE);
    test.world.await("the results", PairedCluster.PATIENCE, () -> anyResultHolds(CUSTOMER));
    assertThat(test.cluster.placesThatHold("a-name-in-a-selector")).isEmpty();

    test.world.store().delayPuts(key -> key.endsWith(".results"), SLOW_PUT);
    long beganNanos = test.world.nowNanos();
    write(CUSTOMER, 0, 1, 0);
    ask(panel, true);
    test.operator.flush(PairedCluster.PATIENCE);
    delete(CUSTOMER, FIRST, FIRST + STEPS * STEP);
    test.operator.await(
        new AdminRequest.Purge(), Duration.ofMinutes(3), AdminReply.Done.class::isInstance);
    assertThat(test.world.nowNanos() - beganNanos).isGreaterThan(SLOW_PUT.toNanos());
    assertThat(test.cluster.placesThatHold(CUSTOMER)).isEmpty();
  }

  /** What comes between a put and the delete. */
  enum Event {
    NOTHING,
    MOVE,
    SPLIT,
    CRASH
  }

  @ParameterizedTest
  @EnumSource
  void aPurgeTakesThoseOfAPutThatWasNotAnswered(Event event) {
    start(1, Duration.ofMinutes(1), world -> world.store().setPutWindow(PUT_WINDOW));
    write(CUSTOMER, 0, STEPS, 0);
    test.operator.flush(PairedCluster.PATIENCE);
    test.world.store().setRepeatedPuts(key -> key.endsWith(".results"));
    watchUntilStored("max by (meter) (kwh)");
    long landsNanos = test.world.nowNanos() + PUT_WINDOW.minusSeconds(20).toNanos();
    SimStore sent = test.world.store().copy();
    List<String> keys = resultKeys();
    test.world.store().setRepeatedPuts(_ -> false);
    cause(event);
    delete(CUSTOMER, FIRST, FIRST + STEPS * STEP);
    test.operator.call(new AdminRequest.Purge(), _ -> {});

    test.world.runFor(Duration.ofNanos(landsNanos - test.world.nowNanos()));
    keys.forEach(key -> test.world.store().put(key, Slice.of(sent.get(key).orElseThrow())));
    assertThat(anyResultHolds(CUSTOMER)).isTrue();
    List<AdminReply> replies = new ArrayList<>();
    test.operator.call(new AdminRequest.ListDeletes(), replies::add);
    test.world.await("the list", PairedCluster.PATIENCE, () -> !replies.isEmpty());
    assertThat(isPurged(replies.getFirst())).isFalse();
    test.operator.await(
        new AdminRequest.ListDeletes(), Duration.ofMinutes(5), StoredResultsTest::isPurged);
    assertThat(test.cluster.placesThatHold(CUSTOMER)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"MOVE", "SPLIT"})
  void aPurgeWaitsForTheSlowPutOfAFormerLeader(Event event) {
    start(1, Duration.ofMinutes(1));
    write(CUSTOMER, 0, STEPS, 0);
    test.operator.flush(PairedCluster.PATIENCE);
    test.world.store().delayPuts(key -> key.endsWith(".results"), SLOW_PUT);
    long beganNanos = test.world.nowNanos();
    watchUntilStored("max by (meter) (kwh)");
    cause(event);
    delete(CUSTOMER, FIRST, FIRST + STEPS * STEP);
    test.operator.await(
        new AdminRequest.Purge(), Duration.ofMinutes(5), AdminReply.Done.class::isInstance);
    assertThat(test.world.nowNanos() - beganNanos).isGreaterThan(SLOW_PUT.toNanos());
    assertThat(test.cluster.placesThatHold(CUSTOMER)).isEmpty();
  }

  @Test
  void onlyTheLatestStay() {
    start(1, Duration.ofMinutes(1));
    refreshAndFlush(8);
    for (int refreshes = 0; refreshes < 12; refreshes++) {
      ask(FLEET, true);
      test.world.runFor(Duration.ofSeconds(5));
    }
    assertThat(kept("stored")).isGreaterThan(4);
    assertThat(resultKeys()).hasSize(2);
  }

  @Test
  void theyHoldNoUnflushedRowAndBackupsLeaveThemOut() throws IOException {
    start(1, Duration.ofMinutes(10));
    write(CUSTOMER, 3, 4, 0);
    watchUntilStored("max by (meter) (kwh)");
    assertThat(anyResultHolds(CUSTOMER)).isFalse();

    test.world.cluster().format(test.world.store());
    var backups = new SimWorld(0, test.world.cluster()).store();
    new Backup(new Copier(test.world.store(), backups, Workforce.SERIAL)).run(0);
    assertThat(backups.list("")).anyMatch(key -> key.endsWith(".data"));
    assertThat(backups.list("")).noneMatch(key -> key.endsWith(".results"));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyPanelIsTheSameWithAndWithoutThem(long seed) {
    start(seed, Duration.ofSeconds(12));
    for (int round = 0; round < 30; round++) {
      compareAll();
      for (int changes = random.nextInt(3); changes > 0; changes--) {
        change();
      }
      test.world.runFor(Duration.ofMillis(random.nextInt(4_000)));
      for (int changes = random.nextInt(3); changes > 0; changes--) {
        change();
      }
      moveOrCrash(round % 4 == 0);
    }
    compareAll();
    assertThat(kept("inherited")).isGreaterThan(3);
  }

  /** Of every region. The results come after the replay. */
  private void failOver() {
    delayResults(1_000);
    test.world.hosts(Role.STORAGE).forEach(SimHost::kill);
    test.world.hosts(Role.STORAGE).forEach(test.cluster::start);
    test.cluster.awaitReady(PairedCluster.PATIENCE);
    test.world.await("an heir", PairedCluster.PATIENCE, () -> kept("inherited") > 0);
    test.world.runFor(Duration.ofMillis(500));
  }

  /** To every region. */
  private void cause(Event event) {
    List<AdminReply> replies = new ArrayList<>();
    test.operator.await(
        new AdminRequest.ListRegions(),
        PairedCluster.PATIENCE,
        reply -> reply instanceof AdminReply.Regions && replies.add(reply));
    for (var region : ((AdminReply.Regions) replies.getFirst()).regions()) {
      switch (event) {
        case NOTHING -> {}
        case MOVE -> test.change(new AdminRequest.Move(region.id(), ""));
        case SPLIT -> test.change(new AdminRequest.Split(region.id()));
        case CRASH -> test.crashAStorageNode(3);
      }
    }
  }

  private void refreshAndFlush(int times) {
    for (int step = 0; step < times; step++) {
      ask(FLEET, true);
      write("5", step, step + 1, 0);
      test.operator.flush(PairedCluster.PATIENCE);
      test.world.runFor(Duration.ofSeconds(5));
    }
  }

  private static boolean isPurged(AdminReply reply) {
    return reply instanceof AdminReply.DeleteList listing
        && listing.deletes().purgedThrough() > 0
        && listing.lingering().isEmpty();
  }

  private List<String> resultKeys() {
    return test.world.store().list("regions/").stream()
        .filter(key -> key.endsWith(".results"))
        .toList();
  }

  private void delayResults(int millis) {
    test.world.store().delayGets(key -> key.endsWith(".results"), Duration.ofMillis(millis));
  }

  private long ageMillis() {
    return (Writers.NOW_NANOS + test.world.nowNanos()) / 1_000_000 - FIRST;
  }

  private void scrape(String replica, long phaseMillis, int count) {
    var batch = new BatchBuilder();
    for (long millis = FIRST + phaseMillis; millis < FIRST + 15_000L * count; millis += 15_000) {
      batch.point("scraped", Map.of("replica", replica, "site", "s0"), millis * 1_000_000, 1);
    }
    test.write(batch);
  }

  private void compareAll() {
    PANELS.forEach(panel -> compare(panel, List.of()));
    compare(FLEET, List.of(Matcher.upToRevision(0)));
  }

  /** Points can expire between two reads, so the right answer is taken before and after. */
  private void compare(String panel, List<Matcher> scope) {
    List<String> before = ask(panel, TIMES, false, scope);
    List<String> cached = ask(panel, TIMES, true, scope);
    if (before.equals(ask(panel, TIMES, false, scope))) {
      assertThat(cached).as(panel).isEqualTo(before);
    } else {
      assertThat(pointsExpire).as("only an expiry may change %s", panel).isTrue();
      compare(panel, scope);
    }
  }

  private void change() {
    String meter = "" + random.nextInt(METERS + 2);
    int step = random.nextInt(STEPS);
    switch (random.nextInt(16)) {
      case 0, 1, 2 -> test.operator.flush(PairedCluster.PATIENCE);
      case 3, 4 -> delete(meter, FIRST + step * STEP, FIRST + (step + 2) * STEP);
      case 5 -> test.operator.splitAnyRegion();
      case 6 -> changeRetention();
      case 7 -> damageResults();
      case 8, 9 -> write(meter, step, step + 1, 1 + random.nextInt(2));
      default -> write(meter, step, step + 1 + random.nextInt(3), 0);
    }
  }

  private void moveOrCrash(boolean crashes) {
    delayResults(random.nextBoolean() ? 0 : random.nextInt(900));
    if (!crashes) {
      test.operator.moveAnyRegion();
      test.world.runFor(Duration.ofSeconds(1));
    } else {
      SimHost host = test.world.pick(test.world.hosts(Role.STORAGE));
      host.kill();
      test.world.runFor(Duration.ofSeconds(3));
      test.cluster.start(host);
      test.cluster.awaitReady(PairedCluster.PATIENCE);
    }
    test.operator.awaitSettled(Duration.ofMinutes(2));
  }

  /** Each period ends a few seconds short of some step's points, which so expire by themselves. */
  private void changeRetention() {
    pointsExpire = true;
    long period = ageMillis() - random.nextInt(8) * STEP + random.nextInt(20_000);
    var kept = List.of(new RollupPeriods.Kept(DAY / 2, 100 * DAY));
    var change =
        new RetentionChange(
            Optional.empty(),
            Optional.of(period),
            false,
            Optional.of(1_000L),
            false,
            Optional.of(RollupPeriods.after(period, kept)).filter(_ -> random.nextInt(3) == 0));
    test.operator.call(new AdminRequest.ChangeRetention(change, true, false), _ -> {});
    test.world.runFor(Duration.ofSeconds(1));
  }

  private void damageResults() {
    for (String key : test.world.store().list("regions/")) {
      if (key.endsWith(".results")) {
        byte[] content = test.world.store().get(key).orElseThrow();
        content[random.nextInt(content.length)] ^= 1;
        test.world.store().put(key, Slice.of(content));
      }
    }
  }

  /** The first two meters are read by an HA pair. */
  private void write(String meter, int fromStep, int toStep, int revision) {
    boolean paired = meter.equals("0") || meter.equals("1");
    String replica = paired && revision == 0 ? "r" + random.nextInt(2) : "";
    String site = "s" + Math.floorMod(meter.hashCode(), 7);
    Slice key =
        Keys.encode(
            Map.of(
                "kind",
                paired ? "pair" : "solo",
                "meter",
                meter,
                "replica",
                replica,
                "site",
                site));
    var batch = new BatchBuilder();
    for (int step = fromStep; step < toStep; step++) {
      batch.row(
          Schema.of("kwh"),
          revision == 0 ? key : RevisionMarks.after(key, revision),
          (FIRST + step * STEP) * 1_000_000,
          (double) ++counter);
    }
    test.write(batch);
  }

  private void delete(String meter, long fromMillis, long toMillis) {
    var selector = Selector.of(List.of(Matcher.equal("meter", meter)));
    var deletion = new Deletion(List.of(selector), fromMillis * 1_000_000, toMillis * 1_000_000);
    test.operator.await(
        new AdminRequest.Delete(
            deletion, Deletes.Reach.EVERYWHERE, deletion.requestKey("id" + ++counter)),
        PairedCluster.PATIENCE,
        _ -> true);
  }

  /** Until both regions have stored their results. */
  private void watchUntilStored(String panel) {
    for (int refreshes = 0; kept("stored") < 2; refreshes++) {
      assertThat(refreshes).isLessThan(60);
      ask(panel, true);
      test.world.runFor(Duration.ofSeconds(5));
    }
  }

  private boolean anyResultHolds(String text) {
    return test.cluster.placesThatHold(text).stream().anyMatch(key -> key.endsWith(".results"));
  }

  private double kept(String action) {
    return test.world.hosts(Role.STORAGE).stream()
        .mapToDouble(
            node -> node.metrics().value("skerry_storage_kept_results_total", "action", action))
        .sum();
  }

  private List<String> ask(String text, boolean cached) {
    return ask(text, TIMES, cached);
  }

  private List<String> ask(String text, QueryTimes times, boolean cached) {
    return ask(text, times, cached, List.of());
  }

  private List<String> ask(String text, QueryTimes times, boolean cached, List<Matcher> scope) {
    List<String> lines = new ArrayList<>();
    for (Result.Series series : test.ask(text, times, PairedCluster.BY_SITE, cached, scope)) {
      lines.add(
          series.labels() + Arrays.toString(series.millis()) + Arrays.toString(series.values()));
    }
    return lines;
  }
}
