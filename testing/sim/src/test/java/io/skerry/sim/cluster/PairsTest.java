package io.skerry.sim.cluster;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import io.skerry.base.format.Feature;
import io.skerry.base.format.Levels;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.WriteResult;
import io.skerry.log.store.LogSettings;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.RoutedRows;
import io.skerry.series.LabelSink;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each scrape that either replica had acknowledged shows once, through crashes and a split. */
final class PairsTest {
  private static final Duration PATIENCE = ofSeconds(60);
  private static final int DEVICES = 16;
  private static final int SCRAPES = 60;

  private final Set<Integer> acknowledged = new TreeSet<>();
  private long skewSeconds = 3;
  private SimCluster cluster;
  private SimWorld world;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void whileReplicasAndNodesComeAndGo(long seed) {
    start(seed);
    Random random = new Random(seed);
    int[] silentUntil = new int[2];
    for (int scrape = 0; scrape < SCRAPES; scrape++) {
      for (int replica = 0; replica < 2; replica++) {
        if (scrape > 3 && random.nextInt(8) == 0) {
          silentUntil[replica] = scrape + 1 + random.nextInt(4);
        }
        if (scrape >= silentUntil[replica]) {
          send(replica, scrape);
        }
      }
      if (scrape % 6 == 5) {
        world.runFor(Duration.ofMillis(random.nextInt(20)));
        SimHost victim = world.hosts().get(random.nextInt(world.hosts().size()));
        victim.kill();
        world.runFor(ofSeconds(random.nextInt(5)));
        cluster.start(victim);
        cluster.awaitReady(PATIENCE);
      } else if (scrape == 20) {
        call(new AdminRequest.FlushAll());
      } else if (scrape == 32) {
        call(new AdminRequest.Split(0));
      }
      world.runFor(ofSeconds(1));
    }
    world.runFor(PATIENCE);
    assertThat(acknowledged).hasSizeGreaterThan(SCRAPES / 2);
    assertThat(read().values())
        .hasSize(DEVICES)
        .allSatisfy(
            scrapes ->
                assertThat(scrapes).containsAll(acknowledged).doesNotHaveDuplicates().isSorted());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aDeletedScrapeIsGoneFromBothReplicasThoughTheStoreFailsOrALeaderDies(long seed) {
    start(seed);
    call(
        new AdminRequest.Configure(
            ReplicaMarks.LABEL.name(), ReplicaMarks.LABEL.codec().encode("replica")));
    for (int scrape = 0; scrape < 10; scrape++) {
      send(0, scrape);
      send(1, scrape);
      world.runFor(ofSeconds(1));
    }
    call(new AdminRequest.Split(0));
    long nanos = ofSeconds(15 * 4).toNanos();
    Selector all = Selector.of(List.of(Matcher.metric("kwh")));
    world.store().failPuts(key -> ObjectKeys.epochOf(key).isPresent() && world.chance(0.3));
    if (seed % 2 == 0) {
      SimHost leader = world.hosts(Role.STORAGE).getFirst();
      world.after(Duration.ofMillis(world.random().nextInt(300)), leader::kill);
      world.after(ofSeconds(3), () -> cluster.start(leader));
    }
    // The second takes four more scrapes from the first replica alone, which the other then fills.
    Selector ofTheFirst =
        Selector.of(List.of(new Matcher(Matcher.Type.NOT_EQUAL, "replica", "r1").asOnReplica()));
    for (Deletion deletion :
        List.of(
            new Deletion(List.of(all), nanos, nanos),
            new Deletion(List.of(ofTheFirst), ofSeconds(15 * 6).toNanos(), Long.MAX_VALUE))) {
      new Operator(cluster)
          .await(
              new AdminRequest.Delete(deletion, Deletes.Reach.EVERYWHERE),
              PATIENCE,
              reply -> !(reply instanceof AdminReply.Failed));
    }
    world.store().failPuts(_ -> false);
    world.runFor(ofSeconds(20));
    List<Integer> left = List.of(0, 1, 2, 3, 5, 6, 7, 8, 9);
    assertThat(read().values()).hasSize(DEVICES).containsOnly(left);
    call(new AdminRequest.Purge());
    assertThat(read().values()).hasSize(DEVICES).containsOnly(left);
    assertThat(read(ofTheFirst.compile()).values())
        .hasSize(DEVICES)
        .containsOnly(left.subList(0, 5));
  }

  /** Writes of all three copies at the same few times, with flushes, merges and deletes between. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aDeleteByReplicaUncoversNothingThatWasOverwritten(long seed) {
    startUnfinalized(seed);
    call(new AdminRequest.Split(0));
    Random random = new Random(seed);
    List<String> replicas = List.of("", "a", "b");
    Map<String, Map<Integer, Integer>> expected = new HashMap<>();
    replicas.forEach(replica -> expected.put(replica, new TreeMap<>()));
    // By time, the replicas whose samples a point with no mark has overwritten.
    Map<Integer, Set<String>> corrected = new HashMap<>();
    IntStream.range(0, 6).forEach(at -> corrected.put(at, new TreeSet<>()));
    for (int value = 0; value < 150; value++) {
      String replica = replicas.get(random.nextInt(3));
      int scrape = random.nextInt(4);
      switch (random.nextInt(10)) {
        case 0, 1, 2 -> call(new AdminRequest.FlushAll());
        case 3 -> {
          int last = scrape + random.nextInt(3);
          deleteNoOtherCopy(replica, scrape, last);
          for (int at : IntStream.rangeClosed(scrape, last).toArray()) {
            corrected.get(at).remove(replica);
            if (replica.isEmpty()) {
              corrected.get(at).clear();
            }
            if (corrected.get(at).isEmpty() && expected.get("").containsKey(at)) {
              expected.get("a").remove(at);
              expected.get("b").remove(at);
            } else if (replicas.stream()
                .allMatch(each -> each.equals(replica) || !expected.get(each).containsKey(at))) {
              corrected.get(at).clear();
            }
          }
          expected.get(replica).keySet().removeIf(each -> scrape <= each && each <= last);
        }
        default -> {
          write(replica, scrape, value, DEVICES);
          Set<String> beneath = corrected.get(scrape);
          if (replica.isEmpty()) {
            Stream.of("a", "b")
                .filter(each -> expected.get(each).remove(scrape) != null)
                .forEach(beneath::add);
          } else if (beneath.remove(replica) || beneath.isEmpty()) {
            expected.get("").remove(scrape);
          }
          expected.get(replica).put(scrape, value);
        }
      }
      for (String name : replicas) {
        Map<Integer, Integer> points = new TreeMap<>(expected.get(name));
        points.keySet().removeIf(at -> !name.isEmpty() && expected.get("").containsKey(at));
        assertThat(read(copy(name).compile()).values())
            .as("replica '%s'", name)
            .containsExactlyElementsOf(
                Collections.nCopies(points.isEmpty() ? 0 : DEVICES, List.copyOf(points.values())));
      }
    }

    expected.forEach((name, points) -> points.keySet().forEach(at -> deleteCopy(name, at, at)));
    assertThat(labels()).isEmpty();
    call(new AdminRequest.Purge());
    assertThat(labels()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a", "b"})
  void aDeleteOfOneCopyChangesNoOtherThoughAReplicaCameLateToACorrection(String deleted) {
    startUnfinalized(1);
    List<String> writers = List.of("a", "", "b");
    writers.forEach(writer -> write(writer, 0, writers.indexOf(writer), DEVICES));
    writers.forEach(writer -> write(writer, 1 + writers.indexOf(writer), 7, DEVICES));
    deleteNoOtherCopy(deleted, 0, 3);
  }

  private void deleteNoOtherCopy(String deleted, int first, int last) {
    List<String> others = Stream.of("", "a", "b").filter(each -> !each.equals(deleted)).toList();
    var before = others.stream().map(other -> read(copy(other).compile())).toList();
    deleteCopy(deleted, first, last);
    assertThat(others.stream().map(other -> read(copy(other).compile())).toList())
        .isEqualTo(before);
  }

  @Test
  void aDeleteByReplicaTakesSeveralRoundsIfWhatLiesBeneathOutgrowsItsHeap() {
    startUnfinalized(1);
    call(new AdminRequest.Split(0));
    for (String replica : List.of("", "b")) {
      write(replica, 0, 1, 12_000);
      call(new AdminRequest.FlushAll());
    }
    assertThat(read()).hasSize(12_000);
    deleteCopy("b", 0, 0);
    assertThat(labels()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a"})
  void whatWasReplacedBeforeTheFinalizeKeepsNoLabelOnceItsWinnerIsPurged(String winner) {
    startUnfinalized(1);
    call(AdminRequest.Configure.of(ReplicaMarks.LABEL, "replica"));
    call(new AdminRequest.Split(0));
    for (String replica : List.of(winner.isEmpty() ? "a" : "", winner)) {
      write(replica, 0, 1, DEVICES);
      call(new AdminRequest.FlushAll());
    }
    world.hosts().forEach(SimHost::finalizeUpgrade);
    world.runFor(PATIENCE);
    deleteCopy(winner, 0, 0);
    assertThat(read()).isEmpty();
    call(new AdminRequest.Purge());
    assertThat(labels()).isEmpty();
  }

  @Test
  void whatACorrectionReplacedBeforeTheFinalizeHidesNothingOnceThatIsDeleted() {
    startUnfinalized(1);
    call(AdminRequest.Configure.of(ReplicaMarks.LABEL, "replica"));
    call(new AdminRequest.Split(0));
    IntStream.range(0, 4).forEach(scrape -> write("a", 10 * scrape, 1, 1));
    IntStream.range(0, 4).forEach(scrape -> write("b", 10 * scrape + 1, 3, 1));
    write("", 10, 2, 1);
    world.hosts().forEach(SimHost::finalizeUpgrade);
    world.runFor(PATIENCE);
    write("a", 20, 4, 1);
    write("", 20, 5, 1);
    assertThat(read().values()).containsExactly(List.of(1, 2, 5, 1));
    deleteCopy("", 0, 30);
    assertThat(read().values()).containsExactly(List.of(1, 3, 4, 1));
  }

  private static Selector copy(String replica) {
    return Selector.of(List.of(new Matcher(Matcher.Type.EQUAL, "replica", replica).asOnReplica()));
  }

  @Test
  void aDeleteByReplicaSearchesAFileThatWasMissingForAWhile() {
    startUnfinalized(1);
    write("", 0, 1, 1);
    call(new AdminRequest.FlushAll());
    String first =
        world.store().list("regions/").stream()
            .filter(key -> key.endsWith(".data"))
            .findFirst()
            .orElseThrow();
    write("a", 0, 2, 1);
    call(new AdminRequest.FlushAll());
    byte[] content = world.store().get(first).orElseThrow();
    world.store().delete(first);
    for (SimHost node : world.hosts(Role.STORAGE)) {
      node.kill();
      node.disk().wipe();
      cluster.start(node);
    }
    cluster.awaitReady(PATIENCE);
    world.runFor(ofSeconds(15));
    for (int scrape = 100; scrape < 112; scrape++) {
      write("a", scrape, 3, 1);
      call(new AdminRequest.FlushAll());
    }
    world.runFor(ofSeconds(10));
    world.store().put(first, Slice.of(content));
    deleteCopy("a", 0, 200);
    assertThat(read()).isEmpty();
  }

  @Test
  void aDeleteByReplicaWaitsForAMissingFile() {
    startUnfinalized(1);
    call(new AdminRequest.Split(0));
    write("", 0, 1, 1);
    Runnable putBack = flushAndLoseTheFile();
    write("a", 0, 2, 1);
    List<AdminReply> replies = ask(new Deletion(List.of(copy("a")), 0, 0));
    assertThat(replies).isEmpty();
    putBack.run();
    world.runFor(ofSeconds(10));
    assertThat(read()).isEmpty();
  }

  @Test
  void aTwinInAMissingFileGoesWithItsDelete() {
    Runnable putBack = loseTenScrapes();
    ask(scrapes(4, 4));
    putBack.run();
    world.runFor(ofSeconds(10));
    assertThat(read().values()).hasSize(DEVICES).containsOnly(List.of(0, 1, 2, 3, 5, 6, 7, 8, 9));
  }

  @Test
  void aWiderDeleteFreesOneThatWaitsForALostFile() {
    loseTenScrapes();
    assertThat(ask(scrapes(4, 4))).isEmpty();
    call(new AdminRequest.Delete(scrapes(-2000, 2000), Deletes.Reach.EVERYWHERE));
  }

  private static Deletion scrapes(int first, int last) {
    return new Deletion(
        List.of(Selector.of(List.of(Matcher.metric("kwh")))),
        ofSeconds(15L * first).toNanos(),
        ofSeconds(15L * last).toNanos());
  }

  /** The replies that a delete gets within ten seconds. */
  private List<AdminReply> ask(Deletion deletion) {
    List<AdminReply> replies = new ArrayList<>();
    new Operator(cluster)
        .call(new AdminRequest.Delete(deletion, Deletes.Reach.EVERYWHERE), replies::add);
    world.runFor(ofSeconds(10));
    return replies;
  }

  private Runnable loseTenScrapes() {
    start(1);
    call(AdminRequest.Configure.of(ReplicaMarks.LABEL, "replica"));
    call(new AdminRequest.Split(0));
    for (int scrape = 0; scrape < 10; scrape++) {
      send(0, scrape);
      send(1, scrape);
      world.runFor(ofSeconds(1));
    }
    return flushAndLoseTheFile();
  }

  /** Takes each region's from the store and the caches, and returns what puts them back. */
  private Runnable flushAndLoseTheFile() {
    call(new AdminRequest.FlushAll());
    Map<String, byte[]> lost = new TreeMap<>();
    world.store().list("regions/").stream()
        .filter(key -> key.endsWith(".data"))
        .forEach(key -> lost.put(key, world.store().get(key).orElseThrow()));
    lost.keySet().forEach(world.store()::delete);
    for (SimHost node : world.hosts(Role.STORAGE)) {
      node.kill();
      node.disk().wipe();
      cluster.start(node);
    }
    cluster.awaitReady(PATIENCE);
    world.runFor(ofSeconds(15));
    return () -> lost.forEach((key, content) -> world.store().put(key, Slice.of(content)));
  }

  private void deleteCopy(String replica, int first, int last) {
    var deletion =
        new Deletion(
            List.of(copy(replica)),
            ofSeconds(15L * first).toNanos(),
            ofSeconds(15L * last).toNanos());
    String id = "at " + world.nowNanos();
    call(new AdminRequest.Delete(deletion, Deletes.Reach.EVERYWHERE, deletion.requestKey(id)));
  }

  private void write(String replica, int scrape, int value, int devices) {
    BatchBuilder batch = new BatchBuilder();
    for (int device = 0; device < devices; device++) {
      Map<String, String> labels =
          replica.isEmpty()
              ? Map.of("d", "m" + device)
              : Map.of("d", "m" + device, "replica", replica);
      batch.point("kwh", labels, ofSeconds(15L * scrape).toNanos(), value);
    }
    List<WriteResult> results = new ArrayList<>();
    send(gateway(0), batch, results::add);
    world.await("the write", PATIENCE, () -> !results.isEmpty());
    assertThat(results).containsExactly(new WriteResult.Stored());
  }

  /** The other replica's last sample lies after the range. Later flushes bring merges. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 12})
  void aPurgeLeavesNoLabelOfAPairThatWasDeletedByItsShownTimes(int laterFlushes) {
    start(laterFlushes);
    call(
        new AdminRequest.Configure(
            ReplicaMarks.LABEL.name(), ReplicaMarks.LABEL.codec().encode("replica")));
    call(new AdminRequest.Split(0));
    for (int scrape = 0; scrape < 3; scrape++) {
      for (int replica = 0; replica < 2; replica++) {
        send(replica, scrape);
        world.runFor(ofSeconds(1));
      }
    }
    assertThat(labels()).contains("m0");
    Selector all = Selector.of(List.of(Matcher.metric("kwh")));
    call(
        new AdminRequest.Delete(
            new Deletion(List.of(all), 0, ofSeconds(30).toNanos()), Deletes.Reach.EVERYWHERE));
    for (int flush = 0; flush < laterFlushes; flush++) {
      send("other", 0, flush);
      world.runFor(ofSeconds(1));
      call(new AdminRequest.FlushAll());
    }
    call(new AdminRequest.Purge());
    world.runFor(PATIENCE);
    assertThat(labels()).noneMatch(label -> label.startsWith("m"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesGoOnWhileGatewaysAreCutFromEachOtherOrTheControllerIsIsolated(boolean controller) {
    startSplit();
    if (controller) {
      world.network().isolate(world.hosts(Role.CONTROLLER).getFirst().id());
    } else {
      world.network().cut(gateway(0).id(), gateway(1).id());
      world.network().cut(gateway(1).id(), gateway(0).id());
    }
    for (int scrape = 0; scrape < 20; scrape++) {
      // The replicas change gateways at each scrape.
      assertThatItIsStoredAtOnce(gateway(scrape % 2), 0, scrape);
      assertThatItIsStoredAtOnce(gateway(1 - scrape % 2), 1, scrape);
      world.runFor(ofSeconds(15));
    }
    assertThat(read().values()).hasSize(DEVICES).containsOnly(upTo(20));
  }

  @Test
  void aDeadGatewayCostsNoWait() {
    startSplit();
    assertThatItIsStoredAtOnce(gateway(0), 0, 0);
    gateway(0).kill();
    for (int scrape = 0; scrape < 12; scrape++) {
      assertThatItIsStoredAtOnce(gateway(1), 1, scrape);
      world.runFor(ofSeconds(1));
    }
    assertThat(read().values()).hasSize(DEVICES).containsOnly(upTo(12));
  }

  /** Before the restart one replica is behind, or both are, and then they send their backlogs. */
  @ParameterizedTest
  @ValueSource(ints = {4, 20})
  void aRestartOfEveryGatewayLosesNoScrapeAndTheBacklogsShowOnce(int scrapesOfTheSecond) {
    startSplit();
    for (int scrape = 0; scrape < scrapesOfTheSecond; scrape++) {
      if (scrape < 4) {
        assertThatItIsStoredAtOnce(gateway(0), 0, scrape);
      }
      assertThatItIsStoredAtOnce(gateway(1), 1, scrape);
    }
    restartGateways();
    assertThat(read().values()).hasSize(DEVICES).containsOnly(upTo(scrapesOfTheSecond));

    for (int scrape = 4; scrape < SCRAPES; scrape++) {
      assertThatItIsStoredAtOnce(gateway(1), 0, scrape);
      if (scrape >= scrapesOfTheSecond) {
        assertThatItIsStoredAtOnce(gateway(0), 1, scrape);
      }
    }
    assertThat(read().values()).hasSize(DEVICES).containsOnly(upTo(SCRAPES));
  }

  /** Each replica has a shard that is five minutes behind, and its backlog follows the restart. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aRestartOfEveryGatewayLosesNoScrapeOfShardsThatLagOnOppositeReplicas(int skew) {
    skewSeconds = skew;
    startSplit();
    assertThatItIsStoredAtOnce(gateway(0), "m", 0, 0);
    assertThatItIsStoredAtOnce(gateway(0), "n", 0, 0);
    for (int scrape = 1; scrape <= 20; scrape++) {
      assertThatItIsStoredAtOnce(gateway(0), "m", 0, scrape);
      assertThatItIsStoredAtOnce(gateway(1), "n", 1, scrape);
    }
    restartGateways();
    assertThat(read().values()).hasSize(2 * DEVICES).containsOnly(upTo(21));

    for (int scrape = 1; scrape <= 20; scrape++) {
      assertThatItIsStoredAtOnce(gateway(0), "m", 1, scrape);
      assertThatItIsStoredAtOnce(gateway(0), "o", 1, scrape - 1);
      assertThatItIsStoredAtOnce(gateway(1), "n", 0, scrape);
    }
    assertThatItIsStoredAtOnce(gateway(0), "o", 1, 20);
    assertThat(read().values()).hasSize(3 * DEVICES).containsOnly(upTo(21));
  }

  private void restartGateways() {
    world.hosts(Role.GATEWAY).forEach(SimHost::kill);
    world.hosts(Role.GATEWAY).forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    world.runFor(ofSeconds(5));
  }

  private void assertThatItIsStoredAtOnce(SimHost gateway, int replica, int scrape) {
    assertThatItIsStoredAtOnce(gateway, "m", replica, scrape);
  }

  private void assertThatItIsStoredAtOnce(SimHost gateway, String fleet, int replica, int scrape) {
    List<WriteResult> results = new ArrayList<>();
    send(gateway, fleet, replica, scrape, results::add);
    world.runFor(Duration.ofMillis(50));
    assertThat(results).as("scrape %d", scrape).containsExactly(new WriteResult.Stored());
  }

  private static List<Integer> upTo(int end) {
    return IntStream.range(0, end).boxed().toList();
  }

  private SimHost gateway(int number) {
    return world.hosts(Role.GATEWAY).get(number);
  }

  private void startSplit() {
    start(1);
    call(new AdminRequest.Split(0));
    world.runFor(ofSeconds(15));
  }

  private void start(long seed) {
    start(seed, Levels.OF_THIS_RELEASE.newest());
  }

  /** The last write then wins between a replica and a point with no mark. */
  private void startUnfinalized(long seed) {
    start(seed, Feature.FIXED_RANK.level() - 1);
  }

  private void start(long seed, int formatLevel) {
    cluster =
        new SimCluster(seed, new Shape(3, 2, 2, 1, 2, 1, 0, 4 << 20, 0), LogSettings.defaults());
    world = cluster.world();
    world.hosts().forEach(host -> host.setFormatLevel(formatLevel));
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
  }

  private void send(int replica, int scrape) {
    send("m", replica, scrape);
  }

  private void send(String fleet, int replica, int scrape) {
    send(
        gateway(replica),
        fleet,
        replica,
        scrape,
        result -> {
          if (result instanceof WriteResult.Stored) {
            acknowledged.add(scrape);
          }
        });
  }

  private void send(
      SimHost host, String fleet, int replica, int scrape, Consumer<WriteResult> onResult) {
    BatchBuilder batch = new BatchBuilder();
    long nanos = ofSeconds(15L * scrape + skewSeconds * replica).toNanos();
    for (int device = 0; device < DEVICES; device++) {
      batch.point("kwh", Map.of("d", fleet + device, "replica", "r" + replica), nanos, scrape);
    }
    send(host, batch, onResult);
  }

  private void send(SimHost host, BatchBuilder batch, Consumer<WriteResult> onResult) {
    GatewayNode gateway = (GatewayNode) cluster.node(host);
    RoutedRows rows = RoutedRows.of(batch.build(), gateway.partitioner(), "replica");
    host.post(() -> gateway.write(rows, onResult::accept));
  }

  private void call(AdminRequest request) {
    List<AdminReply> replies = new ArrayList<>();
    new Operator(cluster).call(request, replies::add);
    world.await("an answer to " + request, PATIENCE, () -> !replies.isEmpty());
    assertThat(replies.getFirst()).isNotInstanceOf(AdminReply.Failed.class);
  }

  /** The scrapes of each series. */
  private Map<String, List<Integer>> read() {
    return read(Selection.of());
  }

  private Map<String, List<Integer>> read(Selection selection) {
    Map<String, List<Integer>> found = new HashMap<>();
    forEachRegion(
        snapshot -> {
          try (SeriesCursor cursor = snapshot.open(selection, ScanGuard.NONE)) {
            while (cursor.next()) {
              List<Integer> scrapes =
                  IntStream.range(0, cursor.points().size())
                      .mapToObj(at -> (int) cursor.points().number(at))
                      .toList();
              assertThat(found.put(cursor.key().toString(), scrapes)).isNull();
            }
          }
        });
    return found;
  }

  /** The devices that the files' indexes list. */
  private Set<String> labels() {
    Set<String> found = new TreeSet<>();
    forEachRegion(
        snapshot ->
            snapshot.labelValues("d", Selection.of(), ScanGuard.NONE, LabelSink.of(found::add)));
    return found;
  }

  /** At the leaders of the unsplit region and the two new ones. */
  private void forEachRegion(Consumer<SeriesSnapshot> action) {
    int child = world.cluster().firstAddedRegion();
    Leaders.forEachRegion(
        cluster, new int[] {1, child, child + 1}, (_, snapshot) -> action.accept(snapshot));
  }
}
