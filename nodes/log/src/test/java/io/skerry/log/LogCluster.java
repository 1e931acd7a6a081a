package io.skerry.log;

import io.skerry.base.cluster.LostDisks;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.Role;
import io.skerry.control.wire.TopicStatus;
import io.skerry.log.members.StoredMembership;
import io.skerry.log.store.DiskProof;
import io.skerry.log.store.LogSettings;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Log nodes in a simulated world, with the means to start, inspect and wait for them. */
final class LogCluster {
  static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Long enough for a message and a sync, and shorter than a tick. */
  static final Duration MOMENT = Duration.ofMillis(30);

  final SimWorld world;
  private final LogSettings settings;
  private final int topics;
  private final Map<String, LogNode> nodes = new TreeMap<>();

  LogCluster(long seed, int regions, int topics, LogSettings settings) {
    world = new SimWorld(seed, SimWorld.spec(regions, topics, 3));
    this.settings = settings;
    this.topics = topics;
    List.of("l1", "l2", "l3").forEach(this::add);
  }

  /** One topic of four regions with tiny limits, up and ready. */
  static LogCluster small(long seed) {
    LogCluster cluster = new LogCluster(seed, 4, 1, LogSettings.tiny());
    cluster.awaitReady();
    return cluster;
  }

  void add(String id) {
    world.addHost(Role.LOG, id).noteAttempts(DiskProof::noteAttempt);
    start(id);
  }

  void start(String id) {
    nodes.put(id, host(id).start(context -> new LogNode(context, settings)));
  }

  void restart(String id) {
    host(id).losePower();
    start(id);
  }

  /** As {@code skerry lost-disk} does. */
  void declareDiskLost(String id) throws IOException {
    var _ =
        LostDisks.declare(
            world.store(), NodeDirectory.newest(world.store(), host(id).info()).orElseThrow());
  }

  SimHost host(String id) {
    return world.host(id);
  }

  LogNode node(String id) {
    return nodes.get(id);
  }

  List<String> ids() {
    return List.copyOf(nodes.keySet());
  }

  List<String> running() {
    return ids().stream().filter(id -> host(id).running()).toList();
  }

  Optional<TopicStatus> status(String id, int topic) {
    return node(id).topics().stream().filter(status -> status.topic() == topic).findFirst();
  }

  /** The running node that leads in the highest term, or an empty string. */
  String leader(int topic) {
    return running().stream()
        .filter(id -> status(id, topic).filter(TopicStatus::leader).isPresent())
        .max(Comparator.comparingLong(id -> status(id, topic).orElseThrow().term()))
        .orElse("");
  }

  TopicStatus leaderStatus(int topic) {
    return status(leader(topic), topic).orElseThrow();
  }

  List<String> followers(int topic) {
    String leader = leader(topic);
    return leaderStatus(topic).voters().stream().filter(id -> !id.equals(leader)).toList();
  }

  /** Whether any topic's latest membership in the object store has the node as a voter. */
  boolean storedAsVoter(String id) {
    try {
      Map<Integer, StoredMembership> stored = StoredMembership.latest(world.store(), Map.of());
      return stored.size() < topics
          || stored.values().stream().anyMatch(topic -> topic.membership().voters().contains(id));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void awaitReady() {
    await("every log node to be ready", () -> running().stream().allMatch(id -> node(id).ready()));
  }

  /** Looks every few milliseconds, and on failure says what each replica is waiting for. */
  void await(String what, BooleanSupplier condition) {
    long endNanos = world.nowNanos() + PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      if (world.nowNanos() > endNanos) {
        throw world.failure(
            "waited in vain for "
                + what
                + running().stream().map(id -> "\n" + id + " " + node(id).topics()).toList());
      }
      world.runFor(Duration.ofMillis(5));
    }
  }

  /** Asks whichever node leads for these voters, as the controller does. */
  void want(int topic, List<String> voters) {
    List<NodeInfo> infos = voters.stream().map(id -> host(id).info()).toList();
    for (String id : running()) {
      host(id).post(() -> node(id).reconfigure(topic, infos));
    }
  }

  void transferLeader(String from, int topic, String to) {
    host(from).post(() -> node(from).transferLeader(topic, to));
  }

  void reconfigure(int topic, List<String> voters) {
    await(
        "the voters " + voters,
        () -> {
          want(topic, voters);
          return !leader(topic).isEmpty() && leaderStatus(topic).inSync().containsAll(voters);
        });
  }

  double sum(String metric) {
    return ids().stream().mapToDouble(id -> host(id).metrics().sum(metric)).sum();
  }
}
