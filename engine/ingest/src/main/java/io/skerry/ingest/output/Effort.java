package io.skerry.ingest.output;

import io.skerry.ingest.request.BodyException;
import io.skerry.ingest.request.Limits;

/**
 * Bounds the work on one request. A few bytes of a body can stand for kilobytes of labels, which
 * are spelled out and checked even if they then make no row.
 */
public final class Effort {
  /** Either is at most some tens of milliseconds of work. */
  private static final int BYTES_PER_LOOK = 1 << 20;

  private static final int STEPS_PER_LOOK = 1 << 12;

  private Runnable watch = () -> {};
  private long spelledBytes;
  private long nextLookBytes = BYTES_PER_LOOK;
  private int steps;

  /** This runs many times a second while a request is parsed. It may throw. */
  public void setWatch(Runnable next) {
    watch = next;
  }

  void reset() {
    spelledBytes = 0;
    nextLookBytes = BYTES_PER_LOOK;
    steps = 0;
  }

  /** Counts labels or names against {@link Limits#SPELLED_BYTES}. */
  public void spell(int bytes) {
    spelledBytes += bytes;
    if (spelledBytes > nextLookBytes) {
      if (spelledBytes > Limits.SPELLED_BYTES) {
        throw BodyException.overLimit(
            "the request, with the labels and names of all its series spelled out,",
            Limits.SPELLED_BYTES,
            "bytes");
      }
      nextLookBytes = Math.min(spelledBytes + BYTES_PER_LOOK, Limits.SPELLED_BYTES);
      watch.run();
    }
  }

  /** Counts a turn of a loop that may spell out nothing. */
  public void step() {
    if (++steps % STEPS_PER_LOOK == 0) {
      watch.run();
    }
  }
}
