package io.skerry.sim.cluster;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.base.env.Loop;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.WriteResult;
import io.skerry.gateway.limits.Limit;
import io.skerry.gateway.limits.Limiter;
import io.skerry.gateway.limits.Sender;
import io.skerry.gateway.limits.UsageMessage;
import io.skerry.log.store.LogSettings;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.RoutedRows;
import io.skerry.storage.StorageNode;
import io.skerry.storage.census.SeriesCensus;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A series is charged once, when it is stored, and one that is stored is never left out. */
final class SeriesLimitTest {
  private static final String TOKEN = "meters";
  private static final int REGIONS = 4;
  private static final Duration PATIENCE = ofSeconds(30);

  private final Map<String, Limiter> limiters = new HashMap<>();
  private final Map<String, Loop> loops = new HashMap<>();
  private SimCluster cluster;
  private SimWorld world;
  private Operator operator;

  /** Of the points that are sent. */
  private Duration age = Duration.ZERO;

  /** One write, as its sender sees it. */
  private static final class Sent implements Sender {
    final String token;
    String ending;
    int leftOut;

    Sent(String token) {
      this.token = token;
    }

    @Override
    public String token() {
      return token;
    }

    @Override
    public String host() {
      return "10.0.0.1";
    }

    @Override
    public void onOverLimit(String cause, Duration wait) {
      ending = cause;
    }

    @Override
    public Sender withoutPoints(BitSet places, int total, String cause) {
      leftOut = places.cardinality();
      return this;
    }

