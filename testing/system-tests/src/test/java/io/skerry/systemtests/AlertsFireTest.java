package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import io.skerry.testkit.Installed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each shipped alert fires on its fault, which is kept up until it does. */
class AlertsFireTest {
  @TempDir private Path dir;

  private final Random random = new Random(1);
  private LocalCluster cluster;
  private Monitor monitor;

  @AfterEach
  void stop() {
    try (var _ = cluster;
        var _ = monitor) {}
  }

  @Test
  void forSendersAndGateways() throws Exception {
    start("--storage 1 --regions 2");
    assertThat(cluster.write("meter kwh=1,5").statusCode()).isEqualTo(400);
    monitor.await("DataLeftOut");

    // A gateway that gets no CPU refuses the request for overload, before it is parsed.
    NodeProcess gateway = cluster.node("g1");
    monitor.await(() -> writeWhileFrozen(List.of(gateway), Duration.ofSeconds(3)), "WritesRefused");

    String fields = IntStream.range(0, 200).mapToObj("f%d=1"::formatted).collect(joining(","));
    monitor.await(
        () ->
            cluster.write(
                random
                    .longs(1000)
                    .mapToObj(id -> "leak,id=" + id + " " + fields)
                    .collect(joining("\n"))),
        "SeriesGrowing");

    cluster.client().post("/admin/limits?name=anonymous&points_per_second=1");
    monitor.await(() -> cluster.write("meter " + fields), "TokenAtLimit");

    gateway.kill();
    gateway.launchThrough(List.of("env", "JAVA_TOOL_OPTIONS=-Xmn512k"));
    gateway.start();
    String wasteful = StoreClient.escape("count_values('t', vector(time()))");
    monitor.await(
        () ->
            cluster
                .client()
                .get("/api/v1/query_range?start=1&end=3000&step=1&limit=1&query=" + wasteful),
        "LongGcPauses");
  }

  @Test
  void forSeriesThatOutgrowTheirTablesAndLackTheirPartitionLabel() throws Exception {
    start("--storage 2 --regions 16 --write-buffer 8MiB --partition-by site");
    String fleet =
        random
            .longs(100_000)
            .mapToObj(id -> "meter,Site=%x,serial=%o v=1".formatted(id, id))
            .collect(joining("\n"));
    monitor.await(() -> cluster.write(fleet), "TablesNearlyFull");
    assertThat(Programs.run(Programs.skerry(), "status", "--url=" + cluster.url()))
        .contains("Partitioned by site", "their tables.", "lack the partition label site");
  }

  @Test
  void forASlowNode() throws Exception {
    start("--storage 3 --regions 6 --failure-timeout 5s --balance off");
    NodeProcess slow = cluster.regionLeader(0);
    monitor.await(() -> writeWhileFrozen(List.of(slow), Duration.ofSeconds(1)), "NodeSlow");
    monitor.await(
        () -> writeWhileFrozen(cluster.nodes("storage"), Duration.ofSeconds(1)),
        "WritesWaitForNode",
        "WritesSlow");
  }

  @Test
  void forADamagedLogNode() throws Exception {
    start("--storage 1 --regions 2 --topics 1");

    store("marked text=\"the-damaged-record\"");
    store(noise(100));

    NodeProcess last = cluster.nodes("log").getLast();
    Await.until("it has the record", () -> !filesWith("the-damaged-record", last).isEmpty());
    store(noise(100));
    last.kill();
    monitor.await("ProcessDown", "TopicsUnderReplicated");
    for (Path file : filesWith("the-damaged-record", last)) {
      Files.writeString(
          file,
          Files.readString(file, ISO_8859_1).replace("the-damaged", "THE-DAMAGED"),
          ISO_8859_1);
    }
    last.start();
    monitor.await("LogDamaged");
  }

  @Test
  void forWhatWouldMakeALossWorse() throws Exception {
    start("--storage 1 --regions 2 --topics 1");
    long fifthOfFreeMib = (dir.toFile().getUsableSpace() / 5) >> 20;
    for (NodeProcess log : cluster.nodes("log")) {
      log.kill();
      log.start(
          "--zone=" + (log.id().equals("l3") ? "b" : "a"),
          "--disk-reserve=" + fifthOfFreeMib + "MiB");
    }
    monitor.await("ZoneLossWouldStopTopics", "LogDiskFilling");
    assertThat(cluster.client().get("/admin/problems").toString())
        .contains("The loss of zone a would stop log topic 0")
        .doesNotContain("zone b");

    cluster.awaitHealthy();
    Programs.run(
        Programs.skerry(), "backup", "--url=" + cluster.url(), "--to=" + dir.resolve("backups"));
    NodeProcess gateway = cluster.node("g1");
    assertThat(gateway.metric("skerry_backup_last_success_timestamp_seconds"))
        .isGreaterThan((double) (Instant.now().getEpochSecond() - 3600));
    gateway.kill();
    Files.writeString(cluster.dataDir().resolve("store/cluster/backups/ended"), "1000");
    gateway.start();
    monitor.await("BackupStale");
  }

