package io.skerry.sim.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.IdentityCheck;
import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.LastStart;
import io.skerry.base.cluster.Node;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.Role;
import io.skerry.controller.ControllerNode;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.GatewaySettings;
import io.skerry.log.LogNode;
import io.skerry.log.store.LogSettings;
import io.skerry.lsm.LsmSettings;
import io.skerry.query.ReadSettings;
import io.skerry.query.fanout.ClusterReader;
import io.skerry.query.fanout.ReadRequest;
import io.skerry.query.protocol.ReadClient;
import io.skerry.sim.history.History;
import io.skerry.storage.StorageNode;
import io.skerry.storage.services.StorageSettings;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** The four roles' production code on simulated hosts, with limits so small that all are hit. */
public final class SimCluster {
  /** A running gateway's two sides. */
  record Gateway(SimHost host, GatewayNode node, ClusterReader reader) {}

  private final SimWorld world;
  private final Shape shape;
  private final History history;
  private final Map<String, Long> lastDeleteByKeptTable = new HashMap<>();
  private final LogSettings logSettings;
  private ControllerSettings controllerSettings;
  private final GatewaySettings gatewaySettings;
  private StorageSettings storageSettings;
  private final Map<String, IdentityCheck> checks = new HashMap<>();

  /** In whose name the panels and the selective reads ask. */
  ReadClient querier = ReadRequest.GATEWAY;

  private final Map<String, Node> nodes = new HashMap<>();
  private final Map<String, Gateway> gateways = new HashMap<>();
  private BiConsumer<NodeContext, Node> onStart = (_, _) -> {};

  public SimCluster(long seed, Shape shape) {
    this(seed, shape, LogSettings.tiny());
  }

  public SimCluster(long seed, Shape shape, LogSettings logSettings) {
    this(seed, shape, logSettings, SimWorld.spec(shape.regions(), shape.topics(), shape.log()));
  }

  SimCluster(long seed, Shape shape, LogSettings logSettings, ClusterSpec spec) {
    this.logSettings = logSettings;
    this.shape = shape;
    world = new SimWorld(seed, spec);
    history = new History(shape.ranges());
    storageSettings =
        StorageSettings.tiny()
            // With the shorter day, files settle and months end from the start of a run.
            .withLsm(
                LsmSettings.tiny()
                    .withDay(Duration.ofSeconds(Long.bitCount(seed) % 2 == 0 ? 10 : 2)))
            .withWriteBufferBytes(shape.writeBufferBytes())
            .withFlushAge(Duration.ofSeconds(world.random().nextInt(1, 20)))
            .withDeletionDelay(Duration.ofMillis(world.random().nextInt(100, 3_000)))
            .withQuietPeriod(Duration.ofMillis(250L << new SplittableRandom(-seed).nextInt(10)));
    controllerSettings =
        ControllerSettings.defaults()
            .withFollowers(shape.followers())
            .withAutoSplit(false)
            .withBalance(world.chance(0.5))
            .withReplaceLogAfter(Duration.ofSeconds(world.random().nextInt(1, 5)))
            .withMoveCooldown(Duration.ofSeconds(2))
            .withSnapshotEvery(world.random().nextInt(3, 50));
    gatewaySettings = GatewaySettings.defaults();
    addHosts(Role.LOG, "l", shape.log());
    addHosts(Role.CONTROLLER, "c", shape.controllers());
    addHosts(Role.STORAGE, "s", shape.storage());
    addHosts(Role.GATEWAY, "g", shape.gateways());
  }

  private void addHosts(Role role, String prefix, int count) {
    for (int i = 1; i <= count; i++) {
      world.addHost(role, prefix + i);
    }
  }

  /** Takes effect on the storage nodes that start from now on. */
  public void setFlushAge(Duration age) {
    storageSettings = storageSettings.withFlushAge(age);
  }

  /** Takes effect on the storage nodes that start from now on. */
  public void setSpillBytes(long bytes) {
    storageSettings = storageSettings.withSpillBytes(bytes);
  }

  /** Takes effect on the storage nodes that start from now on, unless the day is set later. */
  public void setCacheBytes(long bytes) {
    storageSettings = storageSettings.withLsm(storageSettings.lsm().withDiskCacheBytes(bytes));
  }

  /**
   * The storage nodes that start from now on read as real ones do. Otherwise threads share a scan
   * of any range over a second, and so take its series one by one.
   */
  void readAtFullSize() {
    storageSettings = storageSettings.withReads(ReadSettings.defaults());
  }

  /** For the storage nodes that start from now on, the first day never ends. */
  void settleNothing() {
    setDay(Duration.ofDays(70 * 365));
  }

  /** Takes effect on the storage nodes that start from now on. */
  void setDay(Duration length) {
    storageSettings = storageSettings.withLsm(LsmSettings.tiny().withDay(length));
  }

  /** Takes effect on the storage nodes that start from now on. */
  void setDeletionDelay(Duration delay) {
    storageSettings = storageSettings.withDeletionDelay(delay);
  }

  /** The controllers that start from now on have this {@code --followers}, or none. */
  void setFollowersOption(Optional<Integer> count) {
    ControllerSettings plain = ControllerSettings.defaults().withAutoSplit(false);
    controllerSettings = count.map(plain::withFollowers).orElse(plain);
  }

  /** Adds to the nodes that start from now on what a real process runs beside them. */
  void onStart(BiConsumer<NodeContext, Node> extra) {
    onStart = extra;
  }

  public SimWorld world() {
    return world;
  }

