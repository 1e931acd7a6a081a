package io.skerry.sim.faults;

import io.skerry.base.cluster.Role;
import io.skerry.log.raft.PeerMessage;
import io.skerry.log.state.Command;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Keeps the log's topics shrinking to pairs and growing again, and strikes while they do. {@link
 * Chaos} seldom holds a log node down for that long, and seldom hits the moment of a change.
 */
public final class VoterChurn {
  private static final int STEPS = 12;

  private final SimCluster cluster;
  private final SimWorld world;
  private final RandomGenerator random;
  private final List<SimHost> nodes;
  private final DiskDamage disks;
  private final double eagerness;
  private boolean active;

  public VoterChurn(SimCluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
    random = world.random();
    nodes = world.hosts(Role.LOG);
    disks = new DiskDamage(cluster);
    eagerness = random.nextDouble(0.6);
    world.network().addFilter(this::aim);
  }

  /** Returns with every fault ended and every node started. */
  public void run() {
    if (world.chance(0.5)) {
      temptAPairToCountItsLearner();
    }
    active = true;
    for (int step = 0; step < STEPS; step++) {
      disks.takeImage(world.pick(nodes));
      strike(world.pick(nodes));
      world.runFor(Duration.ofMillis(random.nextInt(world.chance(0.3) ? 300 : 4_000)));
      if (world.chance(0.4)) {
        world.network().heal();
      }
      if (world.chance(0.5)) {
        world.store().setErrorChance(0);
        world.store().failPuts(_ -> false);
      }
      nodes.stream().filter(_ -> world.chance(0.5)).forEach(this::start);
    }
    active = false;
    world.network().heal();
    world.store().setErrorChance(0);
    world.store().failPuts(_ -> false);
    nodes.forEach(this::start);
  }

  /**
   * A demoted node is back, but its promotion cannot be stored. One of the pair is then cut off,
   * and the other loses its disk. Whatever was committed with the learner's help alone would be
   * gone.
   */
  private void temptAPairToCountItsLearner() {
    List<SimHost> rest = new ArrayList<>(nodes);
    SimHost demoted = rest.remove(random.nextInt(rest.size()));
    SimHost cutOff = rest.remove(random.nextInt(rest.size()));
    SimHost emptied = world.pick(rest);
    world.network().isolate(demoted.id());
    world.runFor(Duration.ofSeconds(4));
    world.store().failPuts(key -> key.startsWith("log/"));
    world.network().heal();
    world.runFor(Duration.ofMillis(random.nextInt(500, 1_500)));
    world.network().isolate(cutOff.id());
    world.runFor(Duration.ofMillis(random.nextInt(100, 800)));
    disks.apply(Fault.EMPTY_DISK, emptied);
    world.network().heal();
    world.network().isolate(demoted.id());
    start(emptied);
    world.runFor(Duration.ofSeconds(2));
  }

  private boolean aim(String from, String to, Object message) {
    if (message instanceof PeerMessage.Envelope envelope
        && announcesChange(envelope.body())
        && world.chance(eagerness)) {
      SimHost victim = world.host(world.chance(0.5) ? from : to);
      world.after(Duration.ofMillis(random.nextInt(150)), () -> strike(victim));
    }
    return true;
  }

  private static boolean announcesChange(PeerMessage message) {
    return message instanceof PeerMessage.MembershipChanged
        || (message instanceof PeerMessage.AppendEntries append
            && append.entries().stream()
                .anyMatch(entry -> entry.command() instanceof Command.Configure));
  }

  private void strike(SimHost host) {
    if (!active) {
      return;
    }
    switch (random.nextInt(10)) {
      case 0 -> host.losePower();
      case 1, 2 -> world.network().isolate(host.id());
      case 3, 4 -> {
        SimHost other = world.pick(nodes);
        world.network().cut(host.id(), other.id());
        world.network().cut(other.id(), host.id());
      }
      case 5, 6, 7 -> {
        disks.apply(world.chance(0.5) ? Fault.OLD_DISK : Fault.EMPTY_DISK, host);
        start(host);
      }
      case 8 -> world.store().failPuts(key -> key.startsWith("log/"));
      default -> world.store().setErrorChance(random.nextDouble());
    }
  }

  private void start(SimHost host) {
    if (!host.running()) {
      disks.onStart(host);
      cluster.start(host);
    }
  }
}
