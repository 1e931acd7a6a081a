package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.control.wire.RegionOrder;
import io.skerry.control.wire.Session;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.ManifestKey;
import io.skerry.storage.region.Leader;
import io.skerry.storage.services.StorageSettings;
import io.skerry.testkit.SimNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Several regions fail over from s1 to s2, which leads one other and so knows the gateway. */
@ParameterizedClass(name = "files settle: {0}")
@ValueSource(booleans = {false, true})
class MassFailoverTest {
  private static final int LOST = 4;

  private final boolean settles;
  private final Rig rig;
  private long newestGeneration = 1;
  private boolean vouches = true;

  MassFailoverTest(boolean settles) {
    this.settles = settles;
    rig = new Rig(1, LOST + 1, settles ? StorageSettings.tiny() : Rig.UNSETTLED);
  }

  @BeforeEach
  void flushEveryRegion() {
    rig.world.addHost(Role.CONTROLLER, "c1").start(Controller::new);
    rig.runMillis(300);
    rig.move(LOST, "s2");
    for (int region = 0; region <= LOST; region++) {
      rig.write(region, 3, 0);
      rig.flush(region);
    }
  }

  @Test
  void writesDoNotWaitForManifestsAndReadsDo() {
    delayManifests(5);
    rig.host("s1").losePower();
    failOver();
    IntStream.range(0, LOST).forEach(region -> rig.write(region, 2, 0));
    assertThat(rig.leads("s2", 0)).isFalse();
    assertThat(rig.read("s2", 0, false)).isEmpty();

    for (int region = 0; region < LOST; region++) {
      rig.awaitLeader("s2", region);
      rig.assertWhole(region);
    }
  }

  @Test
  void noManifestIsLoadedUntilTheLastRegionIsClaimed() {
    SimNetwork.Filter oneUnclaimed =
        (_, _, message) -> !(message instanceof LogMessage.Claim claim && claim.region() == 0);
    rig.world.network().addFilter(oneUnclaimed);
    rig.host("s1").losePower();
    failOver();
    rig.runMillis(500);
    assertThat(rig.owner(1)).isEqualTo("s2");
    assertThat(rig.leads("s2", 1)).isFalse();

    rig.world.network().removeFilter(oneUnclaimed);
    rig.awaitLeader("s2", 1);
  }

  @Test
  void aRepeatOfAFlushedPartIsLoggedAndThenSkipped() {
    rig.world.network().cut("s1", "g1");
    rig.host("g1").post(() -> rig.sender.write(0));
    rig.await("the entry", () -> rig.log.state(0).nextSequence() == 5);
    rig.runMillis(10);
    rig.flush(0);
    rig.host("s1").losePower();
    delayManifests(2);
    failOver();
    rig.await("the acknowledgement", rig.sender::idle);

    rig.awaitLeader("s2", 0);
    rig.assertWhole(0);
    assertThat(rig.metric("s2", "repeats_skipped_total")).isOne();
  }

  @Test
  void aGatewayThatHasASuccessorWaitsForTheManifest() {
    supersedeInRegionZero();
    delayManifests(2);
    failOver();
    assertOldGenerationIsRefused();
  }

  @Test
  void aSuccessorThatComesJustBeforeTheClaimIsKnownToo() {
    SimNetwork.Filter noClaims = (_, _, message) -> !(message instanceof LogMessage.Claim);
    rig.world.network().addFilter(noClaims);
    failOver();
    rig.runMillis(100);
    supersedeInRegionZero();
    delayManifests(2);
    rig.world.network().removeFilter(noClaims);
    assertOldGenerationIsRefused();
  }

  /** A checkpoint with no new entries may bring a delete. */
  @Test
  void aFollowerThatHasEveryEntryIsNotReadBeforeItHasTheLastManifest() {
    claimWithEveryEntryAndAnOldManifest();
    assertThat(rig.read("s2", 0, false)).isEmpty();
    if (settles) {
      // Its settling would tell it of the claim, and with no controller it would claim back.
      rig.host("s1").losePower();
    }

    rig.awaitLeader("s2", 0);
    rig.assertWhole(0);
  }

