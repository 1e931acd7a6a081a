package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.control.wire.RegionOrder;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.ManifestKey;
import io.skerry.storage.services.StorageSettings;
import io.skerry.testkit.SimNetwork;
import java.time.Duration;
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

  MassFailoverTest(boolean settles) {
    this.settles = settles;
    rig = new Rig(1, LOST + 1, settles ? StorageSettings.tiny() : Rig.UNSETTLED);
  }

  @BeforeEach
  void flushEveryRegion() {
    rig.move(LOST, "s2");
    for (int region = 0; region <= LOST; region++) {
      rig.write(region, 3, 0);
      rig.flush(region);
    }
  }

  @Test
  void writesDoNotWaitForManifestsAndReadsDo() {
    rig.world.store().delayGets(MassFailoverTest::isManifest, Duration.ofSeconds(5));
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
    rig.world.store().delayGets(MassFailoverTest::isManifest, Duration.ofSeconds(2));
    failOver();
    rig.await("the acknowledgement", rig.sender::idle);

    rig.awaitLeader("s2", 0);
    rig.assertWhole(0);
    assertThat(rig.metric("s2", "repeats_skipped_total")).isOne();
  }

  @Test
  void aGatewayThatHasASuccessorWaitsForTheManifest() {
    supersedeInRegionZero();
    rig.world.store().delayGets(MassFailoverTest::isManifest, Duration.ofSeconds(2));
    failOver();
    assertOldGenerationIsRefused();
  }

  @Test
  void aCheckpointThatIsNewerThanTheLookVoidsIt() {
    SimNetwork.Filter noClaims = (_, _, message) -> !(message instanceof LogMessage.Claim);
    rig.world.network().addFilter(noClaims);
    failOver();
    rig.runMillis(100);
    supersedeInRegionZero();
    rig.world.store().delayGets(MassFailoverTest::isManifest, Duration.ofSeconds(2));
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
  void aNodeThatCannotReachTheStoreLeavesTheRegionsWithTheirLeader() {
    rig.world.store().cutOff("s2", true);
    failOver();
    rig.runMillis(5_000);
    assertThat(IntStream.range(0, LOST).mapToObj(rig::owner)).containsOnly("s1");
  }

  @Test
  void writesStopWhileAManifestCannotBeLoaded() {
    rig.world.store().failGets(MassFailoverTest::isManifest);
    rig.host("s1").losePower();
    failOver();
    rig.runMillis(500);
    rig.host("g1").post(() -> rig.sender.write(0));
    rig.runMillis(1_000);
    assertThat(rig.sender.idle()).isFalse();

    rig.world.store().failGets(_ -> false);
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
    rig.world.store().delayGets(MassFailoverTest::isManifest, Duration.ofSeconds(10));
    rig.flush(0);
    rig.world.network().removeFilter(noClaims);
    rig.await("the claim", () -> rig.owner(0).equals("s2"));
    rig.runMillis(100);
  }

  private static boolean isManifest(String key) {
    return key.startsWith(ManifestKey.PREFIX);
  }

  private void failOver() {
    for (int region = 0; region < LOST; region++) {
      long epoch = rig.log.state(region).epoch() + 1;
      rig.order("s2", new RegionOrder.Lead(region, epoch, Optional.empty()));
    }
  }

  /** Leaves a manifest that has forgotten the first generation's mark. */
  private void supersedeInRegionZero() {
    rig.world.store().put(new GatewayIdentity(0, 2).reservationKey(), Slice.EMPTY);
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
