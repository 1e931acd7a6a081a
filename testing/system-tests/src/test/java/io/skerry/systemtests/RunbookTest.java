package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.log.ForcedRecovery;
import io.skerry.runtime.store.DirectoryStore;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Load;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The procedures of {@code docs/runbook.md}, step by step. */
class RunbookTest {
  private static final String SHAPE = "--small --storage 2 --regions 12 --topics 2";
  private static final String LOAD = "--series 10k --rate 20k --batch 100";

  @TempDir Path dir;

  @Test
  void replaceALiveLogNodeAndThenADeadOne() throws Exception {
    try (var cluster = LocalCluster.start(dir, SHAPE + " --replace-log-after 2s");
        var _ = AddedNode.start(cluster, "log", "l4")) {
      var load = Load.steady(cluster, LOAD);
      Await.until(
          "l4 has joined", () -> cluster.client().get("/admin/nodes").toString().contains("l4"));
      String url = cluster.url().toString();
      load.time(
          "log node drained", () -> Programs.run(Programs.skerry(), "drain", "l1", "--url", url));
      awaitInSync(cluster, "l2", "l3", "l4");
      cluster.client().post("/admin/nodes/l1/undrain");
      cluster.node("l2").kill();
      load.time("dead log node replaced", () -> awaitInSync(cluster, "l1", "l3", "l4"));
      load.finishWithoutErrors();
    }
  }

  @Test
  void copyAStoppedClusterAndPutItBack() throws Exception {
    try (var cluster = LocalCluster.start(dir, SHAPE)) {
      var load = Load.steady(cluster, LOAD);
      cluster.client().post("/admin/flush");
      Thread.sleep(500);
      load.finishWithoutErrors();
      cluster.killAll();
      List<Path> state = new ArrayList<>(List.of(cluster.dataDir().resolve("store")));
      cluster.nodes("log").forEach(node -> state.add(node.dir()));
      for (Path path : state) {
        Programs.run("cp", "-a", path.toString(), path + ".backup");
      }

      cluster.reopen();
      assertThat(cluster.write("later value=1").statusCode()).isEqualTo(204);
      cluster.client().post("/admin/flush");
      cluster.killAll();

      for (NodeProcess node : cluster.nodes()) {
        node.wipe();
      }
      for (Path path : state) {
        Programs.run("rm", "-rf", path.toString());
        Programs.run("mv", path + ".backup", path.toString());
      }
      cluster.reopen();
      load.check();
      assertThat(cluster.client().get("/api/v1/series?match%5B%5D=later_value").path("data"))
          .isEmpty();
      Load.steady(cluster, LOAD).finishWithoutErrors();
    }
  }

