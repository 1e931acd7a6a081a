package io.skerry.query;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.promql.Query;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.ReadWorld.Outcome;
import io.skerry.query.protocol.ReadClient;
import io.skerry.query.protocol.ReadClient.Rank;
import io.skerry.query.protocol.ReadTask;
import io.skerry.series.Labels;
import io.skerry.testkit.SimHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which reads a gateway lets begin, and which it refuses. */
class AdmissionTest {
  private static final ReadTask FLEET = task("sum(m)");
  private static final ReadTask ABSENT = task("sum(absent_metric)");
  private static final ReadTask ONE = task("sum(m{site=\"s40\",id=\"40\"})");

  private static final ReadClient BOARDS = new ReadClient(Rank.DASHBOARD, "grafana", 1);
  private static final ReadClient OTHER_BOARDS = new ReadClient(Rank.DASHBOARD, "grafana", 2);
  private static final ReadClient RULES = new ReadClient(Rank.RULE, "alerts", 1);

  private ReadWorld test = new ReadWorld(1);

  private static ReadTask task(String text) {
    var budget = new QueryMemory(64 << 20).newBudget();
    return ReadTask.Evaluate.of(
        Query.plan(text, QueryTimes.instant(50_000), 300_000, budget).fragments());
  }

  private List<Outcome> burst(ReadTask task, ReadClient client, int concurrentMax, int count) {
    return Stream.generate(() -> test.read(task, client, concurrentMax)).limit(count).toList();
  }

  private List<Outcome> steadily(ReadTask task, ReadClient client, Duration gap, Duration length) {
    List<Outcome> outcomes = new ArrayList<>();
    for (Duration at = Duration.ZERO; at.compareTo(length) < 0; at = at.plus(gap)) {
      test.world.after(at, () -> outcomes.add(test.read(task, client, 0)));
    }
    return outcomes;
  }

  private void assertAllAnswered(List<Outcome> outcomes) {
    outcomes.forEach(test::await);
    assertThat(outcomes).isNotEmpty().allMatch(outcome -> outcome.complete);
  }

  private static long over(List<Outcome> outcomes) {
    return outcomes.stream().filter(Outcome::over).count();
  }

  @Test
  void burstsThatTakeLongToServeAreAnsweredWhole() {
    test.world.setSlowJobChance(0.02);
    for (int round = 0; round < 2; round++) {
      List<Outcome> burst = burst(FLEET, BOARDS, 0, 300);
      test.world.runFor(ofSeconds(4));
      assertThat(over(burst)).isLessThan(200);

      assertAllAnswered(burst(FLEET, BOARDS, 0, 20));
      assertAllAnswered(burst);
    }
  }

  @Test
  void aLastingExcessOfLongReadsIsRefusedAtItsSendersExpense() {
    test.world.setSlowJobChance(0.005);
    List<Outcome> storm = steadily(FLEET, BOARDS, ofMillis(5), ofSeconds(8));
    List<Outcome> others = steadily(FLEET, OTHER_BOARDS, ofMillis(500), ofSeconds(8));
    List<Outcome> rules = steadily(FLEET, RULES, ofMillis(500), ofSeconds(8));
    test.world.runFor(ofSeconds(8));

    assertThat(storm.size() - over(storm)).isLessThan(120);
    assertThat(storm)
        .filteredOn(outcome -> outcome.failure != null)
        .hasSizeGreaterThan(500)
        .allMatch(outcome -> outcome.failure.kind() == QueryException.Kind.UNAVAILABLE)
        .allMatch(outcome -> outcome.failure.getMessage().contains("overloaded"));
    assertAllAnswered(others);
    assertAllAnswered(rules);
  }

  @Test
  void aSlightExcessOfVerySlowReadsIsRefusedEarlyAndRulesAreNot() {
    test.world.setSlowJobChance(0.5);
    List<Outcome> boards = steadily(FLEET, BOARDS, ofMillis(700), ofSeconds(100));
    List<Outcome> rules = steadily(FLEET, RULES, ofSeconds(5), ofSeconds(100));
    for (int second = 0; second < 100; second++) {
      test.world.runFor(ofSeconds(1));
      assertThat(boards.size() - over(boards)).as("open after %d s", second).isLessThan(28);
    }
    assertThat(boards).filteredOn(outcome -> outcome.complete).hasSizeGreaterThan(85);
    assertAllAnswered(rules);
  }

