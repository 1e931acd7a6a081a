package io.skerry.sim.promises;

import io.skerry.base.cluster.Role;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Watches the controllers' metrics, and fails the run if a healthy node is ever set aside. */
public final class OnlySlowNodesAreSetAside {
  private final SimWorld world;
  private final Set<String> slowed = new HashSet<>();

  public OnlySlowNodesAreSetAside(SimWorld world) {
    this.world = world;
  }

  /** From now on this node may be set aside. */
  public void allow(SimHost host) {
    slowed.add(host.id());
  }

  public List<String> aside() {
    return world.hosts().stream().map(SimHost::id).filter(this::isAside).toList();
  }

  /** Checks now, and then once a second for the rest of the run. */
  public void watch() {
    for (String node : aside()) {
      if (!slowed.contains(node)) {
        throw world.failure("OnlySlowNodesAreSetAside: " + node + " is healthy, and was set aside");
      }
    }
    world.after(Duration.ofSeconds(1), this::watch);
  }

  private boolean isAside(String node) {
    return world.hosts(Role.CONTROLLER).stream()
        .anyMatch(host -> host.metrics().value("skerry_controller_node_slow", "node", node) > 0);
  }
}
