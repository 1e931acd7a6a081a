package io.skerry.sim.cluster;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage;
import io.skerry.controller.ControllerNode;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends more deletes than the settings list, loses their answers, and kills the controller once
 * they are applied. The gateways repeat them to the next one, which must not record any again.
 */
public final class DeleteBurst {
  private static final int COUNT = 130;

  private final SimCluster cluster;
  private final SimWorld world;
  private final Operator operator;
  private final Map<Long, Long> idOfCall = new HashMap<>();
  private Deletes latest = Deletes.NONE;
  private long version;

  public DeleteBurst(SimCluster cluster, Operator operator) {
    this.cluster = cluster;
    this.operator = operator;
    world = cluster.world();
  }

  /** Returns a few seconds after the takeover. */
  public void run() {
    SimNetwork.Filter watch =
        (_, _, message) -> {
          if (message instanceof ControlMessage.Settings(ClusterSettings settings)) {
            check(settings);
          }
          return true;
        };
    SimNetwork.Filter loseAnswers = (_, _, message) -> !(message instanceof ControlMessage.Answer);
    world.network().addFilter(watch);
    world.network().addFilter(loseAnswers);
    for (int index = 0; index < COUNT; index++) {
      Selector none = Selector.of(List.of(Matcher.metric("never_written_" + index)));
      operator.call(
          new AdminRequest.Delete(new Deletion(List.of(none), 0, 1), Deletes.Reach.EVERYWHERE),
          _ -> {});
    }
    world.runUntil(
        Duration.ofSeconds(6),
        () -> idOfCall.size() >= COUNT && latest.appliedThrough() == latest.lastId());
    List<SimHost> active =
        world.hosts(Role.CONTROLLER).stream()
            .filter(host -> host.running() && ((ControllerNode) cluster.node(host)).active())
            .toList();
    active.forEach(SimHost::kill);
    world.network().removeFilter(loseAnswers);
    world.runFor(Duration.ofSeconds(1));
    active.forEach(cluster::start);
    world.runFor(Duration.ofSeconds(3));
    world.network().removeFilter(watch);
  }

  private void check(ClusterSettings settings) {
    if (settings.version() > version) {
      version = settings.version();
      latest = settings.get(Deletes.SETTING);
      for (Deletes.Delete delete : latest.list()) {
        if (delete.callId() != 0
            && idOfCall.computeIfAbsent(delete.callId(), _ -> delete.id()) != delete.id()) {
          throw world.failure("DeletesRunOnce: a call is recorded again, as " + delete);
        }
      }
    }
  }
}
