package io.skerry.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.Role;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.Address;
import io.skerry.cli.options.S3Options;
import io.skerry.gateway.replicas.Replicas;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What commands leave in files and stores when they succeed, fail or overlap. */
@Timeout(120)
class CommandFilesTest {
  private static final int HALF = 1 << 20;

  @TempDir Path dir;

  private final CompletableFuture<Void> goOn = new CompletableFuture<>();
  private HttpServer gateway;

  @AfterEach
  void stop() {
    goOn.complete(null);
    if (gateway != null) {
      gateway.stop(0);
    }
  }

  @Test
  void anExportIsSyncedAndThenItsName() throws IOException {
    serve();
    Path folder = Files.createDirectory(dir.resolve("out"));
    List<Path> synced = syncedBy(() -> assertThat(export("quick", folder.resolve("f"))).isZero());
    assertThat(synced).hasSize(2).endsWith(folder);
    assertThat(synced.getFirst().getFileName().toString()).startsWith("f.");
  }

  @Test
  void anExportThatOverlapsOneWhichFailsIsWhole() throws Exception {
    serve();
    Path folder = Files.createDirectory(dir.resolve("out"));
    Path file = folder.resolve("f");
    var slow =
        CompletableFuture.supplyAsync(() -> export("slow", file), Thread::startVirtualThread);
    while (bytesIn(folder) < HALF) {
      assertThat(slow).isNotDone();
      Thread.sleep(10);
    }
    assertThat(export("broken", file)).isOne();
    assertThat(file).doesNotExist();
    goOn.complete(null);
    assertThat(slow.get()).isZero();
    assertThat(Files.readString(file).equals("s".repeat(2 * HALF))).isTrue();
    assertThat(bytesIn(folder)).isEqualTo(2 * HALF);
  }

