package io.skerry.gateway;

import org.jspecify.annotations.Nullable;

/** The gateway's state for one region: the parts that it holds, oldest first, and their route. */
final class Lane {
  final int region;

  /** Null until the region has had a leader. */
  @Nullable Peer peer;

  @Nullable Part oldest;
  @Nullable Part newest;
  long lastSequence;

  /** The bytes of admitted rows that are not acknowledged. They also count in the peer's. */
  long heldBytes;

  /** When it last sent everything it holds, or had a part acknowledged. */
  long progressNanos;

  /** Resends since the last acknowledgement. */
  int resends;

  /** Told to wait: it sends nothing until it sends everything again. */
  boolean paused;

  /** Its oldest part is so old that more writes would likely end in doubt too. */
  boolean stalled;

  /** Whether the courier's list of lanes to watch has it. */
  boolean watched;

  Lane(int region) {
    this.region = region;
  }

  void hold(long bytes) {
    heldBytes += bytes;
    if (peer != null) {
      peer.heldBytes += bytes;
    }
  }

  /** Its leader is changing. If it is closed, it stays so until the next one has spoken for it. */
  void keepClosed() {
    if (peer != null && (!peer.reachable || peer.limitOf(this) == 0)) {
      peer.unconfirmed.add(region);
    }
  }

  void route(Peer leader) {
    if (peer == null) {
      leader.unconfirmed.add(region);
    } else {
      peer.heldBytes -= heldBytes;
      keepClosed();
      if (peer.unconfirmed.remove(region)) {
        leader.unconfirmed.add(region);
      }
    }
    leader.heldBytes += heldBytes;
    peer = leader;
  }

  void append(Part part) {
    if (newest == null) {
      oldest = part;
    } else {
      newest.next = part;
    }
    newest = part;
  }

  /** Lets go of the oldest part. */
  void remove(Part part) {
    oldest = part.next;
    part.next = null;
    if (oldest == null) {
      newest = null;
    }
    stalled = false;
    hold(-part.bytes);
  }
}
