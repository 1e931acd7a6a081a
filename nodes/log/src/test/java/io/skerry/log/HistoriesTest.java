package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.log.raft.PeerMessage;
import io.skerry.log.rollback.RollbackGuard;
import io.skerry.log.state.ProgressNote;
import io.skerry.logclient.Baseline;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that hold other entries at the same places, after a forced recovery or a rollback. */
class HistoriesTest {
  private static final List<String> FOUNDERS = List.of("l1", "l2", "l3");
  private static final SimDisk.Image EMPTY = new SimDisk.Image(Map.of());

  private final LogCluster cluster = LogCluster.small(1);
  private final SimWorld world = cluster.world;
  private int clients = 1;
  private Client client = new Client(cluster, new History(world), "s1");
  private long baselineEpoch;

  /** An entry's size tells which history it is of. */
  private void write(int region, int count, int padding) {
    Client.Lease lease = client.claim(region);
    lease.flushesWhenAsked = false;
    client.write(lease, count, padding);
  }

  /** Stops everything. The next client has seen nothing. */
  private Map<String, SimDisk.Image> stop() {
    world.runFor(Duration.ofSeconds(1));
    client.host.losePower();
    Map<String, SimDisk.Image> disks = new TreeMap<>();
    for (String id : cluster.ids()) {
      cluster.host(id).losePower();
      disks.put(id, cluster.host(id).disk().image());
    }
    world.runFor(Duration.ofSeconds(1));
    client = new Client(cluster, new History(world), "s" + ++clients);
    return disks;
  }

  private void startOn(String id, SimDisk.Image disk) {
    cluster.host(id).losePower();
    cluster.host(id).disk().restore(disk);
    cluster.start(id);
  }

  private void startOn(SimDisk.Image... disks) {
    for (int i = 0; i < disks.length; i++) {
      startOn(FOUNDERS.get(i), disks[i]);
    }
  }

  private void force(List<String> survivors) throws IOException {
    baselineEpoch += 100;
    ForcedRecovery.force(world.store(), 0, survivors, () -> new Baseline(baselineEpoch, List.of()));
  }

  private void assertEachNodeServes(int region, int count, int padding) {
    cluster.reconfigure(0, FOUNDERS);
    for (String id : FOUNDERS) {
      cluster.awaitReady();
      cluster.await(
          id + " to lead",
          () -> {
            FOUNDERS.forEach(any -> cluster.transferLeader(any, 0, id));
            return cluster.leader(0).equals(id);
          });
      assertThat(page(region, 1))
          .isNotEmpty()
          .allMatch(entry -> entry.length() / 100 == padding / 100);
      assertThat(client.readAll(region, 4096)).isEqualTo(count);
    }
  }

  private List<Slice> page(int region, long from) {
    return client.call(
        "a page",
        done -> client.log.read(region, from, 1 << 20, page -> done.accept(page.entries())));
  }

  /** Whether the files that were set aside hold the first entry of region 0. */
  private boolean keepsAside(String id, int padding) {
    return filesWithFirstEntry(id, padding).stream().anyMatch(name -> name.startsWith("aside-"));
  }

  private List<String> filesWithFirstEntry(String id, int padding) {
    Slice first = History.entry(0, 1, 1, padding);
    String wanted = latin(first.array(), first.length());
    return cluster.host(id).disk().image().files().entrySet().stream()
        .filter(file -> latin(file.getValue(), file.getValue().length).contains(wanted))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static String latin(byte[] bytes, int length) {
    return new String(bytes, 0, length, StandardCharsets.ISO_8859_1);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 40})
  void aDiskFromBeforeAForcedRecoveryIsSetAside(int newEntries) throws IOException {
    write(0, 10, 100);
    var old = stop();
    force(FOUNDERS);
    startOn(EMPTY, EMPTY, EMPTY);
    write(0, newEntries, 200);

    startOn("l1", old.get("l1"));
    assertEachNodeServes(0, newEntries, 200);
    assertThat(keepsAside("l1", 100)).isTrue();
  }

  @Test
  void soIsOneThatPartedBeforeTheTermsThatALogRemembers() {
    var start = stop();
    startOn(start.get("l1"), start.get("l2"), start.get("l3"));
    write(0, 5, 100);
    var other = stop();
    world.store().delete(ProgressNote.key(0));
    startOn(start.get("l1"), start.get("l2"), start.get("l3"));
    for (int election = 0; election < 80; election++) {
      String next = FOUNDERS.get(election % 3);
      cluster.await(
          next + " to lead",
          () -> {
            FOUNDERS.forEach(any -> cluster.transferLeader(any, 0, next));
            return cluster.leader(0).equals(next);
          });
      cluster.awaitReady();
    }
    write(0, 8, 200);

    startOn("l1", other.get("l1"));

    assertEachNodeServes(0, 8, 200);
    assertThat(keepsAside("l1", 100)).isTrue();
  }

