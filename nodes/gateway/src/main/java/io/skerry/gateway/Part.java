package io.skerry.gateway;

import org.jspecify.annotations.Nullable;

/**
 * One numbered batch for one region. It holds no bytes, only a chain of runs in a {@link Cut}, and
 * is encoded at each sending.
 */
final class Part {
  final Lane lane;
  final long sequence;
  final Cut cut;
  final int firstEntry;
  int lastEntry;

  /** The size of its rows' bodies. */
  int bytes;

  /** The region's next part. */
  @Nullable Part next;

  Part(Lane lane, long sequence, Cut cut, int firstEntry) {
    this.lane = lane;
    this.sequence = sequence;
    this.cut = cut;
    this.firstEntry = firstEntry;
  }
}
