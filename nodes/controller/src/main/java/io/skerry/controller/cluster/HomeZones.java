package io.skerry.controller.cluster;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.Role;
import java.util.List;

/**
 * Gives each topic a <i>home zone</i>. An entry crosses one zone fewer if its region and its topic
 * are both led there. It follows from which storage nodes there are, up or down, so it needs no
 * storing, and a zone that returns gets its own topics back. See journal/bytes-between-zones.md.
 */
public final class HomeZones {
  /** One for each storage node, in order. */
  private final List<String> nodeZones;

  private final List<String> zones;
  private final int formattedTopics;

  public HomeZones(Roster roster, ClusterSpec cluster) {
    nodeZones =
        roster.withRole(Role.STORAGE).stream()
            .filter(node -> !node.record.drained() && !node.forgotten)
            .map(Member::zone)
            .sorted()
            .toList();
    zones = nodeZones.stream().distinct().toList();
    formattedTopics = cluster.topics();
  }

  /** Each zone has a run of topics, by its share of the nodes. Added topics take turns. */
  public String of(int topic) {
    if (zones.isEmpty()) {
      return "";
    }
    return topic < formattedTopics
        ? nodeZones.get((int) ((topic + 0.5) * nodeZones.size() / formattedTopics))
        : zones.get(topic % zones.size());
  }

  public boolean isHome(int topic, Member node) {
    return node.zone().equals(of(topic));
  }

  /** Whether a storage node's zone is a reason to give it the topic's regions. */
  public boolean favours(int topic, Member node) {
    return zones.size() > 1 && formattedTopics >= zones.size() && isHome(topic, node);
  }
}
