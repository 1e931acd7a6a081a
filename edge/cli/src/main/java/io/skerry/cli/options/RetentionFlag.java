package io.skerry.cli.options;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.runtime.StartupException;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.RetentionGaps;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What {@code --retention} does at a start. It sets a new cluster's retention, and can never
 * shorten that of an existing one.
 */
public record RetentionFlag(TimeSpan period) {
  /**
   * For the command that has formatted the store, since one that raced it may have asked for less.
   */
  public static void keepAtLeast(ObjectStore store, @Nullable TimeSpan period) throws IOException {
    SettingsStore.update(
        store, old -> periodOf(old) < millisOf(period) ? foundedWith(old, period) : old);
  }

  /** For a new cluster. With no flag, it records that all is to be kept. */
  public static ClusterSettings foundedWith(ClusterSettings settings, @Nullable TimeSpan period) {
    Retention none = ClusterSettings.NONE.get(Retention.SETTING);
    return settings.with(
        Retention.SETTING, none.withPolicy(none.policy().withPeriod(millisOf(period))));
  }

  private static long millisOf(@Nullable TimeSpan period) {
    return period == null ? Policy.FOREVER : period.duration().toMillis();
  }

  /** For {@code init} and {@code up}, while no node runs. */
  public void lengthen(ObjectStore store) throws IOException {
    if (isLonger(SettingsStore.load(store))) {
      int _ = new LevelStore(store).writableLevel();
      SettingsStore.update(store, old -> isLonger(old) ? withPeriod(old, millis()) : old);
      System.err.println("retention is lengthened to " + period);
    }
  }

  /** For a single node, which changes nothing. */
  public void check(ObjectStore store) throws IOException {
    ClusterSettings settings = SettingsStore.load(store);
    if (isLonger(settings)) {
      System.err.printf(
          "--retention %s has no effect: the cluster keeps points for %s; see 'skerry retention'%n",
          period, describe(periodOf(settings)));
    }
  }

  /** Refuses a period that is shorter than the cluster's. */
  public boolean isLonger(ClusterSettings settings) {
    if (!settings.has(Retention.SETTING)) {
      System.err.printf(
          "--retention %1$s has no effect: this cluster is older than 0.4.0, and keeps everything"
              + " until you run 'skerry retention %1$s'%n",
          period);
      return false;
    }
    long stored = periodOf(settings);
    if (millis() < stored) {
      throw new StartupException(
          "--retention %1$s would shorten the cluster's retention, which is %2$s. Start without it;"
                  .formatted(period, describe(stored))
              + " then 'skerry retention %s' says what that would drop".formatted(period));
    }
    return millis() > stored;
  }

  private long millis() {
    return millisOf(period);
  }

  private static long periodOf(ClusterSettings settings) {
    return settings.get(Retention.SETTING).policy().byDefault().rawMillis();
  }

  private static ClusterSettings withPeriod(ClusterSettings settings, long millis) {
    Retention old = settings.get(Retention.SETTING);
    if (RetentionChange.period(millis).outlastsRollupsOf(old)) {
      throw new StartupException(
          "--retention would end some of the cluster's rollups, which it outlasts. Start without"
              + " it; then run 'skerry retention' with --rollup");
    }
    return RetentionGaps.withRetention(
        settings, old.withPolicy(old.policy().withPeriod(millis)), System.currentTimeMillis());
  }

  private static String describe(long millis) {
    return millis == Policy.FOREVER
        ? "forever"
        : new TimeSpan(Duration.ofMillis(millis)).toString();
  }
}
