package io.skerry.log;

import io.skerry.base.env.Metrics;
import io.skerry.control.wire.TopicStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Shows the status of a node's replicas as metrics. A topic that has left the node reads zero. */
final class TopicGauges {
  private record Gauges(
      Metrics.Gauge leader, Metrics.Gauge inSync, Metrics.Gauge waiting, Metrics.Gauge retained) {
    void set(boolean leads, int replicasInSync, boolean waits, long retainedBytes) {
      leader.set(leads ? 1 : 0);
      inSync.set(replicasInSync);
      waiting.set(waits ? 1 : 0);
      retained.set((double) retainedBytes);
    }
  }

  private final Metrics metrics;
  private final Map<Integer, Gauges> byTopic = new TreeMap<>();

  TopicGauges(Metrics metrics) {
    this.metrics = metrics;
  }

  void update(List<TopicStatus> topics) {
    Map<Integer, Gauges> gone = new TreeMap<>(byTopic);
    for (TopicStatus status : topics) {
      gone.remove(status.topic());
      byTopic
          .computeIfAbsent(status.topic(), this::register)
          .set(
              status.leader(),
              status.inSync().size(),
              !status.waiting().isEmpty(),
              status.retainedBytes());
    }
    gone.values().forEach(gauges -> gauges.set(false, 0, false, 0));
  }

  private Gauges register(int topic) {
    String[] label = {"topic", Integer.toString(topic)};
    return new Gauges(
        metrics.gauge("skerry_log_leader", "1 if this node leads the topic", label),
        metrics.gauge("skerry_log_in_sync", "Voters in sync, as the leader sees them", label),
        metrics.gauge("skerry_log_waiting", "1 if this replica cannot take part yet", label),
        metrics.gauge("skerry_log_retained_bytes", "The topic's share of this disk", label));
  }
}
