package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.log.raft.PeerMessage;
import io.skerry.log.store.LogSettings;
import io.skerry.logclient.LogMessage;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that run out of room stop new writes in time, and can always be freed. */
class FullDisksTest {
  /** Memory allows far more to be uncommitted than the reserve holds. */
  private static final LogSettings FLOODED =
      new LogSettings(1 << 19, 128 << 10, 1 << 20, Duration.ofMillis(4));

  private final LogCluster cluster = LogCluster.small(3);
  private final SimWorld world = cluster.world;
  private final History history = new History(world);
  private final Client client = new Client(cluster, history, "s1");
  private final Client other = new Client(cluster, history, "s2");

  @Test
  void fullDisksGiveRefusalsUntilTheRegionsFlush() {
    cluster.ids().forEach(id -> cluster.host(id).disk().setCapacity(200_000));
    Client.Lease lease = client.takeOver(0);
    while (!client.log.congested(0)) {
      client.write(lease, 1, 500);
    }
    assertThat(lease.committed).isBetween(100L, 400L);
    world.runFor(Duration.ofSeconds(5));
    assertThat(client.log.congested(0)).isTrue();

    client.flush(lease);
    cluster.await("the pressure to end", () -> !client.log.congested(0));
    client.write(lease, 10, 500);
  }

  @Test
  void anOwnerHearsWhichRegionCrowdsTheDisksLongBeforeTheyAreFull() {
    cluster.ids().forEach(id -> cluster.host(id).disk().setCapacity(400_000));
    Client.Lease lease = client.takeOver(0);
    client.write(client.takeOver(1), 1, 500);
    lease.flushesWhenAsked = false;
    while (!client.log.crowdsDisks(0) && !client.log.congested(0)) {
      client.write(lease, 1, 500);
      world.runFor(Duration.ofMillis(50));
    }
    assertThat(cluster.host(cluster.leader(0)).disk().usedBytes()).isBetween(100_000L, 250_000L);
    assertThat(client.log.crowdsDisks(1)).isFalse();

    client.flush(lease);
    cluster.await("the notice to end", () -> !client.log.crowdsDisks(0));
  }

  @Test
  void aStartDoesNotCopyEntriesThatHadLongBeenCommitted() {
    client.write(client.takeOver(0), 1, 3_000);
    world.runFor(Duration.ofSeconds(2));
    String follower = cluster.followers(0).getFirst();
    long before = cluster.host(follower).disk().usedBytes();
    world.network().isolate(follower);
    cluster.restart(follower);
    world.runFor(Duration.ofMillis(200));
    assertThat(cluster.host(follower).disk().usedBytes() - before).isLessThan(1_000);
  }

