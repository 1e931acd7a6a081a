package io.skerry.storage.memory;

import io.skerry.series.retention.Cutoffs;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.region.Leader;
import io.skerry.storage.services.Services;
import java.time.Duration;
import java.util.List;

/**
 * Finds the buffers to flush before the grace of their expired points ends. A longer retention
 * keeps such points hidden only in files, since a buffer may have taken a backfill. It finds none
 * unless the grace is under twice the flush age.
 */
final class ExpiringBuffers {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);

  /** Late points of other series may lie before a rule's cutoff all the time. */
  private static final Duration AFTER_A_FIND = Duration.ofSeconds(10);

  private final Services services;
  private long nextLookNanos;

  ExpiringBuffers(Services services) {
    this.services = services;
    nextLookNanos = services.loop().nowNanos();
  }

  List<Leader> among(List<Leader> leaders) {
    long now = services.loop().nowNanos();
    Cutoffs visible = services.removals().visible();
    if (visible.latestNanos() == Cutoffs.NEVER || now - nextLookNanos < 0) {
      return List.of();
    }
    List<Leader> found =
        leaders.stream().filter(leader -> isDue(leader.data(), now, visible)).toList();
    nextLookNanos = now + (found.isEmpty() ? BETWEEN_LOOKS : AFTER_A_FIND).toNanos();
    return found;
  }

  private boolean isDue(RegionData data, long now, Cutoffs visible) {
    return data.liveBytes() > 0
        && data.hasLiveEntries()
        && data.frozen().isEmpty()
        && Duration.ofNanos(now - data.liveSinceNanos()).toMillis()
            >= services.removals().graceMillis() / 2
        && data.buffers().stream()
            .anyMatch(buffer -> buffer.snapshot().beginsBefore(visible.latestNanos()));
  }
}