  @Test
  void forALogThatIsRolledBack() throws Exception {
    start("--storage 1 --regions 2 --topics 1");
    store(noise(20));
    cluster.awaitHealthy();
    List<NodeProcess> logs = cluster.nodes("log");
    // A replica may be demoted meanwhile, and a later record of members would let none be elected.
    String members = cluster.dataDir().resolve("store/log/members").toString();
    Programs.run("cp", "-a", members, cluster.dataDir() + ".members");
    for (NodeProcess log : logs) {
      log.snapshot();
    }
    store(noise(20));
    cluster.client().post("/admin/flush");
    for (NodeProcess log : logs) {
      log.kill();
      log.rollBack();
    }
    Programs.run("rm", "-rf", members);
    Programs.run("mv", cluster.dataDir() + ".members", members);
    logs.getLast().start("--original-is-stopped");
    monitor.await("TopicWithoutLeader");
    for (NodeProcess log : logs.subList(0, 2)) {
      log.start("--original-is-stopped");
    }
    monitor.await("TopicLeaderWaits");
  }

  @Test
  void forALogThatStalls() throws Exception {
    start("--storage 1 --regions 2");
    Await.until(
        "a write gets 504",
        () -> {
          store(noise(20));
          return writeWhileFrozen(cluster.nodes("log"), Duration.ofSeconds(40)) == 504;
        });
    monitor.await("WritesInDoubt");
  }

  @Test
  void forAStoreOutage() throws Exception {
    start(
        "--storage 1 --regions 8 --topics 1 --write-buffer 32MiB --spill 8MiB --topic-budget "
            + Monitor.TOPIC_BUDGET_MIB
            + "MiB");
    Path store = cluster.dataDir().resolve("store");
    Files.move(store, store.resolveSibling("away"));
    monitor.await(
        () -> cluster.write(noise(500)),
        "ObjectStoreFailing",
        "SpillFilling",
        "StorageNodeSick",
        "TopicOverBudget",
        "WriteBufferFull",
        "StoreOutageMarginLow");
    assertThat(cluster.client().get("/admin/problems").toString())
        .contains("flushed files wait on the disks of storage node s1", "is furthest behind")
        .contains("under 2 minutes, until --spill or the disk of s1 is full");
  }

  @Test
  void forNodesThatDie() throws Exception {
    start("--storage 3 --regions 1 --balance off");
    monitor.await(
        () -> {
          store(noise(20));
          NodeProcess leader = cluster.regionLeader(0);
          leader.kill();
          leader.start();
        },
        "RegionHeld",
        "RepeatedFailovers");
    for (NodeProcess node : cluster.nodes("storage")) {
      node.kill();
    }
    monitor.await("RegionsWithoutLeader");
    cluster.node("c1").kill();
    monitor.await("NoActiveController");
  }

  @Test
  void forAClusterThatStoodStill() throws Exception {
    Installed.require("faketime");
    start("--storage 1 --regions 1 --retention 10m");
    store("meter kwh=1");
    for (NodeProcess node : cluster.nodes()) {
      node.kill();
    }
    for (NodeProcess node : cluster.nodes()) {
      node.launchThrough(NodeProcess.TEN_YEARS_AHEAD);
      node.start();
    }
    monitor.await("RetentionHeldBack");
  }

  @Test
  void forCertificates() throws Exception {
    Installed.require("openssl");
    Programs.run(
        "sh",
        "-c",
        "cd \"$0\" && openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=skerry -days 6"
            + " -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out cert.pem",
        dir.toString());
    cluster =
        LocalCluster.start(
            dir,
            "--small --storage 1 --controllers 1 --regions 1 --tls-cert %1$s/cert.pem --tls-ca %1$s/cert.pem --tls-key %1$s/key.pem"
                .formatted(dir));
    monitor = new Monitor(dir, cluster);
    monitor.await("CertificateExpires");
    Files.writeString(dir.resolve("key.pem"), "");
    Programs.run("sh", "-c", "kill -HUP " + cluster.node("g1").pid());
    monitor.await("ReloadFailed");
  }

  private void start(String options) throws IOException, InterruptedException {
    cluster = LocalCluster.start(dir, "--small --controllers 1 " + options);
    monitor = new Monitor(dir, cluster);
    monitor.awaitQuiet();
  }

  /** Returns the status. The nodes wake after that time, or once the write has its answer. */
  private int writeWhileFrozen(List<NodeProcess> nodes, Duration time)
      throws IOException, InterruptedException {
    String lines = noise(50);
    for (NodeProcess node : nodes) {
      node.freeze();
    }
    long endNanos = System.nanoTime() + time.toNanos();
    Future<Integer> write = Background.call(() -> cluster.write(lines).statusCode());
    Await.until("the pause is over", () -> write.isDone() || System.nanoTime() - endNanos > 0);
    for (NodeProcess node : nodes) {
      node.thaw();
    }
    Await.until("the write is answered", write::isDone);
    return write.resultNow();
  }

  private void store(String lines) throws InterruptedException {
    Await.until("a write is stored", () -> cluster.write(lines).statusCode() == 204);
  }

  /** Lines of a kilobyte, each of another series. */
  private String noise(int lines) {
    byte[] bytes = new byte[500];
    var body = new StringBuilder();
    for (int line = 0; line < lines; line++) {
      random.nextBytes(bytes);
      body.append("noise,id=%d text=\"%s\"\n".formatted(line, HexFormat.of().formatHex(bytes)));
    }
    return body.toString();
  }

  private static List<Path> filesWith(String text, NodeProcess node)
      throws IOException, InterruptedException {
    return Programs.run("grep", "-rl", text, node.dir().toString()).lines().map(Path::of).toList();
  }
}
