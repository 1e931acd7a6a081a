package io.skerry.controller.topics;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Topics;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The log nodes that are up, but that a topic's leader has for long failed to reach. */
final class SilentLearners {
  private static final int PATIENCE_TICKS_MIN = 10 * Ticks.PER_SECOND;
  private static final int AVOIDED_TICKS = 300 * Ticks.PER_SECOND;

  private record Learner(int topic, String node) {}

  private final ControllerContext around;
  private final Map<Learner, Long> givenUpAt = new HashMap<>();
  private Map<Learner, Long> silentSince = Map.of();

  SilentLearners(ControllerContext around) {
    this.around = around;
  }

  /** A topic that is whole, and not {@code changing} its members, may try any node again. */
  void review(Topics topics, List<String> usable, Set<Integer> changing) {
    givenUpAt
        .keySet()
        .removeIf(
            it ->
                !changing.contains(it.topic)
                    && topics.inSync(it.topic).size() >= ClusterSpec.REPLICAS);
    long now = around.ticks().now();
    long patience = Math.max(PATIENCE_TICKS_MIN, Ticks.of(around.settings().replaceLogAfter()));
    Map<Learner, Long> still = new HashMap<>();
    for (int topic = 0; topic < topics.count(); topic++) {
      for (String node : topics.silentLearners(topic)) {
        if (usable.contains(node)) {
          Learner learner = new Learner(topic, node);
          long since = silentSince.getOrDefault(learner, now);
          still.put(learner, since);
          if (now - since > patience) {
            givenUpAt.put(learner, now);
          }
        }
      }
    }
    silentSince = still;
    givenUpAt.values().removeIf(at -> now - at > AVOIDED_TICKS + patience);
  }

  boolean avoids(int topic, Member node) {
    return givenUpAt.containsKey(new Learner(topic, node.id()));
  }
}
