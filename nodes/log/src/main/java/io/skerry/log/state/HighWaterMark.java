package io.skerry.log.state;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.CheckpointNote;
import io.skerry.logclient.ManifestKey;
import io.skerry.logclient.RegionState;
import io.skerry.logclient.migration.OldManifests;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * What the object store proves that a topic has committed. A state below it comes from disks that
 * were rolled back or lost: it lacks acknowledged points, and would take their files for orphans.
 */
public final class HighWaterMark {
  private final int topic;
  private final int controlRegion;
  private final List<Integer> regions;
  private final Baseline baseline;
  private final List<ManifestKey> manifests;
  private final ProgressNote note;
  private final List<ManifestKey> committed;
  private final Set<String> keys = new HashSet<>();

  private HighWaterMark(
      int topic,
      int controlRegion,
      List<Integer> regions,
      Baseline baseline,
      List<ManifestKey> manifests,
      ProgressNote note,
      List<ManifestKey> committed) {
    this.committed = committed;
    this.topic = topic;
    this.controlRegion = controlRegion;
    this.note = note;
    this.regions = regions;
    this.baseline = baseline;
    this.manifests = manifests;
    manifests.forEach(manifest -> keys.add(manifest.key()));
  }

  /**
   * Blocks.
   *
   * @param forcedTerm an operator has given up the positions of earlier terms
   */
  public static HighWaterMark read(
      ObjectStore store, ClusterSpec cluster, int topic, boolean born, long forcedTerm)
      throws IOException {
    List<Integer> regions = TopicRegions.of(cluster, topic).ids();
    List<ManifestKey> manifests =
        new ArrayList<>(ManifestKey.among(store.list(ManifestKey.topicPrefix(topic))));
    manifests.addAll(OldManifests.ofTopic(store, cluster, topic, regions, born));
    Baseline baseline = Baseline.load(store, topic);
    ProgressNote note = ProgressNote.load(store, topic);
    return new HighWaterMark(
        topic,
        cluster.controlRegion(),
        regions,
        baseline,
        manifests,
        new ProgressNote(note.regions(), note.committed().filter(it -> it.term() >= forcedTerm)),
        CheckpointNote.committed(store, topic, baseline));
  }

  /** An operator has given up whatever this epoch and earlier ones had not flushed. */
  public long baselineEpoch() {
    return baseline.epoch();
  }

  /** Whether the state has yet to {@link #advance}. */
  public boolean isBelowBaseline(TopicState state) {
    return regions.stream().anyMatch(region -> state.region(region).epoch() < baseline.epoch());
  }

  /**
   * The regions whose unflushed entries would follow another checkpoint than their own. Histories
   * use the same epochs and sequences, so nothing here shows whether that is right.
   */
  public ReplayQuestion question(TopicState state) {
    List<ReplayQuestion.Region> doubtful = new ArrayList<>();
    successors(state)
        .forEach(
            (id, manifest) -> {
              Checkpoint logged = state.region(id).checkpoint();
              long last = state.region(id).nextSequence() - 1;
              if (id != controlRegion && last > logged.sequence()) {
                doubtful.add(new ReplayQuestion.Region(id, logged, manifest.checkpoint(), last));
              }
            });
    return new ReplayQuestion(topic, baseline.epoch(), doubtful);
  }

  /**
   * The command that brings a state up to the baseline. The controller's doubtful entries are
   * discarded unasked: they hold no points, and nodes join and are given regions again.
   *
   * @param discarded the regions of the {@link #question} whose entries are not to be replayed
   */
  public Command.Advance advance(TopicState state, List<Integer> discarded) {
    Map<Integer, ManifestKey> successors = successors(state);
    List<Command.Advance.Region> moved = new ArrayList<>();
    for (int id : regions) {
      RegionState region = state.region(id);
      Checkpoint checkpoint = region.checkpoint();
      ManifestKey manifest = successors.get(id);
      if (manifest != null) {
        boolean replays = id != controlRegion && !discarded.contains(id);
        long skipped = replays ? checkpoint.sequence() : region.nextSequence() - 1;
        checkpoint =
            new Checkpoint(
                Math.max(checkpoint.version() + 1, manifest.version()),
                Math.max(manifest.sequence(), skipped),
                id == controlRegion ? manifest.key() : manifest.nameAt(skipped));
      }
      if (region.epoch() < baseline.epoch()) {
        moved.add(new Command.Advance.Region(id, checkpoint));
      }
    }
    return new Command.Advance(baseline.epoch(), moved);
  }

  /** By region, the baseline's manifests that are to take the place of the log's checkpoints. */
  private Map<Integer, ManifestKey> successors(TopicState state) {
    Map<Integer, ManifestKey> successors = new TreeMap<>();
    for (ManifestKey manifest : baseline.manifests()) {
      RegionState region = state.region(manifest.region());
      if (regions.contains(manifest.region())
          && region.epoch() < baseline.epoch()
          && (manifest.supersedes(region.checkpoint()) || manifest.isLater(region.checkpoint()))) {
        successors.put(manifest.region(), manifest);
      }
    }
    return successors;
  }

  /**
   * The key of an object which proves that the topic has been further than this state, if there is
   * one.
   */
  public Optional<String> proofAgainst(TopicState state) {
    return manifests.stream()
        .filter(manifest -> manifest.epoch() > baseline.epoch())
        .filter(manifest -> isAhead(manifest, state.region(manifest.region())))
        .map(ManifestKey::key)
        .findFirst()
        .or(() -> committedElsewhere(state))
        .or(() -> isNoteAhead(state) ? Optional.of(ProgressNote.key(topic)) : Optional.empty());
  }

  private Optional<String> committedElsewhere(TopicState state) {
    return committed.stream()
        .filter(manifest -> isOfAnotherHistory(manifest, state.region(manifest.region())))
        .map(manifest -> manifest.checkpoint().key())
        .findFirst();
  }

  /** A log has all that its earlier epochs committed, and gave its present one to one process. */
  private static boolean isOfAnotherHistory(ManifestKey committed, RegionState region) {
    return committed.version() > region.checkpoint().version()
        && (committed.epoch() != region.epoch()
            || committed
                .checkpoint()
                .origin()
                .filter(origin -> origin.claim() != region.owner().claimOf(region.epoch()))
                .isPresent());
  }

  private boolean isNoteAhead(TopicState state) {
    return note.committed().filter(noted -> !state.lineage().holds(noted)).isPresent()
        || note.regions().stream()
            .anyMatch(
                noted ->
                    noted.epoch() > baseline.epoch() && noted.isAheadOf(state.region(noted.id())));
  }

  /**
   * The manifest after the checkpoint's may just never have been committed. But if it had not, the
   * checkpoint's own would not have been deleted.
   */
  private boolean isAhead(ManifestKey manifest, RegionState region) {
    Checkpoint checkpoint = region.checkpoint();
    return manifest.epoch() > region.epoch()
        || manifest.sequence() >= region.nextSequence()
        || manifest.version() > checkpoint.version() + 1
        || (checkpoint.version() > 0
            && !keys.contains(checkpoint.key())
            && manifest.supersedes(checkpoint));
  }
}
