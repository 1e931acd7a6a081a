package io.skerry.systemtests;

import static io.skerry.bench.store.StoreClient.escape;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.cluster.SettingsStore;
import io.skerry.gateway.replicas.Replicas;
import io.skerry.runtime.store.DirectoryStore;
import io.skerry.systemtests.harness.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No retention rule seems to keep points by a label that they are stored without. */
class ReplicaLabelRulesTest {
  @Test
  void aRuleThatAnEarlierReleaseTookLetsNoExpiredPointIn(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(dir, "--small --storage 1 --controllers 1 --regions 1 --retention 1h")) {
      cluster.client().post("/admin/retention?period=30d&match=" + escape("{replica='a'}"));
      cluster.killAll();
      SettingsStore.update(
          new DirectoryStore(cluster.dataDir().resolve("store")),
          old -> old.with(Replicas.LABEL, "replica"));
      cluster.reopen();
      long dayAgo = Instant.now().minus(Duration.ofDays(1)).getEpochSecond();
      var answer = cluster.write("m,replica=a v=1 " + dayAgo + "000000000");
      assertThat(answer.statusCode()).as(answer.body()).isEqualTo(400);
      assertThat(answer.body()).contains("retention");
    }
  }

  @Test
  void aLabelNeedsAnIntervalAndARefusalChangesNothing(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(dir, "--small --storage 1 --controllers 1 --regions 1")) {
      String set = "/admin/replica-label?name=";
      String before = cluster.client().get("/admin/replica-label").toString();
      assertThatThrownBy(() -> cluster.client().post(set + "replica"))
          .hasMessageContainingAll("count twice", "interval=1m");
      for (String rest :
          List.of(
              "replica&interval=",
              "replica&interval=0",
              "replica&interval=2y",
              "job&interval=1d")) {
        assertThatThrownBy(() -> cluster.client().post(set + rest))
            .hasMessageMatching("(?s).*(of up to a year|cannot be job).*");
      }
      assertThat(cluster.client().get("/admin/replica-label")).hasToString(before);
      cluster.client().post(set + "replica&interval=1d");
      cluster.client().post(set + "twin");
      assertThat(cluster.client().get("/admin/replica-label").toString())
          .contains("twin", "86400000");
    }
  }

  @Test
  void aRuleAndTheReplicaLabelExcludeEachOther(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(
            dir,
            "--small --storage 1 --controllers 1 --regions 1 --retention 1h --replica-interval 1m"
                + " --replica-label replica")) {
      String rule = "/admin/retention?period=30d&match=";
      assertThatThrownBy(() -> cluster.client().post(rule + escape("{replica=~'a|b'}")))
          .hasMessageContaining("without the replica label replica");
      cluster.client().post(rule + escape("{twin='a'}"));
      assertThatThrownBy(() -> cluster.client().post("/admin/replica-label?name=twin"))
          .hasMessageContaining("replace that rule first");
      assertThat(cluster.client().get("/admin/retention").path("rules")).hasSize(1);
      assertThat(cluster.client().get("/admin/replica-label").toString()).doesNotContain("twin");
    }
  }
}
