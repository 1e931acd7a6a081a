package io.skerry.logclient;

import io.skerry.base.env.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** The topics' latest notices of {@link LogMessage.Headroom}. */
final class Headrooms {
  /** A notice outlasts an election, and ends by itself once the disks are roomy again. */
  private static final long VALID_NANOS = 5_000_000_000L;

  private record Notice(long bytes, List<Integer> crowding, long nanos) {}

  private final Loop loop;
  private final Map<Integer, Notice> byTopic = new HashMap<>();

  Headrooms(Loop loop) {
    this.loop = loop;
  }

  /** Says whether the topic has less than before. */
  boolean put(int topic, long bytes, List<Integer> crowding) {
    Notice before = byTopic.put(topic, new Notice(bytes, crowding, loop.nowNanos()));
    return before == null || bytes < before.bytes;
  }

  boolean crowds(int topic, int region) {
    Notice notice = byTopic.get(topic);
    return notice != null
        && loop.nowNanos() - notice.nanos < VALID_NANOS
        && notice.crowding.contains(region);
  }

  long least(IntPredicate leftOut) {
    if (byTopic.isEmpty()) {
      return Long.MAX_VALUE;
    }
    long now = loop.nowNanos();
    byTopic.values().removeIf(notice -> now - notice.nanos > VALID_NANOS);
    return byTopic.entrySet().stream()
        .filter(it -> !leftOut.test(it.getKey()))
        .mapToLong(it -> it.getValue().bytes)
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
