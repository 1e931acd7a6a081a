package io.skerry.sim.faults;

import io.skerry.base.cluster.RegionLayout;
import io.skerry.log.ForcedRecovery;
import io.skerry.log.members.StoredMembership;
import io.skerry.log.state.ProgressNote;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.ManifestKey;
import io.skerry.testkit.SimNetwork;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Watches, from a rollback on, the topics that may have taken no write: those that a split has
 * added and that have flushed nothing, and those whose regions are all split. No proof of a brief
 * rollback need exist for them, so they alone may go on from the old disks.
 */
final class IdleTopics implements SimNetwork.Filter {
  private final SimWorld world;
  private final Map<Integer, StoredMembership> members;
  private final Map<Integer, String> notes = new HashMap<>();
  private final Set<Integer> flushed = new HashSet<>();
  private final Set<Integer> wentOn = new HashSet<>();

  IdleTopics(SimWorld world) throws IOException {
    this.world = world;
    members = StoredMembership.latest(world.store(), Map.of());
    members.keySet().forEach(topic -> notes.put(topic, noteOf(topic)));
    for (String key : world.store().list(ManifestKey.PREFIX)) {
      ManifestKey.parse(key).ifPresent(manifest -> flushed.add(manifest.topic()));
    }
    world.network().addFilter(this);
  }

  private String noteOf(int topic) {
    return world.store().get(ProgressNote.key(topic)).map(Arrays::toString).orElse("");
  }

  @Override
  public boolean allow(String from, String to, Object message) {
    if (message instanceof LogMessage.State answer) {
      wentOn.add(answer.topic());
    }
    return true;
  }

  /**
   * Stops watching. Gives the members of those that have answered a client or changed the store.
   */
  Map<Integer, List<String>> thatWentOn() throws IOException {
    world.network().removeFilter(this);
    StoredMembership.latest(world.store(), Map.of())
        .forEach(
            (topic, now) -> {
              if (!now.equals(members.get(topic)) || !noteOf(topic).equals(notes.get(topic))) {
                wentOn.add(topic);
              }
            });
    Map<Integer, List<String>> all = ForcedRecovery.members(world.store(), world.cluster());
    RegionLayout layout = RegionLayout.load(world.cluster(), world.store());
    all.keySet().retainAll(wentOn);
    all.keySet()
        .removeIf(
            topic ->
                (topic < world.cluster().topics() || flushed.contains(topic))
                    && layout
                        .leaves()
                        .anyMatch(region -> world.cluster().topicOf(region) == topic));
    return all;
  }
}
