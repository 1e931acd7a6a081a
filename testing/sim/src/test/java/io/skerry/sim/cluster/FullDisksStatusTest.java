package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.admin.Problem;
import io.skerry.log.store.LogSettings;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Other files take the room on the log's disks, so that no flush can help. */
final class FullDisksStatusTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration REACTION = Duration.ofSeconds(10);
  private static final long RESERVE_BYTES = 8 << 20;

  private final SimCluster cluster =
      new SimCluster(
          1,
          new Shape(3, 1, 1, 1, 4, 2, 0, 256 << 20, 0),
          LogSettings.defaults().withDiskReserveBytes(RESERVE_BYTES));
  private final SimWorld world = cluster.world();

  @BeforeEach
  void start() {
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    new Clients(cluster).writeEveryRegion(PATIENCE);
    assertThat(problemsAfterAWhile()).isEmpty();
  }

  @Test
  void twoFullDisksAreNamedUntilOneHasRoom() {
    leaveFree(0, RESERVE_BYTES * 3 / 2);
    assertThat(problemsAfterAWhile()).isEmpty();
    new Clients(cluster).writeEveryRegion(PATIENCE);

    leaveFree(1, RESERVE_BYTES * 3 / 2);
    assertBlocked("All writes wait or are refused", "log nodes l1, l2", "Free space on l1, l2");

    leaveFree(0, RESERVE_BYTES * 100);
    assertThat(problemsAfterAWhile()).isEmpty();
    new Clients(cluster).writeEveryRegion(PATIENCE);
  }

  @Test
  void aNodeThatIsDownCountsAsOneOfTheTwo() {
    leaveFree(0, RESERVE_BYTES * 3 / 2);
    world.hosts(Role.LOG).get(2).kill();
    assertBlocked("All writes wait or are refused", "Free space on l1", "start l3 again");
  }

  private void leaveFree(int logNode, long bytes) {
    SimHost host = world.hosts(Role.LOG).get(logNode);
    host.disk().setCapacity(host.disk().usedBytes() + bytes);
  }

  private void assertBlocked(String... words) {
    List<Problem> problems = problemsAfterAWhile();
    assertThat(problems).singleElement().matches(Problem::blocking);
    assertThat(problems.getFirst().text()).contains(words);
  }

  private List<Problem> problemsAfterAWhile() {
    world.runFor(REACTION);
    List<AdminReply> replies = new ArrayList<>();
    new Operator(cluster).call(new AdminRequest.ListProblems(), replies::add);
    world.await("the problems", PATIENCE, () -> !replies.isEmpty());
    return ((AdminReply.Problems) replies.getFirst()).problems();
  }
}