  public Shape shape() {
    return shape;
  }

  /** For each table that a forced recovery has kept, the id of the latest delete before it. */
  public Map<String, Long> lastDeleteByKeptTable() {
    return lastDeleteByKeptTable;
  }

  public History history() {
    return history;
  }

  /** Starts the host's node, unless it runs. If it must, and can, it starts without the store. */
  public void start(SimHost host) {
    start(host, world.store());
  }

  /** The same, with a {@code --store} that may turn out to be a copy once the outage is over. */
  public void start(SimHost host, SimStore own) {
    if (host.running()) {
      return;
    }
    Function<NodeContext, Node> main =
        context -> {
          Node node = build(host, context);
          LastStart.keep(context, SimHost.STORE_NAME);
          checks.put(host.id(), context.peers());
          onStart.accept(context, node);
          return node;
        };
    Optional<LastStart> last =
        world.store().isAwayFrom(host.id())
            ? host.lastStart().filter(this::hasRunningController)
            : Optional.empty();

    nodes.put(
        host.id(), last.isPresent() ? host.startDeferred(last.get(), own, main) : host.start(main));
  }

  private boolean hasRunningController(LastStart last) {
    return last.controllers().stream().anyMatch(known -> world.host(known.node().id()).runs(known));
  }

  /** Whether a running node started without the store, and has yet to get it. */
  public boolean awaitsStoreSinceItsStart() {
    return world.hosts().stream().anyMatch(host -> host.running() && checkOf(host).isUnstored());
  }

  /**
   * A node that started without the store must end if a later start is on record, as a twin's may
   * be, or if nobody is left to vouch for it. Its supervisor then starts it with the store. One
   * that has ended for any other reason stays down.
   */
  public void restartStartsThatHadToEnd(Duration limit) {
    world.await("the starts to be stored", limit, () -> !awaitsStoreSinceItsStart());
    for (SimHost host : world.hosts()) {
      if (!host.running() && checkOf(host).isUnstored() && (isOutdated(host) || isStranded(host))) {
        start(host);
      }
    }
  }

  private IdentityCheck checkOf(SimHost host) {
    return Objects.requireNonNull(checks.get(host.id()));
  }

  /** Goes by the process, since a fault may have harmed its directory after it began. */
  private boolean isOutdated(SimHost host) {
    try {
      Incarnation newest = NodeDirectory.newest(world.store(), host.info()).orElseThrow();
      return newest.supersedes(checkOf(host).self());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether no running controller or log node has a voucher in common with it. */
  private boolean isStranded(SimHost host) {
    List<Long> own = checkOf(host).credentials().vouchers();
    return Stream.of(Role.CONTROLLER, Role.LOG)
        .flatMap(role -> world.hosts(role).stream())
        .filter(SimHost::running)
        .allMatch(hub -> Collections.disjoint(own, checkOf(hub).credentials().vouchers()));
  }

  /** Starts a node of a copy of the cluster, which no client uses. */
  public void startCopy(SimHost copy) {
    copy.start(context -> build(copy, context));
  }

  private Node build(SimHost host, NodeContext context) {
    return switch (host.info().role()) {
      case LOG -> new LogNode(context, logSettings);
      case STORAGE -> new StorageNode(context, storageSettings);
      case CONTROLLER -> new ControllerNode(context, controllerSettings);
      case GATEWAY -> {
        GatewayNode node = new GatewayNode(context, gatewaySettings);
        gateways.put(
            host.id(),
            new Gateway(
                host,
                node,
                new ClusterReader(
                    context,
                    node.routes(),
                    node.log(),
                    ReadSettings.tiny(),
                    () -> node.controlLink().settings().version(),
                    node.controlLink()::complainOfSilence)));
        yield node;
      }
    };
  }

  /** The host's latest node, which may have ended. */
  public Node node(SimHost host) {
    return Objects.requireNonNull(nodes.get(host.id()));
  }

  public boolean ready(SimHost host) {
    return host.running() && !host.paused() && node(host).ready();
  }

  /** Waits for every node to be ready, and fails naming those that are not. */
  public void awaitReady(Duration limit) {
    long endNanos = world.nowNanos() + limit.toNanos();
    while (true) {
      List<String> late =
          world.hosts().stream().filter(host -> !ready(host)).map(SimHost::id).toList();
      if (late.isEmpty()) {
        return;
      }
      if (world.nowNanos() > endNanos) {
        throw world.failure("NoProgress: not ready after " + limit.toSeconds() + " s: " + late);
      }
      world.runFor(Duration.ofMillis(50));
    }
  }

  /** A gateway that would take a connection now. */
  Optional<Gateway> anyGateway() {
    SimHost host = world.pick(world.hosts(Role.GATEWAY));
    return host.running() && !host.paused()
        ? Optional.ofNullable(gateways.get(host.id()))
        : Optional.empty();
  }

  /** The objects, and the files on any host's disk, in which a text occurs. */
  List<String> placesThatHold(String text) {
    List<String> places = new ArrayList<>();
    for (String key : world.store().list("")) {
      if (new String(world.store().get(key).orElseThrow(), ISO_8859_1).contains(text)) {
        places.add(key);
      }
    }
    for (SimHost host : world.hosts()) {
      host.disk().filesThatHold(text).forEach(file -> places.add(host.id() + "/" + file));
    }
    return places;
  }

  /** A counter, summed over all hosts. */
  public long count(String metric) {
    return (long) world.hosts().stream().mapToDouble(host -> host.metrics().sum(metric)).sum();
  }
}
