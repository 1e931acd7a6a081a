package io.skerry.sim.faults;

import io.skerry.base.cluster.LostDisks;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.Role;
import io.skerry.control.wire.TopicStatus;
import io.skerry.log.LogNode;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.sim.promises.LogLossesStopNobody;
import io.skerry.sim.promises.Promise;
import io.skerry.testkit.SimDisk;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Two of three log nodes end together, with writes that the third lacks, and one starts again. It
 * must go on if its disk is the latest and it or an operator can show that, and must wait if not.
 */
public final class Rejoins {
  private static final Duration LIMIT = Duration.ofSeconds(5);

  private final SimCluster cluster;
  private final SimWorld world;
  private final SimHost dead;
  private final SimHost restarted;
  private final SimHost behind;

  public Rejoins(SimCluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
    List<SimHost> nodes = new ArrayList<>(world.hosts(Role.LOG));
    Collections.shuffle(nodes, world.random());
    dead = nodes.get(0);
    restarted = nodes.get(1);
    behind = nodes.get(2);
  }

  /** Returns with every node started, and with any promise that holds beside the usual ones. */
  public Optional<Promise> run() throws IOException {
    SimDisk.Image old = restarted.disk().image();
    world.network().isolate(behind.id());
    long cutNanos = world.nowNanos();
    double written = writtenBytes();
    // If it led, the others write nothing until they have missed it.
    world.await("the image to be old", LIMIT, () -> writtenBytes() > written + 1_000);
    // It is not away for long enough to be demoted.
    long leftMillis = 1_500 - (world.nowNanos() - cutNanos) / 1_000_000;
    world.runFor(Duration.ofMillis(world.random().nextLong(Math.max(1, leftMillis))));
    end(dead);
    int way = world.random().nextInt(6);
    if (way < 2) {
      restarted.kill();
    } else {
      end(restarted);
    }
    world.network().heal();
    Optional<Promise> promise = Optional.empty();
    switch (way) {
      case 0 -> promise = Optional.of(afterCrashes());
      case 1, 2 -> onADiskThatIs(world.chance(0.8) ? old : new SimDisk.Image(Map.of()));
      case 3 -> onACloneOf(old);
      case 4 -> besideReadErrorsThatPass(old);
      default -> promise = Optional.of(onTheOperatorsWord());
    }
    cluster.start(dead);
    return promise;
  }

  private double writtenBytes() {
    return restarted.metrics().sum("skerry_log_written_bytes_total");
  }

  private Promise afterCrashes() {
    if (world.chance(0.5)) {
      behind.kill();
      cluster.start(behind);
    }
    cluster.start(restarted);
    return expectWrites();
  }

  private void onADiskThatIs(SimDisk.Image image) {
    restarted.disk().restore(image);
    cluster.start(restarted);
    while (world.chance(0.5)) {
      world.runFor(Duration.ofMillis(world.random().nextInt(1_000)));
      restarted.kill();
      cluster.start(restarted);
    }
    expectWait();
  }

  private void onACloneOf(SimDisk.Image image) {
    var _ = restarted.replaceMachine();
    onADiskThatIs(image);
  }

  /** The node with the only copy starts too, but cannot read a sector of each segment. */
  private void besideReadErrorsThatPass(SimDisk.Image old) {
    dead.disk()
        .image()
        .files()
        .forEach(
            (name, content) -> {
              if (name.startsWith("journal-") && content.length > 0) {
                dead.disk().makeUnreadable(name, world.random().nextInt(content.length));
              }
            });
    restarted.disk().restore(old);
    cluster.start(restarted);
    cluster.start(dead);
    world.runFor(LIMIT);
    dead.disk().makeReadable();
  }

  /** The disk that is left has lost power, or is a clone of the latest. */
  private Promise onTheOperatorsWord() throws IOException {
    restarted.losePower();
    if (world.chance(0.3)) {
      SimDisk.Image latest = restarted.replaceMachine().disk().image();
      restarted.disk().restore(latest);
    }
    if (world.chance(0.5)) {
      behind.losePower();
      cluster.start(behind);
    }
    cluster.start(restarted);
    world.runFor(Duration.ofMillis(world.random().nextInt(2_000)));
    var _ =
        LostDisks.declare(
            world.store(), NodeDirectory.newest(world.store(), dead.info()).orElseThrow());
    dead.disk().wipe();
    return expectWrites();
  }

  /** Its peers see their connections break, or only silence. */
  private void end(SimHost host) {
    if (world.chance(0.5)) {
      host.kill();
    } else {
      host.losePower();
    }
  }

  private Promise expectWrites() {
    long sinceNanos = world.nowNanos();
    world.runFor(LIMIT.plusSeconds(2));
    return new LogLossesStopNobody(sinceNanos, world.nowNanos(), LIMIT);
  }

  private void expectWait() {
    world.runFor(LIMIT);
    if (((LogNode) cluster.node(restarted))
        .topics().stream()
            .map(TopicStatus::waiting)
            .anyMatch(waiting -> !waiting.startsWith("recovering"))) {
      throw world.failure("OldDisksDoNotVote: " + restarted.id() + " went on without " + dead.id());
    }
  }
}
