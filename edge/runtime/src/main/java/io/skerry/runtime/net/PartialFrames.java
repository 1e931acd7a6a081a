package io.skerry.runtime.net;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** Bounds the memory of one protocol's frames that have only partly arrived. */
final class PartialFrames {
  /** A frame up to this size is always taken. */
  static final int SMALL_BYTES = 64 << 10;

  /** A frame that has stood still for this long gives up its room, if another needs it. */
  private static final long STALLED_NANOS = 1_000_000_000;

  private final long budgetBytes;
  private final LongSupplier clock;
  private final List<Frame> frames = new ArrayList<>();

  PartialFrames(long budgetBytes, LongSupplier clock) {
    this.clock = clock;
    this.budgetBytes = budgetBytes;
  }

  /** The frame is to be skipped if there is no room. Each leaves as much again for smaller ones. */
  Frame begin(int length) {
    frames.removeIf(frame -> !frame.filling());
    if (!hasRoomFor(length)) {
      long nowNanos = clock.getAsLong();
      frames.stream()
          .filter(frame -> nowNanos - frame.movedNanos() > STALLED_NANOS)
          .forEach(Frame::skip);
    }
    if (!hasRoomFor(length)) {
      return Frame.skipped(length);
    }
    frames.add(Frame.kept(length));
    return frames.getLast();
  }

  private boolean hasRoomFor(int length) {
    long heldBytes = frames.stream().filter(Frame::filling).mapToLong(Frame::length).sum();
    return heldBytes == 0 || heldBytes + 2L * length <= budgetBytes;
  }
}
