package io.skerry.log.store;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.log.state.Command;
import io.skerry.logclient.AppendRecords;

/**
 * Every rule about what a log node's disk still has room for.
 *
 * <p>Only checkpoints free the log, and they must be written too, so a disk that fills completely
 * can never be freed. As free space falls, uses are therefore stopped in order of how little they
 * help:
 *
 * <table>
 *   <caption>Free space in reserves, and what stops below it
 *   <tr><td>2<td>admitting new writes; see {@link #plenty}
 *   <tr><td>1<td>a leader's logging of appends; see {@link #leaderMayLog}
 *   <tr><td>1/2<td>side files, and room kept for regrouping
 *   <tr><td>1/4<td>taking appends from a peer
 *   <tr><td>1/16<td>taking even those that nothing commits without
 * </table>
 *
 * <p>The rest is for the entries that {@link #mayUseReserve}.
 *
 * @param freeBytes what will be free once all pending writes are done; 0 while writes fail
 * @param uncommittedBytes the entries of all topics that are not committed yet. Each index file
 *     repeats them, so they may take room again.
 */
public record DiskSpace(long reserveBytes, long freeBytes, long uncommittedBytes) {
  /** An append is written to the journal, and perhaps again to an index file. */
  private static final int COPIES_OF_AN_APPEND = 2;

  /** Room is kept for the next segment's index file, and for those of two restarts. */
  private static final int INDEX_FILES_AHEAD = 3;

  /** The open segment, its file of runs, the one before it and a spare. */
  private static final int SEGMENTS_TO_REGROUP = 4;

  private static final int RESERVES_WITHOUT_LIMIT = 64;

  private static final int LEAST_SEGMENT_BYTES = 1 << 10;

  /**
   * What a leader knows of its topic's disks.
   *
   * @param quorum the most that a quorum of the voters has, the leader among them
   * @param leastSpareBytes that of the fullest member
   * @param topics how many topics share the leader's disk
   */
  public record Members(DiskReport quorum, long leastSpareBytes, int topics) {}

  /**
   * Whether an entry is one that freeing the log may take. The controller's appends are, since a
   * region whose leader is dead flushes only once its new place is recorded.
   */
  public static boolean mayUseReserve(Command command, ClusterSpec cluster) {
    if (command instanceof Command.Appends appends) {
      AppendRecords cursor = new AppendRecords();
      for (cursor.reset(appends.records()); cursor.next(); ) {
        if (cursor.region() != cluster.controlRegion()) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * What is left beside entries that are yet to be regrouped. They can wait for their regions to
   * flush, so they do not hold the room that checkpoints and the appends before those need.
   */
  DiskSpace lessRuns(long bytes) {
    long kept = Math.min(bytes, Math.max(0, forSideFiles()));
    return new DiskSpace(reserveBytes, freeBytes - kept, uncommittedBytes);
  }

  /** Whether new writes may be admitted. Those in flight when this ends must fit in one reserve. */
  public boolean plenty() {
    return freeBytes - reserveBytes >= Math.max(1, reserveBytes);
  }

  /** What is free above the point at which room stops being {@linkplain #plenty plenty}. */
  public long forNewWrites() {
    return Math.max(0, freeBytes - reserveBytes - reserveBytes);
  }

  /**
   * How much may be admitted and not yet logged: half a reserve at the point where admission stops.
   * The news of that takes time, so only an eighth of the room above it is added.
   *
   * @return {@link Long#MAX_VALUE} while the disks are too far from full for a limit to matter
   */
  public long forWritesInFlight(long quorumSpareBytes) {
    return quorumSpareBytes / RESERVES_WITHOUT_LIMIT >= reserveBytes
        ? Long.MAX_VALUE
        : reserveBytes / 2 + Math.max(0, quorumSpareBytes - reserveBytes) / 8;
  }

  /**
   * Whether the next segment may be regrouped. That takes room and gives it back, so it ends early
   * enough never to turn admission off and on.
   */
  public boolean mayRegroup(int segmentBytes) {
    return freeBytes - 2 * reserveBytes >= (long) SEGMENTS_TO_REGROUP * segmentBytes;
  }

  /** What is free above the reserve, once the next index file is written. */
  public long spareBytes() {
    return Math.max(0, freeBytes - reserveBytes - uncommittedBytes);
  }

  public DiskReport report() {
    return new DiskReport(spareBytes(), plenty());
  }

  /** Side files free more than they take in the end, so they may use half of the reserve. */
  public long forSideFiles() {
    return freeBytes - reserveBytes / 2;
  }

  /** How many bytes of appends this node may take from a peer. */
  public long forAppends() {
    return (freeBytes - reserveBytes / 4 - INDEX_FILES_AHEAD * uncommittedBytes)
        / COPIES_OF_AN_APPEND;
  }

  /**
   * The same, for appends that cannot commit without this node. Checkpoints wait behind them, so
   * they may use all but the little that claims and checkpoints need.
   */
  public long forBlockingAppends() {
    return freeBytes - reserveBytes / 16;
  }

  /** Whether an index file could repeat what is uncommitted, and leave room for checkpoints. */
  public boolean indexFileFits() {
    return leavesRoomForCheckpoints(uncommittedBytes);
  }

  public boolean leavesRoomForCheckpoints(long bytes) {
    return bytes <= Math.max(forBlockingAppends(), Math.max(0, freeBytes / 2));
  }

  /**
   * Whether a leader may log another append. A checkpoint commits only after the appends before it,
   * so a quorum must have room for all of those, and for as much from each of its other topics.
   * While room is plenty, a lone append is exempt from that share, or a large one might never fit.
   *
   * @param backlogBytes what this topic has uncommitted
   */
  public boolean leaderMayLog(long bytes, long backlogBytes, Members members) {
    if (backlogBytes == 0 && members.quorum().plenty()) {
      return bytes <= forAppends();
    }
    long share = members.quorum().spareBytes() / COPIES_OF_AN_APPEND / members.topics();
    return backlogBytes <= mostBacklogBytes(members) && backlogBytes + bytes <= share;
  }

  /**
   * A restarted member must copy the backlog before it takes part. So the backlog has to fit in an
   * eighth of the reserve, unless every disk has 64 times its size to spare.
   */
  private long mostBacklogBytes(Members members) {
    return Math.max(reserveBytes / 8, members.leastSpareBytes() / 64);
  }

  /** Whether a follower's disk is good enough for it to take the lead from this node. */
  public boolean mayPassLeadTo(DiskReport follower) {
    return plenty() ? follower.plenty() : follower.spareBytes() > 0;
  }

  /** Whether a follower could log admitted writes for which this leader may lack the room. */
  public boolean shouldPassLeadTo(DiskReport follower) {
    return !plenty()
        && (follower.plenty() || follower.spareBytes() > 2 * spareBytes() + reserveBytes / 16);
  }

  /**
   * The size from which a segment is worth closing early while room is not plenty. Only a closed
   * one can be freed, and with writes refused the open one would never fill.
   */
  public long earlyRollBytes() {
    return Math.max(LEAST_SEGMENT_BYTES, reserveBytes / 64);
  }
}