  /** Below format level 3, 0.6.0 gave a copy a temporary name, and an empty file named that. */
  @Test
  void aCopyUnderATemporaryNameOutlastsAStart() throws IOException {
    Map<String, byte[]> files = new TreeMap<>(stop().get("l1").files());
    files.put("aside-0-1-9.journal-1.in.journal-0-1.tmp", new byte[0]);
    files.put("journal-0-1.tmp", new byte[] {7});
    startOn("l1", new SimDisk.Image(files));
    world.runFor(Duration.ofSeconds(1));
    Map<String, byte[]> after = cluster.host("l1").disk().image().files();
    assertThat(after.get("aside-0-1-9.journal-1")).containsExactly(7);
    assertThat(after.keySet()).noneMatch(name -> name.endsWith("journal-0-1.tmp"));
  }

  @Test
  void aSecondForcedRecoveryDoesNotBringBackWhatTheFirstGaveUp() throws IOException {
    write(0, 10, 100);
    var old = stop();
    force(FOUNDERS);
    startOn(EMPTY, EMPTY, EMPTY);
    write(0, 3, 200);
    var latest = stop();

    force(FOUNDERS);
    force(FOUNDERS);
    startOn(old.get("l1"), latest.get("l2"), EMPTY);
    assertEachNodeServes(0, 3, 200);
  }

  @Test
  void aForcedRecoveryThatIsRepeatedKeepsWhatTheSurvivorsHold() throws IOException {
    write(0, 10, 100);
    var old = stop();
    force(FOUNDERS);
    force(FOUNDERS);
    startOn(EMPTY, old.get("l2"), EMPTY);
    assertEachNodeServes(0, 10, 100);
  }

  @Test
  void aNodeThatWasLeftOutKeepsItsCopyAside() throws IOException {
    write(0, 10, 100);
    var old = stop();
    force(List.of("l1", "l2"));
    startOn(EMPTY, EMPTY, old.get("l3"));
    write(0, 3, 200);
    assertEachNodeServes(0, 3, 200);
    assertThat(keepsAside("l3", 100)).isTrue();
  }

  @Test
  void aLoneSurvivorAcknowledgesNothingUntilItHasTakenInASecondNode() throws IOException {
    write(0, 10, 100);
    stop();
    force(List.of("l3"));
    cluster.start("l3");
    List<Boolean> answers = new ArrayList<>();
    client.run(() -> client.tryClaim(1, answers::add));
    world.runFor(Duration.ofSeconds(20));
    assertThat(answers).isEmpty();
    assertThat(cluster.leaderStatus(0).waiting()).contains("needs a second log node");

    cluster.add("l4");
    write(0, 5, 100);
    startOn("l3", EMPTY);
    cluster.awaitReady();
    assertThat(client.readAll(0, 4096)).isEqualTo(15);
  }

  @Test
  void whatASurvivorFetchedAheadOfItsLogIsNotTakenForLaterWrites() throws IOException {
    String survivor = cluster.followers(0).getFirst();
    Set<Integer> refused = new HashSet<>(Set.of(0, 1));
    world.network().addFilter((_, _, message) -> !isFetchOf(refused, message));
    // The first snapshot leaves gaps, so the entries of the second are fetched before it is taken.
    for (int round = 0; round < 2; round++) {
      world.network().isolate(survivor);
      write(1, 10, 1000);
      write(0, 11, 900);
      world.network().heal();
      world.runFor(Duration.ofSeconds(3));
    }
    refused.remove(0);
    world.runFor(Duration.ofSeconds(3));
    FOUNDERS.forEach(id -> cluster.host(id).losePower());
    world.store().delete(ProgressNote.key(0));
    stop();

    force(List.of(survivor));
    cluster.start(survivor);
    cluster.add("l4");
    write(0, 3, 200);
    assertThat(cluster.leader(0)).isEqualTo(survivor);
    assertThat(page(0, 12)).hasSize(3).allMatch(entry -> entry.length() < 300);

    // Now the survivor's files are read anew, and are the only source.
    cluster.restart(survivor);
    startOn("l4", EMPTY);
    world.runFor(Duration.ofSeconds(5));
    assertThat(page(0, 12)).hasSize(3).allMatch(entry -> entry.length() < 300);
  }

