package io.skerry.sim.faults;

import io.skerry.base.cluster.RegionLayout;
import io.skerry.log.members.StoredMembership;
import io.skerry.log.state.Position;
import io.skerry.log.state.ProgressNote;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.ManifestKey;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Watches, from a rollback on, the topics that may have taken no write: those that a split has
 * added and that have flushed nothing, and those whose regions are all split. No proof of a brief
 * rollback need exist for them, so they alone may go on from the old disks.
 */
final class IdleTopics implements SimNetwork.Filter {
  private final SimWorld world;
  private final Map<Integer, StoredMembership> members;
  private final Map<Integer, Optional<Position>> noted = new HashMap<>();
  private final Set<Integer> flushed = new HashSet<>();
  private final Set<Integer> wentOn = new HashSet<>();

  IdleTopics(SimWorld world) throws IOException {
    this.world = world;
    members = StoredMembership.latest(world.store(), Map.of());
    for (int topic : members.keySet()) {
      noted.put(topic, notedOf(topic));
    }
    for (String key : world.store().list(ManifestKey.PREFIX)) {
      ManifestKey.parse(key).ifPresent(manifest -> flushed.add(manifest.topic()));
    }
    world.network().addFilter(this);
  }

  /** Empty in the note of a topic that is held, which only stores its witnesses' proof. */
  private Optional<Position> notedOf(int topic) throws IOException {
    return ProgressNote.load(world.store(), topic).committed();
  }

  @Override
  public boolean allow(String from, String to, Object message) {
    if (message instanceof LogMessage.State answer) {
      wentOn.add(answer.topic());
    }
    return true;
  }

  /** Stops watching. Gives those that have answered a client, noted a commit or changed members. */
  Set<Integer> thatWentOn() throws IOException {
    world.network().removeFilter(this);
    for (var now : StoredMembership.latest(world.store(), Map.of()).entrySet()) {
      int topic = now.getKey();
      Optional<Position> commit = notedOf(topic);
      if (!now.getValue().equals(members.get(topic))
          || (commit.isPresent() && !commit.equals(noted.get(topic)))) {
        wentOn.add(topic);
      }
    }
    RegionLayout layout = RegionLayout.load(world.cluster(), world.store());
    wentOn.removeIf(
        topic ->
            (topic < world.cluster().topics() || flushed.contains(topic))
                && layout.leaves().anyMatch(region -> world.cluster().topicOf(region) == topic));
    return wentOn;
  }
}
