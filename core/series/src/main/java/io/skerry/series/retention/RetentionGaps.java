package io.skerry.series.retention;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Setting;
import io.skerry.base.format.FormatLevel;
import java.time.Instant;
import java.util.Optional;

/**
 * The stretch of time that a longer retention has uncovered after its grace. Compaction drops
 * expired points file by file, so any part of that stretch may be gone. {@link Lapses} hide the
 * rest.
 *
 * @param fromNanos earlier points are hidden by today's retention
 * @param untilNanos nothing that shows has been dropped from this time on
 */
public record RetentionGaps(long fromNanos, long untilNanos) {
  private static final Setting<Long> UNTIL =
      Setting.of("retention-gaps", Long.class, Cutoffs.NEVER);

  public static RetentionGaps of(ClusterSettings settings) {
    return new RetentionGaps(
        settings.get(Retention.SETTING).visible().earliestNanos(), settings.get(UNTIL));
  }

  /** Replaces the retention, and records how far the old one may have dropped what this shows. */
  public static ClusterSettings withRetention(
      ClusterSettings settings, Retention next, FormatLevel formats) {
    Retention old = settings.get(Retention.SETTING);
    Cutoffs dropped = old.purgeable();
    boolean sameRules = old.policy().rules().equals(next.policy().rules());
    long until = sameRules ? dropped.ordinaryNanos() : dropped.latestNanos();
    ClusterSettings changed = settings.with(Retention.SETTING, next);
    // Files also keep more again once too many policies have been replaced within one grace.
    boolean keepsMore =
        old.policy().shortens(next.policy())
            || next.purgeable().latestNanos() < dropped.latestNanos();
    if (!keepsMore || dropped.latestNanos() == Cutoffs.NEVER) {
      return changed;
    } else if (formats.allows(Lapses.class)) {
      changed = changed.with(Lapses.SETTING, settings.get(Lapses.SETTING).with(dropped));
    }
    return until > settings.get(UNTIL) ? changed.with(UNTIL, until) : changed;
  }

  /** What to say with an answer that was computed from an inclusive range of time. */
  public Optional<String> warningFor(long minNanos, long maxNanos) {
    long first = Math.max(minNanos, fromNanos);
    return first < untilNanos && first <= maxNanos
        ? Optional.of(
            "points before %s may be missing, since retention was lengthened after they expired"
                .formatted(Instant.EPOCH.plusNanos(untilNanos)))
        : Optional.empty();
  }
}
