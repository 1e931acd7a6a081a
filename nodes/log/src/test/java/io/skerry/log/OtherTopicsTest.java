package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.log.store.LogSettings;
import io.skerry.logclient.Baseline;
import io.skerry.testkit.SimDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An idle and a busy topic share no log node, and all six start on old disks. */
class OtherTopicsTest {
  private static final int IDLE = 0;
  private static final int BUSY = 1;
  private static final List<String> OF_BUSY = List.of("l4", "l5", "l6");

  private final LogCluster cluster = new LogCluster(1, 2, 2, LogSettings.tiny());
  private final History history = new History(cluster.world);
  private Map<String, SimDisk.Image> latest;

  @BeforeEach
  void rollBack() {
    OF_BUSY.forEach(cluster::add);
    cluster.awaitReady();
    cluster.reconfigure(BUSY, OF_BUSY);
    Client client = new Client(cluster, history, "s1");
    client.write(client.claim(IDLE), 2, 10);
    var old = images();
    client.write(client.claim(BUSY), 3, 10);
    latest = images();
    client.host.losePower();
    startOn(old);
  }

  @Test
  void theIdleOneLeavesThemAloneUntilTheLatestAreBack() {
    Client next = new Client(cluster, history, "s2");
    List<Boolean> answers = new ArrayList<>();
    next.run(() -> next.tryClaim(IDLE, answers::add));
    cluster.world.runFor(Duration.ofSeconds(30));

    assertThat(answers).isEmpty();
    assertThat(cluster.leaderStatus(IDLE).waiting())
        .contains("waits for topic 1", "l4", "l5", "l6")
        .doesNotContain("force-recovery");

    startOn(latest);
    cluster.await("the claim", () -> answers.contains(true));
    assertThat(next.takeOver(BUSY).committed).isEqualTo(3);
  }

  @Test
  void soItDoesWhileOneOfTheBusyOnesNodesIsDown() {
    cluster.host("l4").losePower();

    cluster.world.runFor(Duration.ofSeconds(30));

    assertThat(cluster.leaderStatus(IDLE).waiting())
        .contains("waits for topic 1", "l4", "l5", "l6")
        .doesNotContain("force-recovery");
  }

  @Test
  void itGoesOnOnceTheBusyOneIsForced() throws IOException {
    cluster.world.runFor(Duration.ofSeconds(10));

    ForcedRecovery.force(cluster.world.store(), BUSY, OF_BUSY, () -> new Baseline(100, List.of()));

    assertThat(new Client(cluster, history, "s2").takeOver(IDLE).committed).isEqualTo(2);
  }

  @Test
  void itGoesOnIfTheBusyOnesNodesAreDown() {
    OF_BUSY.forEach(id -> cluster.host(id).losePower());

    assertThat(new Client(cluster, history, "s2").takeOver(IDLE).committed).isEqualTo(2);
  }

  @Test
  void itGoesOnIfTheBusyOneHasLostItsDisks() {
    OF_BUSY.forEach(id -> latest.put(id, new SimDisk.Image(Map.of())));
    startOn(latest);

    assertThat(new Client(cluster, history, "s2").takeOver(IDLE).committed).isEqualTo(2);
  }

  private Map<String, SimDisk.Image> images() {
    cluster.world.runFor(Duration.ofSeconds(11));
    Map<String, SimDisk.Image> images = new TreeMap<>();
    cluster.ids().forEach(id -> images.put(id, cluster.host(id).disk().image()));
    return images;
  }

  private void startOn(Map<String, SimDisk.Image> images) {
    images.keySet().forEach(id -> cluster.host(id).losePower());
    images.forEach((id, image) -> cluster.host(id).disk().restore(image));
    images.keySet().forEach(cluster::start);
  }
}
