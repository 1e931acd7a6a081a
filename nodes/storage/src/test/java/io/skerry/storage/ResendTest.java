package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.logclient.LogMessage;
import io.skerry.storage.manifest.Mark;
import io.skerry.testkit.SimNetwork;
import io.skerry.write.WriteMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResendTest {
  /** Loses every read of entries. A read of no bytes only asks for a region's state. */
  private static final SimNetwork.Filter NO_REPLAY =
      (_, _, message) -> !(message instanceof LogMessage.Read read && read.maxBytes() > 0);

  @Test
  void partsAreLoggedOnceOverANetworkThatLosesDoublesAndReorders() {
    for (long seed = 0; seed < 10; seed++) {
      Rig rig = new Rig(seed, 1);
      rig.world.network().setFaults(new SimNetwork.Faults(0.1, 0.1, 0.1, 100));
      rig.keepWriting(3, () -> rig.sender.write(0));
      rig.runMillis(600);
      rig.stopWriting();
      assertThat(rig.log.entries(0)).hasSize((int) rig.sender.written(0));
      rig.world.network().setFaults(SimNetwork.Faults.NONE);
      rig.assertWhole(0);
    }
  }

  @Test
  void aRepeatIsNotAcknowledgedBeforeItsOriginalCommits() {
    Rig rig = new Rig(1, 1);
    rig.world.network().cut("s1", "l1");
    rig.host("g1").post(() -> rig.sender.write(0));
    rig.runMillis(500);
    assertThat(rig.sender.acknowledged(0)).isZero();
    rig.world.network().heal();
    rig.await("the acknowledgement", rig.sender::idle);
    rig.assertWhole(0);
  }

  @Test
  void aNewLeaderLogsRepeatsBeforeItsReplayAndSkipsThemInIt() {
    Rig rig = new Rig(2, 1);
    rig.world.network().cut("s1", "g1");
    for (int i = 0; i < 5; i++) {
      rig.host("g1").post(() -> rig.sender.write(0));
    }
    rig.await("five entries", () -> rig.log.entries(0).size() == 5);
    rig.host("s1").losePower();
    rig.world.network().addFilter(NO_REPLAY);
    rig.lead("s2", 0);
    rig.await("acknowledgements without replay", rig.sender::idle);
    assertThat(rig.read("s2", 0, false)).as("a read waits for the replay").isEmpty();

    rig.world.network().removeFilter(NO_REPLAY);
    rig.assertWhole(0);
    assertThat(rig.log.entries(0)).hasSize(10);
    assertThat(rig.metric("s2", "repeats_skipped_total")).isEqualTo(5);
  }

  @Test
  void aPartThatLayInTheSocketOfAPausedNodePastItsDeadlineIsNotLogged() {
    Rig rig = new Rig(1, 1);
    rig.write(0, 1, 0);
    rig.host("s1").pause();
    rig.host("g1").post(() -> rig.sender.write(0));
    rig.runMillis(10);
    rig.host("g1").kill();
    rig.runMillis(21_000);
    rig.host("s1").resume();
    rig.runMillis(1_000);

    assertThat(rig.log.entries(0)).hasSize(1);
  }

  @Test
  void marksSurviveInTheManifest() {
    Rig rig = new Rig(3, 1);
    rig.world.network().cut("s1", "g1");
    rig.host("g1").post(() -> rig.sender.write(0));
    rig.await("the entry", () -> rig.log.entries(0).size() == 1);
    rig.runMillis(10);
    rig.flush(0);
    rig.lead("s2", 0);
    rig.await("the acknowledgement", rig.sender::idle);
    assertThat(rig.log.entries(0)).hasSize(1);
  }

  @Test
  void aSupersededGenerationIsNeverAcknowledgedAndItsMarkIsDropped() {
    Rig rig = new Rig(4, 1);
    rig.write(0, 3, 0);
    Sender restarted = rig.addSender(2);
    rig.host("g2").post(() -> restarted.write(0));
    rig.await("the new generation's part", () -> restarted.acknowledged(0) == 1);
    rig.flush(0);
    assertThat(rig.manifest(0).marks()).isEqualTo(List.of(new Mark(0, 2, 1)));

    rig.lead("s2", 0);
    rig.host("g1").post(() -> rig.sender.write(0));
    rig.await("the refusal", rig.sender::superseded);
    assertThat(rig.read("s2", 0, false)).contains(3L);
  }

  /**
   * The old generation's repeat lands after the new one's part, and its mark must still be there.
   */
  @Test
  void aMarkOutlivesItsGenerationWhileTheLogMayHoldARepeat() {
    Rig rig = new Rig(5, 1);
    rig.world.network().cut("s1", "g1");
    rig.host("g1").post(() -> rig.sender.write(0));
    Sender restarted = rig.addSender(2);
    rig.await("the old generation's entry", () -> rig.log.entries(0).size() == 1);
    SimNetwork.Filter silent = (from, _, m) -> !(from.equals("g1") && m instanceof WriteMessage);
    rig.world.network().addFilter(silent);
    for (int i = 0; i < 40; i++) {
      rig.host("g2").post(() -> restarted.write(0, 2_000));
    }
    rig.world.store().failPuts(_ -> true);
    rig.await("the new generation's entries", () -> restarted.acknowledged(0) == 40);
    rig.host("s1").losePower();
    rig.world.store().failPuts(_ -> false);

    rig.world.network().addFilter(NO_REPLAY);
    rig.world.network().removeFilter(silent);
    rig.lead("s2", 0);
    rig.await("the repeat", rig.sender::idle);
    rig.world.network().removeFilter(NO_REPLAY);
    rig.await("a checkpoint in mid-replay", () -> rig.log.state(0).checkpoint().version() > 0);
    rig.host("s2").losePower();
    assertThat(rig.log.state(0).checkpoint().sequence()).isBetween(2L, 41L);

    rig.lead("s3", 0);
    rig.assertWhole(0);
    assertThat(rig.metric("s3", "repeats_skipped_total")).isEqualTo(1);
  }
}