  private static boolean isFetchOf(Set<Integer> regions, Object message) {
    return message instanceof PeerMessage.Envelope envelope
        && envelope.body() instanceof PeerMessage.FetchRegionResponse fetched
        && regions.contains(fetched.region());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aStartOnOldDisksLeavesNothingThatOutranksTheLatest(int putBack) {
    write(0, 3, 100);
    var old = stop();
    startOn(old.get("l1"), old.get("l2"), old.get("l3"));
    write(0, 7, 100);
    world.runFor(Duration.ofSeconds(11));
    var latest = stop();

    startOn(old.get("l1"), old.get("l2"), old.get("l3"));
    world.runFor(Duration.ofSeconds(5));
    // A second election, so that their term is above that of the latest disks.
    FOUNDERS.forEach(cluster::restart);
    world.runFor(Duration.ofSeconds(5));
    assertThat(cluster.leaderStatus(0).waiting()).startsWith(RollbackGuard.BEHIND);
    var held = stop();
    startOn(held.get("l1"), (putBack == 2 ? latest : held).get("l2"), latest.get("l3"));
    assertEachNodeServes(0, 10, 100);
    assertThat(FOUNDERS).noneMatch(id -> keepsAside(id, 100));
  }

  private record Branches(Map<String, SimDisk.Image> first, Map<String, SimDisk.Image> second) {}

  /** Every disk goes back with no witness left, so that the topic goes on twice from one log. */
  private Branches branch(Runnable first, Runnable second) {
    var old = stop();
    List<Map<String, SimDisk.Image>> ends = new ArrayList<>();
    for (Runnable writes : List.of(first, second)) {
      startOn(old.get("l1"), old.get("l2"), old.get("l3"));
      writes.run();
      ends.add(stop());
      world.store().delete(ProgressNote.key(0));
    }
    return new Branches(ends.getFirst(), ends.getLast());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theDiskOfAShorterHistoryGivesWay(boolean othersRunning) {
    Branches disks = branch(() -> write(0, 10, 100), () -> write(0, 4, 200));
    startOn(EMPTY, disks.first.get("l2"), disks.first.get("l3"));
    if (othersRunning) {
      cluster.awaitReady();
    }
    startOn("l1", disks.second.get("l1"));
    assertEachNodeServes(0, 10, 100);
    assertThat(keepsAside("l1", 200)).isTrue();
  }

  /**
   * Each history has gone on only by an election and a claim, so either may have the later term.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofHistoriesWithTheSameWritesThatOfTwoDisksGoesOn(boolean twoOfTheFirst) {
    write(0, 10, 100);
    Runnable idle = () -> write(0, 0, 100);
    Branches disks = branch(idle, idle);
    var two = twoOfTheFirst ? disks.first : disks.second;
    var one = twoOfTheFirst ? disks.second : disks.first;
    startOn(one.get("l1"), two.get("l2"), two.get("l3"));
    assertEachNodeServes(0, 10, 100);
    assertThat(List.of("l2", "l3")).noneMatch(id -> keepsAside(id, 100));
  }

  @Test
  void aLearnerOnTheDiskOfAnotherHistoryGivesWay() {
    Branches disks = branch(() -> write(0, 4, 100), () -> write(0, 10, 200));
    startOn(EMPTY, disks.first.get("l2"), disks.first.get("l3"));
    cluster.awaitReady();
    cluster.host("l1").losePower();
    cluster.await("l1's demotion", () -> !cluster.storedAsVoter("l1"));
    startOn("l1", disks.second.get("l1"));
    assertEachNodeServes(0, 4, 100);
    assertThat(keepsAside("l1", 200)).isTrue();
  }

  @Test
  void historiesThatEachHaveWritesOfTheirOwnWaitForAnOperator() throws IOException {
    Branches disks = branch(() -> write(1, 10, 100), () -> write(0, 4, 200));
    startOn(disks.second.get("l1"), disks.first.get("l2"), disks.first.get("l3"));
    world.runFor(Duration.ofSeconds(20));
    assertThat(cluster.leader(0)).isEmpty();
    assertThat(cluster.status("l2", 0).orElseThrow().waiting())
        .contains("another history is on the disk of l1", "force-recovery");

    force(FOUNDERS);
    assertEachNodeServes(1, 10, 100);
    assertThat(keepsAside("l1", 200)).isTrue();
  }
}
