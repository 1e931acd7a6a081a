package io.skerry.series.retention;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Setting;
import io.skerry.series.retention.Lapses.Lapse;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The stretch of time that a longer retention, or a clock that went back, has uncovered after its
 * grace. Compaction drops expired points file by file, so any part of that stretch may be gone.
 * {@link Lapses} hide the rest.
 *
 * @param fromNanos earlier points are hidden by today's retention
 * @param untilNanos nothing that shows has been dropped from this time on
 */
public record RetentionGaps(long fromNanos, long untilNanos) {
  private static final Setting<Long> UNTIL =
      Setting.of("retention-gaps", Long.class, Cutoffs.NEVER);

  /** How far files may have dropped points under cutoffs that the settings no longer have. */
  private static final Setting<Long> FORGOTTEN =
      Setting.of("retention-dropped", Long.class, Cutoffs.NEVER);

  public static RetentionGaps of(ClusterSettings settings) {
    return new RetentionGaps(
        settings.get(Retention.SETTING).visible().earliestNanos(), settings.get(UNTIL));
  }

  /**
   * Replaces the retention. If files then keep what they could drop before, that is a lapse.
   *
   * @param wallMillis for the id of its delete
   */
  public static ClusterSettings withRetention(
      ClusterSettings settings, Retention next, long wallMillis) {
    Cutoffs dropped = settings.get(Retention.SETTING).purgeable();
    Cutoffs kept = next.purgeable();
    ClusterSettings changed = replacing(settings, next);
    boolean setBack = next.clock().started() && kept.clockMillis() < dropped.clockMillis();
    if (!setBack && !kept.mayKeepLongerThan(dropped)) {
      return changed;
    }
    long until =
        Stream.concat(
                Stream.of(dropped),
                settings.get(Lapses.SETTING).list().stream().map(Lapse::cutoffs))
            .mapToLong(each -> setBack ? each.latestNanos() : uncoveredUntil(each, next.policy()))
            .reduce(settings.get(FORGOTTEN), Math::max);
    return warningUntil(withLapse(changed, dropped, wallMillis), until);
  }

  /**
   * Forgets the label values of removed rules. Files then keep more until the grace has passed, so
   * this is a lapse too. Its delete has those values, and must be purged.
   */
  public static ClusterSettings withoutRemovedRules(ClusterSettings stored, long wallMillis) {
    ClusterSettings settings = deletingNumberedLapses(stored, wallMillis);
    Retention old = settings.get(Retention.SETTING);
    Retention next = old.withoutRemovedRules();
    if (next.equals(old)) {
      return settings;
    }
    ClusterSettings changed = forgetting(replacing(settings, next), old.purgeable());
    return withLapse(changed, old.purgeable(), wallMillis);
  }

  /** Whether {@link #deletingNumberedLapses} has anything to do. */
  public static boolean hasLapsesToDelete(ClusterSettings settings) {
    return !settings.get(Lapses.SETTING).hiding().isEmpty();
  }

  /** Turns the lapses from below format level 4 into one delete, which spares what they spared. */
  public static ClusterSettings deletingNumberedLapses(ClusterSettings settings, long wallMillis) {
    if (!hasLapsesToDelete(settings)) {
      return settings;
    }
    Lapses numbered = settings.get(Lapses.SETTING);
    ClusterSettings changed = settings.with(Lapses.SETTING, numbered.emptied());
    for (Lapse lapse : numbered.hiding()) {
      changed = forgetting(changed, lapse.cutoffs());
    }
    return deleting(changed, numbered.hiding(), wallMillis);
  }

  private static ClusterSettings replacing(ClusterSettings settings, Retention next) {
    FormerRollups known = settings.get(FormerRollups.SETTING);
    FormerRollups former =
        known.after(settings.get(Retention.SETTING).purgeable(), next.purgeable());
    ClusterSettings changed = settings.with(Retention.SETTING, next);
    return former.equals(known) ? changed : changed.with(FormerRollups.SETTING, former);
  }

  private static long uncoveredUntil(Cutoffs dropped, Policy next) {
    return dropped.haveRulesOf(next) ? dropped.ordinaryNanos() : dropped.latestNanos();
  }

  private static ClusterSettings forgetting(ClusterSettings settings, Cutoffs dropped) {
    long nanos = uncoveredUntil(dropped, settings.get(Retention.SETTING).policy());
    return nanos > settings.get(FORGOTTEN) ? settings.with(FORGOTTEN, nanos) : settings;
  }

  private static ClusterSettings withLapse(
      ClusterSettings settings, Cutoffs dropped, long wallMillis) {
    if (dropped.latestNanos() == Cutoffs.NEVER) {
      return settings;
    }
    Lapse lapse = new Lapse(Lapse.UNNUMBERED, dropped.policies(), dropped.clockMillis());
    return deleting(settings, List.of(lapse), wallMillis);
  }

  private static ClusterSettings deleting(
      ClusterSettings settings, List<Lapse> lapses, long wallMillis) {
    Deletes deletes = settings.get(Deletes.SETTING);
    return settings.with(
        Deletes.SETTING,
        deletes.with(0, wallMillis, Deletion.of(lapses), Deletes.Reach.EVERYWHERE));
  }

  private static ClusterSettings warningUntil(ClusterSettings settings, long nanos) {
    return nanos > settings.get(UNTIL) ? settings.with(UNTIL, nanos) : settings;
  }

  /** What to say with an answer that was computed from an inclusive range of time. */
  public Optional<String> warningFor(long minNanos, long maxNanos) {
    long first = Math.max(minNanos, fromNanos);
    return first < untilNanos && first <= maxNanos
        ? Optional.of(
            "points before %s may be missing, since retention was lengthened or its clock set back after they expired"
                .formatted(Instant.EPOCH.plusNanos(untilNanos)))
        : Optional.empty();
  }
}
