package io.skerry.sim.faults;

import io.skerry.base.cluster.Role;
import io.skerry.base.cluster.Setting;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.GatewayNode;
import io.skerry.sim.cluster.Clients;
import io.skerry.sim.cluster.Operator;
import io.skerry.sim.cluster.SimCluster;
import io.skerry.sim.promises.ClientsPauseOnce;
import io.skerry.sim.promises.OnlySlowNodesAreSetAside;
import io.skerry.sim.promises.Promise;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Cuts one link of a running cluster, between any two roles, and demands that clients go on. */
public final class BadLinks {
  private static final Duration READ_GAP = Duration.ofSeconds(1);

  /** They outlast a rest, so a node that returned too soon would stop clients again. */
  private static final int READS = 35;

  private static final int READS_PER_CHANGE = 4;
  private static final Duration RETURN = Duration.ofSeconds(20);

  /** Each pair of roles that speak to each other. */
  private static final List<List<Role>> PAIRS =
      List.of(
          List.of(Role.STORAGE, Role.LOG),
          List.of(Role.STORAGE, Role.GATEWAY),
          List.of(Role.STORAGE, Role.CONTROLLER),
          List.of(Role.STORAGE, Role.STORAGE),
          List.of(Role.LOG, Role.GATEWAY),
          List.of(Role.LOG, Role.CONTROLLER),
          List.of(Role.LOG, Role.LOG),
          List.of(Role.CONTROLLER, Role.GATEWAY),
          List.of(Role.CONTROLLER, Role.CONTROLLER));

  /** This many seeds in a row cut each pair in each direction, and in both. */
  public static final int KINDS = 3 * PAIRS.size();

  private final SimCluster cluster;
  private final SimWorld world;
  private final Clients clients;
  private final Operator operator;
  private final OnlySlowNodesAreSetAside verdicts;
  private final List<Long> heldReadNanos = new ArrayList<>();

  public BadLinks(
      SimCluster cluster, Clients clients, Operator operator, OnlySlowNodesAreSetAside verdicts) {
    this.cluster = cluster;
    this.clients = clients;
    this.operator = operator;
    this.verdicts = verdicts;
    world = cluster.world();
  }

  /** The first end always holds a leading post. In half of the runs regions move meanwhile. */
  public Promise cutOne(int kind) {
    List<Role> roles = PAIRS.get(kind / 3);
    Operator.Posts posts = operator.posts();
    SimHost one = leading(roles.getFirst(), posts);
    SimHost other =
        roles.getFirst() != roles.getLast() && world.chance(0.8)
            ? leading(roles.getLast(), posts)
            : world.pick(
                world.hosts(roles.getLast()).stream().filter(host -> !host.equals(one)).toList());
    if (one.info().role() == Role.STORAGE
        && List.of(Role.LOG, Role.GATEWAY).contains(roles.getLast())) {
      verdicts.allow(one);
      verdicts.allow(other);
    }
    if (world.chance(0.5)) {
      operator.startMoving();
    }
    if (kind % 3 != 0) {
      world.network().cut(one.id(), other.id());
    }
    if (kind % 3 != 1) {
      world.network().cut(other.id(), one.id());
    }
    for (int read = 0; read < READS; read++) {
      read();
      if (read % READS_PER_CHANGE == 0) {
        changeASetting(read);
      }
      world.runFor(READ_GAP);
    }
    world.network().heal();
    world.await("every node to return", RETURN, () -> verdicts.aside().isEmpty());
    return new ClientsPauseOnce(heldReadNanos);
  }

  /** Each change has a setting of its own, so that a late one undoes no other. */
  private void changeASetting(int number) {
    Setting<Long> setting = Setting.of("cut" + number, Long.class, 0L);
    operator.call(
        AdminRequest.Configure.of(setting, 1L),
        reply -> {
          if (reply instanceof AdminReply.Done) {
            world.hosts(Role.GATEWAY).forEach(host -> requireChanged(host, setting));
          }
        });
  }

  private void requireChanged(SimHost host, Setting<Long> setting) {
    GatewayNode gateway = (GatewayNode) cluster.node(host);
    if (gateway.ready() && gateway.controlLink().settings().get(setting) == 0) {
      throw world.failure("StaleSettings: " + host.id() + " is ready without " + setting.name());
    }
  }

  private void read() {
    long sentNanos = world.nowNanos();
    List<Boolean> ends = new ArrayList<>();
    clients.readEveryRegion(ends::add);
    world.after(
        ClientsPauseOnce.WAIT,
        () -> {
          if (!ends.contains(true)) {
            heldReadNanos.add(sentNanos);
          }
        });
  }

  private SimHost leading(Role role, Operator.Posts posts) {
    return switch (role) {
      case STORAGE -> world.pick(posts.regionLeaders());
      case LOG -> posts.firstTopicLeader();
      case CONTROLLER -> posts.controller();
      case GATEWAY -> world.pick(world.hosts(Role.GATEWAY));
    };
  }
}
