package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.skerry.log.store.LogSettings;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** While the object store is away no region can flush, and the log's loop must not pay for that. */
class BacklogCostTest {
  private static final int REGIONS = 200;

  /** Allocation stands for the work, since it does not depend on the machine. */
  @Test
  void namingThePinningRegionsDoesNotVisitTheBacklog() {
    var cluster = new LogCluster(1, REGIONS, 1, LogSettings.tiny().withTopicBudgetBytes(2 << 20));
    cluster.awaitReady();
    var client = new Client(cluster, new History(cluster.world), "s1");
    List<Client.Lease> leases = IntStream.range(0, REGIONS).mapToObj(client::takeOver).toList();

    write(client, leases, 12);
    long withLittle = allocatedByStatus(cluster);
    write(client, leases, 28);
    long withMuch = allocatedByStatus(cluster);

    assertThat(withMuch).isLessThan(2 * withLittle);
  }

  /** Each round fills about a segment, which gets an extent of each region. */
  private static void write(Client client, List<Client.Lease> leases, int rounds) {
    for (int round = 0; round < rounds; round++) {
      leases.forEach(lease -> client.write(lease, 1, 1300));
    }
  }

  private static long allocatedByStatus(LogCluster cluster) {
    cluster.world.runFor(Duration.ofSeconds(10));
    assertThat(cluster.leaderStatus(0).pinnedBy()).hasSize(REGIONS);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    cluster.leaderStatus(0);
    return threads.getCurrentThreadAllocatedBytes() - before;
  }
}
