package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.log.members.StoredMembership;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A pair's leader has not read that its partner took in a spare, in place of a dead learner. */
class StaleMembersTest {
  private static final Duration SOON = Duration.ofSeconds(3);

  private final LogCluster cluster = LogCluster.small(2);
  private final SimWorld world = cluster.world;
  private final String leader = cluster.leader(0);
  private final String partner = cluster.followers(0).get(0);
  private final String learner = cluster.followers(0).get(1);

  @BeforeEach
  void storeANewLearnerBehindTheLeadersBack() throws IOException {
    cluster.add("l4");
    cluster.host(learner).losePower();
    world.runFor(Duration.ofSeconds(5));
    StoredMembership pair = StoredMembership.latest(world.store(), Map.of()).get(0);
    new StoredMembership(
            pair.membership().withLearner(Optional.of("l4")),
            pair.term(),
            pair.committed(),
            0,
            List.of())
        .store(world.store(), 0);
  }

  @Test
  void aPartnerThatHasReadItTellsTheLeader() {
    cluster.restart(partner);
    world.runFor(SOON);
    assertThat(cluster.leaderStatus(0).voters()).containsExactlyInAnyOrder(leader, partner, "l4");
  }

  @Test
  void theOldLearnerTellsTheLeaderThoughItHasDroppedTheTopic() {
    cluster.start(learner);
    world.runFor(SOON);
    assertThat(cluster.leaderStatus(0).voters()).containsExactlyInAnyOrder(leader, partner, "l4");
  }

  /**
   * A lost zone silences a learner of every topic, and the store is then needed for failovers. Any
   * reading would have found the new learner.
   */
  @Test
  void aSilentLearnerAloneMakesNobodyReadTheStore() {
    world.runFor(Duration.ofSeconds(30));
    assertThat(cluster.leaderStatus(0).learners()).containsExactly(learner);
  }
}
