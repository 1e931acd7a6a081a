package io.skerry.runtime.http;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The URLs that a server has lately parsed. Agents repeat theirs for ever, and behind a proxy any
 * connection may carry any of them. A URL takes the place of another with the same slot, so the
 * memory is fixed. Thread-safe.
 */
final class KnownTargets {
  private static final int SLOTS = 512;
  private static final int LENGTH_MAX = 256;

  private final AtomicReferenceArray<@Nullable RequestTarget> slots =
      new AtomicReferenceArray<>(SLOTS);

  @Nullable RequestTarget find(String sent) {
    RequestTarget known = sent.length() <= LENGTH_MAX ? slots.get(slotOf(sent)) : null;
    return known != null && known.sent().equals(sent) ? known : null;
  }

  void add(RequestTarget target) {
    if (target.sent().length() <= LENGTH_MAX) {
      slots.set(slotOf(target.sent()), target);
    }
  }

  private static int slotOf(String sent) {
    return Math.floorMod(sent.hashCode(), SLOTS);
  }
}
