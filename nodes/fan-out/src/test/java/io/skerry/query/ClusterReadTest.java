package io.skerry.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Network;
import io.skerry.promql.Query;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.plan.Result;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.fanout.ReadRequest;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadMessage;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.WholeSeries;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.Selection;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterReadTest {
  private static final ReadTask EXPORT_ALL =
      ReadTask.StreamPoints.of(
          Selection.of(Matcher.equal("site", "s7")), Selection.of(Matcher.metric("m")));

  @Test
  void everyRegionCountsOnceThroughMovesCrashesAndABadNetwork() {
    int exportsCompleted = 0;
    int seeds = 300;
    for (long seed = 0; seed < seeds; seed++) {
      var test = new ReadWorld(seed);
      SimWorld world = test.world;
      world.network().setFaults(new SimNetwork.Faults(0.05, 0.1, 0.2, 400));
      world.setSlowJobChance(0.05);
      for (int fault = 0; fault < 20; fault++) {
        world.after(
            Duration.ofMillis(world.random().nextInt(1 << (fault % 12))), () -> injectFault(test));
      }
      QueryBudget budget = new QueryMemory(64 << 20).newBudget();
      Query query =
          Query.plan(
              "sum(m) * 1000 + sum(count by (id) (m))",
              QueryTimes.instant(50_000),
              300_000,
              budget);
      ReadWorld.Outcome sum = test.read(ReadTask.Evaluate.of(query.fragments()));
      ReadWorld.Outcome export = test.read(EXPORT_ALL);
      test.await(sum);
      test.await(export);

      assertThat(sum.failure).as("seed %d", seed).isNull();
      var result = (Result.Vector) query.finish(Chunks.readPartials(sum.chunks, 2, budget));
      assertThat(result.series().getFirst().values())
          .as("seed %d", seed)
          .containsExactly(1000.0 * IntStream.range(0, ReadWorld.SERIES).sum() + ReadWorld.SERIES);
      if (export.complete) {
        exportsCompleted++;
        assertExported(test, export);
      } else {
        assertThat(export.failure).hasMessageContaining("cut short");
      }
      world.runFor(Duration.ofSeconds(20));
      assertThat(test.openSnapshots()).as("seed %d", seed).isZero();
    }
    assertThat(exportsCompleted).isGreaterThan(seeds * 3 / 4);
  }

  @Test
  void aGatheredReadThatLosesANodeInsideARegionStartsOver() {
    int startsOver = 0;
    for (long seed = 0; seed < 200; seed++) {
      var test = new ReadWorld(seed);
      SimWorld world = test.world;
      world.network().setFaults(new SimNetwork.Faults(0.05, 0.1, 0.2, 400));
      for (int fault = 0; fault < 10; fault++) {
        world.after(Duration.ofMillis(world.random().nextInt(4 << fault)), () -> injectFault(test));
      }
      ReadWorld.Outcome read = test.read(EXPORT_ALL);
      read.canStartOver = true;
      int before = world.random().nextInt(1, 30);
      world.await("some chunks", Duration.ofSeconds(60), () -> read.chunks.size() >= before);
      SimHost lost = test.nodes.getFirst();
      if (lost.running() && !lost.paused()) {
        lost.kill();
      }
      IntStream.range(0, ReadWorld.REGIONS)
          .filter(region -> test.leader(region).equals(lost))
          .forEach(region -> test.move(region, test.nodes.getLast(), Duration.ofSeconds(1)));
      test.await(read);
      assertThat(read.failure).as("seed %d", seed).isNull();
      assertExported(test, read);
      startsOver += read.startsOver;
      world.runFor(Duration.ofSeconds(20));
      assertThat(test.openSnapshots()).as("seed %d", seed).isZero();
    }
    assertThat(startsOver).isGreaterThan(20);
  }

  @Test
  void aNodeThatNeedsItsMemoryDoesNotWaitForASlowClient() {
    int freed = 0;
    for (long seed = 0; seed < 30; seed++) {
      var test = new ReadWorld(seed);
      ReadWorld.Outcome export = test.read(EXPORT_ALL);
      export.keepUp = false;
      export.onSurplus = chunk -> test.gateway().post(() -> export.read.setAside(chunk.length()));
      test.world.runFor(Duration.ofSeconds(2));
      freed += test.openSnapshots();
      test.wantSnapshotsBack();
      test.world.runFor(Duration.ofSeconds(10));
      assertThat(test.openSnapshots()).as("seed %d", seed).isZero();
      List.copyOf(export.chunks)
          .forEach(chunk -> test.gateway().post(() -> export.read.consumed(chunk)));
      export.keepUp = true;
      test.await(export);
      assertExported(test, export);
    }
    assertThat(freed).isGreaterThan(30);
  }

  @Test
  void aNodeThatStopsDoesNotWaitForASlowClient() {
    int withSurplus = 0;
    for (long seed = 0; seed < 60; seed++) {
      var test = new ReadWorld(seed);
      ReadWorld.Outcome export = test.read(EXPORT_ALL);
      export.keepUp = false;
      List<Slice> surplus = new ArrayList<>();
      export.onSurplus =
          chunk -> {
            surplus.add(chunk);
            test.gateway().post(() -> export.read.setAside(chunk.length()));
          };
      test.world.runFor(Duration.ofSeconds(2));
      SimHost stopping = test.nodes.get((int) seed % 3);
      IntStream.range(0, ReadWorld.REGIONS)
          .filter(region -> test.leader(region).equals(stopping))
          .forEach(region -> test.move(region, test.nodes.getLast(), Duration.ZERO));
      test.stop(stopping);
      test.world.runFor(Duration.ofSeconds(10));
      assertThat(stopping.running()).as("seed %d", seed).isFalse();
      test.world.runFor(Duration.ofSeconds(30));
      withSurplus += surplus.isEmpty() ? 0 : 1;
      List<Slice> early = List.copyOf(export.chunks);
      export.keepUp = true;
      test.gateway().post(() -> early.forEach(export.read::consumed));
      test.await(export);
      assertThat(export.failure).as("seed %d", seed).isNull();
      assertExported(test, export);
    }
    assertThat(withSurplus).isGreaterThan(20);
  }

  @Test
  void pagesOfTwoRunsOfOneScanAreNeverMixed() {
    var test = new ReadWorld(1);
    SimHost node = test.world.addHost(Role.STORAGE, "scripted");
    var channel = new AtomicReference<Network.Channel<ReadMessage>>();
    Network.Receiver<ReadMessage> script =
        (from, message) -> {
          List<Long> runs = message instanceof ReadMessage.Open ? List.of(1L) : List.of(2L, 1L);
          boolean last = runs.size() == 2;
          for (long run : runs) {
            var page =
                new ReadMessage.Page(
                    message.scan(),
                    run,
                    last ? 1 : 0,
                    List.of(),
                    Slice.of(new byte[] {(byte) run}),
                    Optional.of(ReadMessage.Progress.NONE),
                    last,
                    0,
                    Optional.empty());
            test.world.after(
                Duration.ofMillis(20 - 10 * run),
                () -> node.post(() -> channel.get().send(from, page)));
          }
        };
    channel.set(node.start(context -> context.network().open(ReadMessage.PROTOCOL, script)));
    test.move(test.regionOf(Labels.of("site", "s7")), node, Duration.ZERO);
    test.world.runFor(Duration.ofMillis(1));
    ReadWorld.Outcome outcome =
        test.read(ReadTask.StreamPoints.of(Selection.of(Matcher.equal("site", "s7"))));
    test.await(outcome);
    assertThat(outcome.chunks).containsExactly(Slice.of(new byte[] {1}), Slice.of(new byte[] {1}));
  }

  @Test
  void aQueryOfASeriesTooLongForMemoryIsRefusedByName() {
    var test = new ReadWorld(1);
    Points points = test.series.values().iterator().next();
    for (long i = 1; i <= 900_000; i++) {
      points.addFloat(180_000_000_000L + i, 1);
    }
    QueryBudget budget = new QueryMemory(1 << 20).newBudget();
    Query query =
        Query.plan("count_over_time(m[1h])", QueryTimes.instant(200_000), 300_000, budget);
    ReadWorld.Outcome outcome = test.read(ReadTask.Evaluate.of(query.fragments()));
    test.await(outcome);
    assertThat(outcome.failure).hasMessageContaining("ask for a shorter range");
  }

  @Test
  void compiledExpressionsTakeTheScansMemoryAndABurstOfThemIsAnswered() {
    var test = new ReadWorld(1);
    String expression = "[a]".repeat(6000);
    var task =
        new ReadTask.ListSeries(
            List.of(
                ReadTask.Filter.of(
                    Selection.of(new Matcher(Matcher.Type.NOT_REGEX, "id", expression)))));
    List<Long> held = new ArrayList<>();
    test.onOpen = (_, _) -> held.add(test.scanBytes());
    test.uncached.add(3);
    test.await(test.read(task));
    assertThat(held).isNotEmpty().allMatch(bytes -> bytes > 24L * expression.length());

    for (ReadWorld.Outcome each : IntStream.range(0, 40).mapToObj(_ -> test.read(task)).toList()) {
      test.await(each);
      assertThat(each.chunks.stream().flatMap(chunk -> Chunks.readLabels(chunk).stream()))
          .containsExactlyInAnyOrderElementsOf(test.series.keySet());
    }
    test.world.runFor(Duration.ofSeconds(20));
    assertThat(test.scanBytes()).isZero();
  }

  @Test
  void aListOfSeriesHasEachOnce() {
    var test = new ReadWorld(1);
    ReadWorld.Outcome listed = test.read(new ReadTask.ListSeries(EXPORT_ALL.filters()));
    test.await(listed);
    assertThat(listed.chunks.stream().flatMap(chunk -> Chunks.readLabels(chunk).stream()))
        .containsExactlyInAnyOrderElementsOf(test.series.keySet());
  }

  @Test
  void anExportStreamsSeriesThatAreTooLongToHold() {
    var test = new ReadWorld(1);
    // Regions 7 and 11 are on one node, and region 8 on another.
    for (int region : List.of(7, 8, 11)) {
      Labels labels =
          test.series.keySet().stream()
              .filter(candidate -> test.regionOf(candidate) == region)
              .findFirst()
              .orElseThrow();
      Points points = test.series.get(labels);
      for (long i = 1; i <= (region == 8 ? 900_000 : 100_000); i++) {
        points.addFloat(300_000_000_000L + i, (double) i);
      }
    }
    ReadWorld.Outcome export = test.read(EXPORT_ALL);
    test.await(export);
    assertThat(export.failure).isNull();
    assertExported(test, export);
  }

  @Test
  void aQueryCostsOneRequestAndOneReplyForEachNode() {
    var test = new ReadWorld(1);
    assertThat(messagesFor(test, "sum(m{id='1'}) / count(m{id='2'})"))
        .isLessThanOrEqualTo(2L * test.nodes.size());
    assertThat(messagesFor(test, "sum(m{site='s7'})")).isEqualTo(2);
    assertThat(messagesFor(test, "1 + 1")).isZero();
  }

  @Test
  void prunesToTheRegionsOfThePartitionLabelsValues() {
    var test = new ReadWorld(1);
    var task =
        ReadTask.StreamPoints.of(Selection.of(new Matcher(Matcher.Type.REGEX, "site", "s1|s2")));
    assertThat(ReadRequest.of(task, test.world.cluster(), false).regions())
        .containsOnly(
            test.regionOf(Labels.of("site", "s1")), test.regionOf(Labels.of("site", "s2")));
    var negated =
        ReadTask.StreamPoints.of(Selection.of(new Matcher(Matcher.Type.NOT_EQUAL, "site", "s1")));
    assertThat(ReadRequest.of(negated, test.world.cluster(), false).regions())
        .hasSize(ReadWorld.REGIONS);
  }

  @Test
  void aPartitionValueThatNoKeyCanHoldSelectsNothing() {
    var test = new ReadWorld(1);
    var site = new Matcher(Matcher.Type.REGEX, "site", "s7|" + "é".repeat(10_000));
    ReadWorld.Outcome listed =
        test.read(new ReadTask.ListSeries(List.of(ReadTask.Filter.of(Selection.of(site)))));
    test.await(listed);
    assertThat(listed.chunks.stream().flatMap(chunk -> Chunks.readLabels(chunk).stream()))
        .hasSize(3);
  }

  @Test
  void aTaskOverTheLimitIsRefusedBeforeItIsSent() {
    var test = new ReadWorld(1);
    assertThatThrownBy(() -> test.read(taskOf(8 << 20))).hasMessageContaining("limit of 8 MiB");
  }

  @Test
  void aLargeTaskIsSentOnceToANodeThatIsSlowToAnswer() {
    var test = new ReadWorld(1);
    SimHost node = test.world.addHost(Role.STORAGE, "scripted");
    var channel = new AtomicReference<Network.Channel<ReadMessage>>();
    List<Integer> taskSizes = new ArrayList<>();
    Network.Receiver<ReadMessage> script =
        (from, message) -> {
          if (message instanceof ReadMessage.Open open) {
            taskSizes.add(open.task().length());
            var working = new ReadMessage.Working(open.scan(), false, 0, false, 0, 0, false, false);
            test.world.after(
                Duration.ofSeconds(5), () -> node.post(() -> channel.get().send(from, working)));
          }
        };
    channel.set(node.start(context -> context.network().open(ReadMessage.PROTOCOL, script)));
    test.move(test.regionOf(Labels.of("site", "s7")), node, Duration.ZERO);
    test.world.runFor(Duration.ofMillis(1));
    ReadWorld.Outcome outcome = test.read(taskOf(2 << 20));
    test.world.runFor(Duration.ofSeconds(30));
    assertThat(outcome.over()).isFalse();
    assertThat(taskSizes).filteredOn(size -> size > 0).hasSize(1);
  }

  @Test
  void aLargeTaskThatIsLostIsSentAgain() {
    for (long seed = 0; seed < 50; seed++) {
      var test = new ReadWorld(seed);
      test.world.network().setFaults(new SimNetwork.Faults(0.2, 0.1, 0.2, 400));
      ReadWorld.Outcome listed = test.read(taskOf(2000));
      test.await(listed);
      assertThat(listed.failure).as("seed %d", seed).isNull();
      assertThat(listed.chunks.stream().flatMap(chunk -> Chunks.readLabels(chunk).stream()))
          .hasSize(3);
    }
  }

  @Test
  void largeTasksLeaveRoomOnANodeForSmallOnes() {
    var test = new ReadWorld(1);
    for (int i = 0; i < 5; i++) {
      var filters = List.of(taskOf(7 << 20).filters().getFirst(), EXPORT_ALL.filters().getLast());
      test.read(new ReadTask.StreamPoints(filters, false)).keepUp = false;
    }
    test.world.runFor(Duration.ofSeconds(1));
    ReadWorld.Outcome small = test.read(taskOf(1));
    test.world.runFor(Duration.ofSeconds(2));
    assertThat(small.complete).isTrue();
  }

  /** Lists the three series of one site, with a request of just over this size. */
  private static ReadTask taskOf(int bytes) {
    var padding = new Matcher(Matcher.Type.NOT_EQUAL, "id", "x".repeat(bytes));
    return new ReadTask.ListSeries(
        List.of(ReadTask.Filter.of(Selection.of(Matcher.equal("site", "s7"), padding))));
  }

  @Test
  void anUnreadableRegionFailsTheWholeRead() {
    var test = new ReadWorld(1);
    test.unreadable.add(5);
    ReadWorld.Outcome outcome =
        test.read(new ReadTask.ListLabels(EXPORT_ALL.filters(), Optional.of("id"), 0));
    test.await(outcome);
    assertThat(outcome.failure).hasMessageContaining("a file is corrupt");
    assertThat(test.openSnapshots()).isZero();
  }

  @Test
  void aReadWaitsLongerForAReplayButNotForEver() {
    for (int seconds : List.of(22, 34)) {
      var test = new ReadWorld(1);
      test.replaying.add(5);
      test.world.after(Duration.ofSeconds(seconds), test.replaying::clear);
      ReadWorld.Outcome outcome =
          test.read(new ReadTask.ListLabels(EXPORT_ALL.filters(), Optional.of("id"), 0));
      test.await(outcome);
      if (seconds == 22) {
        assertThat(outcome.complete).isTrue();
      } else {
        assertThat(outcome.failure).hasMessageContaining("still replaying");
      }
    }
  }

  @Test
  void anExportAsksAgainForARegionWhoseFollowerListsADeletedFile() {
    for (int region = 0; region < ReadWorld.REGIONS; region++) {
      var test = new ReadWorld(region);
      test.outdated.add(region);
      ReadWorld.Outcome export = test.read(EXPORT_ALL);
      test.await(export);
      assertExported(test, export);
      test.world.runFor(Duration.ofSeconds(1));
      assertThat(test.openSnapshots()).isZero();
    }
  }

  @Test
  void aSlowClientPausesTheExportAndLosesNothing() {
    var test = new ReadWorld(1);
    ReadWorld.Outcome export = test.read(EXPORT_ALL);
    export.keepUp = false;
    test.world.runFor(Duration.ofMinutes(10));
    assertThat(export.over()).isFalse();
    List<Slice> early = List.copyOf(export.chunks);
    export.keepUp = true;
    test.gateway().post(() -> early.forEach(export.read::consumed));
    test.await(export);
    assertThat(export.chunks.size()).isGreaterThan(early.size());
    assertExported(test, export);
  }

  @Test
  void aNodeThatStopsFinishesTheRegionsThatItHasBegunAndNoOthers() {
    for (long seed = 0; seed < 40; seed++) {
      var test = new ReadWorld(seed);
      SimHost stopping = test.nodes.getFirst();
      IntStream.range(0, ReadWorld.REGIONS).forEach(id -> test.move(id, stopping, Duration.ZERO));
      test.world.runFor(Duration.ofMillis(1));
      ReadWorld.Outcome export = test.read(EXPORT_ALL);
      export.keepUp = false;
      test.world.runFor(Duration.ofMillis(seed * seed));
      SimHost next = test.nodes.getLast();
      IntStream.range(0, ReadWorld.REGIONS).forEach(id -> test.move(id, next, Duration.ZERO));
      test.stop(stopping);
      test.world.runFor(Duration.ofSeconds(20));
      assertThat(test.openSnapshots(stopping)).as("seed %d", seed).isLessThanOrEqualTo(3);
      List<Slice> early = List.copyOf(export.chunks);
      export.keepUp = true;
      test.gateway().post(() -> early.forEach(export.read::consumed));
      test.await(export);
      assertThat(export.failure).as("seed %d", seed).isNull();
      assertExported(test, export);
      test.world.runFor(Duration.ofSeconds(1));
      assertThat(stopping.running()).as("seed %d", seed).isFalse();
    }
  }

  @Test
  void manyExportsShareOneAllowanceOfPagesAndItComesBack() {
    var test = new ReadWorld(1);
    long alone = bytesAheadOfSlowClients(test, 1);
    assertThat(bytesAheadOfSlowClients(test, 16)).isLessThan(5 * alone);
    assertThat(bytesAheadOfSlowClients(test, 1)).isGreaterThan(alone * 3 / 4);
  }

  /** What waits in the gateway while no client reads. The exports then finish. */
  private static long bytesAheadOfSlowClients(ReadWorld test, int count) {
    var exports = IntStream.range(0, count).mapToObj(_ -> test.read(EXPORT_ALL)).toList();
    exports.forEach(export -> export.keepUp = false);
    test.world.runFor(Duration.ofSeconds(5));
    long bytes =
        exports.stream().flatMap(each -> each.chunks.stream()).mapToLong(Slice::length).sum();
    for (ReadWorld.Outcome export : exports) {
      List<Slice> early = List.copyOf(export.chunks);
      export.keepUp = true;
      test.gateway().post(() -> early.forEach(export.read::consumed));
    }
    for (ReadWorld.Outcome export : exports) {
      test.await(export);
      assertExported(test, export);
    }
    return bytes;
  }

  @Test
  void aRegionsWaitForASlowClientDoesNotUseUpThePatienceForIt() {
    var test = new ReadWorld(1);
    SimHost node = test.nodes.getFirst();
    node.kill();
    ReadWorld.Outcome export = test.read(EXPORT_ALL);
    export.keepUp = false;
    test.world.runFor(Duration.ofSeconds(1));
    test.start(node);
    test.world.runFor(Duration.ofMinutes(1));

    node.kill();
    test.world.after(Duration.ofSeconds(5), () -> test.start(node));
    List<Slice> early = List.copyOf(export.chunks);
    export.keepUp = true;
    test.gateway().post(() -> early.forEach(export.read::consumed));
    test.await(export);
    assertThat(export.failure).isNull();
    assertExported(test, export);
  }

  @Test
  void cancellingOrLosingTheGatewayReleasesSnapshots() {
    for (boolean cancel : List.of(true, false)) {
      var test = new ReadWorld(1);
      ReadWorld.Outcome export = test.read(EXPORT_ALL);
      export.keepUp = false;
      test.world.await("snapshots", Duration.ofSeconds(1), () -> test.openSnapshots() > 0);
      if (cancel) {
        test.gateway().post(export.read::cancel);
      } else {
        test.gateway().losePower();
      }
      test.world.runFor(Duration.ofMillis(cancel ? 50 : 12_000));
      assertThat(test.openSnapshots()).isZero();
    }
  }

  private static long messagesFor(ReadWorld test, String text) {
    long before = test.world.network().messagesSent();
    Query query =
        Query.plan(text, QueryTimes.instant(50_000), 300_000, new QueryMemory(1 << 20).newBudget());
    test.await(test.read(ReadTask.Evaluate.of(query.fragments())));
    return test.world.network().messagesSent() - before;
  }

  private static void injectFault(ReadWorld test) {
    SimWorld world = test.world;
    SimHost node = world.pick(test.nodes);
    if (!node.running() || node.paused()) {
      return;
    }
    switch (world.random().nextInt(20)) {
      case 0 -> {
        node.kill();
        world.after(Duration.ofMillis(world.random().nextInt(2000)), () -> test.start(node));
      }
      case 1 -> {
        node.pause();
        world.after(Duration.ofMillis(world.random().nextInt(5000)), node::resume);
      }
      default ->
          test.move(
              world.random().nextInt(ReadWorld.REGIONS),
              node,
              Duration.ofMillis(world.random().nextInt(500)));
    }
  }

  private static void assertExported(ReadWorld test, ReadWorld.Outcome export) {
    List<String> actual = new ArrayList<>();
    export.chunks.forEach(
        new WholeSeries((labels, points) -> actual.add(describe(labels, points)))::read);
    Collections.sort(actual);
    assertThat(actual)
        .isEqualTo(
            test.series.entrySet().stream()
                .map(entry -> describe(entry.getKey(), entry.getValue()))
                .sorted()
                .toList());
  }

  private static String describe(Labels labels, Points points) {
    var text = new StringBuilder(labels.toString());
    for (int i = 0; i < points.size(); i++) {
      text.append(' ')
          .append(points.timestamps()[i])
          .append(':')
          .append(points.kinds()[i])
          .append(':');
      text.append(
          points.kinds()[i] == Points.STRING
              ? points.string(i)
              : Long.toString(points.values()[i]));
    }
    return text.toString();
  }
}
