package io.skerry.sim.faults;

import io.skerry.base.cluster.Role;
import io.skerry.control.wire.TopicStatus;
import io.skerry.log.LogNode;
import io.skerry.log.raft.PeerMessage;
import io.skerry.log.state.Command;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Keeps the log's topics shrinking to pairs and growing again, and strikes while they do. {@link
 * Chaos} seldom holds a log node down for that long, and seldom hits the moment of a change.
 */
public final class VoterChurn {
  private static final int STEPS = 10;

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
    SimHost demoted = world.host(world.pick(leadersView().voters()));
    world.network().isolate(demoted.id());
    world.runFor(Duration.ofSeconds(4));
    SimHost forgetful = leader();
    SimHost cutOff =
        world.host(
            leadersView().voters().stream()
                .filter(id -> !id.equals(forgetful.id()))
                .findFirst()
                .orElseThrow());
    disks.takeImage(forgetful);
    world.runFor(Duration.ofMillis(500));
    world.network().heal();
    switch (random.nextInt(3)) {
      case 0 -> temptThePairToCountItsLearner(cutOff, forgetful);
      case 1 -> temptAnOldDiskToGoOnWithTheLearner(cutOff, forgetful);
      default -> {
        // The promotion that follows is struck at.
        active = true;
        world.runFor(Duration.ofSeconds(3));
      }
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

  /** A demoted node is back and takes new entries, but has gaps, so it is not promoted. */
  private void temptThePairToCountItsLearner(SimHost cutOff, SimHost leader) {
    SimNetwork.Filter noFetches =
        (_, _, message) ->
            !(message instanceof PeerMessage.Envelope envelope
                && envelope.body() instanceof PeerMessage.FetchRegionResponse);
    world.network().addFilter(noFetches);
    world.runFor(Duration.ofMillis(random.nextInt(500, 1_500)));
    world.network().isolate(cutOff.id());
    world.runFor(Duration.ofMillis(random.nextInt(100, 800)));
    leaveOnlyAnEmptyDiskAnd(cutOff, leader);
    world.runFor(Duration.ofSeconds(2));
    world.network().removeFilter(noFetches);
  }

  /** What the leader committed without this follower is then gone, unless the two wait for more. */
  private void leaveOnlyAnEmptyDiskAnd(SimHost follower, SimHost leader) {
    disks.apply(Fault.EMPTY_DISK, leader);
    world.network().heal();
    nodes.stream()
        .filter(host -> !host.equals(follower) && !host.equals(leader))
        .forEach(host -> world.network().isolate(host.id()));
    start(leader);
  }

  /** Only the node that is cut off has what the pair committed, so the other two must wait. */
  private void temptAnOldDiskToGoOnWithTheLearner(SimHost cutOff, SimHost forgetful) {
    world.network().isolate(cutOff.id());
    disks.apply(Fault.OLD_DISK, forgetful);
    start(forgetful);
    world.runFor(Duration.ofSeconds(4));
  }

  /** The node that leads topic 0 in the highest term. */
  private SimHost leader() {
    world.await(
        "a leader of topic 0", Duration.ofSeconds(5), () -> nodes.stream().anyMatch(this::leads));
    return nodes.stream()
        .filter(this::leads)
        .max(Comparator.comparingLong(host -> statusOn(host).orElseThrow().term()))
        .orElseThrow();
  }

  private boolean leads(SimHost host) {
    return statusOn(host).filter(TopicStatus::leader).isPresent();
  }

  private TopicStatus leadersView() {
    return statusOn(leader()).orElseThrow();
  }

  private Optional<TopicStatus> statusOn(SimHost host) {
    return ((LogNode) cluster.node(host))
        .topics().stream().filter(status -> status.topic() == 0).findFirst();
  }

  private boolean aim(String from, String to, Object message) {
    if (active
        && message instanceof PeerMessage.Envelope envelope
        && announcesChange(envelope.body())
        && world.chance(eagerness)) {
      Duration delay = Duration.ofMillis(random.nextInt(150));
      if (world.chance(0.5)) {
        SimHost victim = world.host(world.chance(0.5) ? from : to);
        world.after(delay, () -> strike(victim));
      } else {
        world.network().cut(from, to);
        world.after(delay, () -> strikeBoth(world.host(to), world.host(from)));
        return false;
      }
    }
    return true;
  }

  private static boolean announcesChange(PeerMessage message) {
    return message instanceof PeerMessage.MembershipChanged
        || (message instanceof PeerMessage.AppendEntries append
            && append.entries().stream()
                .anyMatch(entry -> entry.command() instanceof Command.Configure));
  }

  private void strikeBoth(SimHost follower, SimHost leader) {
    if (active) {
      leaveOnlyAnEmptyDiskAnd(follower, leader);
    }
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
