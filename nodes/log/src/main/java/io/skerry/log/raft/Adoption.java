package io.skerry.log.raft;

import io.skerry.log.state.Entry;
import io.skerry.log.state.Position;
import io.skerry.log.store.DiskSpace;
import io.skerry.log.store.TopicLog;

/**
 * Copies the best peer's log during a {@link Recovery}.
 *
 * <p>It need not be atomic. That peer's log holds all that was committed, and keeps it for as long
 * as its process lives, so any entry that conflicts with it may go.
 */
final class Adoption {
  private static final int TICKS_PER_RESEND = 3;
  private static final int TICKS_UNTIL_FAILED = 20;

  private final Replica replica;
  private final TopicLog log;
  private final String source;
  private final Silence silence;
  private final PeerMessage.RecoveryResponse response;

  /** The two logs agree up to here, which is never before the last entry known to be committed. */
  private Position agreed;

  private boolean reachedEnd;
  private boolean failed;
  private boolean outOfRoom;

  Adoption(Replica replica, String source, PeerMessage.RecoveryResponse response) {
    this.replica = replica;
    this.source = source;
    this.response = response;
    log = replica.log();
    silence = new Silence(replica.host());
    agreed = log.state().applied();
    pull();
  }

  String source() {
    return source;
  }

  boolean outOfRoom() {
    return outOfRoom;
  }

  boolean failed() {
    return failed || silence.ticks() >= TICKS_UNTIL_FAILED;
  }

  /** It stops at the end that the source first reported: later entries owe nothing to this node. */
  boolean done() {
    return reachedEnd;
  }

  void tick() {
    if (silence.tick(source) % TICKS_PER_RESEND == 0) {
      pull();
    }
  }

  void restartFromCommitted() {
    agreed = log.state().applied();
    reachedEnd = agreed.index() >= response.last().index();
    pull();
  }

  private void pull() {
    if (!reachedEnd && !replica.host().store().backlogged()) {
      replica.send(source, new PeerMessage.PullEntries(response.nonce(), agreed, outOfRoom));
    }
  }

  void onMessage(String from, PeerMessage message) {
    if (!from.equals(source)) {
      return;
    }
    if (message instanceof PeerMessage.InstallSnapshot install) {
      silence.end();
      replica.backfill().onSnapshot(install.snapshot(), source);
    } else if (message instanceof PeerMessage.PullEntriesResponse pulled
        && pulled.nonce() == response.nonce()
        && pulled.after().equals(agreed)) {
      take(pulled);
    }
  }

  private void take(PeerMessage.PullEntriesResponse pulled) {
    if (!pulled.found() || pulled.incarnation() != response.incarnation()) {
      failed = true;
      return;
    }
    silence.end();
    outOfRoom = !fits(pulled);
    if (outOfRoom || replica.host().store().backlogged()) {
      return;
    }
    log.accept(agreed.index(), pulled.entries());
    agreed = log.positionAt(agreed.index() + pulled.entries().size());
    log.commit(Math.min(pulled.committed(), agreed.index()), TopicLog.Listener.NONE);
    log.forget(0, replica.host().store().tailShare());
    reachedEnd = agreed.index() >= Math.min(response.last().index(), pulled.lastIndex());
    pull();
  }

  /**
   * Committed appends wait for ample room, since their regions can be flushed without this replica.
   * An uncommitted one may need this replica to commit, and then no checkpoint could follow it. So
   * it waits only if it would fill the disk, until its leader sheds it or flushes make room.
   */
  private boolean fits(PeerMessage.PullEntriesResponse pulled) {
    long committedBytes = 0;
    long bytes = 0;
    long index = agreed.index();
    for (Entry entry : pulled.entries()) {
      if (!log.contains(new Position(entry.term(), ++index))
          && !DiskSpace.mayUseReserve(entry.command(), replica.cluster())) {
        bytes += entry.weight();
        committedBytes += index <= pulled.committed() ? entry.weight() : 0;
      }
    }
    DiskSpace room = replica.host().store().exactRoom();
    return (committedBytes == 0 || committedBytes <= room.forAppends())
        && room.leavesRoomForCheckpoints(bytes);
  }
}
