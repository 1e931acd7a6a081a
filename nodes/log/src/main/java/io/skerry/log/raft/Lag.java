package io.skerry.log.raft;

/** By how many ticks a follower trails its quorum. It times one committed entry after another. */
final class Lag {
  private long timedIndex;
  private int ticks;

  /** What the last entry took, so that a steady lag does not look cured each time one arrives. */
  private int ticksBefore;

  int ticks() {
    return Math.max(ticks, ticksBefore);
  }

  /** Only a tick with a backlog counts: a follower that is merely far away keeps up, if late. */
  void tick(long durable, long committed, boolean backlog) {
    if (durable >= timedIndex) {
      ticksBefore = durable < committed ? ticks : 0;
      ticks = 0;
      timedIndex = committed;
    } else if (backlog) {
      ticks++;
    }
  }
}
