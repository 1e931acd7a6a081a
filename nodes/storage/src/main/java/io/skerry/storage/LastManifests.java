package io.skerry.storage;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.skerry.base.env.Loop;
import io.skerry.storage.region.Leader;
import io.skerry.storage.region.Region;
import io.skerry.storage.region.Regions;
import io.skerry.storage.services.Services;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a stopping node's writes if their topic does not answer, since its disks may be lost.
 *
 * <p>The node's buffers and spilled files may then be the only copy, of as much as an outage of the
 * store had held back. They go to the store under manifests that the log never names. A forced
 * recovery or a restore goes on from those, and a log that returns has no use for them.
 */
final class LastManifests {
  private static final Logger LOG = LoggerFactory.getLogger(LastManifests.class);
  private static final Duration LOG_PATIENCE = Duration.ofSeconds(3);
  private static final Duration POLL = Duration.ofMillis(50);

  private final Services services;
  private final Loop loop;
  private final Set<Leader> unanswered = new HashSet<>();
  private final List<Leader> leaders;
  private boolean saving;
  private boolean saved;

  /** Asks the log about each region that has writes beyond its checkpoint. */
  LastManifests(Services services, Regions regions) {
    this.services = services;
    loop = services.loop();
    leaders =
        new ArrayList<>(
            regions.all().stream()
                .map(Region::openLeader)
                .filter(Objects::nonNull)
                .filter(leader -> leader.data().applied() > leader.data().checkpoint().sequence())
                .toList());
    unanswered.addAll(leaders);
    leaders.stream()
        .collect(
            groupingBy(
                leader -> services.context().cluster().topicOf(leader.region()),
                TreeMap::new,
                toList()))
        .values()
        .forEach(this::ask);
    loop.after(LOG_PATIENCE, this::save);
  }

  private void ask(List<Leader> ofTopic) {
    int[] ids = ofTopic.stream().mapToInt(Leader::region).toArray();
    var _ = services.log().confirm(ids, _ -> ofTopic.forEach(unanswered::remove));
  }

  private void save() {
    leaders.retainAll(unanswered);
    saving = !leaders.isEmpty();
    if (saving) {
      LOG.warn(
          "the log does not answer for {} regions, whose writes go to the store", leaders.size());
      leaders.forEach(leader -> leader.checkpointer().goOnWithoutLog());
      watch();
    }
  }

  /** An operator waits for this line, and the controller may hold the node until its time is up. */
  private void watch() {
    if (leaders.stream().allMatch(leader -> leader.checkpointer().hasSavedAll())) {
      LOG.info("the store has all writes of those {} regions", leaders.size());
      saved = true;
    } else {
      loop.after(POLL, this::watch);
    }
  }

  /** Calls back once the log has answered, or the store has all that it did not answer for. */
  void await(Runnable done) {
    if (saving ? saved : unanswered.isEmpty()) {
      done.run();
    } else {
      loop.after(POLL, () -> await(done));
    }
  }
}