  /** On a busy machine a replica may be demoted in either case. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logDirectoriesOlderThanTheStore(boolean membersChange) throws Exception {
    try (var cluster = LocalCluster.start(dir, SHAPE + " --deletion-delay 1s")) {
      cluster.killAll();
      for (NodeProcess node : cluster.nodes("log")) {
        Programs.run("cp", "-a", node.dir().toString(), node.dir() + ".old");
      }
      cluster.reopen();
      if (membersChange) {
        cluster.node("l3").kill();
        Await.until(
            "l3 is demoted", () -> storedVoters(cluster).allMatch(List.of("l1", "l2")::equals));
      }
      var load = Load.steady(cluster, LOAD);
      load.finishWithoutErrors();
      cluster.client().post("/admin/flush");
      cluster.killAll();
      for (NodeProcess node : cluster.nodes("log")) {
        Programs.run("rm", "-rf", node.dir().toString());
        Programs.run("mv", node.dir() + ".old", node.dir().toString());
      }

      String store = cluster.dataDir().resolve("store").toString();
      assertThatThrownBy(cluster::reopen)
          .hasMessageContaining("its log is behind the object store")
          .hasMessageContaining("skerry force-recovery --store " + store);
      Programs.run(
          Programs.skerry(),
          "force-recovery",
          "--store=" + store,
          "--all-topics",
          "--accept-data-loss");
      cluster.reopen();
      Load.steady(cluster, LOAD).finishWithoutErrors();
      load.check();
    }
  }

  /** The old disks serve and flush unnoticed. Then the latest are put back, and forced on. */
  @Test
  void writesOfAnotherHistoryAreExportedAndNotReplayed() throws Exception {
    try (var cluster =
        LocalCluster.start(
            dir, "--small --storage 1 --regions 1 --replica-interval 1m --replica-label copy")) {
      Path store = cluster.dataDir().resolve("store");
      cluster.killAll();
      copyLogs(cluster, "", ".old");
      cluster.reopen();
      cluster.killAll();
      cluster.reopen();
      for (String line :
          List.of(
              "a v=1",
              "p,copy=a v=5 1\np,copy=b v=6 2\nx_y z=7 1\nx y_z=8 1\nb v=2",
              "c v=3i,text=\"7\"",
              "a v=4")) {
        assertThat(cluster.write(line + " 1500").statusCode()).isEqualTo(204);
      }
      cluster.awaitHealthy();
      cluster.killAll();
      copyLogs(cluster, "", ".latest");
      copyLogs(cluster, ".old", "");
      // As if the leader's next note had not been due yet, and the gateway had a new disk.
      Programs.run("rm", "-rf", store.resolve("log/progress").toString());
      Programs.run("rm", "-rf", cluster.dataDir().resolve("g1").toString());
      cluster.reopen();
      assertThat(cluster.write("a v=9 1500").statusCode()).isEqualTo(204);
      cluster.client().post("/admin/flush");
      cluster.killAll();
      copyLogs(cluster, ".latest", "");

      String skerry = Programs.skerry();
      String at = "--store=" + store;
      Programs.run(skerry, "force-recovery", at, "--all-topics", "--accept-data-loss");
      assertThatThrownBy(cluster::reopen).hasMessageContaining("skerry unflushed --store " + store);
      assertThat(Programs.run(skerry, "unflushed", at)).contains("topic 0 waits", "entries 1 to 4");
      Path held = dir.resolve("held.jsonl");
      String from = "--dir=" + cluster.dataDir().resolve("l2");
      Programs.run(skerry, "unflushed", at, "--export=" + held, from, "--regions=0");
      Programs.run(skerry, "unflushed", at, "--discard");
      cluster.reopen();

      String url = "--url=" + cluster.url();
      String[] export = {skerry, "export", url, "{__name__!='',copy=~'.*'}"};
      assertThat(Programs.run(export)).contains("[9]").doesNotContain("b_v");
      Programs.run(skerry, "import", url, held.toString());
      assertThat(Files.readString(held)).contains("\"copy\":\"a\"", "\"copy\":\"b\"", "x_y_z::x");
      assertThat(Files.readAllLines(held))
          .filteredOn(line -> line.contains("spelling"))
          .satisfiesExactlyInAnyOrder(
              line -> assertThat(line).contains("\"x_y_z\"", "\"spelling\":\"x_y\""),
              line -> assertThat(line).contains("\"x_y_z::x\"", "\"spelling\":\"::x\""));
      assertThat(Path.of(held + ".doubtful"))
          .content()
          .contains("a_v", "[4]")
          .doesNotContain("b_v");
      // A renamed series is exported without its spelling.
      assertThat(Programs.run(export))
          .contains(Files.readString(held).replace(",\"spelling\":\"::x\"", "").lines().toList())
          .doesNotContain("[4]")
          .contains("[9]", "[2]", "[3]", "{\"text\":\"7\"}", "[0.0015]");

      NodeProcess found = cluster.node("l1");
      found.kill();
      Programs.run("rm", "-rf", found.dir().toString());
      Programs.run("mv", found.dir() + ".latest", found.dir().toString());
      found.start();
      found.awaitReady();
      Await.until("the old log is reported", () -> !logAside(cluster).isEmpty());
      String aside = "--aside=" + logAside(cluster);
      found.kill();
      Path again = dir.resolve("again.jsonl");
      Programs.run(skerry, "unflushed", at, "--export=" + again, "--dir=" + found.dir(), aside);
      assertThat(again).hasSameTextualContentAs(held);
      found.start();
      found.awaitReady();
      Programs.run("find", found.dir().toString(), "-name", "aside-*", "-delete");
      Await.until("the problem has ended", () -> logAside(cluster).isEmpty());
    }
  }

  private static Stream<List<String>> storedVoters(LocalCluster cluster) throws IOException {
    var store = new DirectoryStore(cluster.dataDir().resolve("store"));
    return ForcedRecovery.voters(store).values().stream()
        .map(ids -> ids.stream().sorted().toList());
  }

  private static String logAside(LocalCluster cluster) throws IOException {
    String problems = cluster.client().get("/admin/problems").toString();
    Matcher name = Pattern.compile("aside-\\d+-\\d+-\\d+").matcher(problems);
    return name.find() ? name.group() : "";
  }

  /**
   * The store's record of members goes with the disks, as if no log node had ever been slow enough
   * to be demoted. Such a change would give the older disks away.
   */
  private static void copyLogs(LocalCluster cluster, String from, String to) throws Exception {
    for (String name : List.of("l1", "l2", "l3", "store/log/members")) {
      Path live = cluster.dataDir().resolve(name);
      Path copy = cluster.dataDir().resolve(live.getFileName());
      String target = to.isEmpty() ? live.toString() : copy + to;
      Programs.run("rm", "-rf", target);
      Programs.run("cp", "-a", from.isEmpty() ? live.toString() : copy + from, target);
    }
  }

