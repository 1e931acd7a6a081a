package io.skerry.series.retention;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Setting;
import io.skerry.base.format.FormatLevel;
import java.time.Instant;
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

  public static RetentionGaps of(ClusterSettings settings) {
    return new RetentionGaps(
        settings.get(Retention.SETTING).visible().earliestNanos(), settings.get(UNTIL));
  }

  /** Replaces the retention, and records how far the old one may have dropped what this shows. */
  public static ClusterSettings withRetention(
      ClusterSettings settings, Retention next, FormatLevel formats) {
    Retention old = settings.get(Retention.SETTING);
    Cutoffs dropped = old.purgeable();
    ClusterSettings changed = settings.with(Retention.SETTING, next);
    Cutoffs kept = next.purgeable();
    boolean setBack = next.clock().started() && kept.clockMillis() < dropped.clockMillis();
    // Files also keep more again once too many policies have been replaced within one grace.
    boolean keepsMore =
        setBack
            || old.policy().shortens(next.policy())
            || kept.latestNanos() < dropped.latestNanos();
    if (!keepsMore) {
      return changed;
    }
    // After a purge, only a lapse may know how much had been dropped.
    long until =
        Stream.concat(
                Stream.of(dropped),
                settings.get(Lapses.SETTING).list().stream().map(Lapses.Lapse::cutoffs))
            .mapToLong(
                each ->
                    !setBack && each.haveRulesOf(next.policy())
                        ? each.ordinaryNanos()
                        : each.latestNanos())
            .max()
            .orElseThrow();
    return warningUntil(
        formats.allows(Lapses.class) ? withLapse(changed, dropped) : changed, until);
  }

  /** Forgets the label values of removed rules, and not what has been dropped under them. */
  public static ClusterSettings withoutRemovedRules(
      ClusterSettings settings, String salt, FormatLevel formats) {
    Retention old = settings.get(Retention.SETTING);
    Retention next = old.withoutRemovedRules();
    ClusterSettings changed = settings;
    if (!next.equals(old)) {
      // Files keep more from now on, so a later lengthening would find too little dropped.
      changed = changed.with(Retention.SETTING, next);
      changed =
          formats.allows(Lapses.class)
              ? withLapse(changed, old.purgeable())
              : warningUntil(changed, old.purgeable().latestNanos());
    }
    return changed.has(Lapses.SETTING)
        ? changed.with(
            Lapses.SETTING, changed.get(Lapses.SETTING).withoutRemovedRules(next.policy(), salt))
        : changed;
  }

  private static ClusterSettings withLapse(ClusterSettings settings, Cutoffs dropped) {
    return dropped.latestNanos() == Cutoffs.NEVER
        ? settings
        : settings.with(Lapses.SETTING, settings.get(Lapses.SETTING).with(dropped));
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
