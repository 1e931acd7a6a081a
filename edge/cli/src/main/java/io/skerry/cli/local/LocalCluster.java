package io.skerry.cli.local;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.Role;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.cli.admin.ClusterClient;
import io.skerry.cli.admin.StoppedUpgrade;
import io.skerry.cli.node.AotCache;
import io.skerry.cli.node.JvmOptions.Machine;
import io.skerry.cli.node.NodeFolder;
import io.skerry.cli.node.RoleOptions;
import io.skerry.cli.node.WarmUp;
import io.skerry.log.ForcedRecovery;
import io.skerry.log.rollback.RollbackGuard;
import io.skerry.runtime.SharedCores;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.net.Ports;
import io.skerry.series.retention.Deletes;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.ExitCode;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A cluster on this machine, one process a node. {@link #close} may come from any thread. */
final class LocalCluster implements Closeable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);
  private static final Duration STUCK_TIME = Duration.ofMinutes(5);
  private static final Duration SHARING_TIME = Duration.ofSeconds(10);
  private static final Duration STOP_TIME = Duration.ofSeconds(5);
  private static final Duration RECORDING_TIME = Duration.ofMinutes(2);
  private static final int NAMES_IN_PROGRESS = 8;

  private final UpOptions options;
  private final NodeFolder folder;
  private final AotCache cache = new AotCache(AotCache.ownJar());
  private final List<String> sharing;
  private final Ports ports;
  private final ClusterClient client;
  private final List<LocalNode> nodes = new CopyOnWriteArrayList<>();
  private final boolean founding;
  private boolean reopening;
  private volatile boolean closed;

  /** Takes the directory, and formats the store if it is new. */
  LocalCluster(UpOptions options) throws IOException {
    this.options = options;
    Layout.recall(options.directory, options);
    options.settle();
    sharing = options.machine() == Machine.CROWDED ? SharedCores.newOptions() : List.of();
    if (options.common.security.tokens().required() && options.token == null) {
      throw new StartupException("with --tokens-file, give an admin token as --token too");
    }
    client = new ClusterClient(options.token, options.common.security.authority());
    folder = new NodeFolder(options.directory);
    if (options.port != 0 && !Ports.isFree(options.port)) {
      throw StartupException.passing("port " + options.port + " is in use; choose another --port");
    }
    ports = new Ports(options.directory.hashCode(), options.port);
    founding = format();
    Layout.save(options.directory, options);
  }

  /** Returns whether the cluster has never run. */
  private boolean format() throws IOException {
    boolean used = false;
    Map<String, String> logZones = new TreeMap<>();
    for (int number = 1; number <= options.count(Role.LOG); number++) {
      String id = LocalNode.id(Role.LOG, number);
      logZones.put(id, "");
      // This also finds nodes that were started by hand and are still running.
      try (NodeFolder log = new NodeFolder(options.directory.resolve(id))) {
        used |= log.claimed();
      }
    }
    ObjectStore store = options.common.s3.create(options.storeLocation());
    if (used && ClusterSpec.load(store).isEmpty()) {
      throw new StartupException(
          options.directory + " belongs to a cluster that is not in " + options.storeLocation());
    }
    boolean unused = !used;
    FormatOptions.Check check =
        cluster -> {
          if (unused) {
            checkFounders(cluster, logZones, store);
          }
          StoppedUpgrade.run(store).ifPresent(System.err::println);
        };
    ClusterSpec spec = options.format.loadOrFormat(store, logZones, check);
    options.log.expectTopics(Math.ceilDiv(ClusterSpec.REPLICAS * spec.topics(), logZones.size()));
    reopening = !SettingsStore.load(store).get(Deletes.SETTING).reopening().isEmpty();
    return unused;
  }

  private void checkFounders(ClusterSpec cluster, Map<String, String> logZones, ObjectStore store)
      throws IOException {
    for (List<String> founders : cluster.founders()) {
      if (!logZones.keySet().containsAll(founders) && ForcedRecovery.voters(store).isEmpty()) {
        throw new StartupException(
            ("the cluster in %s must first start with the log nodes %s; raise --log, or restore it"
                    + " with --log-nodes l1,l2,l3")
                .formatted(options.storeLocation(), founders));
      }
    }
  }

  /** Starts every node and returns once every region takes writes. */
  void start() throws IOException, InterruptedException {
    Files.deleteIfExists(clusterFile());
    boolean controllersLast = options.warmsUp();
    for (RoleOptions role : options.roles()) {
      if (!controllersLast || role.role() != Role.CONTROLLER) {
        launchAll(role);
      }
    }
    if (controllersLast) {
      awaitWarmUp();
      launchAll(options.controller);
    }
    writeClusterFile();
    awaitReady();
    awaitReopening();
    if (founding) {
      awaitEvenShares();
    }
  }

  private void launchAll(RoleOptions role) throws IOException {
    for (int number = 1; number <= options.count(role.role()); number++) {
      boolean chosen = role.role() == Role.GATEWAY && number == 1 && options.port != 0;
      launch(role, LocalNode.id(role.role(), number), chosen ? options.port : ports.take());
    }
  }

  /** Nodes go at their own pace, and a controller places regions at a lull in arrivals. */
  private void awaitWarmUp() throws IOException, InterruptedException {
    System.err.println("waiting for " + nodes.size() + " nodes to warm up");
    for (LocalNode node : nodes) {
      while (node.process().isAlive() && node.logged(WarmUp.DONE).isEmpty()) {
        checkOpen();
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** The controller answers a repeat of {@code --retention} once earlier times take writes. */
  private void awaitReopening() throws IOException {
    if (reopening && options.format.retention != null) {
      long millis = options.format.retention.duration().toMillis();
      client.post(url() + "/admin/retention?period=" + millis + "ms");
    }
  }

  private synchronized void launch(RoleOptions role, String id, int port) throws IOException {
    checkOpen();
    nodes.add(LocalNode.start(options, cache, sharing, role, id, port, ports.take()));
  }

  List<LocalNode> nodes() {
    return nodes;
  }

  List<LocalNode> nodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  /** The first gateway's URL. */
  String url() {
    return nodes(Role.GATEWAY).getFirst().url();
  }

  boolean closed() {
    return closed;
  }

  private Path clusterFile() {
    return options.directory.resolve("cluster.json");
  }

  private void writeClusterFile() throws IOException {
    ObjectNode cluster = JsonMapper.shared().createObjectNode();
    ArrayNode urls = cluster.putArray("urls");
    nodes(Role.GATEWAY).forEach(gateway -> urls.add(gateway.url()));
    ArrayNode processes = cluster.putArray("processes");
    for (LocalNode node : nodes) {
      ArrayNode command =
          processes
              .addObject()
              .put("role", node.role().label())
              .put("id", node.id())
              .put("pid", node.process().pid())
              .put("url", node.url())
              .put("dir", node.directory().toString())
              .put("log", node.log().toString())
              .putArray("command");
      node.command().forEach(command::add);
    }
    Layout.replace(clusterFile(), cluster.toPrettyString() + "\n");
  }

  private void awaitReady() throws IOException, InterruptedException {
    List<LocalNode> waiting = new ArrayList<>(nodes);
    long nextReport = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
    String lastObstacle = "";
    long lastChange = System.nanoTime();
    while (true) {
      checkOpen();
      for (LocalNode node : nodes) {
        if (!node.process().isAlive()) {
          throw node.process().exitValue() == ExitCode.USAGE
              ? new StartupException(node.describeExit())
              : StartupException.passing(node.describeExit());
        }
      }
      waiting.removeIf(node -> client.isReady(node.url()));
      failIfLogIsBehind(waiting);
      String obstacle = waiting.isEmpty() ? regionsNotActive() : describe(waiting);
      if (obstacle.isEmpty()) {
        return;
      }
      String note = obstacle + "; see " + options.directory.resolve("logs");
      if (!obstacle.equals(lastObstacle)) {
        lastObstacle = obstacle;
        lastChange = System.nanoTime();
      } else if (System.nanoTime() - lastChange > STUCK_TIME.toNanos()) {
        throw StartupException.passing(
            "gave up after " + STUCK_TIME.toMinutes() + " minutes on " + note);
      }
      if (System.nanoTime() - nextReport > 0) {
        nextReport = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
        System.err.println("waiting for " + note);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** No amount of waiting helps such a topic. */
  private void failIfLogIsBehind(List<LocalNode> waiting) throws IOException {
    for (LocalNode node : waiting) {
      for (String mark : List.of(RollbackGuard.PUT_BACK, RollbackGuard.DECIDE)) {
        Optional<String> complaint = node.role() == Role.LOG ? node.logged(mark) : Optional.empty();
        if (complaint.isPresent()) {
          throw StartupException.passing(complaint.get().replace("STORE", options.storeLocation()));
        }
      }
    }
  }

  /**
   * A storage node that started after the first placement is given its share by moves, which would
   * clash with the user's first ones. The wait is short because early writers end the sharing.
   */
  private void awaitEvenShares() throws InterruptedException {
    long deadline = System.nanoTime() + SHARING_TIME.toNanos();
    while (!sharesAreEven() && System.nanoTime() - deadline < 0) {
      checkOpen();
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private boolean sharesAreEven() {
    Map<String, Integer> shares = new TreeMap<>();
    nodes(Role.STORAGE).forEach(node -> shares.put(node.id(), 0));
    try {
      for (JsonNode region : client.get(url() + "/admin/regions")) {
        if (!region.path("state").asString("").equals("active")) {
          return false;
        }
        shares.merge(region.path("leader").asString(""), 1, Integer::sum);
      }
    } catch (IOException noController) {
      return false;
    }
    return Collections.max(shares.values()) - Collections.min(shares.values()) <= 1;
  }

  private static String describe(List<LocalNode> waiting) {
    List<String> names = waiting.stream().limit(NAMES_IN_PROGRESS).map(LocalNode::id).toList();
    int more = waiting.size() - names.size();
    return String.join(", ", names) + (more == 0 ? "" : " and " + more + " more");
  }

  /** Empty once every region has a leader that takes writes. */
  private String regionsNotActive() {
    try {
      long count =
          client
              .get(url() + "/admin/regions")
              .valueStream()
              .filter(
                  region -> !region.path("state").asString("").matches("active|moving|splitting"))
              .count();
      return count == 0 ? "" : count + " regions";
    } catch (IOException noController) {
      return "a controller: " + noController.getMessage();
    }
  }

  private void checkOpen() {
    if (closed) {
      throw StartupException.passing("stopped before the cluster was ready");
    }
  }

  /** Stops every node. None hands over its work, since stopping at any moment loses nothing. */
  @Override
  public synchronized void close() throws IOException {
    closed = true;
    for (LocalNode node : nodes) {
      node.process().getOutputStream().close();
    }
    long deadline = System.nanoTime() + (options.training ? RECORDING_TIME : STOP_TIME).toNanos();
    for (LocalNode node : nodes) {
      node.process()
          .onExit()
          .completeOnTimeout(node.process(), deadline - System.nanoTime(), TimeUnit.NANOSECONDS)
          .join()
          .destroyForcibly();
    }
    nodes.forEach(node -> node.process().onExit().join());
    ports.close();
    folder.close();
  }
}
