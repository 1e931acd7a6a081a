package io.skerry.log;

import io.skerry.base.env.Metrics;
import io.skerry.control.wire.TopicStatus;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;

/** Shows the status of a node's replicas as metrics. A topic that has left the node has none. */
final class TopicGauges {
  private record Gauge(String name, String help, ToDoubleFunction<TopicStatus> value) {}

  private static final List<Gauge> GAUGES =
      List.of(
          new Gauge("skerry_log_leader", "1 if this node leads the topic", s -> s.leader() ? 1 : 0),
          new Gauge(
              "skerry_log_in_sync",
              "Voters in sync, as the leader sees them",
              s -> s.inSync().size()),
          new Gauge(
              "skerry_log_waiting",
              "1 if this replica cannot take part yet",
              s -> s.waiting().isEmpty() ? 0 : 1),
          new Gauge(
              "skerry_log_retained_bytes",
              "The topic's share of this disk",
              s -> (double) s.retainedBytes()));

  private final Metrics metrics;
  private Set<String> shown = new TreeSet<>();

  TopicGauges(Metrics metrics) {
    this.metrics = metrics;
  }

  void update(List<TopicStatus> topics) {
    Set<String> gone = shown;
    shown = new TreeSet<>();
    for (TopicStatus status : topics) {
      String topic = Integer.toString(status.topic());
      gone.remove(topic);
      shown.add(topic);
      for (Gauge gauge : GAUGES) {
        metrics
            .gauge(gauge.name, gauge.help, "topic", topic)
            .set(gauge.value.applyAsDouble(status));
      }
    }
    gone.forEach(topic -> GAUGES.forEach(gauge -> metrics.removeGauge(gauge.name, "topic", topic)));
  }
}
