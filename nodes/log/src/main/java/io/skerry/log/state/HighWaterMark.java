package io.skerry.log.state;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.CheckpointNote;
import io.skerry.logclient.ManifestKey;
import io.skerry.logclient.Origin;
import io.skerry.logclient.RegionState;
import io.skerry.logclient.migration.OldManifests;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What the object store proves that a topic has committed. A state below it comes from disks that
 * were rolled back or lost: it lacks acknowledged points, and would take their files for orphans.
 */
public final class HighWaterMark {
  private final int topic;
  private final List<Integer> regions;
  private final Baseline baseline;
  private final List<ManifestKey> manifests;
  private final ProgressNote note;
  private final List<ManifestKey> committed;
  private final Set<String> keys = new HashSet<>();

  private HighWaterMark(
      int topic,
      List<Integer> regions,
      Baseline baseline,
      List<ManifestKey> manifests,
      ProgressNote note,
      List<ManifestKey> committed) {
    this.committed = committed;
    this.topic = topic;
    this.note = note;
    this.regions = regions;
    this.baseline = baseline;
    this.manifests = manifests;
    manifests.forEach(manifest -> keys.add(manifest.key()));
  }

  /** Blocks. */
  public static HighWaterMark read(ObjectStore store, ClusterSpec cluster, int topic, boolean born)
      throws IOException {
    List<Integer> regions = TopicRegions.of(cluster, topic).ids();
    List<ManifestKey> manifests =
        new ArrayList<>(ManifestKey.among(store.list(ManifestKey.topicPrefix(topic))));
    manifests.addAll(OldManifests.ofTopic(store, cluster, topic, regions, born));
    Baseline baseline = Baseline.load(store, topic);
    return new HighWaterMark(
        topic,
        regions,
        baseline,
        manifests,
        ProgressNote.load(store, topic),
        CheckpointNote.committed(store, topic, baseline));
  }

  /** An operator has given up whatever this epoch and earlier ones had not flushed. */
  public long baselineEpoch() {
    return baseline.epoch();
  }

  /** The command that brings a state up to the baseline, unless it is there. */
  public Optional<Command.Advance> advance(TopicState state) {
    Map<Integer, ManifestKey> newest = new HashMap<>();
    baseline.manifests().forEach(manifest -> newest.put(manifest.region(), manifest));
    List<Command.Advance.Region> moved = new ArrayList<>();
    for (int region : regions) {
      if (state.region(region).epoch() < baseline.epoch()) {
        Checkpoint checkpoint = state.region(region).checkpoint();
        ManifestKey manifest = newest.get(region);
        if (manifest != null && manifest.supersedes(checkpoint)) {
          long version = Math.max(checkpoint.version() + 1, manifest.version());
          long sequence =
              Math.max(manifest.sequence(), unfitThrough(manifest, state.region(region)));
          checkpoint = new Checkpoint(version, sequence, manifest.key());
        }
        moved.add(new Command.Advance.Region(region, checkpoint));
      }
    }
    return moved.isEmpty()
        ? Optional.empty()
        : Optional.of(new Command.Advance(baseline.epoch(), moved));
  }

  /** The baseline's manifests that a log may have come to after this state. Each has an origin. */
  public List<ManifestKey> successors(TopicState state) {
    return baseline.manifests().stream()
        .filter(manifest -> regions.contains(manifest.region()))
        .filter(manifest -> succeeds(manifest, state.region(manifest.region())))
        .toList();
  }

  private boolean succeeds(ManifestKey manifest, RegionState region) {
    return manifest.epoch() >= region.epoch()
        && manifest.supersedes(region.checkpoint())
        && manifest
            .checkpoint()
            .origin()
            .filter(origin -> !origin.forced() && fits(manifest, origin, region))
            .isPresent();
  }

  /** The last of a log's entries that must not be replayed over a manifest, wherever that is. */
  private long unfitThrough(ManifestKey manifest, RegionState region) {
    boolean fits =
        manifest.checkpoint().origin().map(origin -> fits(manifest, origin, region)).orElse(true);
    return fits ? region.checkpoint().sequence() : region.nextSequence() - 1;
  }

  /**
   * A manifest's sequence counts only in the history that it was written in. One that a forced
   * recovery wrote has deletes that the store had lost, and takes only entries from after those.
   */
  private boolean fits(ManifestKey manifest, Origin origin, RegionState region) {
    Checkpoint checkpoint = region.checkpoint();
    if (origin.forced()) {
      return checkpoint
          .origin()
          .filter(logged -> logged.deletedThrough() >= origin.deletedThrough())
          .isPresent();
    } else if (manifest.epoch() > region.epoch()) {
      return region.nextSequence() - 1 <= origin.inherited();
    } else if (manifest.epoch() == region.epoch()) {
      return origin.claim() == region.owner().claimOf(region.epoch());
    }
    // This log has all that the epoch committed. So if it is of that history, the manifest never
    // was, and no delete has finished that it has and the log's checkpoint lacks.
    return origin.finishedDelete() <= deletedThrough(checkpoint)
        && manifest.version() <= checkpoint.version() + 1
        && (checkpoint.version() == 0 || keys.contains(checkpoint.key()));
  }

  /** The latest delete that a checkpoint may have applied. One with no origin does not say. */
  static long deletedThrough(Checkpoint checkpoint) {
    return checkpoint.version() == 0
        ? 0
        : checkpoint.origin().map(Origin::deletedThrough).orElse(Long.MAX_VALUE);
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
    return note.regions().stream()
        .anyMatch(
            noted -> noted.epoch() > baseline.epoch() && noted.isAheadOf(state.region(noted.id())));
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
