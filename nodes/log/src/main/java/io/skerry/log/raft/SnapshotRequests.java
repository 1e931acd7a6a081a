package io.skerry.log.raft;

import java.util.List;

/**
 * Asks peers for their snapshots, at most three times a second.
 *
 * <p>A replica needs one when it is behind the entries that its peer still holds. It also needs one
 * when its disk is out of room: it cannot log the checkpoints that would free the disk, but a
 * snapshot tells it of them.
 */
final class SnapshotRequests {
  private static final int TICKS_PER_REQUEST = 3;

  private final Replica replica;
  private int ticksUntilNext;

  SnapshotRequests(Replica replica) {
    this.replica = replica;
  }

  void tick(Phase phase) {
    ticksUntilNext = Math.max(0, ticksUntilNext - 1);
    if (replica.host().store().failing() || phase.outOfRoom()) {
      send(phase.sources());
    }
  }

  void send(List<String> peers) {
    if (ticksUntilNext == 0 && !peers.isEmpty()) {
      ticksUntilNext = TICKS_PER_REQUEST;
      peers.forEach(peer -> replica.send(peer, new PeerMessage.RequestSnapshot()));
    }
  }

  /** The last one has helped, so the next may be asked for at once. */
  void onProgress() {
    ticksUntilNext = 0;
  }
}