  @Test
  void whileLiveWritesAreRefusedForCpuLongDashboardsAreToo() {
    test.reader.giveWayTo(() -> true);
    assertAllAnswered(burst(FLEET, BOARDS, 0, 1));

    test.nodes.forEach(test::starve);
    test.world.runFor(ofSeconds(1));
    Duration length = ofSeconds(8);
    List<Outcome> rules = steadily(FLEET, RULES, ofMillis(500), length);
    List<Outcome> small = steadily(ONE, BOARDS, ofMillis(100), length);
    List<Outcome> large = steadily(FLEET, BOARDS, ofMillis(200), length);
    test.world.runFor(length);
    assertAllAnswered(rules);
    assertAllAnswered(small);
    large.forEach(test::await);
    assertThat(large).filteredOn(outcome -> outcome.complete).hasSizeBetween(2, 8);
    assertThat(large)
        .filteredOn(outcome -> !outcome.complete)
        .allMatch(outcome -> outcome.failure.getMessage().contains("live writes"));

    test.reader.giveWayTo(() -> false);
    assertAllAnswered(burst(FLEET, BOARDS, 0, 5));
  }

  @Test
  void soTheyAreWhenOnlyTheGatewayWaitsForTheCoresThatItSharesWithTheNodes() {
    for (boolean shared : List.of(true, false)) {
      test = new ReadWorld(1, shared);
      test.reader.giveWayTo(() -> true);
      starveInPart(test.gateway());
      assertAllAnswered(burst(ONE, BOARDS, 0, 1));
      List<Outcome> rules = steadily(FLEET, RULES, ofMillis(500), ofSeconds(10));
      test.world.runFor(ofSeconds(2));
      List<Outcome> large = steadily(FLEET, BOARDS, ofMillis(250), ofSeconds(8));
      test.world.runFor(ofSeconds(8));

      assertAllAnswered(rules);
      large.forEach(test::await);
      assertThat(large).filteredOn(outcome -> outcome.complete).hasSize(shared ? 2 : 32);
    }
  }

  private void starveInPart(SimHost host) {
    host.starve(ofMillis(2));
    test.world.after(ofMillis(4), () -> starveInPart(host));
  }

  @Test
  void boardsThatQueueThroughSecondsWithoutCpuAreAnsweredButNotForEver() {
    for (int seconds : List.of(10, 25)) {
      test = new ReadWorld(1);
      for (int turn = 0; turn < 2 * seconds; turn++) {
        test.world.after(
            ofMillis(500).plusNanos(100_000).multipliedBy(turn),
            () -> test.nodes.forEach(node -> node.starve(ofMillis(500))));
      }
      List<Outcome> boards = steadily(ABSENT, BOARDS, ofMillis(60), ofSeconds(30));
      test.world.runFor(ofSeconds(30));
      boards.forEach(test::await);
      assertThat(boards.stream().allMatch(outcome -> outcome.complete)).isEqualTo(seconds == 10);
    }
  }

  @Test
  void aFloodOfOneGatewayAndOneSlowNodeRefuseNoDashboard() {
    test.reader.giveWayTo(() -> true);
    keepBusy(test.gateway());
    test.starve(test.nodes.getFirst());
    test.world.runFor(ofSeconds(1));

    List<Outcome> large = steadily(FLEET, BOARDS, ofMillis(500), ofSeconds(8));
    test.world.runFor(ofSeconds(8));
    assertAllAnswered(large);
  }

  /** After a zone is lost, writes may be refused and nodes busy, and most panels are cold. */
  @Test
  void aSmallDashboardThatWaitsForTheStoreDoesNotGiveWay() {
    test.reader.giveWayTo(() -> true);
    test.nodes.forEach(test::starve);
    test.uncached.add(test.regionOf(Labels.of("site", "s40")));

    List<Outcome> cold = steadily(ONE, BOARDS, ofMillis(100), ofSeconds(8));
    test.world.runFor(ofSeconds(8));
    assertAllAnswered(cold);
    assertThat(cold).anyMatch(outcome -> outcome.cost.storeNanos() > 0);
  }

  /** A window that no read has used since still says what it said then. */
  @Test
  void aLackOfCpuThatIsLongOverRefusesNoDashboard() {
    for (int turn = 0; turn < 30; turn++) {
      test.world.after(ofMillis(155L * turn), () -> test.gateway().work(ofMillis(150)));
    }
    for (int turn = 0; turn < 180; turn++) {
      test.world.after(
          ofMillis(25).plusNanos(100_000).multipliedBy(turn),
          () -> test.nodes.forEach(node -> node.starve(ofMillis(25))));
    }
    steadily(ONE, BOARDS, ofMillis(100), ofSeconds(4));
    steadily(FLEET, BOARDS, ofSeconds(10), Duration.ofMinutes(10));
    test.world.runFor(Duration.ofMinutes(10));

    test.reader.giveWayTo(() -> true);
    List<Outcome> large = steadily(FLEET, BOARDS, ofSeconds(1), ofSeconds(32));
    test.world.runFor(ofSeconds(32));
    assertAllAnswered(large);
  }

