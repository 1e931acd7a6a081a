package io.skerry.sim.faults;

import io.skerry.base.cluster.Role;
import io.skerry.log.store.LogSettings;
import io.skerry.sim.cluster.Clients;
import io.skerry.sim.cluster.Operator;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.sim.promises.OnlySlowNodesAreSetAside;
import io.skerry.sim.promises.Promise;
import io.skerry.sim.promises.SlowMachinesStopNobody;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Machines that limp, and troubles that only look like that, each dealt to a running cluster. */
public final class Slowdowns {
  /**
   * A tiny tail drops appends whenever a few large ones meet, and those waits would hide others.
   */
  public static final LogSettings LOG =
      new LogSettings(
          LogSettings.tiny().topicBudgetBytes(),
          8 << 20,
          1 << 20,
          LogSettings.tiny().syncInterval());

  private static final Duration LENGTH = Duration.ofSeconds(20);
  private static final Duration DELAY = Duration.ofMillis(300);
  private static final Duration STUTTER = Duration.ofMillis(700);

  private static final int RETURN_SECONDS = 25;

  private enum Limp {
    DELAY,
    LOSS,
    STUTTER,
    DISK
  }

  private final SimCluster cluster;
  private final SimWorld world;
  private final Clients clients;
  private final Operator operator;
  private final OnlySlowNodesAreSetAside verdicts;
  private boolean healed;

  public Slowdowns(
      SimCluster cluster, Clients clients, Operator operator, OnlySlowNodesAreSetAside verdicts) {
    this.cluster = cluster;
    this.clients = clients;
    this.operator = operator;
    this.verdicts = verdicts;
    world = cluster.world();
  }

  /** The leader of topic 0 limps, and in half of the runs the active controller with it. */
  public Promise slowALogLeader() {
    Operator.Posts posts = operator.posts();
    Limp limp = world.pick(List.of(Limp.DELAY, Limp.STUTTER, Limp.DISK));
    List<SimHost> company = world.chance(0.5) ? List.of(posts.controller()) : List.of();
    return slow(List.of(posts.firstTopicLeader()), company, limp, Duration.ofSeconds(5));
  }

  /** A machine with a third of the storage nodes limps. It may lead topic 0 and control too. */
  public Promise slowAStorageMachine() {
    Operator.Posts posts = operator.posts();
    int count = Math.min(posts.regionLeaders().size(), cluster.shape().storage() / 3);
    List<SimHost> company = new ArrayList<>();
    if (world.chance(0.3)) {
      company.add(posts.controller());
    }
    if (world.chance(0.3)) {
      company.add(posts.firstTopicLeader());
    }
    Limp limp = world.pick(List.of(Limp.DELAY, Limp.LOSS, Limp.STUTTER));
    return slow(posts.regionLeaders().subList(0, count), company, limp, Duration.ofSeconds(10));
  }

  private Promise slow(
      List<SimHost> culprits, List<SimHost> company, Limp limp, Duration reaction) {
    long beganNanos = world.nowNanos();
    List<SimHost> machine = new ArrayList<>(culprits);
    machine.addAll(company);
    machine.forEach(verdicts::allow);
    begin(limp, machine);
    world.runFor(LENGTH);
    if (!verdicts.aside().containsAll(culprits.stream().map(SimHost::id).toList())) {
      throw world.failure("SlowNodesAreNamed: with " + limp + ", only " + verdicts.aside() + " is");
    }
    long readNanos = world.nowNanos();
    clients.readEveryRegion(Duration.ofSeconds(10));
    heal();
    for (int seconds = 0; !verdicts.aside().isEmpty(); seconds++) {
      if (seconds > RETURN_SECONDS) {
        throw world.failure("SlowNodesReturn: " + verdicts.aside() + " is well, and still aside");
      }
      world.runFor(Duration.ofSeconds(1));
    }
    return new SlowMachinesStopNobody(beganNanos, reaction, readNanos);
  }

  /** No storage or log node is slower than its peers through any fault of its machine. */
  public void slowNobodyInParticular() {
    List<SimHost> gateways = world.hosts(Role.GATEWAY);
    SimHost node = world.pick(world.hosts(world.pick(List.of(Role.STORAGE, Role.LOG))));
    switch (world.random().nextInt(5)) {
      case 0 -> begin(world.pick(List.of(Limp.values())), world.hosts());
      case 1 -> begin(world.pick(List.of(Limp.values())), List.of(world.pick(gateways)));
      case 2 -> {
        if (gateways.size() > 1) {
          world.network().slowLink(world.pick(gateways).id(), node.id(), DELAY);
        }
      }
      case 3 -> {
        node.pause();
        world.after(Duration.ofMillis(world.random().nextInt(100, 5_000)), node::resume);
      }
      default -> overwork(node);
    }
    world.runFor(LENGTH);
    heal();
  }

  /** As under heavy queries or in a cold JVM, it is always late, through its own work. */
  private void overwork(SimHost host) {
    if (!healed) {
      Duration busy = Duration.ofMillis(world.random().nextInt(100, 600));
      host.work(busy);
      world.after(busy.plusMillis(20), () -> overwork(host));
    }
  }

  private void begin(Limp limp, List<SimHost> machine) {
    boolean bothWays = world.chance(0.5);
    for (SimHost host : machine) {
      switch (limp) {
        case DELAY -> world.network().slow(host.id(), new SimNetwork.Drag(DELAY, 0, bothWays));
        case LOSS ->
            world.network().slow(host.id(), new SimNetwork.Drag(Duration.ZERO, 0.1, bothWays));
        case STUTTER -> stutter(host);
        case DISK -> host.disk().setWriteCost(Duration.ofMillis(50));
      }
    }
  }

  private void stutter(SimHost host) {
    if (!healed) {
      host.pause();
      world.after(STUTTER.multipliedBy(93).dividedBy(100), host::resume);
      world.after(STUTTER, () -> stutter(host));
    }
  }

  private void heal() {
    healed = true;
    world.network().heal();
    world.hosts().forEach(host -> host.disk().setWriteCost(Duration.ZERO));
    world.runFor(STUTTER);
  }
}
