package io.skerry.controller;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.Role;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.cluster.Splits;
import io.skerry.control.GatewayLink;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.testkit.FakeLog;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Real controllers and links around model storage nodes and a model log. */
final class ModelCluster {
  final SimWorld world;
  final FakeLog log;
  final long[] buffers;
  final Map<String, ModelStorage> storage = new TreeMap<>();
  final Map<String, ControllerNode> controllers = new TreeMap<>();
  final Map<String, GatewayLink> gateways = new TreeMap<>();
  final List<GatewayIdentity> identities = new ArrayList<>();
  Duration catchUp = Duration.ofMillis(50);
  Duration start = Duration.ZERO;
  long pauseMicros = 1500;
  GatewayLink gateway;
  long regionsMeasured;

  /** Regions that kill any node that replays them. */
  final Set<Integer> poisoned = new TreeSet<>();

  /** Regions that kill a node 40 s after it has replayed them. */
  final Set<Integer> killingLate = new TreeSet<>();

  /** Regions that stop a node for 3 s when it replays them. */
  final Set<Integer> stalling = new TreeSet<>();

  final List<String> stalled = new ArrayList<>();
  final List<String> crashed = new ArrayList<>();

  /** By formatted region: the size of its files, and the key that most of its writes have. */
  final Map<Integer, Long> fileBytes = new HashMap<>();

  final Map<Integer, String> hotKeys = new HashMap<>();
  final Map<Integer, Long> readRates = new HashMap<>();
  long tableBytesPerRegion;

  private final ControllerSettings settings;
  private final double[] rates;
  private final double[] offsets;

  /** A call that may not have been answered yet. */
  static final class Pending {
    @Nullable AdminReply reply;
  }

  ModelCluster(long seed, ClusterSpec spec, ControllerSettings settings, int controllerCount) {
    this.settings = settings;
    world = new SimWorld(seed, spec);
    log = FakeLog.start(world);
    rates = new double[spec.regions()];
    offsets = new double[spec.regions()];
    buffers = new long[spec.regions()];
    for (int i = 1; i <= controllerCount; i++) {
      start(world.addHost(Role.CONTROLLER, "c" + i));
    }
    start(world.addHost(Role.GATEWAY, "g1"));
  }

  /** A cluster with three controllers, in which every region is served. */
  static ModelCluster running(long seed, int regions, int nodes, ControllerSettings settings) {
    var cluster = new ModelCluster(seed, SimWorld.spec(regions, 2, 3), settings, 3);
    cluster.addStorage(nodes);
    cluster.awaitServed(10_000);
    cluster.run(2_000);
    return cluster;
  }

  void addStorage(int count) {
    for (int i = 0; i < count; i++) {
      start(world.addHost(Role.STORAGE, "s" + (storage.size() + 1)));
    }
  }

  /** The nodes take the zones a, b and c in turn. */
  void addStorageInZones(int count) {
    for (int i = 0; i < count; i++) {
      String zone = Character.toString('a' + storage.size() % 3);
      start(world.addHost(Role.STORAGE, "s" + (storage.size() + 1), zone));
    }
  }

  void start(SimHost host) {
    switch (host.info().role()) {
      case STORAGE -> storage.put(host.id(), host.start(node -> new ModelStorage(this, node)));
      case CONTROLLER ->
          controllers.put(host.id(), host.start(node -> new ControllerNode(node, settings)));
      case GATEWAY -> {
        gateways.put(host.id(), host.start(node -> new GatewayLink(node, identities::add)));
        gateway = gateways.get("g1");
      }
      case LOG -> throw new IllegalArgumentException("the model log runs throughout");
    }
  }

  /** The model log has no nodes that could found a topic, but serves any. */
  void addTopicForSplits() {
    Splits withTopic = Splits.NONE.beginning(List.of(), List.of(List.of("l1", "l2", "l3")));
    try {
      SettingsStore.update(world.store(), stored -> stored.with(Splits.SETTING, withTopic));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The next active controller has nothing in memory. */
  void restartControllers() {
    List<SimHost> hosts = world.hosts(Role.CONTROLLER);
    hosts.forEach(SimHost::kill);
    hosts.forEach(this::start);
  }

  void crash(String node) {
    crashed.add(node);
    world.after(Duration.ZERO, world.host(node)::kill);
  }

  void stall(String node) {
    stalled.add(node);
    world.after(Duration.ZERO, world.host(node)::pause);
    world.after(Duration.ofSeconds(3), world.host(node)::resume);
  }

  void run(long millis) {
    world.runFor(Duration.ofMillis(millis));
  }

  int regions() {
    return rates.length;
  }

  void setRate(int region, double bytesPerSecond) {
    offsets[region] += (rates[region] - bytesPerSecond) * world.nowNanos() / 1e9;
    rates[region] = bytesPerSecond;
  }

  long written(int region) {
    return (long) (offsets[region] + rates[region] * world.nowNanos() / 1e9);
  }

  /** The busiest node's true load over the mean. */
  double imbalance() {
    Map<String, Double> loads = new HashMap<>();
    for (int region = 0; region < regions(); region++) {
      loads.merge(leader(region), rates[region], Double::sum);
    }
    return Collections.max(loads.values()) * storage.size() / Arrays.stream(rates).sum();
  }

  /** Who owns the region in the log. */
  String leader(int region) {
    return log.state(region).owner().node();
  }

  List<Integer> ledBy(String node) {
    return IntStream.range(0, regions()).filter(id -> leader(id).equals(node)).boxed().toList();
  }

  List<Integer> counts() {
    return storage.keySet().stream().map(node -> ledBy(node).size()).toList();
  }

  /** Rises by one with each change of leader. */
  long epochs() {
    return IntStream.range(0, regions()).mapToLong(id -> log.state(id).epoch()).sum();
  }

  SimHost activeController() {
    return world.host(leader(world.cluster().controlRegion()));
  }

  /** Whether a live process holds the region's epoch, and the gateway knows. */
  boolean served(int region) {
    String leader = leader(region);
    return !leader.isEmpty()
        && world.host(leader).running()
        && !world.host(leader).paused()
        && storage.get(leader).epochOf(region) == log.state(region).epoch()
        && world.host(leader).info().address().equals(gateway.routes().leader(region));
  }

  /** Returns how many milliseconds it took, to the nearest ten. */
  long awaitServed(long limitMillis) {
    return await(
        "every region to be served",
        limitMillis,
        () -> IntStream.range(0, regions()).allMatch(this::served));
  }

  long await(String what, long limitMillis, BooleanSupplier condition) {
    long waited = 0;
    for (; !condition.getAsBoolean(); waited += 10) {
      if (waited >= limitMillis) {
        throw world.failure("waited " + limitMillis + " ms in vain for " + what);
      }
      run(10);
    }
    return waited;
  }

  Pending send(AdminRequest request) {
    Pending pending = new Pending();
    world.host("g1").post(() -> gateway.call(request, reply -> pending.reply = reply));
    return pending;
  }

  AdminReply finish(Pending pending) {
    world.await("an answer", Duration.ofMinutes(2), () -> pending.reply != null);
    return pending.reply;
  }

  AdminReply call(AdminRequest request) {
    return finish(send(request));
  }

  List<AdminReply.RegionView> listRegions() {
    return ((AdminReply.Regions) call(new AdminRequest.ListRegions())).regions();
  }

  String stateOf(String node) {
    return ((AdminReply.Nodes) call(new AdminRequest.ListNodes()))
        .nodes().stream().filter(view -> view.id().equals(node)).findFirst().orElseThrow().state();
  }
}
