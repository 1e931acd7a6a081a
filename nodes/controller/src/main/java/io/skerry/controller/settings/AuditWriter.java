package io.skerry.controller.settings;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.env.Loop;
import io.skerry.control.admin.AdminReply;
import io.skerry.controller.process.Surroundings;
import io.skerry.controller.process.Ticks;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves audit lines from the settings into objects of the {@link AuditLog}. Once no node can be
 * rolled back, it masks the patterns of earlier lines. Each controller looks through the objects
 * anew, since a restore or a late upload may have brought such lines.
 */
final class AuditWriter {
  private static final Logger LOG = LoggerFactory.getLogger(AuditWriter.class);

  /** Lines wait for each other up to this size, so that the objects stay few. */
  private static final int PAGE_BYTES = 8 << 10;

  private static final int WAITING_BYTES_MAX = 4 << 20;

  private final Surroundings around;
  private final SettingsKeeper settings;
  private long version = -1;
  private boolean due;
  private long firstPurgeId = Long.MAX_VALUE;
  private boolean recentMasked;
  private boolean pagesMasked;
  private boolean writing;
  private long retryAt;

  AuditWriter(Surroundings around, SettingsKeeper settings) {
    this.around = around;
    this.settings = settings;
  }

  /** Whether lines are due to be moved. Backups copy the objects, so a purge's line always is. */
  boolean behind() {
    ClusterSettings current = settings.current();
    if (current.version() != version) {
      version = current.version();
      AuditLog.Page page = current.get(AuditLog.RECENT);
      firstPurgeId =
          page.lines().stream()
              .filter(AuditLine::isPurge)
              .mapToLong(AuditLine::id)
              .min()
              .orElse(Long.MAX_VALUE);
      due = firstPurgeId < Long.MAX_VALUE || bytesIn(current) >= PAGE_BYTES;
    }
    return due && around.context().formats().allows(AuditLog.Page.class);
  }

  /** Whether the line of a purge up to this id has yet to be moved. */
  boolean owesPurge(long throughId) {
    return behind() && firstPurgeId <= throughId;
  }

  /** Whether a line may have a pattern in clear that the format level lets it hide. */
  boolean hasClearPatterns() {
    return !pagesMasked
        && settings.current().has(Deletes.SETTING)
        && around.context().formats().level() >= AuditLine.PATTERNS_MASKED_LEVEL;
  }

  void tick() {
    if (writing || !settings.claimed() || around.ticks().now() < retryAt) {
      return;
    }
    if (hasClearPatterns() && !recentMasked) {
      maskRecent();
    } else if (behind()) {
      move();
    } else if (hasClearPatterns()) {
      maskPages();
    }
  }

  /** It follows every change that was made at an earlier level. */
  private void maskRecent() {
    writing = true;
    settings.store(
        stored ->
            stored.has(AuditLog.RECENT)
                ? stored.with(AuditLog.RECENT, stored.get(AuditLog.RECENT).withPatternsMasked())
                : stored,
        reply -> {
          if (reply instanceof AdminReply.Failed failed) {
            onFailure(failed.cause());
          } else {
            recentMasked = true;
            writing = false;
          }
        });
  }

  private void maskPages() {
    writing = true;
    around
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> {
              AuditLog.maskPatterns(around.context().store());
              return true;
            },
            _ -> {
              pagesMasked = true;
              writing = false;
            },
            failure -> onFailure(failure.toString()));
  }

  private void move() {
    writing = true;
    AuditLog.Page page = settings.current().get(AuditLog.RECENT);
    around
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> {
              AuditLog.store(around.context().store(), page);
              return Set.copyOf(page.lines());
            },
            moved -> settings.store(stored -> without(stored, moved), _ -> writing = false),
            failure -> onFailure(failure.toString()));
  }

  private void onFailure(String cause) {
    LOG.warn("cannot store audit lines: {}", cause);
    retryAt = around.ticks().now() + Ticks.PER_SECOND;
    writing = false;
  }

  /** Whether so many lines are waiting to be moved that the settings can take no more. */
  boolean full() {
    return bytesIn(settings.current()) >= WAITING_BYTES_MAX;
  }

  private static int bytesIn(ClusterSettings settings) {
    return settings.values().getOrDefault(AuditLog.RECENT.name(), new byte[0]).length;
  }

  private static ClusterSettings without(ClusterSettings stored, Set<AuditLine> moved) {
    List<AuditLine> left =
        stored.get(AuditLog.RECENT).lines().stream().filter(line -> !moved.contains(line)).toList();
    return stored.with(AuditLog.RECENT, new AuditLog.Page(left));
  }
}
