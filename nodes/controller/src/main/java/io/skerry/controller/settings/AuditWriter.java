package io.skerry.controller.settings;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.env.Loop;
import io.skerry.control.admin.AdminReply;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Traces;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves audit lines from the settings into objects of the {@link AuditLog}. Before the first, it
 * masks the patterns that releases before 0.6.0 left in clear.
 */
final class AuditWriter {
  private static final Logger LOG = LoggerFactory.getLogger(AuditWriter.class);

  /** Lines wait for each other up to this size, so that the objects stay few. */
  private static final int PAGE_BYTES = 8 << 10;

  private static final int WAITING_BYTES_MAX = 4 << 20;

  private final ControllerContext around;
  private final SettingsKeeper settings;
  private long version = -1;
  private boolean due;
  private long firstPurgeId = Long.MAX_VALUE;
  private boolean writing;
  private long retryAt;

  AuditWriter(ControllerContext around, SettingsKeeper settings) {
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
    return due;
  }

  /** Whether the line of a purge up to this id has yet to be moved. */
  boolean owesPurge(long throughId) {
    return behind() && firstPurgeId <= throughId;
  }

  /** Whether a line may have a pattern in clear. */
  boolean hasClearPatterns() {
    return settings.current().has(Deletes.SETTING) && !isMasked(settings.current(), around);
  }

  static boolean isMasked(ClusterSettings settings, ControllerContext around) {
    return settings.get(AuditLog.MASKED_IN).equals(around.cluster().id());
  }

  void tick() {
    if (writing || !settings.claimed() || around.ticks().now() < retryAt) {
      return;
    }
    if (hasClearPatterns()) {
      mask();
    } else if (behind()) {
      move();
    }
  }

  private void mask() {
    writing = true;
    around
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> {
              AuditLog.maskPatterns(around.context().store());
              return true;
            },
            _ -> settings.store(this::masked, this::onMasked),
            failure -> onFailure(failure.toString()));
  }

  /**
   * Masking a page leaves an old version on a versioned bucket, and earlier releases' wipes could
   * leave entries in the log. So the traces of every purged delete are looked for again.
   */
  private ClusterSettings masked(ClusterSettings stored) {
    return stored
        .with(AuditLog.RECENT, stored.get(AuditLog.RECENT).withPatternsMasked())
        .with(AuditLog.MASKED_IN, around.cluster().id())
        .with(Traces.SETTING, Traces.NONE);
  }

  private void onMasked(AdminReply reply) {
    if (reply instanceof AdminReply.Failed failed) {
      onFailure(failed.cause());
    } else {
      writing = false;
    }
  }

  private void move() {
    writing = true;
    AuditLog.Page page = settings.current().get(AuditLog.RECENT);
    around
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> AuditLog.store(around.context().store(), page),
            key -> settings.store(stored -> without(stored, page, key), _ -> writing = false),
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

  private ClusterSettings without(ClusterSettings stored, AuditLog.Page page, String key) {
    AuditLog.Page recent = stored.get(AuditLog.RECENT);
    if (!recent.previous().equals(page.previous())) {
      // Another move came first, and its page must stay in the chain.
      return stored;
    }
    Set<AuditLine> moved = Set.copyOf(page.lines());
    List<AuditLine> left = recent.lines().stream().filter(line -> !moved.contains(line)).toList();
    return stored.with(AuditLog.RECENT, recent.withLines(left).after(key));
  }
}
