package io.skerry.sim.faults;

import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.NodeStatus;
import io.skerry.gateway.GatewayNode;
import io.skerry.query.node.RegionSource;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.sim.history.FailedRead;
import io.skerry.sim.history.Write;
import io.skerry.storage.StorageNode;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import io.skerry.write.Room;
import io.skerry.write.WriteMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Faults of one storage node or region that must not spread, each dealt to a running cluster. */
public final class Ailments {
  /** The region that ails, or whose leader does. */
  private static final int REGION = 0;

  private static final Duration STEP = Duration.ofMillis(100);

  /** Three leaders to suspect a region, three trials among six regions, and one retry. */
  private static final int MOST_LEADERS = 7;

  /** With the store down, a region that holds this much of a buffer may refuse writes. */
  private static final double FULL_SHARE = 0.4;

  /** How often a storage node reports its memory. */
  private static final long REPORT_NANOS = 1_000_000_000;

  private final SimCluster cluster;
  private final SimWorld world;
  private Predicate<Write> excused = _ -> false;

  public Ailments(SimCluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
  }

  /** Whether the ailment may hold up this write. */
  public boolean excuses(Write write) {
    return excused.test(write);
  }

  /** A held region answers no read, and a node that it kills breaks off its exports. */
  public static boolean poisonMayFail(FailedRead read) {
    return read.cutShort() || read.parts().stream().anyMatch(part -> part.region() == REGION);
  }

  /** A leader loses the object store, or all but a trickle of it. */
  public void spoilOneLinkToTheStore() {
    String node = leader();
    world.store().cutOff(node, world.chance(0.5));
    world.store().limitUploads(node, world.random().nextInt(100, 2_000));
    world.runFor(Duration.ofSeconds(40));
    world.store().cutOff(node, false);
    world.store().limitUploads(node, 0);
  }

  /** No successor can read a manifest, so the regions must stay with the leader that wakes. */
  public void pauseALeaderWhileTheStoreIsDown() {
    call(new AdminRequest.FlushAll());
    SimHost leader = world.host(leader());
    List<Long> fullAtNanos = new ArrayList<>();
    Set<Integer> limited = new HashSet<>();
    SimNetwork.Filter watcher =
        (_, _, message) -> {
          if (reportsAFullRegion(message)) {
            fullAtNanos.add(world.nowNanos());
          } else if (message instanceof WriteMessage.Reply reply) {
            reply.room().limits().forEach(limit -> limited.add(limit.region()));
          }
          return true;
        };
    world.network().addFilter(watcher);
    world.store().setErrorChance(1);
    leader.pause();
    world.runFor(Duration.ofSeconds(2));
    leader.resume();
    world.runFor(Duration.ofSeconds(4));
    world.store().setErrorChance(0);
    world.network().removeFilter(watcher);
    if (!fullAtNanos.isEmpty()) {
      long fromNanos = fullAtNanos.getFirst() - REPORT_NANOS;
      long untilNanos = world.nowNanos();
      excused =
          write ->
              write.sentNanos() >= fromNanos
                  && write.sentNanos() < untilNanos
                  && write.batches().stream().anyMatch(batch -> limited.contains(batch.region()));
    }
  }

  private static boolean reportsAFullRegion(Object message) {
    return message instanceof ControlMessage.Heartbeat heartbeat
        && heartbeat.status() instanceof NodeStatus.Storage memory
        && (double) memory.largestRegionBytes() > FULL_SHARE * (double) memory.bufferLimit();
  }

  /** Any node dies as soon as it can show one region's data, and is restarted within a second. */
  public void poisonARegion() {
    // A held region slows its heavy senders. Nothing else excuses a refusal.
    Set<Room.Closure> limits = EnumSet.noneOf(Room.Closure.class);
    world
        .network()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof WriteMessage.Reply reply) {
                reply.room().limits().stream()
                    .filter(limit -> limit.region() == REGION)
                    .forEach(limit -> limits.add(limit.closure()));
              }
              return true;
            });
    excused =
        write ->
            write.outcome() == Write.Outcome.REFUSED
                && limits.equals(EnumSet.of(Room.Closure.NONE))
                && write.batches().stream().anyMatch(batch -> batch.region() == REGION);
    List<SimHost> dead = new ArrayList<>();
    for (int step = 1; step <= 400; step++) {
      for (SimHost host : world.hosts(Role.STORAGE)) {
        if (step % 10 == 0) {
          cluster.start(host);
        }
        RegionSource source = ((StorageNode) cluster.node(host)).regionSource();
        host.post(
            () ->
                source.pin(
                    new int[] {REGION},
                    true,
                    answers -> {
                      if (answers.getFirst() instanceof RegionSource.Pinned && host.running()) {
                        dead.add(host);
                        host.kill();
                      }
                    }));
      }
      world.runFor(STEP);
    }
    if (dead.isEmpty()) {
      throw world.failure("the poisoned region killed nobody, so nothing was tested");
    }
    // Its followers die too, and are replaced once.
    if (dead.size() > MOST_LEADERS + 2 * cluster.shape().followers()) {
      throw world.failure("PassedRound: one region killed " + dead.size() + " processes");
    }
    world.hosts().forEach(cluster::start);
    world.runFor(Duration.ofSeconds(2));
    call(new AdminRequest.Move(REGION, leader()));
  }

  private String leader() {
    return ((AdminReply.Regions) call(new AdminRequest.ListRegions()))
        .regions()
        .get(REGION)
        .leader();
  }

  private AdminReply call(AdminRequest request) {
    SimHost host = world.hosts(Role.GATEWAY).getFirst();
    List<AdminReply> replies = new ArrayList<>();
    host.post(() -> ((GatewayNode) cluster.node(host)).controlLink().call(request, replies::add));
    world.await("an answer to " + request, Duration.ofSeconds(20), () -> !replies.isEmpty());
    return replies.getFirst();
  }
}
