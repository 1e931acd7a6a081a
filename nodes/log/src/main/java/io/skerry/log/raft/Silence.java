package io.skerry.log.raft;

import io.skerry.base.env.Address;
import org.jspecify.annotations.Nullable;

/**
 * Counts the ticks for which a peer has not been heard. A peer is not silent while its connection
 * is busy, since all its messages wait behind a large entry, which may be of any topic.
 */
public final class Silence {
  /** Other topics may keep the connection busy, though the peer has nothing to say on this one. */
  private static final int MAX_EXCUSED_TICKS = 600;

  private final Host host;
  private int ticks;
  private int excusedTicks;

  Silence(Host host) {
    this.host = host;
  }

  int ticks() {
    return ticks;
  }

  /** Counts a tick of waiting for the peer, or for nobody in particular, and returns the count. */
  int tick(@Nullable String peer) {
    if (peer != null && excusedTicks < MAX_EXCUSED_TICKS && busyWith(host, peer)) {
      excusedTicks++;
      ticks = 0;
    }
    return ++ticks;
  }

  void end() {
    ticks = 0;
    excusedTicks = 0;
  }

  public static boolean busyWith(Host host, String peer) {
    Address address = host.directory().addressOf(peer);
    return address != null && host.context().network().busyWith(address);
  }
}