  @Test
  void anExportThroughALinkReplacesItsTargetOnlyWhenWhole() throws IOException {
    serve();
    Path target = Files.writeString(dir.resolve("target"), "earlier");
    Path link = Files.createSymbolicLink(dir.resolve("link"), target);
    Files.setPosixFilePermissions(target, PosixFilePermissions.fromString("rw-------"));
    assertThat(export("broken", link)).isOne();
    assertThat(Files.size(target)).isEqualTo("earlier".length());
    assertThat(export("quick", link)).isZero();
    assertThat(link).isSymbolicLink();
    assertThat(target).hasSize(2 * HALF);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(target)))
        .isEqualTo("rw-------");
  }

  @Test
  void upSyncsItsLayoutBeforeItStartsANode() throws IOException {
    // The nodes' logs cannot be written, so it ends just before its first node.
    Files.createFile(dir.resolve("logs"));
    List<Path> synced = syncedBy(() -> assertThat(run("up --port 0 --dir DIR")).isOne());
    assertThat(synced)
        .endsWith(dir)
        .anyMatch(file -> file.getFileName().toString().startsWith("layout.properties."));
  }

  @Test
  void upRefusesALayoutThatWasLost() throws IOException {
    Files.createFile(dir.resolve("layout.properties"));
    // A cluster that got further would be refused for its store.
    assertThat(run("init --store DIR/store --log-nodes m1,m2,m3")).isZero();
    assertThat(complaint("up --port 0 --dir DIR")).contains("layout.properties is empty");
  }

  @Test
  void upTakesTheLayoutOfAStartThatWasGivenNoOption() throws IOException {
    // The nodes' logs cannot be written, so each start ends just before its first node.
    Files.createFile(dir.resolve("logs"));
    assertThat(run("up --port 0 --dir DIR")).isOne();
    assertThat(dir.resolve("layout.properties")).exists();
    assertThat(complaint("up --port 0 --dir DIR")).contains("logs is not a directory");
  }

  @Test
  void aRefusedInitOrUpChangesNoSetting() throws IOException {
    assertThat(run("init --store DIR/store --log-nodes m1,m2,m3 --retention 1d")).isZero();
    long before = settings().version();
    String changes = " --retention 2d --lookback 1m --replica-label replica --replica-interval 1m";
    assertThat(run("init --store DIR/store --log-nodes l1,l2,l3" + changes)).isEqualTo(2);
    assertThat(run("up --port 0 --dir DIR" + changes)).isEqualTo(2);
    assertThat(settings().version()).isEqualTo(before);
  }

  @Test
  void aReplicaLabelNeedsAnIntervalUnlessItIsSetAlready() throws IOException {
    String init = "init --store DIR/store --log-nodes l1,l2,l3 --replica-label ";
    assertThat(complaint(init + "r")).contains("count twice", "--replica-interval");
    assertThat(complaint("up --port 0 --dir DIR --replica-label r")).contains("--replica-interval");
    assertThat(settings().version()).isZero();

    // As 0.8.0 may have left it.
    assertThat(run(init + "none")).isZero();
    SettingsStore.update(
        new S3Options().create(dir.resolve("store").toString()),
        old -> old.with(Replicas.LABEL, "r"));
    assertThat(run(init + "r")).isZero();
    assertThat(settings().has(Replicas.INTERVAL)).isFalse();
    assertThat(complaint(init + "other")).contains("--replica-interval");

    assertThat(run(init + "other --replica-interval 15s")).isZero();
    assertThat(settings().get(Replicas.INTERVAL)).isEqualTo(3_600_000);
    assertThat(run(init + "r")).isZero();
  }

  @Test
  void initChangesNoSettingOfAClusterThatMayBeRunning() throws IOException {
    String init = "init --store DIR/store --log-nodes l1,l2,l3";
    assertThat(run(init + " --retention 1d")).isZero();
    assertThat(run(init + " --retention 2d --lookback 1m")).isZero();
    NodeInfo controller = new NodeInfo(Role.CONTROLLER, "c1", new Address("127.0.0.1", 1), "");
    var _ =
        NodeDirectory.register(
            new S3Options().create(dir.resolve("store").toString()), controller, 1);

    long before = settings().version();
    assertThat(run(init + " --retention 2d --lookback 1m")).isZero();
    assertThat(complaint(init + " --retention 3d")).contains("skerry retention 3d");
    assertThat(complaint(init + " --lookback 2m")).contains("skerry lookback 2m");
    assertThat(complaint(init + " --replica-label r --replica-interval 1m"))
        .contains("skerry replica-label r --interval 1m");
    assertThat(complaint(init + " --replica-interval 1d"))
        .contains("skerry replica-label --interval 1d");
    assertThat(settings().version()).isEqualTo(before);
  }

  @Test
  void theRetentionOfAnInitThatFailedIsNotKept() throws IOException {
    assertThat(run("init --store DIR/store --log-nodes l1,l2,l3 --retention 1d")).isZero();
    // As if it had failed at its last write.
    Files.delete(dir.resolve("store/cluster/spec"));
    assertThat(run("init --store DIR/store --log-nodes l1,l2,l3")).isZero();
    assertThat(settings().get(Retention.SETTING).policy().periodMillis()).isEqualTo(Policy.FOREVER);
  }

  @Test
  void aClosingThatTheGatewayIgnoredIsNoSuccess() throws IOException {
    // What a gateway of 0.9.0 answers, in short.
    byte[] limits = "{\"tokens\":[{\"name\":\"meters\",\"max_age_ms\":1000}]}".getBytes(UTF_8);
    gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    gateway.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, limits.length);
          try (OutputStream out = exchange.getResponseBody()) {
            out.write(limits);
          }
        });
    gateway.start();
    String command = "limits meters --max-age 1s --url 127.0.0.1:" + gateway.getAddress().getPort();
    assertThat(run(command)).isZero();
    assertThat(complaint(command + " --closed-through 2026-01-01T00:00:00Z"))
        .contains("ignored --closed-through");
  }

  private ClusterSettings settings() throws IOException {
    return SettingsStore.load(new S3Options().create(dir.resolve("store").toString()));
  }

  /** Answers with the selector's first letter, in two halves. */
  private void serve() throws IOException {
    gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    gateway.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    gateway.createContext(
        "/",
        exchange -> {
          String form = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
          String letter = form.substring(form.indexOf('=') + 1).substring(0, 1);
          exchange.sendResponseHeaders(200, 2 * HALF);
          try (OutputStream out = exchange.getResponseBody()) {
            out.write(letter.repeat(HALF).getBytes(UTF_8));
            out.flush();
            if (letter.equals("s")) {
              goOn.join();
            }
            if (!letter.equals("b")) {
              out.write(letter.repeat(HALF).getBytes(UTF_8));
            }
          }
        });
    gateway.start();
  }

  private int export(String selector, Path file) {
    return run(
        "export %s -o %s --url 127.0.0.1:%d"
            .formatted(selector, file, gateway.getAddress().getPort()));
  }

  private int run(String words) {
    return Main.run(
        Main.newCommandLine(), Map.of(), words.replace("DIR", dir.toString()).split(" "));
  }

  private String complaint(String words) {
    StringWriter err = new StringWriter();
    Main.run(
        Main.newCommandLine().setErr(new PrintWriter(err)),
        Map.of(),
        words.replace("DIR", dir.toString()).split(" "));
    return err.toString();
  }

  private static long bytesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  private List<Path> syncedBy(Runnable command) throws IOException {
    Path events = dir.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      command.run();
      recording.stop();
      recording.dump(events);
    }
    return RecordingFile.readAllEvents(events).stream()
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .map(event -> Path.of(event.getString("path")).normalize())
        .filter(path -> path.startsWith(dir))
        .toList();
  }
}
