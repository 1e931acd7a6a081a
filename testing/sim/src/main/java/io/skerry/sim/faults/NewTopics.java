package io.skerry.sim.faults;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.Role;
import io.skerry.log.ForcedRecovery;
import io.skerry.log.members.StoredMembership;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.ManifestKey;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Watches, from a rollback on, the topics that a split has added and that have flushed nothing. No
 * proof of the rollback need exist for them, so they alone may go on from the old disks, and only
 * if there are more log nodes than voters. Otherwise they must wait with their neighbours.
 */
final class NewTopics implements SimNetwork.Filter {
  private final SimWorld world;
  private final Map<Integer, StoredMembership> members;
  private final Set<Integer> flushed = new HashSet<>();
  private final Set<Integer> wentOn = new HashSet<>();

  NewTopics(SimWorld world) throws IOException {
    this.world = world;
    members = StoredMembership.latest(world.store(), Map.of());
    for (String key : world.store().list(ManifestKey.PREFIX)) {
      ManifestKey.parse(key).ifPresent(manifest -> flushed.add(manifest.topic()));
    }
    world.network().addFilter(this);
  }

  @Override
  public boolean allow(String from, String to, Object message) {
    if (message instanceof LogMessage.State answer) {
      wentOn.add(answer.topic());
    }
    return true;
  }

  /** Stops watching. Gives the members of those that have answered a client or changed members. */
  Map<Integer, List<String>> thatWentOn() throws IOException {
    world.network().removeFilter(this);
    StoredMembership.latest(world.store(), Map.of())
        .forEach(
            (topic, now) -> {
              if (!now.equals(members.get(topic))) {
                wentOn.add(topic);
              }
            });
    Map<Integer, List<String>> all = ForcedRecovery.members(world.store(), world.cluster());
    all.keySet()
        .removeIf(
            topic ->
                world.hosts(Role.LOG).size() <= ClusterSpec.REPLICAS
                    || topic < world.cluster().topics()
                    || flushed.contains(topic)
                    || !wentOn.contains(topic));
    return all;
  }
}