    @Override
    public void onResult(WriteResult result) {
      ending = leftOut > 0 ? leftOut + " left out" : result.getClass().getSimpleName();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void seriesThatWereBegunWhileTheLimitWasLiftedAreKnown(boolean flushed) {
    start(1);
    limit(100);
    assertThat(write(TOKEN, 0, 50)).isEqualTo("Stored");
    limit(Limit.NONE);
    assertThat(write(TOKEN, 0, 550)).isEqualTo("Stored");
    if (flushed) {
      call(new AdminRequest.FlushAll());
    }
    limit(100);
    assertThat(write(TOKEN, 0, 550)).isEqualTo("Stored");
    assertThat(write(TOKEN, 0, 651)).isEqualTo("101 left out");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothCopiesOfAnHaPairAreOneSeries(boolean begunUnderTheLimit) {
    start(7);
    limit(begunUnderTheLimit ? 100 : Limit.NONE);
    assertThat(ending(send(0, TOKEN, 0, 80, "a"))).isEqualTo("Stored");
    limit(begunUnderTheLimit ? 100 : 10);
    assertThat(ending(send(1, TOKEN, 0, 80, "b"))).isEqualTo("Stored");
    assertCharged(begunUnderTheLimit ? 80 : 0);
  }

  @Test
  void aLabelWithEndlessValuesIsNoReplicas() {
    start(16);
    limit(10);
    assertThat(ending(send(0, TOKEN, 0, 1, "a"))).isEqualTo("Stored");
    Map<String, String> labels = new HashMap<>(Map.of("id", "m0"));
    BatchBuilder batch = new BatchBuilder();
    for (int request = 1; request < 1524; request++) {
      labels.put("replica", "r" + request);
      batch.point("meter", labels, loops.get("g1").wallMillis() * 1_000_000, 1.5);
    }
    assertThat(ending(send(0, TOKEN, batch))).isEqualTo("500 left out");
    assertThat(ending(send(0, TOKEN, 0, 1, "a"))).isEqualTo("Stored");
  }

  @Test
  void aGatewayThatFindsNoOtherInTheStoreStillLearnsTheCount() {
    start(17);
    limit(3600);
    assertThat(write(TOKEN, 0, 3500)).isEqualTo("Stored");
    world.runFor(ofSeconds(1));
    SimHost restarted = world.hosts(Role.GATEWAY).getFirst();
    restarted.kill();
    world.store().cutOff(restarted.id(), true);
    cluster.start(restarted);
    world.runFor(ofSeconds(10));
    assertThat(write(TOKEN, 3500, 3800)).isEqualTo("300 left out");
    assertThat(write(TOKEN, 3500, 3550)).isEqualTo("Stored");
    world.runFor(ofSeconds(1));
    assertThat(limiters.get("g2").usage(TOKEN).newSeriesLastHour()).isEqualTo(3550);
  }

  @Test
  void seriesThatAnotherTokenBeganCostNothing() {
    start(2);
    limit(100);
    assertThat(write(TOKEN, 0, 50)).isEqualTo("Stored");
    assertThat(write("other", 50, 90)).isEqualTo("Stored");
    assertThat(write(TOKEN, 0, 95)).isEqualTo("Stored");
    assertCharged(55);
  }

  /** The limit has room for one copy of the series, for two, or for all eight. */
  @ParameterizedTest
  @CsvSource({"1, 100", "2, 190", "3, 250", "4, 10000"})
  void writesOnTheirWayTogetherThroughAnyGatewaysPayOnce(long seed, long limit) {
    start(seed);
    limit(limit);
    List<Sent> sent = IntStream.range(0, 8).mapToObj(n -> send(n % 2, TOKEN, 0, 100)).toList();
    assertThat(sent.stream().map(this::ending)).containsOnly("Stored");
    assertCharged(100);
  }

  @Test
  void writesOnTheirWayTogetherWithOtherSeriesKeepToTheLimit() {
    start(5);
    limit(250);
    List<Sent> sent =
        IntStream.range(0, 4).mapToObj(n -> send(0, TOKEN, 100 * n, 100 * n + 100)).toList();
    assertThat(sent.stream().map(this::ending))
        .containsExactlyInAnyOrder("Stored", "Stored", "100 left out", "100 left out");
    assertCharged(200);
  }

  @Test
  void aRefusedWritePaysNothingAndItsRepeatPaysOnceAfterMoves() {
    start(6);
    limit(1000);
    assertThat(write(TOKEN, 0, 30)).isEqualTo("Stored");
    List<SimHost> quorum = world.hosts(Role.LOG).subList(0, 2);
    quorum.forEach(SimHost::pause);
    Sent stuck = send(0, TOKEN, 0, 30);
    world.runFor(ofSeconds(4));
    assertThat(write(TOKEN, 30, 830)).isEqualTo("Refused");
    quorum.forEach(SimHost::resume);
    assertThat(ending(stuck)).isEqualTo("Stored");
    cluster.awaitReady(PATIENCE);
    world.runFor(ofSeconds(20));
    assertCharged(30);

    for (int region = 0; region < REGIONS; region++) {
      call(new AdminRequest.Move(region, "s1"));
      call(new AdminRequest.Move(region, "s2"));
    }
    world.runFor(ofSeconds(2));
    assertThat(write(TOKEN, 30, 830)).isEqualTo("Stored");
    assertCharged(830);
  }

  @Test
  void aRestartOfEveryGatewayRenewsOnlyWhatTimeHas() {
    start(8);
    limit(3600);
    assertThat(write(TOKEN, 0, 3500)).isEqualTo("Stored");
    restartGatewaysAfter(ofSeconds(100));
    assertThat(write(TOKEN, 3500, 3800)).isEqualTo("300 left out");
    assertThat(write(TOKEN, 3500, 3690)).isEqualTo("Stored");
  }

  @Test
  void whatWasUsedUnderAHigherLimitIsOwedForAnHourAtMostAfterARestartToo() {
    start(9);
    limit(100_000);
    assertThat(write(TOKEN, 0, 9000)).isEqualTo("Stored");
    limit(3600);
    restartGatewaysAfter(ofSeconds(1));
    assertThat(write(TOKEN, 9000, 9050)).isEqualTo("50 left out");
    world.runFor(ofSeconds(60));
    assertThat(write(TOKEN, 9000, 9050)).isEqualTo("Stored");
  }

  @Test
  void aGatewayAsksAgainForTheCountOfOneThatWasPausedAsItStarted() {
    start(10);
    limit(3600);
    world.store().failPuts(key -> key.equals("cluster/usage"));
    assertThat(write(TOKEN, 0, 3500)).isEqualTo("Stored");
    world.runFor(ofSeconds(1));
    SimHost restarted = world.hosts(Role.GATEWAY).getFirst();
    SimNetwork.Filter cut = (_, _, message) -> !(message instanceof UsageMessage);
    world.network().addFilter(cut);
    restarted.kill();
    cluster.start(restarted);
    world.runFor(ofSeconds(12));
    world.network().removeFilter(cut);
    world.runFor(ofSeconds(55));
    assertThat(write(TOKEN, 3500, 3800)).isEqualTo("300 left out");
  }

  /** A leader whose clock is days ahead sees every write so. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4000})
  void theFlushedSeriesOfABacklogAreKnownAfterAMove(int backlogDays) {
    start(11);
    limit(150);
    age = Duration.ofDays(backlogDays);
    assertThat(write(TOKEN, 0, 100)).isEqualTo("Stored");
    call(new AdminRequest.FlushAll());
    for (int region = 0; region < REGIONS; region++) {
      call(new AdminRequest.Move(region, "s1"));
      call(new AdminRequest.Move(region, "s2"));
    }
    world.runFor(ofSeconds(2));
    // A write of now has the tables read for the last two days first.
    age = Duration.ZERO;
    assertThat(write(TOKEN, 1000, 1020)).isEqualTo("Stored");
    age = Duration.ofDays(backlogDays);
    assertThat(write(TOKEN, 0, 100)).isEqualTo("Stored");
    assertCharged(120);
  }

  @Test
  void oldRowsOfNewSeriesKeepToTheLimitWhileOldFilesAreSlow() {
    storeABacklogAndMove();
    world.store().setLatency(ofSeconds(10));
    assertThat(write(TOKEN, 0, 10)).as("a few need not wait").isEqualTo("Stored");
    assertThat(write(TOKEN, 2100, 2200)).isEqualTo("Refused");
    assertThat(repeated(2100, 2200)).isEqualTo("Stored");
    assertThat(repeated(2200, 2300)).isEqualTo("100 left out");
    assertThat(repeated(0, 100)).isEqualTo("Stored");
    assertCharged(220);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldFilesThatFailOrHangStopNoKnownSeries(boolean hang) {
    storeABacklogAndMove();
    if (hang) {
      world.store().setLatency(Duration.ofHours(1));
    } else {
      world.store().setErrorChance(1);
    }
    assertThat(write(TOKEN, 0, 100)).isEqualTo(hang ? "Refused" : "Stored");
    assertThat(repeated(0, 100)).isEqualTo("Stored");
    age = Duration.ZERO;
    assertThat(write(TOKEN, 1000, 1020)).isEqualTo("Stored");
    assertCharged(120);
  }

  @Test
  void oldRowsKeepToTheLimitIfTheyAreTheFirstThatALeaderIsAskedAbout() {
    storeABacklogAndMoveUnasked();
    world.store().setLatency(ofSeconds(10));
    assertThat(write(TOKEN, 2100, 2200)).isEqualTo("Refused");
    age = Duration.ZERO;
    assertThat(write(TOKEN, 1000, 1020)).as("live rows need not wait").isEqualTo("Stored");
    age = Duration.ofDays(3);
    assertThat(repeated(0, 100)).isEqualTo("Stored");
    assertThat(repeated(2100, 2200)).isEqualTo("Stored");
    assertThat(repeated(2200, 2300)).isEqualTo("100 left out");
    assertCharged(220);
  }

  @Test
  void aNewLeaderWithASoundStoreJudgesItsFirstOldRows() {
    storeABacklogAndMoveUnasked();
    assertThat(write(TOKEN, 90, 110)).isEqualTo("Stored");
    assertCharged(110);
  }

  /** Each gateway counts such rows for itself, so all go through one. */
  @Test
  void readsOfOldFilesThatFailedQuicklyFreeNoRowsDuringTheNext() {
    storeABacklogAndMove();
    world.store().setErrorChance(1);
    List<Sent> sent = IntStream.range(0, 8).mapToObj(_ -> send(0, TOKEN, 0, 50)).toList();
    assertThat(sent.stream().map(this::ending)).containsOnly("Stored");
    assertThat(write(TOKEN, 50, 90)).isEqualTo("Stored");
    world.store().setErrorChance(0);
    world.store().setLatency(ofSeconds(10));
    assertThat(write(TOKEN, 2100, 2200)).isEqualTo("Refused");
    assertThat(repeated(2100, 2200)).isEqualTo("Stored");
    assertThat(repeated(0, 100)).isEqualTo("Stored");
    assertCharged(220);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaderThatCannotReadItsRecentFilesPassesTheFleetButNoLeak(boolean hang) {
    start(18);
    assertThat(write(TOKEN, 0, 2000)).isEqualTo("Stored");
    call(new AdminRequest.FlushAll());
    moveAllWithoutFiles(hang);
    limit(150);
    assertThat(repeated(0, 2000)).isEqualTo("Stored");
    assertThat(write(TOKEN, 0, 2100)).isEqualTo("Stored");
    assertThat(write(TOKEN, 2100, 2200)).isEqualTo("Refused");
    assertThat(write(TOKEN, 0, 2100)).isEqualTo("Stored");
  }

  /** Every region has the leak's name and labels, but its files have no room for those series. */
  @Test
  void aLeaderThatCannotReadItsRecentFilesPassesNoMoreSeriesThanItHas() {
    start(19);
    assertThat(write(TOKEN, 0, 1000)).isEqualTo("Stored");
    for (String name : List.of("one", "two")) {
      assertThat(named("first", name, 40)).isEqualTo("Stored");
    }
    call(new AdminRequest.FlushAll());
    assertThat(named(TOKEN, "buffered", 1000)).isEqualTo("Stored");
    moveAllWithoutFiles(false);
    limit(1200);
    call(AdminRequest.Configure.of(Limit.NEW_SERIES_PER_HOUR.of("other"), 0L));
    assertThat(repeated(0, 1000)).isEqualTo("Stored");
    assertThat(named(TOKEN, "buffered", 1000)).isEqualTo("Stored");
    assertThat(named("other", "one", 40)).isEqualTo("Stored");

    assertThat(named(TOKEN, "one", 1000)).isEqualTo("Stored");
    assertThat(named(TOKEN, "one", 1000)).isEqualTo("Stored");
    assertThat(named(TOKEN, "two", 1000)).isEqualTo("Refused");
    assertThat(write(TOKEN, 0, 1000)).isEqualTo("Stored");
    assertThat(named("other", "two", 40)).isEqualTo("Stored");
  }

  private String named(String token, String name, int series) {
    BatchBuilder batch = new BatchBuilder();
    long nanos = loops.get(world.hosts(Role.GATEWAY).getFirst().id()).wallMillis() * 1_000_000;
    for (int id = 0; id < series; id++) {
      batch.point(name, Map.of("id", "m" + id, "replica", ""), nanos, 1.5);
    }
    return ending(send(0, token, batch));
  }

  private void moveAllWithoutFiles(boolean hang) {
    if (hang) {
      world.store().delayGets(ObjectKeys::isData, Duration.ofHours(1));
    } else {
      world.store().failGets(ObjectKeys::isData);
    }
    for (SimHost host : world.hosts(Role.STORAGE)) {
      for (int region = 0; region < REGIONS; region++) {
        call(new AdminRequest.Move(region, host.id()));
      }
    }
  }

  @Test
  void aWriteDuringAFailoverKeepsToTheLimit() {
    start(15);
    limit(100);
    assertThat(write(TOKEN, 0, 100)).isEqualTo("Stored");
    world.hosts(Role.STORAGE).getFirst().kill();
    assertThat(repeated(0, 5100)).isEqualTo("5000 left out");
    assertCharged(100);
  }

  @Test
  void whileOldFilesFailSeriesPassOnlyAsFarAsTheyWouldFitAndNoneIsLeftOut() {
    storeABacklogAndMove();
    world.store().setErrorChance(1);
    assertThat(write(TOKEN, 2100, 2200)).isEqualTo("Stored");
    assertThat(write(TOKEN, 2100, 2200)).as("they take room once").isEqualTo("Stored");
    assertThat(write(TOKEN, 2200, 2300)).isEqualTo("Refused");
    assertThat(write(TOKEN, 0, 100)).as("known, but nobody can tell").isEqualTo("Refused");
    age = Duration.ZERO;
    assertThat(write(TOKEN, 1000, 1120)).as("live series keep their room").isEqualTo("Stored");
    world.store().setErrorChance(0);
    age = Duration.ofDays(3);
    assertThat(repeated(0, 100)).isEqualTo("Stored");
    assertCharged(220);
  }

  /** Uses 120 of 250, and leaves leaders that have read only the last two days. */
  private void storeABacklogAndMove() {
    storeABacklogAndMoveUnasked();
    age = Duration.ZERO;
    assertThat(write(TOKEN, 1000, 1020)).isEqualTo("Stored");
    age = Duration.ofDays(3);
  }

  /** Uses 100 of 250, and leaves leaders that have read nothing. */
  private void storeABacklogAndMoveUnasked() {
    start(14);
    limit(250);
    age = Duration.ofDays(3);
    assertThat(write(TOKEN, 0, 100)).isEqualTo("Stored");
    call(new AdminRequest.FlushAll());
    for (int region = 0; region < REGIONS; region++) {
      call(new AdminRequest.Move(region, "s1"));
      call(new AdminRequest.Move(region, "s2"));
    }
    world.runFor(ofSeconds(2));
  }

  /** As an agent does after 503, for about two minutes. */
  private String repeated(int from, int to) {
    String ending = write(TOKEN, from, to);
    for (int tries = 0; tries < 30 && ending.equals("Refused"); tries++) {
      world.runFor(ofSeconds(3));
      ending = write(TOKEN, from, to);
    }
    return ending;
  }

  @Test
  void aCountThatEndedWithItsLimitStaysEndedAfterARestart() {
    start(12);
    limit(1000);
    assertThat(write(TOKEN, 0, 990)).isEqualTo("Stored");
    limit(Limit.NONE);
    limit(1000);
    restartGatewaysAfter(ofSeconds(1));
    assertThat(write(TOKEN, 1000, 1500)).isEqualTo("Stored");
  }

  @Test
  void aCountThatWasStoredByAClockAheadRefusesNothingThatFits() {
    start(13);
    // A process that starts has the right time again.
    world.hosts(Role.GATEWAY).forEach(gateway -> gateway.jumpClock(Duration.ofHours(2)));
    world.runFor(ofSeconds(20));
    limit(3600);
    assertThat(write(TOKEN, 0, 3600)).isEqualTo("Stored");
    world.runFor(ofSeconds(200));
    restartGatewaysAfter(ofSeconds(1));
    assertThat(write(TOKEN, 4000, 4150)).isEqualTo("Stored");
  }

  private void restartGatewaysAfter(Duration away) {
    world.runFor(ofSeconds(1));
    world.hosts(Role.GATEWAY).forEach(SimHost::kill);
    world.runFor(away);
    world.hosts(Role.GATEWAY).forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    world.runFor(ofSeconds(2));
  }

  private void start(long seed) {
    cluster =
        new SimCluster(
            seed, new Shape(3, 2, 2, 1, REGIONS, 1, 0, 4 << 20, 0), LogSettings.defaults());
    cluster.setFlushAge(Duration.ofHours(1));
    // A leader that settled the old files would have them in its cache.
    cluster.settleNothing();
    cluster.onStart(
        (context, node) -> {
          if (node instanceof StorageNode storage) {
            new SeriesCensus(context, storage.regionSource(), 1 << 20);
          } else if (node instanceof GatewayNode gateway) {
            loops.put(context.self().id(), context.loop());
            limiters.put(context.self().id(), new Limiter(context, gateway, List.of()));
          }
        });
    world = cluster.world();
    operator = new Operator(cluster);
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    // The gateways look for each other once a minute.
    world.runFor(ofSeconds(65));
  }

  private void limit(long series) {
    call(AdminRequest.Configure.of(Limit.NEW_SERIES_PER_HOUR.of(TOKEN), series));
    world.runFor(ofSeconds(1));
  }

  private void call(AdminRequest request) {
    List<AdminReply> replies = new ArrayList<>();
    operator.call(request, replies::add);
    world.await("an answer to " + request, PATIENCE, () -> !replies.isEmpty());
  }

  private void assertCharged(long series) {
    world.runFor(ofSeconds(2));
    assertThat(limiters.values())
        .extracting(limiter -> limiter.usage(TOKEN).newSeriesLastHour())
        .containsExactly(series, series);
  }

  private String write(String token, int from, int to) {
    return ending(send(0, token, from, to));
  }

  private String ending(Sent sent) {
    world.await("an answer", PATIENCE, () -> sent.ending != null);
    return sent.ending;
  }

  private Sent send(int gateway, String token, int from, int to) {
    return send(gateway, token, from, to, "");
  }

  private Sent send(int gateway, String token, int from, int to, String replica) {
    SimHost host = world.hosts(Role.GATEWAY).get(gateway);
    Loop loop = loops.get(host.id());
    BatchBuilder batch = new BatchBuilder();
    for (int id = from; id < to; id++) {
      batch.point(
          "meter",
          Map.of("id", "m" + id, "replica", replica),
          (loop.wallMillis() - age.toMillis()) * 1_000_000,
          1.5);
    }
    return send(gateway, token, batch);
  }

  private Sent send(int gateway, String token, BatchBuilder batch) {
    SimHost host = world.hosts(Role.GATEWAY).get(gateway);
    Loop loop = loops.get(host.id());
    var node = (GatewayNode) cluster.node(host);
    RoutedRows rows = RoutedRows.of(batch.build(), node.partitioner(), "replica");
    Sent sent = new Sent(token);
    Limiter limiter = limiters.get(host.id());
    host.post(() -> limiter.write(node.pack(rows), loop.nowNanos(), sent));
    return sent;
  }
}
