package io.skerry.gateway.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.Session;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.GatewaySettings;
import io.skerry.gateway.WriteResult;
import io.skerry.gateway.limits.Sender;
import io.skerry.rows.BatchBuilder;
import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Rows;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Three gateways whose every write is stored at once, and a controller that says which of them are
 * down and permits every fill. Times are in seconds since a moment long past.
 */
final class PairRig {
  record Point(Map<String, String> labels, int seconds) {}

  private record Waiting(Consumer<WriteResult> listener) implements Sender {
    @Override
    public void onResult(WriteResult result) {
      listener.accept(result);
    }

    @Override
    public String token() {
      return "";
    }

    @Override
    public String host() {
      return "";
    }

    @Override
    public void onOverLimit(String cause, Duration wait) {
      throw new AssertionError(cause);
    }

    @Override
    public Sender withoutPoints(int points, String cause) {
      throw new AssertionError(cause);
    }
  }

  static final long SECOND = 1_000_000_000;
  private static final ClusterSettings SETTINGS =
      ClusterSettings.NONE.with(Replicas.LABEL, "replica");

  final SimWorld world;
  final List<SimHost> hosts = new ArrayList<>();
  final List<GatewayNode> nodes = new ArrayList<>();
  final List<Replicas> gateways = new ArrayList<>();
  final List<Point> stored = new ArrayList<>();
  final Set<String> down = new HashSet<>();
  private final Partitioner partitioner;

  PairRig(long seed) {
    world = new SimWorld(seed, SimWorld.spec(8, 1, 3));
    partitioner = new Partitioner(world.cluster());
    List.of("g1", "g2", "g3").forEach(id -> hosts.add(world.addHost(Role.GATEWAY, id)));
    world.addHost(Role.CONTROLLER, "c1").start(this::control);
    startAll();
  }

  /** Kills every gateway, so that no election is left, and starts them again. */
  void restartAll() {
    hosts.forEach(SimHost::kill);
    nodes.clear();
    gateways.clear();
    startAll();
  }

  private void startAll() {
    hosts.forEach(host -> gateways.add(host.start(this::gateway)));
    world.runFor(Duration.ofSeconds(1));
  }

  /** Begins a write of rows such as {@code a=1,b=2;a=3}. */
  void begin(int gateway, String series, int seconds, Consumer<WriteResult> onResult) {
    hosts
        .get(gateway)
        .post(
            () -> {
              var elected =
                  gateways.get(gateway).elect(rows(series, seconds), new Waiting(onResult));
              store(elected.rows(), elected.sender());
            });
  }

  WriteResult write(int gateway, String series, int seconds) {
    List<WriteResult> results = new ArrayList<>();
    begin(gateway, series, seconds, results::add);
    world.await("an answer", Duration.ofSeconds(5), () -> !results.isEmpty());
    world.runFor(Duration.ofMillis(20));
    return results.getFirst();
  }

  /** Sends a write until it is acknowledged, as Prometheus does. */
  void deliver(int gateway, String series, int seconds) {
    if (!(write(gateway, series, seconds) instanceof WriteResult.Stored)) {
      assertThat(write(gateway, series, seconds)).isInstanceOf(WriteResult.Stored.class);
    }
  }

  /** The times of the stored points with an {@code id}. */
  List<Integer> timesOf(int id) {
    return stored.stream()
        .filter(point -> Integer.toString(id).equals(point.labels.get("id")))
        .map(Point::seconds)
        .distinct()
        .sorted()
        .toList();
  }

  RoutedRows rows(String series, int seconds) {
    BatchBuilder batch = new BatchBuilder();
    for (String row : series.split(";", -1)) {
      Map<String, String> labels = new HashMap<>();
      for (String label : row.split(",", -1)) {
        labels.put(label.split("=", 2)[0], label.split("=", 2)[1]);
      }
      batch.point("m", labels, seconds * SECOND, 1.5);
    }
    return RoutedRows.of(batch.build(), partitioner);
  }

  static Sender nobody() {
    return new Waiting(_ -> {});
  }

  private void store(RoutedRows rows, Sender sender) {
    for (int row = 0; row < rows.count(); row++) {
      int body = rows.offsets()[row];
      Slice key =
          new Slice(rows.bodies(), Rows.keyOffset(body), Rows.keyLength(rows.bodies(), body));
      assertThat(rows.partitions()[row]).isEqualTo(partitioner.partitionOf(key));
      stored.add(new Point(Keys.decode(key), (int) (Rows.timestamp(rows.bodies(), body) / SECOND)));
    }
    sender.onResult(new WriteResult.Stored());
  }

  private Replicas gateway(NodeContext context) {
    List<Address> others =
        hosts.stream()
            .map(host -> host.info().address())
            .filter(address -> !address.equals(context.self().address()))
            .toList();
    nodes.add(new GatewayNode(context, GatewaySettings.defaults()));
    nodes.getLast().controlLink().adopt(new ClusterSettings(1, SETTINGS.values()));
    return new Replicas(
        context,
        nodes.getLast(),
        () -> Optional.of(others),
        (rows, _, sender) -> store(rows, sender));
  }

  private Object control(NodeContext context) {
    Session session = new Session(1, 1);
    List<Network.Channel<ControlMessage>> channel = new ArrayList<>();
    Network.Receiver<ControlMessage> receiver =
        (from, message) -> {
          Consumer<ControlMessage> reply = answer -> channel.getFirst().send(from, answer);
          if (message instanceof ControlMessage.Call call) {
            var views = hosts.stream().map(this::view).toList();
            boolean listing = call.request() instanceof AdminRequest.ListNodes;
            reply.accept(
                new ControlMessage.Answer(
                    call.id(), listing ? new AdminReply.Nodes(views) : new AdminReply.Done()));
          } else if (message instanceof ControlMessage.Heartbeat beat) {
            reply.accept(new ControlMessage.Offer(beat.incarnation(), session));
            reply.accept(
                new ControlMessage.Ack(
                    session,
                    0,
                    false,
                    List.of(context.self().address()),
                    Optional.empty(),
                    List.of()));
          }
        };
    channel.add(context.network().open(ControlMessage.PROTOCOL, receiver));
    return channel;
  }

  private AdminReply.NodeView view(SimHost host) {
    String state = down.contains(host.id()) ? "down" : "up";
    String address = host.info().address().toString();
    return new AdminReply.NodeView(host.id(), "gateway", state, "", address, 0, 0, 0, 0, 0, "", 0);
  }
}
