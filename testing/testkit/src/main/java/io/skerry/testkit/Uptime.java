package io.skerry.testkit;

/**
 * What one process has been through so far.
 *
 * @param ranNanos how long it has been neither paused nor ended
 * @param jumpedNanos how far its monotonic clock has been put ahead
 */
public record Uptime(long ranNanos, long jumpedNanos, boolean ended) {
  /** What it has been through since an earlier look. */
  public Uptime since(Uptime earlier) {
    return new Uptime(ranNanos - earlier.ranNanos, jumpedNanos - earlier.jumpedNanos, ended);
  }
}