  private void keepBusy(SimHost host) {
    host.work(ofMillis(150));
    test.world.after(ofMillis(155), () -> keepBusy(host));
  }

  @Test
  void aLongRulePassesTheDashboardsThatNodesHaveQueued() {
    List<Outcome> boards = burst(FLEET, BOARDS, 0, 400);
    test.world.await("the first 20", ofSeconds(10), () -> over(boards) >= 20);

    long before = over(boards);
    assertAllAnswered(burst(FLEET, RULES, 0, 1));
    assertThat(over(boards) - before).isLessThan(5);
  }

  @Test
  void aRuleNeedNotWaitForAPlaceThatADashboardHolds() {
    SimHost silent = test.nodes.getFirst();
    silent.pause();
    burst(ABSENT, BOARDS, 0, 30);
    Outcome rule = test.read(ABSENT, RULES, 0);
    test.world.runFor(ofMillis(10));
    silent.resume();

    assertAllAnswered(List.of(rule));
    assertThat(rule.wasQueued).isFalse();
  }

  /** As after a zone's loss: every node replays, and is so busy that the window has narrowed. */
  @Test
  void rulesDoNotQueueBehindReadsThatWaitForAReplay() {
    test.nodes.forEach(test::starve);
    assertAllAnswered(burst(ABSENT, BOARDS, 0, 40));
    IntStream.range(0, ReadWorld.REGIONS).forEach(test.replaying::add);

    List<Outcome> boards = burst(ABSENT, BOARDS, 0, 40);
    List<Outcome> rules = burst(ABSENT, RULES, 0, 60);
    test.world.runFor(ofSeconds(8));
    test.replaying.clear();

    assertAllAnswered(rules);
    assertThat(rules).allMatch(rule -> rule.cost.queuedNanos() < ofSeconds(2).toNanos());
    assertAllAnswered(boards);
  }

  @Test
  void aLimitedTokenRunsNoMoreAtOnceAndOthersPassIt() {
    List<Outcome> limited = burst(FLEET, BOARDS, 1, 30);
    int[] mostOpen = {0};
    test.onOpen = (_, _) -> mostOpen[0] = Math.max(mostOpen[0], test.openSnapshots());
    test.world.await("the first 10", ofSeconds(10), () -> over(limited) >= 10);
    assertThat(mostOpen[0]).isLessThanOrEqualTo(ReadWorld.REGIONS);

    assertAllAnswered(burst(FLEET, new ReadClient(Rank.LOW, "reports", 1), 0, 1));
    assertThat(over(limited)).isLessThan(30);
    limited.getLast().read.cancel();
    assertAllAnswered(limited.subList(0, 29));
  }

  @Test
  void aSilentNodeGetsNoReadRefusedAndHoldsUpNoneOfOtherNodes() {
    SimHost home = test.leader(test.regionOf(Labels.of("site", "s40")));
    SimHost silent =
        test.nodes.stream().filter(node -> !node.equals(home)).findFirst().orElseThrow();
    silent.pause();
    List<Outcome> wide = steadily(ABSENT, RULES, ofMillis(10), ofSeconds(5));
    test.world.runFor(ofSeconds(4));

    Outcome narrow = test.read(ONE, BOARDS, 0);
    test.world.await("a read of another node", ofMillis(20), () -> narrow.complete);
    test.world.runFor(ofSeconds(1));
    silent.resume();
    assertAllAnswered(wide);
  }

  @Test
  void retriesTakeTurnsAsNewReadsDo() {
    test.world.setSlowJobChance(0.3);
    int region = test.regionOf(Labels.of("site", "s40"));
    test.unreadable.add(region);
    List<Outcome> doomed = burst(ONE, BOARDS, 0, 500);
    int[] mostOpen = {0};
    test.world.runUntil(
        ofSeconds(5),
        () -> {
          mostOpen[0] = Math.max(mostOpen[0], test.openSnapshots());
          return false;
        });

    assertThat(test.gateway().metrics().sum("skerry_gateway_read_retries_total")).isGreaterThan(50);
    assertThat(mostOpen[0]).as("scans at once, of 500 reads").isLessThan(100);
    test.unreadable.clear();
    doomed.forEach(test::await);
  }
}
