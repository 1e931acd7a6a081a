package io.skerry.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.control.wire.Session;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.RoutedRows;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A gateway in front of two fake storage nodes. Region r starts on node r mod 2. */
final class Rig {
  static final int REGIONS = 8;

  /** A time that is always fresh. Storage notes timestamps without it. */
  static final long LIVE_NANOS = 1L << 62;

  /**
   * A write's rows all have its number as their timestamp, plus that time unless it is back-fill.
   */
  static final class Sent {
    long number;
    int[] regions;
    long startedNanos;
    WriteResult result;
    Duration took;
  }

  final SimWorld world;
  final SimHost host;
  final GatewayNode gateway;
  final List<SimHost> hosts = new ArrayList<>();
  final List<FakeStorage> nodes = new ArrayList<>();
  final List<FakeStorage.Region> regions = new ArrayList<>();
  private final List<Map<String, String>> labels = new ArrayList<>();
  NodeContext context;
  List<Address> witnesses = List.of();
  private long writes;

  Rig(long seed, GatewaySettings settings) {
    this(seed, settings, _ -> {});
  }

  /** Prepares the storage nodes before the gateway is ready. */
  Rig(long seed, GatewaySettings settings, Consumer<FakeStorage> prepare) {
    world = new SimWorld(seed, SimWorld.spec(REGIONS, 2, 3));
    host = world.addHost(Role.GATEWAY, "g1");
    gateway =
        host.start(
            started -> {
              context = started;
              return new GatewayNode(started, settings);
            });
    for (String id : List.of("s0", "s1")) {
      hosts.add(world.addHost(Role.STORAGE, id));
      nodes.add(hosts.getLast().start(started -> new FakeStorage(started, regions)));
    }
    nodes.forEach(prepare);
    for (int region = 0; region < REGIONS; region++) {
      regions.add(new FakeStorage.Region());
      regions.getLast().leader = address(region % 2);
      labels.add(labelsFor(region));
      announce(region);
    }
    world.addHost(Role.CONTROLLER, "c1").start(this::identify);
    world.await("an identity", Duration.ofSeconds(1), gateway::ready);
    // Time for the storage nodes to confirm their regions.
    world.runFor(Duration.ofMillis(5));
    nodes.forEach(node -> node.frames = 0);
  }

  /** The number of the live write that has this timestamp, or else the timestamp. */
  static long numberOf(long nanos) {
    return nanos >> Integer.SIZE == LIVE_NANOS >> Integer.SIZE ? nanos - LIVE_NANOS : nanos;
  }

  Address address(int node) {
    return hosts.get(node).info().address();
  }

  /** Moves a region without telling the gateway. */
  void move(int region, int node) {
    regions.get(region).leader = address(node);
    regions.get(region).epoch++;
  }

  void announce(int region) {
    long epoch = regions.get(region).epoch;
    Address leader = regions.get(region).leader;
    host.post(() -> gateway.routes().hint(region, epoch, leader));
  }

  /** Writes a row to each region listed. */
  Sent write(int... targets) {
    return writeNamed("m" + (writes + 1) % 3, targets);
  }

  Sent writeNamed(String metric, int... targets) {
    return writeFrom(LIVE_NANOS, metric, targets);
  }

  Sent backFill(int region, int rows) {
    return writeFrom(0, "m", IntStream.range(0, rows).map(_ -> region).toArray());
  }

  private Sent writeFrom(long originNanos, String metric, int[] targets) {
    Sent sent = new Sent();
    sent.number = ++writes;
    sent.regions = targets;
    sent.startedNanos = world.nowNanos();
    BatchBuilder batch = new BatchBuilder();
    for (int region : targets) {
      batch.point(metric, labels.get(region), originNanos + sent.number, 1.5);
    }
    WriteListener listener =
        result -> {
          assertThat(sent.result).isNull();
          sent.result = result;
          sent.took = Duration.ofNanos(world.nowNanos() - sent.startedNanos);
        };
    RoutedRows rows = RoutedRows.of(batch.build(), gateway.partitioner());
    host.post(
        () ->
            gateway.write(rows, Duration.ofNanos(world.nowNanos() - sent.startedNanos), listener));
    return sent;
  }

  Sent writeMany(int region, int rows) {
    return write(IntStream.range(0, rows).map(_ -> region).toArray());
  }

  /** How many rows for one region hold about so much memory, before their keys have numbers. */
  int rowsHolding(int bytes) {
    BatchBuilder batch = new BatchBuilder();
    IntStream.range(0, 1000).forEach(_ -> batch.point("m0", labels.getFirst(), 1, 1.5));
    PackedRows rows = gateway.pack(RoutedRows.of(batch.build(), gateway.partitioner()));
    return (int) (1000L * bytes / rows.heapBytes());
  }

  WriteResult await(Sent sent) {
    world.await("an answer", Duration.ofSeconds(30), () -> sent.result != null);
    return sent.result;
  }

  long rowsStored(Sent sent, int region) {
    return regions.get(region).timestamps.stream().filter(time -> time == sent.number).count();
  }

  Map<String, String> labelsFor(int region) {
    return IntStream.range(0, 1000)
        .mapToObj(id -> Map.of("id", "d" + id))
        .filter(candidate -> gateway.partitioner().regionOf(candidate) == region)
        .findFirst()
        .orElseThrow();
  }

  private Object identify(NodeContext controller) {
    var channel = controller.network().open(ControlMessage.PROTOCOL, (_, _) -> {});
    Session session = new Session(1, 1);
    Address to = host.info().address();
    Optional<GatewayIdentity> identity = Optional.of(new GatewayIdentity(0, 1));
    return controller
        .loop()
        .every(
            Duration.ofMillis(300),
            () -> {
              channel.send(to, new ControlMessage.Offer(context.incarnation(), session));
              channel.send(
                  to,
                  new ControlMessage.Ack(
                      session,
                      0,
                      false,
                      List.of(),
                      identity,
                      witnesses,
                      false,
                      false,
                      Optional.empty(),
                      ""));
            });
  }
}
