package io.skerry.bench.answers;

import io.skerry.bench.grid.Grid;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * One sender's grid, and when each batch of it left and was acknowledged. That tells what a read
 * had to see, and what it could not have seen. Any thread may use it.
 */
public final class Feed {
  /** Whether a read could see a batch. */
  enum Visible {
    NO,
    MAYBE,
    YES
  }

  /** For the batch and for its correction: when it was first sent, and first acknowledged. */
  private static final int SLOTS = 4;

  private final Grid grid;
  private final long originNanos = System.nanoTime();
  private final int batches;

  /** In tenths of a millisecond, which last for 59 hours. Zero is never. */
  private final AtomicIntegerArray ticks;

  public Feed(Grid grid, int batches) {
    this.grid = grid;
    this.batches = batches;
    this.ticks = new AtomicIntegerArray(Math.multiplyExact(SLOTS, batches));
  }

  public Grid grid() {
    return grid;
  }

  /** Must come before the batch's first byte leaves. */
  public void sending(int batch, boolean correction) {
    ticks.compareAndSet(slot(batch, correction), 0, tickAt(System.nanoTime()));
  }

  public void acknowledged(int batch, boolean correction) {
    ticks.compareAndSet(slot(batch, correction) + 1, 0, tickAt(System.nanoTime()));
  }

  Visible visible(long batch, boolean correction, long askedNanos, long answeredNanos) {
    if (batch >= batches) {
      return Visible.NO;
    }
    int slot = slot((int) batch, correction);
    int sent = ticks.get(slot);
    if (sent == 0 || sent > tickAt(answeredNanos)) {
      return Visible.NO;
    }
    int acknowledged = ticks.get(slot + 1);
    return acknowledged != 0 && acknowledged < tickAt(askedNanos) ? Visible.YES : Visible.MAYBE;
  }

  private static int slot(int batch, boolean correction) {
    return SLOTS * batch + (correction ? 2 : 0);
  }

  private int tickAt(long nanos) {
    return (int) (1 + (nanos - originNanos) / 100_000);
  }
}