  /** The survivor only lagged, so its entries are in the store, and some were changed there. */
  @Test
  void anExportUndoesNoFlushedWriteOrDelete() throws Exception {
    try (var cluster = LocalCluster.start(dir, "--small --storage 1 --regions 1")) {
      // Without l1, no write is acknowledged before l3 has it and knows the last to be committed.
      awaitInSync(cluster, "l1", "l2", "l3");
      cluster.node("l1").terminate();
      for (String line : List.of("m,id=1 v=999", "m,id=2 v=5", "m,id=3 v=7", "m,id=4 v=8")) {
        assertThat(cluster.write(line + " 1500").statusCode()).isEqualTo(204);
      }
      cluster.node("l1").start();
      cluster.node("l1").awaitReady();
      awaitInSync(cluster, "l1", "l2", "l3");
      cluster.node("l3").terminate();
      assertThat(cluster.write("m,id=1 v=12 1500").statusCode()).isEqualTo(204);
      cluster.client().post("/api/v1/admin/tsdb/delete_series?match%5B%5D=%7Bid=%222%22%7D");
      cluster.client().post("/admin/flush");

      Path held = dir.resolve("held.jsonl");
      String store = "--store=" + cluster.dataDir().resolve("store");
      String from = "--dir=" + cluster.node("l3").dir();
      assertThat(Programs.run(Programs.skerry(), "unflushed", store, "--export=" + held, from))
          .contains("2 of them");
      assertThat(held).content().contains("[7]").doesNotContain("[999]", "[5]");
      assertThat(Path.of(held + ".doubtful")).content().contains("[999]", "[5]");
    }
  }

  /** The controller still runs, and would keep the node until another has its regions. */
  @Test
  void aStorageNodeThatStopsWithoutTheLogSaysThatItsWritesAreSaved() throws Exception {
    try (var cluster = LocalCluster.start(dir, SHAPE)) {
      cluster.killAll();
      for (NodeProcess node : cluster.nodes()) {
        node.start();
      }
      for (NodeProcess node : cluster.nodes()) {
        node.awaitReady();
      }
      cluster.awaitHealthy();
      Load.steady(cluster, LOAD).finishWithoutErrors();
      NodeProcess node =
          cluster.node(cluster.client().get("/admin/regions").get(0).path("leader").asString());
      for (NodeProcess log : cluster.nodes("log")) {
        log.kill();
      }
      node.sendTerminate();
      String line = "the store has all writes";
      Await.until("it says so, or ends", () -> !node.isAlive() || node.output().contains(line));
      assertThat(node.output()).contains(line);
      cluster.killAll();
    }
  }

  @Test
  void lostQuorum() throws Exception {
    try (var cluster = LocalCluster.start(dir, SHAPE)) {
      var load = Load.steady(cluster, LOAD);
      load.finishWithoutErrors();
      awaitInSync(cluster, "l1", "l2", "l3");
      for (NodeProcess node : cluster.nodes()) {
        if (!node.id().equals("l3")) {
          node.kill();
        }
      }
      cluster.node("l1").wipe();
      cluster.node("l2").wipe();

      String store = cluster.dataDir().resolve("store").toString();
      for (String topic : List.of("0", "1")) {
        Programs.run(
            Programs.skerry(),
            "force-recovery",
            "--store=" + store,
            "--topic=" + topic,
            "--survivors=l3",
            "--accept-data-loss");
      }
      for (NodeProcess node : cluster.nodes()) {
        if (!node.isAlive()) {
          node.start();
        }
      }
      awaitInSync(cluster, "l1", "l2", "l3");
      cluster.awaitHealthy();
      load.check();
      Load.steady(cluster, LOAD).finishWithoutErrors();
    }
  }

  private static boolean awaitInSync(LocalCluster cluster, String... nodes)
      throws InterruptedException {
    List<String> wanted = List.of(nodes);
    Await.until(
        "every topic is on " + wanted,
        () ->
            cluster
                .client()
                .get("/admin/topics")
                .valueStream()
                .allMatch(
                    topic ->
                        ids(topic, "replicas").equals(wanted)
                            && ids(topic, "in_sync").equals(wanted)));
    return true;
  }

  private static List<String> ids(JsonNode topic, String field) {
    return topic.path(field).valueStream().map(JsonNode::asString).sorted().toList();
  }
}
