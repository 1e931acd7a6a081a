package io.skerry.control.admin;

import io.skerry.base.codec.Tag;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Retention;
import java.util.List;
import java.util.Optional;

/** How an {@link AdminRequest} ended. An empty node id stands for no node. */
public sealed interface AdminReply {
  /** The request was carried out. */
  @Tag(1)
  record Done() implements AdminReply {}

  /** The keys of the manifests that the log had committed as each region was found flushed. */
  @Tag(8)
  record Flushed(List<String> manifests) implements AdminReply {}

  /** The request was not carried out, or not in time. */
  @Tag(2)
  record Failed(Kind kind, String cause) implements AdminReply {
    /** Why not. */
    public enum Kind {
      /** There is no such region or node. */
      UNKNOWN,
      /** The cluster's state does not allow it. */
      CONFLICT,
      /** No controller answers, or it is too busy. */
      UNAVAILABLE,
      /** The wait ended, and the work may still go on. */
      TIMED_OUT
    }
  }

  /** A finished move, and the node that now leads. */
  @Tag(3)
  record Moved(long epoch, long pauseMicros, String leader) implements AdminReply {}

  /** A finished split: the regions that have the lower and the upper half. */
  @Tag(60)
  record Split(List<Integer> regions) implements AdminReply {}

  /** Every region, by id. */
  @Tag(4)
  record Regions(List<RegionView> regions) implements AdminReply {}

  /** Every node that has joined and has not been forgotten. */
  @Tag(5)
  record Nodes(List<NodeView> nodes) implements AdminReply {}

  /** Every topic, by id. */
  @Tag(6)
  record Topics(List<TopicView> topics) implements AdminReply {}

  /** The moves under way, then the latest finished ones, newest first. */
  @Tag(7)
  record Moves(List<MoveView> moves) implements AdminReply {}

  /**
   * Retention before and after a change.
   *
   * @param wallMillis the median of the nodes' clocks
   * @param applied false for a dry run, and for a change that was not confirmed
   * @param closedBeforeNanos until when former rules may have rolled up points, and refuse writes
   */
  @Tag(31)
  record RetentionState(
      Retention before,
      Retention after,
      long wallMillis,
      boolean applied,
      Optional<Long> closedBeforeNanos)
      implements AdminReply {}

  /** What is wrong, the worst first. */
  @Tag(50)
  record Problems(List<Problem> problems) implements AdminReply {}

  /**
   * The recent deletes.
   *
   * @param regionsLeft for each, how many regions have yet to finish its current stage
   * @param lingering where some that are purged from the store's objects may still lie; empty if
   *     nowhere
   * @param lingeringAfter the latest that {@code lingering} does not apply to
   * @param awaited what the purge of the regions waits for; empty if none is under way
   */
  @Tag(32)
  record DeleteList(
      Deletes deletes,
      List<Integer> regionsLeft,
      long purgeDelayMillis,
      String lingering,
      long lingeringAfter,
      String awaited)
      implements AdminReply {}

  /**
   * One region.
   *
   * @param state {@code blocked} by its topic, {@code unassigned}, {@code opening}, {@code active},
   *     {@code moving}, {@code splitting} or {@code held}
   * @param reason why it is held
   */
  record RegionView(
      int id,
      String leader,
      List<String> followers,
      long epoch,
      int topic,
      String state,
      long bufferBytes,
      long bytesPerSecond,
      String reason) {}

  /**
   * One node.
   *
   * @param state {@code up}, {@code recovering}, {@code sick}, {@code slow}, {@code draining},
   *     {@code drained}, {@code down} or {@code standby}
   * @param leads how many regions or topics it leads
   * @param follows how many more it has a copy of
   * @param reason why it is sick or slow, or {@code drained} if it is down after a drain
   * @param waitMicros how long writes wait for it, or for the slowest topic that it leads
   */
  record NodeView(
      String id,
      String role,
      String state,
      String zone,
      String address,
      int leads,
      int follows,
      long bytesPerSecond,
      long bufferBytes,
      long bufferLimit,
      String reason,
      long waitMicros) {}

  /**
   * One topic.
   *
   * @param waiting why replicas cannot take part; empty if all do
   * @param blocked whether it is known to commit nothing
   * @param waitMicros how long writes to its regions wait
   * @param starting whether a split has added it and it has no region yet, so that nothing needs it
   */
  record TopicView(
      int id,
      String leader,
      List<String> replicas,
      List<String> inSync,
      long retainedBytes,
      List<Integer> pinnedBy,
      String waiting,
      boolean blocked,
      long waitMicros,
      boolean starting) {}

  /**
   * One change of a region's leader.
   *
   * @param reason {@code operator}, {@code balance}, {@code drain}, {@code return}, {@code
   *     failover}, {@code sick} or {@code slow}
   * @param phase {@code recording}, {@code catching_up}, {@code taking_over}, {@code done} or
   *     {@code aborted}
   * @param cause why it was aborted
   */
  record MoveView(
      int region,
      String from,
      String to,
      String reason,
      String phase,
      long startedAtMillis,
      long durationMillis,
      long pauseMicros,
      String cause) {}
}
