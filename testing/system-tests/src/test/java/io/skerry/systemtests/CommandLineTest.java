package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.skerry.bench.store.ClusterFile;
import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The commands as an operator types them, mistakes included. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CommandLineTest {
  @TempDir Path dir;

  private record Outcome(int code, String out, String err) {}

  private Outcome skerry(String arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(Programs.skerry()));
    command.addAll(List.of(arguments.split(" ")));
    Process process = new ProcessBuilder(command).directory(dir.toFile()).start();
    String out = new String(process.getInputStream().readAllBytes(), UTF_8);
    String err = new String(process.getErrorStream().readAllBytes(), UTF_8);
    return new Outcome(process.waitFor(), out, err);
  }

  private String succeeds(String arguments) throws IOException, InterruptedException {
    Outcome outcome = skerry(arguments);
    assertThat(outcome.code()).as(outcome.err()).isZero();
    return outcome.out();
  }

  /**
   * Returns the exit code.
   *
   * @param progress lines that the command prints for as long as the cluster has not answered
   */
  private int failsInOneLine(String arguments, String cause, String... progress) throws Exception {
    Outcome outcome = skerry(arguments);
    assertThat(outcome.code()).as(arguments).isNotZero();
    assertThat(outcome.err().lines().filter(line -> !List.of(progress).contains(line)))
        .as(arguments)
        .singleElement(STRING)
        .startsWith("skerry: ")
        .contains(cause);
    return outcome.code();
  }

  @Test
  void theCommandsThatLoadTablesHaveNoFixedHeap() throws Exception {
    for (String command : List.of("force-recovery", "unflushed")) {
      var launcher =
          new ProcessBuilder(Programs.skerry(), command, "--version").redirectErrorStream(true);
      launcher.environment().put("SKERRY_JAVA_OPTS", "-XX:MaxRAM=4g -XX:+PrintCommandLineFlags");

      assertThat(new String(launcher.start().getInputStream().readAllBytes(), UTF_8))
          .contains("-XX:MaxHeapSize=" + (3L << 30));
    }
  }

  @Test
  void mistakesBeforeAnyClusterRuns() throws Exception {
    failsInOneLine("up --storgae 3", "did you mean --stor");
    failsInOneLine("up --write-buffer lots", "not a size");
    for (String host : List.of("a_b.localhost:1", "localhost:99999", "[::1")) {
      failsInOneLine(
          "init --store s3://b/c --log-nodes l1,l2,l3 --s3-endpoint http://" + host,
          "no valid host");
    }
    failsInOneLine("up --log 2", "from 3 to");
    failsInOneLine("up --config absent.conf", "absent.conf does not exist");
    failsInOneLine("status --url 127.0.0.1:" + Programs.freePort(), "no answer from");
    assertThat(failsInOneLine("log --id ../l1 --store a --dir l1", "not a node name")).isEqualTo(2);
    assertThat(failsInOneLine("log --id l1 --store . --dir l1", "run skerry init")).isEqualTo(1);

    failsInOneLine(
        "init --store a --log-nodes l1,l2,l3 --partition-by site;zone", "between commas");
    failsInOneLine("init --store a --log-nodes l1@x,l2@x,l3@y,l4@y", "only the zones x and y");
    assertThat(succeeds("init --store two --log-nodes l1@x,l2@x,l3@y --accept-zone-loss"))
        .startsWith("formatted");
    assertThat(succeeds("init --store two --log-nodes l1@x,l2@x,l3@y")).startsWith("kept");
    assertThat(succeeds("init --store a --log-nodes l1@x,l2@y,l3@z")).startsWith("formatted");
    assertThat(succeeds("init --store a --log-nodes l1@x,l2@y,l3@z")).startsWith("kept");
    failsInOneLine("init --store a --log-nodes m1,m2,m3", "already holds a cluster");
    String early =
        "gateway --id l3 --store a --dir early --listen "
            + Programs.freePort()
            + " --peer-listen "
            + Programs.freePort();
    assertThat(failsInOneLine(early, "the id belongs to a founding log node")).isEqualTo(2);
    String log = "log --id l1 --store a --dir l1 ";
    assertThat(failsInOneLine(log + "--listen 0.0.0.0:9400", "--secret-file")).isEqualTo(2);
    Files.writeString(dir.resolve("tokens"), "# Sør", StandardCharsets.ISO_8859_1);
    assertThat(failsInOneLine(log + "--tokens-file tokens", "tokens is not UTF-8")).isEqualTo(2);
  }

  @Test
  void operatingARunningCluster() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, "--small --storage 2 --regions 4")) {
      String url = " --url " + cluster.url();
      succeeds("move 1 s1" + url);
      assertThat(succeeds("move 1 --to s2" + url)).contains("s2 leads region 1");
      assertThat(succeeds("move 1" + url)).contains("s1 leads region 1");
      failsInOneLine("move 1 s9" + url, "s9", "moving region 1 to s9");
      assertThat(succeeds("drain s2" + url)).contains("s2 is drained");
      assertThat(succeeds("status" + url)).containsPattern("s2 +storage +drained");
      JsonNode status = JsonMapper.shared().readTree(succeeds("status --json" + url));
      assertThat(status.path("regions").findValuesAsString("leader")).hasSize(4).containsOnly("s1");
      succeeds("drain s2 --undo" + url);

      int port = cluster.url().getPort();
      failsInOneLine("up --port 0 --dir cluster", "in use by another Skerry process");
      failsInOneLine("up --dir other --port " + port, "port " + port + " is in use");
      String storage = "storage --store cluster/store --listen " + port;
      failsInOneLine(storage + " --id s1 --dir cluster/s1", "in use by another Skerry process");
      assertThat(failsInOneLine(storage + " --id s3 --dir s3", "cannot listen on")).isEqualTo(1);

      cluster.killAll();
      failsInOneLine("up --port 0 --dir cluster --regions 5", "created with --regions 4");
      failsInOneLine("up --port 0 --dir cluster --partition-by site", "--partition-by");
      failsInOneLine("up --port 0 --dir cluster --store empty", "belongs to a cluster that is not");
      failsInOneLine(storage + " --id s2 --dir cluster/s1", "belongs to storage node s1");
      succeeds("init --store b --log-nodes l1,l2,l3");
      failsInOneLine("storage --store b --id s1 --dir cluster/s1", "belongs to another cluster");
    }
  }

  @Test
  void upIsReadyOnlyOnceALateStorageNodeHasItsShare() throws Exception {
    Future<LocalCluster> starting =
        Background.call(() -> LocalCluster.start(dir, "--small --storage 2 --regions 8"));
    Path data = dir.resolve("cluster");
    Await.until("the nodes are launched", () -> Files.exists(data.resolve("cluster.json")));
    ClusterFile file = ClusterFile.read(data);
    long late =
        file.processes().stream()
            .filter(node -> node.id().equals("s2"))
            .findAny()
            .orElseThrow()
            .pid();
    Programs.run("sh", "-c", "kill -STOP " + late);
    var gateway = new StoreClient(file.urls(), null);
    Await.until(
        "the regions are placed",
        () -> !gateway.get("/admin/regions").findValuesAsString("state").contains("unassigned"));
    Programs.run("sh", "-c", "kill -CONT " + late);
    try (LocalCluster _ = starting.get()) {
      JsonNode regions = gateway.get("/admin/regions");
      assertThat(regions.findValuesAsString("state")).containsOnly("active");
      assertThat(regions.findValuesAsString("leader")).filteredOn("s2"::equals).hasSize(4);
    }
  }

  @Test
  void sigtermToUpStopsEveryNode() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, "--small --storage 1 --controllers 1")) {
      ProcessHandle up =
          ProcessHandle.of(cluster.node("g1").pid()).orElseThrow().parent().orElseThrow();
      cluster.node("l1").freeze();
      up.destroy();
      Await.until("up has exited", () -> !up.isAlive());
      assertThat(cluster.nodes()).noneMatch(NodeProcess::isAlive);
    }
  }

  @Test
  void theReleaseArchiveRunsTheDemoOutsideTheCheckout() throws Exception {
    Path target = Path.of(Programs.skerry()).resolve("../../edge/cli/target").normalize();
    List<Path> archives;
    try (var files = Files.list(target)) {
      archives = files.filter(file -> file.toString().endsWith(".tar.gz")).toList();
    }
    assumeFalse(archives.isEmpty(), "a quick build makes no archive");
    FileTime built = Files.getLastModifiedTime(target.resolve("skerry.jar"));
    assumeFalse(
        Files.getLastModifiedTime(archives.getFirst()).compareTo(built) < 0, "nor renews one");
    Path home = Files.createDirectory(dir.resolve("with space"));
    Programs.run(
        "tar",
        "-xzf",
        archives.getFirst().toString(),
        "-C",
        home.toString(),
        "--strip-components=1");
    assertThat(home.resolve("journal/README.md")).exists();
    assertThat(home.resolve("journal/bugs/README.md")).exists();
    assertThat(
            Programs.run(
                home.resolve("bin/skerry").toString(),
                "demo",
                "--duration=6s",
                "--rate=30k",
                "--series=20k"))
        .contains("PASSED");
  }
}
