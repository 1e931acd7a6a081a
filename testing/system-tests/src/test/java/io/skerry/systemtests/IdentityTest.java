package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.check.ExportReader;
import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Second processes under used names, a copied cluster and a damaged log, on one small cluster. */
class IdentityTest {
  private static final List<String> ONE_OF_EACH_ROLE = List.of("l2", "c1", "s1", "g1");

  private static Path dir;
  private static LocalCluster cluster;
  private static final List<String> ACKNOWLEDGED = new ArrayList<>();

  private final List<Programs.Running> started = new ArrayList<>();

  private record Second(Programs.Running program, StoreClient client) {
    void awaitReady() throws InterruptedException {
      Await.until(
          program.log() + " is ready",
          () -> {
            program.checkAlive();
            client.open("GET", "/ready").close();
            return true;
          });
    }

    String lastWords() throws IOException, InterruptedException {
      Await.until(program.log() + " has exited", () -> !program.process().isAlive());
      return Files.readString(program.log());
    }
  }

  @BeforeAll
  static void startCluster(@TempDir Path temporary) throws Exception {
    dir = temporary;
    cluster = LocalCluster.start(dir, "--small --storage 1 --regions 2");
  }

  @AfterEach
  void stopSecondProcesses() {
    started.forEach(Programs.Running::close);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void aSecondProcessUnderTheIdOfARunningNodeIsRefused() throws Exception {
    List<Second> seconds = new ArrayList<>();
    for (String id : ONE_OF_EACH_ROLE) {
      seconds.add(startSecond(id, cluster.dataDir().resolve("store"), dir.resolve("second-" + id)));
    }
    for (Second second : seconds) {
      assertThat(second.lastWords()).contains("is already running at 127.0.0.1:");
    }
    restart(cluster.node("s1"));
    writeAndReadAll("after-the-refusals");
  }

  @Test
  void theIdOfAnotherRoleIsRefused() throws Exception {
    Path store = cluster.dataDir().resolve("store");
    for (String role : List.of("controller", "gateway")) {
      assertThat(startSecond(role, "s1", store, dir.resolve(role + "-s1")).lastWords())
          .contains("the id belongs to storage node s1");
    }
    writeAndReadAll("after-the-other-roles");
  }

  @Test
  void aSecondProcessThatAdvertisesTheRunningNodesAddressIsRefused() throws Exception {
    Path store = cluster.dataDir().resolve("store");
    String refusal = startSecond("s1", store, dir.resolve("asks-s1")).lastWords();
    String address = refusal.replaceFirst("(?s).*is already running at ([0-9.]+:[0-9]+).*", "$1");
    Second twin =
        startSecond("storage", "s1", store, dir.resolve("copied-s1"), "--advertise=" + address);
    assertThat(twin.lastWords()).contains("is already running at " + address);
    writeAndReadAll("after-the-copied-settings");
  }

  @Test
  void aPausedNodeThatWasStartedAgainElsewhereEndsWhenItWakes() throws Exception {
    writeAndReadAll("before-the-twins");
    List<Second> twins = new ArrayList<>();
    for (String id : ONE_OF_EACH_ROLE) {
      cluster.node(id).freeze();
      twins.add(startSecond(id, cluster.dataDir().resolve("store"), dir.resolve("twin-" + id)));
    }
    for (Second twin : twins) {
      twin.awaitReady();
    }
    for (String id : ONE_OF_EACH_ROLE) {
      cluster.node(id).thaw();
    }
    for (String id : ONE_OF_EACH_ROLE) {
      NodeProcess replaced = cluster.node(id);
      Await.until("the replaced " + id + " has exited", () -> !replaced.isAlive());
    }
    stopSecondProcesses();
    for (String id : ONE_OF_EACH_ROLE) {
      cluster.node(id).start();
    }
    cluster.awaitHealthy();
    writeAndReadAll("after-the-twins");
  }

  @Test
  void aCopyOfTheClusterStaysApartAndSoDoItsDirectories() throws Exception {
    writeAndReadAll("before-the-copy");
    // The nodes must return to the addresses in the copy's store. Another `up` may pick new ports.
    cluster.nodes().forEach(NodeProcess::sendKill);
    for (NodeProcess node : cluster.nodes()) {
      node.kill();
    }
    Path copy = dir.resolve("copy");
    Programs.run("cp", "-a", cluster.dataDir().toString(), copy.toString());
    for (NodeProcess node : cluster.nodes()) {
      node.start();
    }
    cluster.awaitHealthy();

    Path store = copy.resolve("store");
    Second storage = startSecond("s1", store, copy.resolve("s1"));
    Second controller = startSecond("c1", store, copy.resolve("c1"));
    Await.until(
        "the copy has dialled the original's log",
        () ->
            Files.readString(controller.program.log()).contains("closed the connection")
                || refusals() > 0);
    for (String id : List.of("l1", "l2", "l3")) {
      startSecond(id, store, copy.resolve(id));
    }
    writeAndReadAll("beside-the-copy");
    Second gateway = startSecond("g1", store, copy.resolve("g1"));
    storage.awaitReady();
    gateway.awaitReady();
    Await.until(
        "the copy shows what was written before it was made, and no more",
        () ->
            marksOf(gateway.client)
                .equals(
                    ACKNOWLEDGED.stream()
                        .filter(mark -> !mark.equals("beside-the-copy"))
                        .sorted()
                        .toList()));
    writeAndReadAll("after-the-copy");

    stopSecondProcesses();
    assertThat(
            startSecond("l1", cluster.dataDir().resolve("store"), copy.resolve("l1")).lastWords())
        .contains("was last used with another copy of the store");
  }

  @Test
  void anEntryDamagedOnEachLogNodeInTurnSurvivesAFailover() throws Exception {
    String mark = "an-entry-to-damage";
    writeAndReadAll(mark);
    writeAndReadAll("a-later-entry");
    for (NodeProcess log : cluster.nodes("log")) {
      // After this start the entry lies in a segment that no later start replays.
      restart(log);
      log.kill();
      assertThat(damage(log.dir().resolve("data"), mark)).as("damaged copies").isPositive();
      log.start();
      log.awaitReady();
    }
    restart(cluster.node("s1"));
    writeAndReadAll("after-the-damage");
  }

  private static double refusals() throws IOException {
    double sum = 0;
    for (NodeProcess log : cluster.nodes("log")) {
      sum += log.metric("skerry_network_refused_connections_total");
    }
    return sum;
  }

  private static int damage(Path data, String text) throws IOException {
    int damaged = 0;
    try (Stream<Path> files = Files.list(data)) {
      for (Path file :
          files.filter(path -> path.toString().matches(".*/(journal|copy)-[^/]*")).toList()) {
        String content = Files.readString(file, ISO_8859_1);
        if (content.contains(text)) {
          Files.writeString(file, content.replace(text, "?" + text.substring(1)), ISO_8859_1);
          damaged++;
        }
      }
    }
    return damaged;
  }

  private Second startSecond(String id, Path store, Path directory) throws IOException {
    return startSecond(cluster.node(id).role(), id, store, directory);
  }

  private Second startSecond(String role, String id, Path store, Path directory, String... options)
      throws IOException {
    String listen = "127.0.0.1:" + Programs.freePort();
    Programs.Running program =
        Programs.start(
            Files.createTempFile(dir, id + "-", ".log"),
            Stream.concat(
                    AddedNode.command(role, id, store, directory, listen).stream(),
                    Stream.of(options))
                .toList());
    started.add(program);
    return new Second(program, new StoreClient(List.of(URI.create("http://" + listen)), null));
  }

  private static void restart(NodeProcess node) throws IOException, InterruptedException {
    node.kill();
    node.start();
    node.awaitReady();
  }

  private static void writeAndReadAll(String mark) throws Exception {
    Await.until(
        "a write is acknowledged",
        () -> cluster.write("m,mark=" + mark + " v=1").statusCode() == 204);
    ACKNOWLEDGED.add(mark);
    assertThat(marksOf(cluster.client())).containsExactlyInAnyOrderElementsOf(ACKNOWLEDGED);
  }

  private static List<String> marksOf(StoreClient client) throws IOException {
    List<String> marks = new ArrayList<>();
    try (ExportReader export =
        new ExportReader(client.open("GET", "/api/v1/export?match%5B%5D=m_v"))) {
      while (export.next()) {
        marks.add(export.labels().get("mark"));
      }
    }
    return marks.stream().distinct().sorted().toList();
  }
}
