package io.skerry.api.read;

import java.util.HashMap;
import java.util.Map;

/**
 * Places for exports, which may last for hours. So that no token can take them all, half as many
 * again are kept for tokens that have none. Thread-safe.
 */
final class ExportPlaces {
  private record Held(int count, int concurrentMax) {
    /** The rest wait for the token's own limit. */
    int running() {
      return Math.min(count, concurrentMax);
    }
  }

  private final int shared;
  private final int waitingMax;
  private final Map<String, Held> byToken = new HashMap<>();

  /** A limited token may have {@code waitingMax} more than it may run, which count for no other. */
  ExportPlaces(int shared, int waitingMax) {
    this.shared = shared;
    this.waitingMax = waitingMax;
  }

  synchronized boolean tryTake(ReadLimits limits) {
    String token = limits.client().token();
    int concurrentMax = limits.concurrentMax() == 0 ? Integer.MAX_VALUE : limits.concurrentMax();
    int count = byToken.getOrDefault(token, new Held(0, 0)).count;
    int running = byToken.values().stream().mapToInt(Held::running).sum();
    boolean free =
        count >= concurrentMax
            ? count - concurrentMax < waitingMax
            : running < shared + (count == 0 ? Math.ceilDiv(shared, 2) : 0);
    if (free) {
      byToken.put(token, new Held(count + 1, concurrentMax));
    }
    return free;
  }

  synchronized void release(ReadLimits limits) {
    byToken.computeIfPresent(
        limits.client().token(),
        (_, held) -> held.count == 1 ? null : new Held(held.count - 1, held.concurrentMax));
  }
}
