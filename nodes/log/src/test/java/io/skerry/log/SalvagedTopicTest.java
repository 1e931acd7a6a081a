package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.log.store.LogSettings;
import io.skerry.logclient.Baseline;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All that l4 has of topic 1, with ten entries of region 1, lies behind damage in its journal. */
class SalvagedTopicTest {
  private static final List<String> VOTERS = List.of("l1", "l2", "l4");

  private final LogCluster cluster = new LogCluster(1, 2, 2, LogSettings.defaults());
  private final SimWorld world = cluster.world;
  private final Client client = new Client(cluster, new History(world), "s1");

  @BeforeEach
  void writeAndStop() {
    cluster.awaitReady();
    cluster.add("l4");
    cluster.reconfigure(0, VOTERS);
    client.write(client.claim(0), 1, 10);
    world.runFor(Duration.ofSeconds(1));
    cluster.reconfigure(1, VOTERS);
    client.write(client.claim(1), 10, 10);
    world.runFor(Duration.ofSeconds(1));
    cluster.ids().forEach(id -> cluster.host(id).losePower());
    Slice entry = History.entry(0, 1, 1, 10);
    byte[] bytes = Arrays.copyOfRange(entry.array(), entry.offset(), entry.end());
    assertThat(cluster.host("l4").disk().corruptEvery(bytes)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForcedRecoveryKeepsIt(boolean startedBefore) throws IOException {
    List.of("l1", "l2").forEach(id -> cluster.host(id).disk().wipe());
    if (startedBefore) {
      cluster.start("l4");
      world.runFor(Duration.ofSeconds(10));
      cluster.host("l4").losePower();
    }
    for (int topic = 0; topic < 2; topic++) {
      ForcedRecovery.force(world.store(), topic, VOTERS, () -> new Baseline(100, List.of()));
    }
    cluster.ids().forEach(cluster::start);
    assertThat(client.takeOver(1).committed).isEqualTo(10);
  }

  @Test
  void withSoundPeersTheNodeTakesTheirLog() {
    cluster.ids().forEach(cluster::start);
    cluster.awaitReady();
    assertThat(client.takeOver(1).committed).isEqualTo(10);
    cluster.await(
        "the remnants to go",
        () ->
            cluster.host("l4").disk().fileNames().stream()
                .noneMatch(name -> name.startsWith("side-0-") || name.startsWith("copy-0-")));
  }
}
