package io.skerry.gateway;

import java.time.Duration;

/**
 * A gateway's bounds and timers.
 *
 * @param memoryBytes for parsed writes: up to half for those admitted, and the rest for those that
 *     wait
 * @param smallWriteBytes writes up to this size may use the room that is kept from larger ones
 * @param coalesce how long a busy gateway gathers writes; up to four times this when they reach
 *     many nodes and regions
 * @param admissionDeadline a write that has waited this long is refused
 * @param resendAfter the first wait for a region that says nothing; it doubles up to four times
 *     this
 * @param doubtAfter the time from sending a write until it is answered as in doubt
 */
public record GatewaySettings(
    long memoryBytes,
    int smallWriteBytes,
    Duration coalesce,
    Duration admissionDeadline,
    Duration resendAfter,
    Duration doubtAfter) {

  public static GatewaySettings defaults() {
    return new GatewaySettings(
        512 << 20,
        32 << 10,
        Duration.ofMillis(10),
        Duration.ofSeconds(4),
        Duration.ofMillis(400),
        Duration.ofSeconds(22));
  }

  /** For how long after it is cut a storage node may log a part. The rest is for its commit. */
  Duration partLifetime() {
    return doubtAfter.minus(doubtAfter.dividedBy(11));
  }

  public GatewaySettings withMemory(long bytes, int smallBytes) {
    return new GatewaySettings(
        bytes, smallBytes, coalesce, admissionDeadline, resendAfter, doubtAfter);
  }

  public GatewaySettings withMemoryBytes(long bytes) {
    return withMemory(bytes, smallWriteBytes);
  }

  public GatewaySettings withCoalesce(Duration longest) {
    return new GatewaySettings(
        memoryBytes, smallWriteBytes, longest, admissionDeadline, resendAfter, doubtAfter);
  }
}
