package io.skerry.controller.admin;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.skerry.base.env.Metrics;
import io.skerry.control.admin.Problem;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.cluster.Topics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The zones that hold two of a topic's three replicas. Those two can acknowledge a write alone, so
 * the zone's loss stops the topic and can lose that write. A cluster that is all in one zone has no
 * risk that anybody could overlook or mend, and is not told of it.
 */
final class ZoneRisks {
  private final Roster roster;
  private final Set<String> shown = new TreeSet<>();

  ZoneRisks(Roster roster) {
    this.roster = roster;
  }

  List<Problem> problems(Topics topics) {
    return topicsByZone(topics).entrySet().stream()
        .map(
            zone ->
                new Problem(
                    false,
                    "The loss of zone %s would stop %s, and could lose acknowledged writes."
                        .formatted(zone.getKey(), Problems.named("log topic", zone.getValue())),
                    "Two of the three replicas are in that zone.",
                    "Run log nodes in three zones. Replicas then move by themselves."))
        .toList();
  }

  void publish(Metrics metrics, Topics topics, boolean active) {
    Map<String, List<Integer>> risks = active ? topicsByZone(topics) : Map.of();
    shown.addAll(risks.keySet());
    roster.listed().forEach(node -> shown.add(node.zone()));
    for (String zone : shown) {
      metrics
          .gauge(
              "skerry_controller_zone_topics_at_risk",
              "Topics that this zone's loss would stop",
              "zone",
              zone)
          .set(risks.getOrDefault(zone, List.of()).size());
    }
  }

  private SortedMap<String, List<Integer>> topicsByZone(Topics topics) {
    Map<String, String> zones = new TreeMap<>();
    for (Member node : roster.listed().toList()) {
      if (!node.zone().isEmpty()) {
        zones.put(node.id(), node.zone());
      }
    }
    SortedMap<String, List<Integer>> risks = new TreeMap<>();
    if (zones.values().stream().distinct().count() > 1) {
      for (int topic : topics.ids().toArray()) {
        topics.replicas(topic).stream()
            .filter(zones::containsKey)
            .collect(groupingBy(zones::get, TreeMap::new, counting()))
            .forEach(
                (zone, replicas) -> {
                  if (replicas > 1) {
                    risks.computeIfAbsent(zone, _ -> new ArrayList<>()).add(topic);
                  }
                });
      }
    }
    return risks;
  }
}