  @Test
  void anAppendThatNeitherRestartedFollowerHasRoomForIsGivenUp() {
    Client.Lease lease = client.takeOver(0);
    lease.flushesWhenAsked = false;
    client.write(lease, 10, 500);
    world.runFor(Duration.ofSeconds(2));
    List<String> followers = cluster.followers(0);
    followers.forEach(id -> cluster.host(id).pause());
    client.run(() -> lease.append(20_000));
    world.runFor(Duration.ofMillis(100));
    for (String id : followers) {
      // With the proof of its disk, it would not need the append.
      cluster.host(id).losePower();
      leaveFree(id, 10_000);
    }
    followers.forEach(cluster::start);
    other.claim(1);

    followers.forEach(id -> leaveFree(id, 1L << 30));
    client.write(lease, 1, 500);
    assertThat(client.readAll(0, 1 << 20)).isEqualTo(lease.committed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allThreeRestartAfterOtherFilesHaveFilledTwoDisksThatLackAnAppend(boolean withoutPower) {
    if (withoutPower) {
      cluster.ids().forEach(id -> cluster.host(id).disk().letHoldRoom());
      cluster.ids().forEach(cluster::restart);
    }
    Client.Lease lease = client.takeOver(0);
    client.write(lease, 10, 500);
    world.runFor(Duration.ofSeconds(2));
    List<String> followers = cluster.followers(0);
    followers.forEach(id -> cluster.host(id).pause());
    client.run(() -> lease.append(14_000));
    world.runFor(Duration.ofMillis(100));
    cluster.ids().stream()
        .map(cluster::host)
        .forEach(withoutPower ? SimHost::losePower : SimHost::kill);
    followers.forEach(id -> leaveFree(id, 4_000));
    cluster.ids().forEach(cluster::start);
    other.claim(1);

    followers.forEach(id -> leaveFree(id, 1L << 30));
    client.write(lease, 1, 500);
    assertThat(client.readAll(0, 1 << 20)).isEqualTo(12);
  }

  /** New writes would use the room up, and a later start on a full disk would lack it. */
  @Test
  void aStartThatDoesNotNeedTheHeldRoomKeepsItFromNewWrites() {
    cluster.ids().forEach(id -> cluster.host(id).disk().letHoldRoom());
    cluster.ids().forEach(cluster::restart);
    client.write(client.takeOver(0), 1, 500);
    world.runFor(Duration.ofSeconds(2));
    long reserve = LogSettings.tiny().diskReserveBytes();
    cluster.ids().forEach(id -> leaveFree(id, reserve * 7 / 4));
    cluster.await("the pressure to begin", () -> client.log.congested(0));

    cluster.ids().forEach(cluster::restart);
    cluster.awaitReady();
    world.runFor(Duration.ofSeconds(5));
    assertThat(client.log.congested(0)).isTrue();
  }

  /** These appends would use up the room above the reserve between two periodic notices. */
  @Test
  void aFastWriterHearsOfFullDisksWhileItsAppendsStillCommit() {
    Client.Lease lease = client.takeOver(0);
    lease.flushesWhenAsked = false;
    cluster.ids().forEach(id -> cluster.host(id).disk().setCapacity(200_000));
    world.runFor(Duration.ofSeconds(1));
    while (!client.log.congested(0)) {
      client.write(lease, 1, 15_000);
    }
    long reserve = LogSettings.tiny().diskReserveBytes();
    assertThat(200_000 - cluster.host(cluster.leader(0)).disk().usedBytes())
        .isBetween(reserve, 2 * reserve);
  }

  /** A gap in the pressure would let in all the writes that are waiting at the gateways. */
  @Test
  void thePressureOfFullDisksOutlastsAFrozenLeader() {
    Client.Lease lease = client.takeOver(0);
    lease.flushesWhenAsked = false;
    cluster.ids().forEach(id -> cluster.host(id).disk().setCapacity(200_000));
    while (!client.log.congested(0)) {
      client.write(lease, 1, 500);
    }
    client.write(lease, 10, 500);
    String frozen = cluster.leader(0);
    cluster.host(frozen).pause();
    for (int millis = 0; millis < 3_000; millis++) {
      world.runFor(Duration.ofMillis(1));
      assertThat(client.log.congested(0)).as("after %d ms", millis).isTrue();
    }

    lease.flushesWhenAsked = true;
    cluster.await("the pressure to end", () -> !client.log.congested(0));
    client.write(lease, 10, 500);
  }

  /** Disks with no byte left could not take the checkpoints that free them. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aFloodOfAdmittedWritesLeavesRoomForCheckpoints(int seed) {
    LogCluster small = new LogCluster(seed, 6, 1 + seed % 3, FLOODED);
    small.ids().forEach(id -> small.host(id).disk().setCapacity(1 << 20));
    Map<Client, Client.Lease> leases = flood(small);
    small.world.runFor(Duration.ofSeconds(10));
    for (String id : small.ids()) {
      assertThat((1L << 20) - small.host(id).disk().usedBytes())
          .isBetween(FLOODED.diskReserveBytes() / 8, 4 * FLOODED.diskReserveBytes());
    }

    leases.values().forEach(lease -> lease.flushesWhenAsked = true);
    leases.keySet().forEach(Client::settle);
    assertThat(leases.values()).allMatch(lease -> lease.committed == 20);
    small.awaitReady();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void unequalDisksAreFreedAfterAFloodAndRestarts(boolean allTight) {
    int mostBytes = allTight ? 2 << 20 : 4 << 20;
    for (int seed = 0; seed < 30; seed++) {
      LogCluster small = new LogCluster(seed, 6, 1 + seed % 3, FLOODED);
      RandomGenerator random = small.world.random();
      small
          .ids()
          .forEach(id -> small.host(id).disk().setCapacity(random.nextInt(1 << 20, mostBytes)));
      if (!allTight) {
        small.host(small.world.pick(small.ids())).disk().setCapacity(1 << 20);
      }
      Map<Client, Client.Lease> leases = flood(small);
      for (int restart = 0; restart < 3; restart++) {
        small.world.runFor(Duration.ofMillis(random.nextInt(3_000)));
        small.restart(small.world.pick(small.ids()));
      }

      leases.values().forEach(lease -> lease.flushesWhenAsked = true);
      leases.forEach(Client::flush);
      assertThat(leases.values()).allMatch(lease -> lease.committed == 20);
      small.awaitReady();
    }
  }

  @Test
  void aFloodThatTheQuorumHasRoomForDoesNotOverrunTheThirdDisk() {
    for (int seed = 0; seed < 30; seed++) {
      LogCluster small = new LogCluster(seed, 6, 1, FLOODED);
      SimDisk disk = small.host("l3").disk();
      disk.setCapacity(1 << 20);
      Map<Client, Client.Lease> leases = flood(small);
      for (int step = 0; step < 400; step++) {
        small.world.runFor(Duration.ofMillis(50));
        assertThat((1L << 20) - disk.usedBytes()).isGreaterThan(FLOODED.diskReserveBytes() / 8);
      }
      assertThat(leases.values()).allMatch(lease -> lease.committed == 20);
      assertThat((1L << 20) - disk.usedBytes())
          .as("what it leaves unused")
          .isLessThan(FLOODED.diskReserveBytes());
    }
  }

  /** Six writers send 2.4 MB without waiting for answers, and flush nothing. */
  private static Map<Client, Client.Lease> flood(LogCluster small) {
    small.awaitReady();
    History record = new History(small.world);
    Map<Client, Client.Lease> leases = new LinkedHashMap<>();
    for (int region = 0; region < 6; region++) {
      Client writer = new Client(small, record, "s" + region);
      leases.put(writer, writer.takeOver(region));
    }
    leases.values().forEach(lease -> lease.flushesWhenAsked = false);
    for (int round = 0; round < 20; round++) {
      leases.forEach((writer, lease) -> writer.run(() -> lease.append(20_000)));
      small.world.runFor(Duration.ofMillis(3));
    }
    return leases;
  }

  @Test
  void disksThatFillWithinOneSegmentAreFreedToo() {
    var roomy = new LogCluster(4, 4, 1, LogSettings.tiny().withTopicBudgetBytes(1 << 30));
    roomy.awaitReady();
    roomy.ids().forEach(id -> roomy.host(id).disk().setCapacity(200_000));
    Client writer = new Client(roomy, new History(roomy.world), "s1");
    Client.Lease lease = writer.takeOver(0);
    lease.flushesWhenAsked = false;
    while (!writer.log.congested(0)) {
      writer.write(lease, 1, 500);
    }
    lease.flushesWhenAsked = true;
    roomy.await("the pressure to end", () -> !writer.log.congested(0));
    writer.write(lease, 10, 500);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneSmallDiskFallsBehindBeforeItIsFullAndCatchesUpAfterAFlush(boolean leads) {
    String small = leads ? cluster.leader(0) : cluster.followers(0).getFirst();
    cluster.host(small).disk().setCapacity(150_000);
    world.runFor(Duration.ofSeconds(1));
    Client.Lease lease = client.takeOver(0);
    lease.flushesWhenAsked = false;
    client.write(lease, 300, 1000);
    assertThat(client.log.congested(0)).isFalse();
    assertThat(cluster.node(small).ready()).isFalse();
    assertThat(cluster.host(small).disk().usedBytes()).isBetween(120_000L, 145_000L);

    client.flush(lease);
    cluster.await("three in sync", () -> cluster.leaderStatus(0).inSync().size() == 3);
  }

  @Test
  void anAppendThatOnlyTheLeaderHasRoomForDoesNotHoldUpCheckpoints() {
    Client.Lease large = client.takeOver(0);
    Client.Lease small = other.takeOver(1);
    other.write(small, 3, 100);
    cluster.followers(0).forEach(id -> cluster.host(id).disk().setCapacity(75_000));
    world.runFor(Duration.ofSeconds(1));
    client.run(() -> large.append(50_000));
    world.runFor(Duration.ofMillis(20));

    other.flush(small);
    assertThat(small.checkpoint.sequence()).isEqualTo(3);
    assertThat(large.committed).isZero();
    cluster.ids().forEach(id -> cluster.host(id).disk().setCapacity(1L << 40));
    client.settle();
    assertThat(other.readAll(0, 1 << 20)).isEqualTo(1);
  }

  @Test
  void checkpointsGetPastAnAppendThatOneFollowerDeclinesWhileTheOtherIsBehind() {
    Client.Lease large = client.takeOver(0);
    Client.Lease small = other.takeOver(1);
    String tight = cluster.followers(0).getFirst();
    String behind = cluster.followers(0).getLast();
    world
        .network()
        .addFilter(
            (_, _, message) ->
                !(message instanceof PeerMessage.Envelope envelope
                    && envelope.body() instanceof PeerMessage.FetchRegionResponse));
    // The first snapshot leaves gaps, so the second has to wait for its entries.
    for (int absence = 0; absence < 2; absence++) {
      world.network().isolate(behind);
      other.write(small, 20, 1000);
      world.network().heal();
      world.runFor(Duration.ofMillis(500));
    }
    SimDisk disk = cluster.host(tight).disk();
    disk.setCapacity(disk.usedBytes() + 45_000);
    world.runFor(Duration.ofSeconds(1));
    client.run(() -> large.append(50_000));
    world.runFor(Duration.ofMillis(20));

    other.flush(small);
    assertThat(small.checkpoint.sequence()).isEqualTo(40);
  }

  @Test
  void aRecoveryDoesNotFillItsDiskWithTheEntriesThatItMissed() {
    String small = cluster.followers(0).getFirst();
    cluster.host(small).disk().setCapacity(150_000);
    world.runFor(Duration.ofSeconds(1));
    Client.Lease lease = client.takeOver(0);
    lease.flushesWhenAsked = false;
    while (cluster.host(small).disk().usedBytes() < 138_000) {
      client.write(lease, 1, 1000);
    }
    cluster.host(small).kill();
    client.write(lease, 12, 1000);
    cluster.start(small);
    world.runFor(Duration.ofSeconds(3));
    assertThat(cluster.host(small).disk().usedBytes()).isLessThan(145_000);

    client.flush(lease);
    cluster.await("three in sync", () -> cluster.leaderStatus(0).inSync().size() == 3);
  }

  @Test
  void aReplicaThatStartsWithNoByteLeftLearnsOfFlushesAndRecovers() {
    Client.Lease lease = client.takeOver(0);
    lease.flushesWhenAsked = false;
    client.write(lease, 50, 1000);
    String full = cluster.followers(0).getFirst();
    cluster.host(full).kill();
    other.claim(1);
    cluster.host(full).disk().setCapacity(cluster.host(full).disk().usedBytes());
    cluster.start(full);
    world.runFor(Duration.ofSeconds(2));
    assertThat(cluster.node(full).ready()).isFalse();

    client.flush(lease);
    cluster.awaitReady();
    assertThat(cluster.host(full).disk().usedBytes()).isLessThan(20_000);
  }

  @Test
  void theOnlyFollowerLeftDipsIntoItsReserveForAnAppendThatHoldsUpCheckpoints() {
    Client.Lease large = client.takeOver(0);
    Client.Lease small = other.takeOver(1);
    other.write(small, 3, 100);
    cluster.host(cluster.followers(0).getLast()).disk().setCapacity(75_000);
    cluster.host(cluster.followers(0).getFirst()).kill();
    world.runFor(Duration.ofSeconds(2));
    client.run(() -> large.append(34_000));
    world.runFor(Duration.ofSeconds(1));
    assertThat(large.committed).isZero();

    other.flush(small);
    client.settle();
    assertThat(large.committed).isEqualTo(1);
  }

  /** A dead node's regions flush only once the controller has recorded where they go. */
  @ParameterizedTest
  @ValueSource(ints = {24_000, 6_000})
  void theControllerMayUseTheReserveAndWritesMayNot(int freeBytes) {
    Client.Lease ordinary = client.takeOver(0);
    Client.Lease control = other.takeOver(SimWorld.spec(4, 1, 3).controlRegion());
    cluster.ids().forEach(id -> leaveFree(id, freeBytes));
    world.runFor(Duration.ofSeconds(1));
    client.run(() -> ordinary.append(10));
    other.run(() -> control.append(10));
    world.runFor(Duration.ofSeconds(1));
    assertThat(control.committed).isEqualTo(1);
    assertThat(ordinary.committed).isZero();
  }

  /** With one follower away, the other can be elected only by the leader that has the append. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void checkpointsGetPastAnAppendThatTheOnlyFollowerHasNoRoomFor(
      boolean otherRestarts, boolean leaderIsElectedAgain) {
    Client.Lease large = client.takeOver(0);
    Client.Lease small = other.takeOver(1);
    other.write(small, 150, 1000);
    String leader = cluster.leader(0);
    List<String> followers = cluster.followers(0);
    followers.forEach(world.network()::isolate);
    client.run(() -> large.append(14_000));
    world.runFor(LogCluster.MOMENT);
    cluster.host(followers.getFirst()).kill();
    followers.forEach(id -> leaveFree(id, 9_000));
    world.runFor(Duration.ofMillis(leaderIsElectedAgain ? 3_000 : 600));
    assertThat(cluster.leader(0)).isEqualTo(leaderIsElectedAgain ? "" : leader);
    world.network().heal();
    if (otherRestarts) {
      cluster.start(followers.getFirst());
    }

    other.flush(small);
    assertThat(small.checkpoint.sequence()).isEqualTo(150);
    client.settle();
    assertThat(other.readAll(0, 1 << 20)).isEqualTo(1);
    cluster.awaitReady();
  }

  /** A region flushes only the entries that it knows to be committed, and one pins a segment. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWriterHearsOfItsCommittedEntryThoughThereIsNoRoomToSendItAgain(boolean sameRegion) {
    Client.Lease small = client.takeOver(0);
    Client.Lease large = sameRegion ? small : client.takeOver(1);
    client.write(small, 150, 1000);
    long pointBefore = client.log.lastCommit(0).orElseThrow().index();
    AtomicBoolean answersAreLost = new AtomicBoolean(true);
    world
        .network()
        .addFilter(
            (_, _, message) ->
                !(answersAreLost.get()
                    && (message instanceof LogMessage.Appended
                        || message instanceof LogMessage.Committed)));
    client.run(() -> small.append(10));
    world.runFor(LogCluster.MOMENT);
    cluster.ids().forEach(id -> leaveFree(id, 9_000));
    world.runFor(Duration.ofMillis(600));
    client.run(() -> large.append(14_000));
    world.runFor(Duration.ofSeconds(3));
    assertThat(small.committed).isEqualTo(150);
    answersAreLost.set(false);

    cluster.await("the answer", () -> small.committed == 151);
    assertThat(client.log.lastCommit(0).orElseThrow().index()).isGreaterThan(pointBefore);
    assertThat(large.committed).isLessThan(large.appended);
    small.flushesWhenAsked = true;
    client.settle();
  }

  /** An index file repeats what is uncommitted, and a disk that has failed one takes no part. */
  @Test
  void aFollowerThatHasDippedIntoItsReserveBeginsNoIndexFileThatCannotFit() {
    Client.Lease large = client.takeOver(0);
    Client.Lease small = other.takeOver(1);
    other.write(small, 150, 1000);
    List<String> followers = cluster.followers(0);
    followers.forEach(world.network()::isolate);
    for (int append = 0; append < 2; append++) {
      client.run(() -> large.append(7_000));
      world.runFor(LogCluster.MOMENT);
    }
    cluster.host(followers.getFirst()).kill();
    leaveFree(followers.getLast(), 13_000);
    world.runFor(Duration.ofSeconds(3));
    world.network().heal();

    other.flush(small);
    large.flushesWhenAsked = true;
    client.settle();
    assertThat(large.committed).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLearnerThatIsShortOfRoomIsPromotedOnlyIfThereIsNoSpare(boolean spare) {
    Client.Lease lease = client.takeOver(0);
    client.write(lease, 20, 500);
    String learner = cluster.followers(0).getFirst();
    String partner = cluster.followers(0).getLast();
    if (spare) {
      cluster.add("l4");
    }
    cluster.host(learner).kill();
    cluster.await("the demotion", () -> !cluster.storedAsVoter(learner));
    client.write(lease, 20, 500);
    cluster.host(partner).kill();
    leaveFree(learner, spare ? 3_000 : 60_000);
    cluster.start(learner);

    other.claim(1);
    assertThat(cluster.storedAsVoter(learner)).isEqualTo(!spare);
    assertThat(other.readAll(0, 1 << 20)).isEqualTo(40);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void disksThatOtherFilesFillAreFreedThoughTheirSmallEntriesCannotBeRegrouped(boolean inFlight) {
    var roomy = new LogCluster(4, 4, 1, LogSettings.tiny().withTopicBudgetBytes(1 << 30));
    roomy.awaitReady();
    Client writer = new Client(roomy, new History(roomy.world), "s1");
    Client.Lease lease = writer.takeOver(0);
    writer.write(lease, 400, 500);
    lease.flushesWhenAsked = true;
    if (inFlight) {
      roomy.followers(0).forEach(roomy.world.network()::isolate);
      writer.run(() -> lease.append(500));
      roomy.world.runFor(LogCluster.MOMENT);
    }
    for (String id : roomy.ids()) {
      SimDisk disk = roomy.host(id).disk();
      disk.setCapacity(disk.usedBytes() + 48_000);
    }
    roomy.world.runFor(Duration.ofMillis(700));
    roomy.world.network().heal();
    roomy.await(
        "the disks to be freed",
        () -> roomy.ids().stream().allMatch(id -> roomy.host(id).disk().usedBytes() < 50_000));
    writer.write(lease, 10, 500);
    roomy.ids().forEach(roomy::restart);
    roomy.awaitReady();
    assertThat(writer.takeOver(0).committed).isEqualTo(inFlight ? 411 : 410);
  }

  /** Its one segment can be deleted only after a later write, which a full disk refuses. */
  @Test
  void aRecoveryDoesNotCopyAnUncommittedAppendThatWouldFillItsDisk() {
    var roomy = new LogCluster(4, 4, 1, LogSettings.tiny().withTopicBudgetBytes(1 << 30));
    roomy.awaitReady();
    Client writer = new Client(roomy, new History(roomy.world), "s1");
    Client.Lease large = writer.takeOver(0);
    Client.Lease small = writer.takeOver(1);
    writer.write(small, 100, 1500);
    List<String> followers = roomy.followers(0);
    followers.forEach(roomy.world.network()::isolate);
    writer.run(() -> large.append(14_000));
    roomy.world.runFor(LogCluster.MOMENT);
    String restarted = followers.getFirst();
    roomy.host(restarted).kill();
    for (String id : followers) {
      roomy.host(id).disk().setCapacity(roomy.host(id).disk().usedBytes() + 12_000);
    }
    roomy.world.runFor(Duration.ofSeconds(2));
    roomy.world.network().heal();
    roomy.start(restarted);

    small.flushesWhenAsked = true;
    writer.settle();
    roomy.awaitReady();
    assertThat(roomy.host(restarted).disk().usedBytes()).isLessThan(50_000);
  }

  @Test
  void aLeaderWithNoRoomForAnAdmittedWriteHandsOverToAFollowerWithSome() {
    Client.Lease lease = client.takeOver(0);
    lease.flushesWhenAsked = false;
    long reserve = LogSettings.tiny().diskReserveBytes();
    cluster.followers(0).forEach(id -> leaveFree(id, reserve * 19 / 10));
    cluster.await("the pressure", () -> client.log.congested(0));
    leaveFree(cluster.leader(0), reserve * 3 / 4);
    world.runFor(Duration.ofSeconds(1));
    client.write(lease, 1, 2_000);
    assertThat(lease.committed).isEqualTo(1);
  }

  @Test
  void aSegmentThatWasClosedForRoomIsFreedOnceItsLastEntryCommits() {
    LogCluster roomy = new LogCluster(1, 4, 1, LogSettings.tiny().withTopicBudgetBytes(2 << 20));
    Client writer = new Client(roomy, new History(roomy.world), "s1");
    Client.Lease lease = writer.takeOver(0);
    lease.flushesWhenAsked = false;
    writer.write(lease, 200, 500);
    SimDisk disk = roomy.host(roomy.leader(0)).disk();
    List<String> followers = roomy.followers(0);
    followers.forEach(id -> roomy.host(id).pause());
    writer.run(() -> lease.append(500));
    disk.setCapacity(2 * disk.usedBytes() + 50_000);
    roomy.await("the segment to be closed", () -> disk.fileNames().contains("index-2"));
    followers.forEach(id -> roomy.host(id).resume());
    writer.settle();
    roomy.await("the segment to go", () -> !disk.fileNames().contains("journal-1"));
  }

  private void leaveFree(String id, long bytes) {
    SimDisk disk = cluster.host(id).disk();
    disk.setCapacity(disk.usedBytes() + bytes);
  }

  @Test
  void oneFullDiskStopsNothingAndCatchesUpOnceThereIsRoom() {
    String full = cluster.leader(0);
    cluster.host(full).disk().setCapacity(0);
    Client.Lease lease = client.claim(0);
    client.write(lease, 200, 1000);
    assertThat(cluster.node(full).ready()).isFalse();
    cluster.host(full).disk().setCapacity(1L << 40);
    cluster.await("three in sync", () -> cluster.leaderStatus(0).inSync().size() == 3);
  }
}
