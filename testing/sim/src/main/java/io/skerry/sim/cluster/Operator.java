package io.skerry.sim.cluster;

import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Role;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.cluster.Splits;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.GatewayNode;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.FileInfo;
import io.skerry.series.retention.Deletes;
import io.skerry.storage.manifest.KeptTables;
import io.skerry.storage.manifest.StoredManifest;
import io.skerry.storage.manifest.StoredRegion;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Moves regions, drains nodes and flushes through the gateways, as a person or script would. */
public final class Operator {
  /** The hosts that a move depends on. */
  public record Move(SimHost from, SimHost to, SimHost controller, SimHost topicLeader) {}

  /** The hosts that have work which others could do. */
  public record Posts(SimHost controller, SimHost firstTopicLeader, List<SimHost> regionLeaders) {}

  private final SimCluster cluster;
  private final SimWorld world;
  private final Set<String> everDrained = new LinkedHashSet<>();
  private boolean working;
  private int moves;

  public Operator(SimCluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
  }

  /** Lets others work in the operator's name, until {@link #stop}. */
  public void start() {
    working = true;
  }

  public void startMoving() {
    start();
    repeat(400, this::moveAnyRegion);
    repeat(8_000, () -> call(new AdminRequest.FlushAll(), _ -> {}));
    if (cluster.shape().splitDepth() > 0) {
      repeat(2_500, this::splitAnyRegion);
    }
  }

  /** Also drains storage and log nodes for a few seconds at a time. */
  public void startDraining() {
    repeat(
        6_000,
        () -> {
          SimHost host = world.pick(world.hosts(world.chance(0.5) ? Role.LOG : Role.STORAGE));
          everDrained.add(host.id());
          call(new AdminRequest.Drain(host.id()), _ -> {});
          world.after(
              Duration.ofMillis(world.random().nextInt(3_000)),
              () -> call(new AdminRequest.Undrain(host.id()), _ -> {}));
        });
  }

  public void stop() {
    working = false;
  }

  public int completedMoves() {
    return moves;
  }

  void repeat(int longestGapMillis, Runnable task) {
    world.after(
        Duration.ofMillis(world.random().nextInt(longestGapMillis)),
        () -> {
          if (working) {
            task.run();
            repeat(longestGapMillis, task);
          }
        });
  }

  /** Asks for one move in a healthy cluster, and returns at once. */
  public Move startOneMove() {
    AdminReply.RegionView region =
        world.pick(ask(new AdminRequest.ListRegions(), AdminReply.Regions.class).regions());
    AdminReply.TopicView topic =
        ask(new AdminRequest.ListTopics(), AdminReply.Topics.class).topics().get(region.topic());
    SimHost controller = activeController();
    SimHost target =
        world.pick(
            world.hosts(Role.STORAGE).stream()
                .filter(host -> !host.id().equals(region.leader()))
                .toList());
    move(region.id(), target);
    return new Move(world.host(region.leader()), target, controller, world.host(topic.leader()));
  }

  /** Asks who does what in a healthy cluster. */
  public Posts posts() {
    return new Posts(
        activeController(),
        world.host(
            ask(new AdminRequest.ListTopics(), AdminReply.Topics.class)
                .topics()
                .getFirst()
                .leader()),
        ask(new AdminRequest.ListRegions(), AdminReply.Regions.class).regions().stream()
            .map(region -> world.host(region.leader()))
            .distinct()
            .toList());
  }

  private SimHost activeController() {
    return ask(new AdminRequest.ListNodes(), AdminReply.Nodes.class).nodes().stream()
        .filter(node -> node.role().equals(Role.CONTROLLER.label()) && node.state().equals("up"))
        .map(node -> world.host(node.id()))
        .findFirst()
        .orElseThrow();
  }

  private <R extends AdminReply> R ask(AdminRequest request, Class<R> replyType) {
    return replyType.cast(await(request, Duration.ofSeconds(5), replyType::isInstance));
  }

  public void moveAnyRegion() {
    int region =
        cluster.shape().splitDepth() == 0
            ? world.random().nextInt(cluster.shape().regions())
            : world.pick(layout().liveRegions().boxed().toList());
    move(region, world.pick(world.hosts(Role.STORAGE)));
  }

  /** Asks for a split, unless every region is as small as the shape allows. */
  public void splitAnyRegion() {
    RegionLayout layout = layout();
    List<Integer> wide =
        layout
            .liveRegions()
            .filter(region -> layout.lineage(region).count() <= cluster.shape().splitDepth())
            .boxed()
            .toList();
    if (!wide.isEmpty()) {
      call(new AdminRequest.Split(world.pick(wide)), _ -> {});
    }
  }

  public int finishedSplits() {
    Splits splits = layout().splits();
    return splits.parents().size() - splits.unfinished().size();
  }

