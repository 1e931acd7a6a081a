package io.skerry.control.wire;

import io.skerry.base.codec.Tag;
import java.util.List;

/** Measurements that ride on a heartbeat about once a second. */
public sealed interface NodeStatus {
  /** Nothing new. */
  @Tag(1)
  record None() implements NodeStatus {}

  /**
   * A storage node's totals, over the regions it leads for the rate and over all for the buffer.
   */
  @Tag(2)
  record Storage(
      long bytesPerSecond,
      long bufferBytes,
      long bufferLimit,
      long largestRegionBytes,
      boolean logSilent)
      implements NodeStatus {
    public static final Storage NOTHING = new Storage(0, 0, 0, 0, false);
  }

  /** Every replica on a log node. */
  @Tag(3)
  record Topics(List<TopicStatus> replicas) implements NodeStatus {}

  /** Whether a gateway still lacks its {@link GatewayIdentity}. */
  @Tag(4)
  record Gateway(boolean needsIdentity) implements NodeStatus {}
}