  @Test
  void aReadThatWaitsForTheManifestGoesOnWaitingWhenItsLeaderStepsDown() {
    claimWithEveryEntryAndAnOldManifest();
    rig.world.after(Duration.ofMillis(100), () -> rig.order("s2", new RegionOrder.Follow(0)));
    assertThat(rig.read("s2", 0, false)).isEmpty();
  }

  @Test
  void anOrderWithAnEpochThatIsTakenIsNotClaimed() {
    rig.world
        .network()
        .addFilter(
            (_, _, message) -> {
              assertThat(message).isNotInstanceOf(LogMessage.Claim.class);
              return true;
            });
    rig.order("s2", new RegionOrder.Lead(0, 1, Optional.empty()));
    rig.runMillis(1_000);
    assertThat(rig.node("s2").regions().get(0).awaitsManifest()).isTrue();
  }

  @Test
  void aNodeThatCannotReachTheStoreClaimsNothingIfNoControllerVouches() {
    vouches = false;
    rig.runMillis(1_000);
    rig.world.store().cutOff("s2", true);
    failOver();
    rig.runMillis(5_000);
    assertThat(IntStream.range(0, LOST).mapToObj(rig::owner)).containsOnly("s1");
  }

  @Test
  void anAnswerFromBeforeAClaimDoesNotCountForIt() {
    rig.world.store().failGets(MassFailoverTest::isManifest);
    rig.world.network().delay("c1", ControlMessage.Ack.class, Duration.ofSeconds(2));
    failOver(1);
    rig.await("the first claim", () -> rig.owner(1).equals("s2"));
    rig.runMillis(50);
    rig.world.network().addFilter((_, _, message) -> !(message instanceof ControlMessage.Ack));
    supersedeInRegionZero();
    failOver(0);
    rig.await("the second claim", () -> rig.owner(0).equals("s2"));
    long entries = rig.log.state(0).nextSequence();
    rig.host("g1").post(() -> rig.sender.route(0, rig.log.state(0).epoch(), rig.address("s2")));
    rig.host("g1").post(() -> rig.sender.write(0));
    rig.runMillis(4_000);
    assertThat(rig.log.state(0).nextSequence()).isEqualTo(entries);
  }

  @Test
  void aGatewayThatStartsAfterTheClaimWritesWithoutTheStoreToo() {
    rig.world.store().failGets(MassFailoverTest::isManifest);
    rig.host("s1").losePower();
    failOver(0);
    rig.write(0, 1, 0);
    newestGeneration = 2;
    Sender restarted = rig.addSender(2);
    rig.host("g2").post(() -> restarted.route(0, rig.log.state(0).epoch(), rig.address("s2")));
    rig.host("g2").post(() -> restarted.write(0));
    rig.await("the new generation's part", () -> restarted.acknowledged(0) == 1);
    assertThat(rig.leads("s2", 0)).isFalse();
  }

  @Test
  void whatIsLoggedWithoutTheStoreTakesNoMemoryAndClosesNothing() {
    rig.world.store().setErrorChance(1);
    rig.host("s1").losePower();
    failOver(0);
    int parts = 400;
    rig.write(0, parts, (int) (3 * rig.memory("s2").limit() / parts));
    rig.runMillis(1_000);
    assertThat(rig.memory("s2").used()).isLessThan(rig.memory("s2").limit() / 2);
    assertThat(rig.node("s2").regions().get(0).data().bytes()).isZero();

    rig.world.store().setErrorChance(0);
    rig.awaitLeader("s2", 0);
    rig.assertWhole(0);
  }

  @Test
  void writesStopWhileAManifestIsLost() {
    String key = rig.log.state(0).checkpoint().key();
    rig.host("s1").losePower();
    byte[] manifest = rig.world.store().get(key).orElseThrow();
    rig.world.store().delete(key);
    failOver();
    rig.runMillis(500);
    rig.host("g1").post(() -> rig.sender.write(0));
    rig.runMillis(1_000);
    assertThat(rig.sender.idle()).isFalse();

    rig.world.store().put(key, Slice.of(manifest));
    rig.await("the acknowledgement", rig.sender::idle);
    rig.assertWhole(0);
  }