  /**
   * Waits until the store holds nothing of the split regions but settled files that are in use, and
   * the tables that a forced recovery has kept. The limit is for each file, since merges go on
   * putting more out of use. All must be gone within five times the limit.
   */
  public void awaitSharedFilesGone(Duration limit) {
    List<String> folders =
        layout().splits().parents().stream().map(region -> "regions/" + region + "/").toList();
    Map<String, Long> dueNanos = new HashMap<>();
    long endNanos = world.nowNanos() + 5 * limit.toNanos();
    for (; ; world.runFor(Duration.ofSeconds(1))) {
      List<String> left =
          folders.stream()
              .flatMap(folder -> world.store().list(folder).stream())
              .filter(Predicate.not(settledFiles()::contains))
              .filter(Predicate.not(this::isKeptAndUnpurged))
              .toList();
      left.forEach(
          key -> dueNanos.putIfAbsent(key, Math.min(endNanos, world.nowNanos() + limit.toNanos())));
      if (left.isEmpty()) {
        return;
      } else if (dueNanos.entrySet().stream()
          .anyMatch(due -> world.nowNanos() > due.getValue() && left.contains(due.getKey()))) {
        throw world.failure("NoProgress: split regions still store " + left);
      }
    }
  }

  /** A delete that is later than a recovery, and has reached the region, must take its table. */
  private boolean isKeptAndUnpurged(String key) {
    if (!KeptTables.isKept(key) || !cluster.lastDeleteByKeptTable().containsKey(key)) {
      return false;
    }
    try {
      long purged = SettingsStore.load(world.store()).get(Deletes.SETTING).purgedThrough();
      for (int leaf : layout().leavesUnder(Integer.parseInt(key.split("/", -1)[1])).toArray()) {
        for (ManifestKey newest :
            StoredRegion.of(world.cluster(), leaf).newest(world.store()).stream().toList()) {
          long applied = StoredManifest.load(world.store(), newest).tombstones().appliedThrough();
          if (applied > cluster.lastDeleteByKeptTable().getOrDefault(key, 0L)
              && applied <= purged) {
            return false;
          }
        }
      }
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Those that the newest manifests of the live regions list. */
  private Set<String> settledFiles() {
    Set<String> names = new HashSet<>();
    try {
      for (StoredRegion region : StoredRegion.all(world.store(), world.cluster())) {
        for (ManifestKey key : region.newest(world.store()).stream().toList()) {
          StoredManifest.load(world.store(), key).files().stream()
              .filter(FileInfo::isSettled)
              .forEach(file -> names.add(file.name()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return names;
  }

  /** As the first gateway last knew it. */
  private RegionLayout layout() {
    GatewayNode gateway = (GatewayNode) cluster.node(world.hosts(Role.GATEWAY).getFirst());
    return RegionLayout.of(world.cluster(), gateway.controlLink().settings());
  }

  private void move(int region, SimHost target) {
    call(
        new AdminRequest.Move(region, target.id()),
        reply -> moves += reply instanceof AdminReply.Moved ? 1 : 0);
  }

  public void call(AdminRequest request, Consumer<AdminReply> onReply) {
    cluster
        .anyGateway()
        .ifPresent(
            gateway ->
                gateway.host().post(() -> gateway.node().controlLink().call(request, onReply)));
  }

  /** Waits until no node is drained, every region is active and every topic has three copies. */
  public void awaitSettled(Duration limit) {
    for (String node : everDrained) {
      await(new AdminRequest.Undrain(node), limit, reply -> reply instanceof AdminReply.Done);
    }
    await(
        new AdminRequest.ListRegions(),
        limit,
        reply ->
            reply instanceof AdminReply.Regions(var regions)
                && regions.stream()
                    .allMatch(
                        region ->
                            region.state().equals("active")
                                && region.followers().size() == cluster.shape().followers()));
    await(
        new AdminRequest.ListTopics(),
        limit,
        reply ->
            reply instanceof AdminReply.Topics(var topics)
                && topics.stream()
                    .allMatch(topic -> topic.replicas().size() == 3 && topic.inSync().size() == 3));
  }

  public void flush(Duration limit) {
    await(new AdminRequest.FlushAll(), limit, reply -> reply instanceof AdminReply.Done);
  }

  /** Flushes everything, then waits until the log has given its space back. */
  public void awaitTrimmed(long retainedBytes, Duration limit) {
    flush(limit);
    await(
        new AdminRequest.ListTopics(),
        limit,
        reply ->
            reply instanceof AdminReply.Topics(var topics)
                && topics.stream().allMatch(topic -> topic.retainedBytes() <= retainedBytes));
  }

  AdminReply await(AdminRequest request, Duration limit, Predicate<AdminReply> wanted) {
    long endNanos = world.nowNanos() + limit.toNanos();
    while (true) {
      AtomicReference<AdminReply> reply = new AtomicReference<>();
      call(request, reply::set);
      if (world.runUntil(limit, () -> reply.get() != null) && wanted.test(reply.get())) {
        return Objects.requireNonNull(reply.get());
      }
      if (world.nowNanos() > endNanos) {
        throw world.failure("NoProgress: " + request + " still gets " + reply.get());
      }
      world.runFor(Duration.ofMillis(250));
    }
  }
}
