package io.skerry.systemtests.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.skerry.bench.Bench;
import io.skerry.bench.check.ExportReader;
import io.skerry.bench.store.ClusterFile;
import io.skerry.bench.store.StoreClient;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * A cluster started by {@code bin/skerry up}. Closing it kills every process.
 *
 * {@snippet :
 * try (LocalCluster cluster = LocalCluster.start(dir, "--storage 3 --regions 12")) {
 *   Load load = Load.steady(cluster, "--series 20k --rate 50k");
 *   cluster.topicLeader(0).kill();
 *   load.finishWithoutErrors();
 * }
 * }
 */
public final class LocalCluster implements AutoCloseable {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final Path dir;
  private final List<String> upCommand = new ArrayList<>();
  private Launch launch;

  private record Launch(Programs.Running up, StoreClient client, List<NodeProcess> nodes) {}

  private LocalCluster(String skerry, Path dir, String options)
      throws IOException, InterruptedException {
    this.dir = Files.createDirectories(dir);
    upCommand.addAll(List.of(skerry, "up", "--dir", dataDir().toString()));
    upCommand.addAll(words(options));
    // Between two launches nothing would hold a port that up had picked for itself.
    upCommand.add("--port=" + Programs.freePort());
    this.launch = launch();
  }

  /**
   * Starts a cluster under {@code dir}, with options of {@code skerry up} split at spaces. One that
   * is given its number of regions keeps it, unless it asks for {@code --auto-split}.
   */
  public static LocalCluster start(Path dir, String options)
      throws IOException, InterruptedException {
    boolean pinned = options.contains("--regions") && !options.contains("--auto-split");
    return startWith(Programs.skerry(), dir, pinned ? options + " --auto-split off" : options);
  }

  /** Like {@link #start}, with the {@code bin/skerry} of any release. */
  public static LocalCluster startWith(String skerry, Path dir, String options)
      throws IOException, InterruptedException {
    return new LocalCluster(skerry, dir, options);
  }

  private Launch launch() throws IOException, InterruptedException {
    Path log = Files.createTempFile(dir, "up-", ".log");
    Programs.Running up = Programs.start(log, upCommand);
    try {
      Await.until(
          "the cluster is ready",
          () -> !up.process().isAlive() || Files.readString(log).contains("ready http"));
      if (!up.process().isAlive()) {
        throw new IOException("skerry up failed: " + Files.readString(log));
      }
      ClusterFile file = ClusterFile.read(dataDir());
      List<NodeProcess> nodes =
          file.processes().stream()
              .map(node -> new NodeProcess(node, dir.resolve(node.id() + "-restarted.log")))
              .toList();
      return new Launch(up, new StoreClient(file.urls(), null), nodes);
    } catch (IOException | InterruptedException | RuntimeException | AssertionError e) {
      up.close();
      throw e;
    }
  }

  /** Returns the directory that holds {@code cluster.json}. */
  public Path dataDir() {
    return dir.resolve("cluster");
  }

  public URI url() {
    return client().urls().getFirst();
  }

  /** Returns a client that takes the gateways in turn. */
  public StoreClient client() {
    return launch.client;
  }

  public List<NodeProcess> nodes() {
    return launch.nodes;
  }

  public List<NodeProcess> nodes(String role) {
    return nodes().stream().filter(node -> node.role().equals(role)).toList();
  }

  public NodeProcess node(String id) throws IOException {
    return nodes().stream()
        .filter(node -> node.id().equals(id))
        .findFirst()
        .orElseThrow(() -> new IOException("no node is called '" + id + "'"));
  }

  public NodeProcess topicLeader(int topic) throws IOException {
    return node(client().get("/admin/topics").path(topic).path("leader").asString(""));
  }

  public NodeProcess regionLeader(int region) throws IOException {
    for (JsonNode view : client().get("/admin/regions")) {
      if (view.path("id").asInt() == region) {
        return node(view.path("leader").asString(""));
      }
    }
    throw new IOException("there is no region " + region);
  }

  public NodeProcess activeController() throws IOException {
    for (JsonNode node : client().get("/admin/nodes")) {
      if (node.path("role").asString().equals("controller") && state(node).equals("up")) {
        return node(node.path("id").asString());
      }
    }
    throw new IOException("no controller is active");
  }

  public List<Integer> regionsLedBy(NodeProcess node) throws IOException {
    return client()
        .get("/admin/regions")
        .valueStream()
        .filter(region -> region.path("leader").asString("").equals(node.id()))
        .map(region -> region.path("id").asInt())
        .toList();
  }

  /** Moves a region, and returns the write pause that the cluster reports, in milliseconds. */
  public double move(int region, NodeProcess target) throws IOException {
    String path = "/admin/regions/" + region + "/move?to=" + target.id();
    return client().post(path).path("pause_ms").asDouble();
  }

  /** Posts line protocol to the first gateway. */
  public HttpResponse<String> write(String lines) throws IOException, InterruptedException {
    return write(url(), lines);
  }

  public HttpResponse<String> write(URI gateway, String lines)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(gateway.resolve("/write?precision=ns"))
            .POST(HttpRequest.BodyPublishers.ofString(lines, UTF_8))
            .build();
    return HTTP.send(request, HttpResponse.BodyHandlers.ofString());
  }

  /** A rollup shows as its last point. */
  public ExportReader export(String selector) throws IOException {
    String path = "/api/v1/export?rollups=last&match%5B%5D=" + StoreClient.escape(selector);
    return new ExportReader(client().open("GET", path));
  }

  /** Prepares a load on this cluster, with options of {@code skerry bench} split at spaces. */
  public Bench bench(String options) throws IOException {
    String urls = client().urls().stream().map(URI::toString).collect(joining(","));
    Bench bench = Bench.of(words("--url " + urls + " " + options).toArray(String[]::new));
    nodes().forEach(node -> bench.watch(node.pid(), node.role()));
    return bench;
  }

  /** Waits until every process is ready and known to be up, and every log replica is in sync. */
  public void awaitHealthy() throws InterruptedException {
    for (NodeProcess node : nodes()) {
      node.awaitReady();
    }
    Await.until(
        "every node is up",
        () -> {
          JsonNode nodes = client().get("/admin/nodes");
          return nodes.size() >= nodes().size()
              && nodes
                  .valueStream()
                  .allMatch(node -> Set.of("up", "standby").contains(state(node)));
        });
    Await.until(
        "every topic is in sync",
        () ->
            client()
                .get("/admin/topics")
                .valueStream()
                .allMatch(topic -> topic.path("in_sync").size() == topic.path("replicas").size()));
  }

  /** Sends SIGKILL to every node at once, and to {@code up}, and waits until they are gone. */
  public void killAll() throws InterruptedException {
    nodes().forEach(NodeProcess::sendKill);
    for (NodeProcess node : nodes()) {
      node.kill();
    }
    launch.up.close();
  }

  /** Runs {@code skerry up} again on the same directory and port, after {@link #killAll}. */
  public void reopen() throws IOException, InterruptedException {
    launch = launch();
  }

  @Override
  public void close() {
    try {
      killAll();
    } catch (InterruptedException e) {
      launch.up.close();
      Thread.currentThread().interrupt();
    }
  }

  private static String state(JsonNode node) {
    return node.path("state").asString("");
  }

  private static List<String> words(String options) {
    return options.isBlank() ? List.of() : List.of(options.strip().split("\\s+", -1));
  }
}