  private void claimWithEveryEntryAndAnOldManifest() {
    rig.order("s2", new RegionOrder.Follow(0));
    rig.write(0, 1, 0);
    rig.await("the follower", () -> rig.read("s2", 0, true).equals(Optional.of(4L)));
    SimNetwork.Filter noClaims = (_, _, message) -> !(message instanceof LogMessage.Claim);
    rig.world.network().addFilter(noClaims);
    rig.order("s2", rig.takeOver(0));
    delayManifests(10);
    rig.flush(0);
    rig.world.network().removeFilter(noClaims);
    rig.await("the claim", () -> rig.owner(0).equals("s2"));
    rig.runMillis(100);
  }

  /** A simulated job has its effects at its start, so a slow load must be kept from the disk. */
  private void delayManifests(int seconds) {
    rig.world.store().delayGets(MassFailoverTest::isManifest, Duration.ofSeconds(seconds));
    rig.host("s2").disk().setCapacity(0);
  }

  @Test
  void aFailoverThatWaitsForTheStoreHoldsUpNoMove() {
    rig.write(0, 1, 0);
    rig.world.store().failPuts(_ -> true);
    rig.write(1, 160, 100);
    String stuck = rig.log.state(0).checkpoint().key();
    rig.world.store().failGets(stuck::equals);
    failOver(0);
    rig.await("the claim", () -> replaysAsLeader(0));
    rig.world.network().delay("l1", LogMessage.Entries.class, Duration.ofMillis(900));

    rig.order("s2", rig.takeOver(1));

    rig.await("a claim before the move is level", () -> replaysAsLeader(1));
  }

  private boolean replaysAsLeader(int id) {
    return rig.node("s2").regions().all().stream()
        .anyMatch(
            region ->
                region.id() == id && region.role() instanceof Leader leader && leader.replaying());
  }

  private static boolean isManifest(String key) {
    return key.startsWith(ManifestKey.PREFIX);
  }

  private void failOver() {
    IntStream.range(0, LOST).forEach(this::failOver);
  }

  private void failOver(int region) {
    long epoch = rig.log.state(region).epoch() + 1;
    rig.order("s2", new RegionOrder.Lead(region, epoch, Optional.empty()));
  }

  /** Gives s2 no orders, and only names the newest gateway. */
  private final class Controller {
    private static final Session SESSION = new Session(1, 1);

    private final Network.Channel<ControlMessage> channel;

    Controller(NodeContext context) {
      channel = context.network().open(ControlMessage.PROTOCOL, this::receive);
      channel.send(rig.address("s2"), new ControlMessage.Probe());
    }

    private void receive(Address from, ControlMessage message) {
      if (message instanceof ControlMessage.Heartbeat beat && from.equals(rig.address("s2"))) {
        var newest =
            new ControlMessage.NewestGateways(
                beat.gatewayQuestion(), List.of(new GatewayIdentity(0, newestGeneration)));
        channel.send(from, new ControlMessage.Offer(beat.incarnation(), SESSION));
        channel.send(
            from,
            new ControlMessage.Ack(
                SESSION,
                0,
                false,
                List.of(rig.address("c1")),
                Optional.empty(),
                List.of(),
                false,
                vouches,
                Optional.of(newest).filter(_ -> vouches && beat.gatewayQuestion() != 0),
                ""));
      }
    }
  }

  /** Leaves a manifest that has forgotten the first generation's mark. */
  private void supersedeInRegionZero() {
    newestGeneration = 2;
    Sender restarted = rig.addSender(2);
    rig.host("g2").post(() -> restarted.write(0));
    rig.await("the new generation's part", () -> restarted.acknowledged(0) == 1);
    rig.flush(0);
    assertThat(rig.manifest(0).marks()).hasSize(1);
  }

  private void assertOldGenerationIsRefused() {
    rig.await("the claim", () -> rig.owner(0).equals("s2"));
    long entries = rig.log.state(0).nextSequence();
    rig.host("g1").post(() -> rig.sender.route(0, rig.log.state(0).epoch(), rig.address("s2")));
    rig.host("g1").post(() -> rig.sender.write(0));
    rig.awaitLeader("s2", 0);
    rig.await("the refusal", rig.sender::superseded);
    assertThat(rig.log.state(0).nextSequence()).isEqualTo(entries);
  }
}
