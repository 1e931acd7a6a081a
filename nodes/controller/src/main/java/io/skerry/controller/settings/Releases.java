package io.skerry.controller.settings;

import io.skerry.base.env.Loop;
import io.skerry.base.format.LevelStore;
import io.skerry.base.format.Levels;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.process.Surroundings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Which release each node's process runs, by the format level that it recorded at its start. */
final class Releases {
  private static final Logger LOG = LoggerFactory.getLogger(Releases.class);
  private static final int NEWEST = Levels.OF_THIS_RELEASE.newest();
  private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(2);

  private record Reading(long process, int level) {}

  private final Surroundings around;
  private final Map<String, Reading> readings = new HashMap<>();
  private boolean reading;

  Releases(Surroundings around) {
    this.around = around;
  }

  boolean isKnown(Member node) {
    Reading last = readings.get(node.id());
    return around.context().formats().level() >= NEWEST
        || (last != null && node.process != null && last.process == node.process.id);
  }

  /** Whether the node's process is known not to read a format level. */
  boolean isBelow(Member node, int level) {
    Reading last = readings.get(node.id());
    return around.context().formats().level() < level
        && last != null
        && isKnown(node)
        && last.level < level;
  }

  /** Looks up the processes that are new. Each had stored its record before it was first heard. */
  void learn(List<Member> nodes) {
    Map<String, Long> unknown = new HashMap<>();
    for (Member node : nodes) {
      if (node.process != null && !isKnown(node)) {
        unknown.put(node.id(), node.process.id);
      }
    }
    if (reading || unknown.isEmpty()) {
      return;
    }
    reading = true;
    around
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> new LevelStore(around.context().store()).nodes(),
            levels -> {
              reading = false;
              unknown.forEach(
                  (id, process) ->
                      readings.put(id, new Reading(process, levels.getOrDefault(id, NEWEST))));
            },
            failure -> {
              LOG.warn("cannot read the nodes' format levels: {}", failure.toString());
              around.loop().after(REST_AFTER_FAILURE, () -> reading = false);
            });
  }
}
