package io.skerry.storage.census;

import io.skerry.base.env.Loop;
import java.time.Duration;
import org.agrona.collections.LongHashSet;

/**
 * The series that were lately charged to some token. Writes that are on their way together are each
 * told that a series is new, and this decides which one pays.
 */
final class PaidSeries {
  /** A series is remembered for one or two of these, and no write lives as long as one. */
  private static final Duration GENERATION = Duration.ofMinutes(1);

  /** A generation ends early at 12 MiB. */
  private static final int HASHES_MAX = 1 << 19;

  private final Loop loop;
  private LongHashSet newer = new LongHashSet();
  private LongHashSet older = new LongHashSet();
  private boolean aging;

  PaidSeries(Loop loop) {
    this.loop = loop;
  }

  /** Returns whether nobody had paid for it. */
  boolean pay(long series) {
    if (newer.size() == HASHES_MAX) {
      turnOver();
    }
    if (!aging) {
      aging = true;
      loop.after(GENERATION, this::age);
    }
    return !older.contains(series) && newer.add(series);
  }

  private void age() {
    turnOver();
    aging = !older.isEmpty();
    if (aging) {
      loop.after(GENERATION, this::age);
    }
  }

  private void turnOver() {
    older = newer;
    newer = new LongHashSet();
  }
}
