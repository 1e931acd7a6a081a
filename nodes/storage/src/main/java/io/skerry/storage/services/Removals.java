package io.skerry.storage.services;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.control.Serving;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.LapseIndex;
import io.skerry.lsm.LsmSettings;
import io.skerry.lsm.Months;
import io.skerry.lsm.Settling;
import io.skerry.lsm.SharedSelectors;
import io.skerry.lsm.scan.DeleteReach;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Lapses;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RolledUpTimes;
import io.skerry.series.retention.RollupCutoffs;
import io.skerry.series.retention.RollupHolds;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * What the cluster's settings tell this node to hide and drop. Its own clock and flags have no say,
 * and until it has the settings it keeps everything.
 */
public final class Removals {
  private final SharedSelectors selectors = new SharedSelectors();
  private Policy policy = Policy.KEEP_ALL;
  private Deletes deletes = Deletes.NONE;
  private Cutoffs visible = Cutoffs.NONE;
  private Cutoffs purgeable = Cutoffs.NONE;
  private RollupCutoffs rollups = RollupCutoffs.NONE;
  private long rollupsFingerprint;
  private boolean rollupsAreHeld;
  private long coarsestMillis;
  private long rawFromNanos = Long.MIN_VALUE;
  private LapseIndex lapses = LapseIndex.NONE;
  private int stamp;
  private boolean followersMayAnswer = true;
  private Duration pairInterval = ReplicaMarks.DEFAULT_INTERVAL;
  private DeleteReach deleteReach = DeleteReach.NONE;

  public DeleteReach deleteReach() {
    return deleteReach;
  }

  public void update(ClusterSettings settings) {
    Retention retention = settings.get(Retention.SETTING);
    deletes = settings.get(Deletes.SETTING);
    pairInterval = Duration.ofMillis(settings.get(ReplicaMarks.INTERVAL));
    deleteReach = DeleteReach.of(settings);
    policy = retention.policy();
    var rolledUp = new RolledUpTimes(settings);
    coarsestMillis = rolledUp.coarsestMillis();
    rawFromNanos = rolledUp.latestNanos();
    visible = retention.visible().amongBucketsOf(coarsestMillis);
    purgeable = retention.purgeable().amongBucketsOf(coarsestMillis);
    rollups = new RollupCutoffs(purgeable);
    RollupHolds holds = settings.get(RollupHolds.SETTING);
    rollupsAreHeld = !holds.ids().isEmpty();
    rollupsFingerprint = (purgeable.fingerprint() ^ deletes.lastLapse()) + (holds.begun() << 32);
    stamp = settings.get(Lapses.SETTING).last();
    followersMayAnswer = Serving.followersMayAnswer(settings);
    Lapses stored = Lapses.inForce(settings);
    if (!stored.equals(lapses.lapses())) {
      lapses = new LapseIndex(stored);
    }
  }

  /** For the names of new files. See {@link Lapses#last}. */
  public int stamp() {
    return stamp;
  }

  /** For reads. */
  public LapseIndex lapses() {
    return lapses;
  }

  /** If not, deletes do not wait for them. */
  public boolean followersMayAnswer() {
    return followersMayAnswer;
  }

  public Deletes deletes() {
    return deletes;
  }

  /** See {@link ReplicaMarks#INTERVAL}. */
  public Duration pairInterval() {
    return pairInterval;
  }

  /** Those of the deletes that the node's regions have tombstones of. */
  public SharedSelectors selectors() {
    return selectors;
  }

  /** For reads. */
  public Cutoffs visible() {
    return visible;
  }

  /** For compaction. */
  public Cutoffs purgeable() {
    return purgeable;
  }

  /** For compaction. */
  public RollupCutoffs rollups() {
    return rollups;
  }

  /** See {@link RollupHolds}. */
  public boolean rollupsAreHeld() {
    return rollupsAreHeld;
  }

  /** It differs also for the same rules, if other rules or a hold have let writes in since. */
  public long rollupsFingerprint() {
    return rollupsFingerprint;
  }

  /** The resolution of the coarsest rollups that files may have, or zero. */
  public long coarsestMillis() {
    return coarsestMillis;
  }

  /** See {@link RolledUpTimes#latestNanos}. */
  public long rawFromNanos() {
    return rawFromNanos;
  }

  /** Plans by the retention in force. */
  public Settling settling(LsmSettings settings, long wallMillis) {
    Duration period = Duration.ofMillis(policy.periodMillis());
    return new Settling(
        settings.forRetention(period),
        Months.of(settings.day()),
        period,
        purgeable,
        TimeUnit.MILLISECONDS.toNanos(wallMillis));
  }

  /**
   * Whether no lapse hides points by the stamps of these files, so that any of them may be merged.
   */
  public boolean ignoresStampsOf(List<FileInfo> files) {
    IntSummaryStatistics stamps =
        files.stream().mapToInt(FileInfo::lapsesBefore).summaryStatistics();
    return stamps.getMin() >= stamps.getMax()
        || (stamps.getMax() <= stamp && lapses.lapses().list().isEmpty());
  }
}
