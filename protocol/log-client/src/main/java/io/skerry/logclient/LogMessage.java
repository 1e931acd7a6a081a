package io.skerry.logclient;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.Tag;
import io.skerry.base.env.Address;
import io.skerry.base.env.Protocol;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Messages between a log node and its clients.
 *
 * <p>Any request may be repeated, and a log node may drop any. Every answer, a refusal too, tells
 * only of committed state, as of the request's place in the log or later.
 */
public sealed interface LogMessage {
  Protocol<LogMessage> PROTOCOL = Protocol.of(1, LogMessage.class);

  /** For a topic's leader. Other nodes answer with a {@link Redirect}. */
  sealed interface Request extends LogMessage {
    int topic();

    long id();
  }

  /** The answer to the request with the same id. */
  sealed interface Reply extends LogMessage {
    int topic();

    long id();
  }

  /**
   * Adds {@link AppendRecords}, each judged alone. One at the region's epoch is stored if it has
   * the next sequence, and counts as stored already if it has an earlier one. Others are refused.
   */
  @Tag(1)
  record Append(int topic, long id, Slice records) implements Request {}

  /**
   * A tick's records for all the topics that a node leads, judged as those of an {@link Append}
   * are. The log sends the receipts that they ask for. It answers with {@link Committed} if it
   * stores them all, and otherwise with {@link Spill}.
   *
   * @param runs read by {@link BatchRuns}
   * @param hurry whether to answer for it, and for the earlier ones, as soon as it is committed
   */
  @Tag(8)
  record Batch(long id, Slice runs, boolean hurry) implements LogMessage {}

  /**
   * Small appends for the topics that one node leads, as if each had been sent alone. Their last
   * field is empty here, and ignored, but 0.6.0 expects it.
   */
  @Tag(7)
  record Appends(Slice packed) implements LogMessage {
    static void write(ByteWriter out, Append append) {
      out.writeVarInt(append.topic());
      out.writeLong(append.id());
      out.writeSized(append.records());
      out.writeSized(Slice.EMPTY);
    }

    public void forEach(Consumer<Append> action) {
      for (ByteReader in = new ByteReader(packed); in.hasRemaining(); ) {
        action.accept(new Append(in.readVarInt(), in.readLong(), in.readSized()));
        in.readSized();
      }
    }
  }

  /**
   * Raises the epoch by one and sets the owner, if the epoch is as expected. Gets a {@link State}.
   */
  @Tag(2)
  record Claim(int topic, long id, int region, long expectedEpoch, Owner owner)
      implements Request {}

  /**
   * Replaces the checkpoint, if the epoch is current, the version is the next, and the sequence is
   * appended and does not go back. Gets a {@link State}.
   */
  @Tag(3)
  record Publish(int topic, long id, int region, long epoch, Checkpoint checkpoint)
      implements Request {
    /** Whether the log lacks something that it had committed before this was sent. */
    boolean showsRollbackIn(RegionState state) {
      return new Sighting(region, epoch, checkpoint.sequence() + 1, checkpoint.version() - 1)
              .isAheadOf(state)
          && state.epoch() <= epoch;
    }
  }

  /** Asks for the regions' epochs, backed by a quorum round that began after this arrived. */
  @Tag(4)
  record Confirm(int topic, long id, int[] regions) implements Request {}

  /**
   * Asks for one region's entries, up to {@code maxBytes} but at least one; with {@code maxBytes}
   * 0, for its state alone. If there is no such entry yet and the epoch and checkpoint version are
   * the known ones, the answer waits up to {@code waitMillis} for a change.
   *
   * @param replay whether the entry is known to be committed, so that any replica that has reached
   *     {@code knownEpoch} may answer. One that does not do so at once sends {@link Unserved}.
   */
  @Tag(5)
  record Read(
      int topic,
      long id,
      int region,
      long fromSequence,
      int maxBytes,
      int waitMillis,
      long knownEpoch,
      long knownCheckpointVersion,
      boolean replay)
      implements Request {
    /** A log node queues so many replays that a client sends together. One of 0.8.0 takes one. */
    public static final int ROUND_MAX = 16;

    Read withAtMost(long bytes) {
      return new Read(
          topic,
          id,
          region,
          fromSequence,
          Math.min(maxBytes, Math.clamp(bytes, 1, Integer.MAX_VALUE)),
          waitMillis,
          knownEpoch,
          knownCheckpointVersion,
          replay);
    }
  }

  /**
   * Asks a log node for the {@link Committed} that it holds back, and that of batches under way.
   */
  @Tag(6)
  record Hurry() implements LogMessage {}

  /**
   * Every record of these batches is committed. Once the receipts are sent nobody waits for this,
   * so it is held back for a while, or until another answer goes to the same client.
   */
  @Tag(16)
  record Committed(long[] batches, boolean receiptsSent, List<CommitPoint> points)
      implements LogMessage {
    public static final Duration DELAY = Duration.ofSeconds(1);
  }

  /**
   * Some of a batch may not be stored, so it must be sent again, as each topic's own appends.
   *
   * @param refusals if there are any, the batch is answered as by an {@link Appended}, so a move's
   *     fence need not cost its neighbours a resend. Clients of 0.8.0 resend all the same
   */
  @Tag(17)
  record Spill(long batch, List<Refusal> refusals, List<CommitPoint> points)
      implements LogMessage {}

  /**
   * Every record is committed, but for some of those of the refused regions.
   *
   * @param takesBatches whether the topic's next records may come in a {@link Batch}
   */
  @Tag(10)
  record Appended(
      int topic, long id, List<Refusal> refusals, boolean takesBatches, List<CommitPoint> points)
      implements Reply {}

  /** A region whose records met another epoch or left a gap, in this append or another client's. */
  record Refusal(int region, RegionState state) {}

  /** The region's state once the request was judged, which shows whether it took effect. */
  @Tag(11)
  record State(int topic, long id, RegionState state) implements Reply {}

  /** As a {@link Log.Confirmation}. */
  @Tag(12)
  record Confirmed(int topic, long id, long[] epochs, long[] nextSequences, long[] routineAfter)
      implements Reply {}

  /**
   * Consecutive entries from the sequence asked for, each as a varint length and its bytes. There
   * are none if that sequence is trimmed, which {@code state} then shows by its checkpoint.
   */
  @Tag(13)
  record Entries(int topic, long id, RegionState state, Slice entries) implements Reply {}

  /**
   * Why a replay has no entries from this node.
   *
   * @param replicas every node that has a copy of the topic
   * @param lacksThrough after a gap, the last of the entries in a row that it is known to lack
   */
  @Tag(30)
  record Unserved(int topic, long id, Cause cause, List<Address> replicas, long lacksThrough)
      implements Reply {
    public Unserved(int topic, long id, Cause cause, List<Address> replicas) {
      this(topic, id, cause, replicas, 0);
    }

    /** Every cause but the first ends the request at this node. */
    public enum Cause {
      /** The read waits in a queue that moves. This is repeated ten times a second. */
      QUEUED,
      /** The queue is full, or already holds another round of this client's. */
      FULL,
      /** The replica has not applied the entry or the epoch yet. */
      BEHIND,
      /** The entry is absent here, or failed its checksum. */
      GAP
    }
  }

  /** The node does not lead the topic; this is what it knows of who does. */
  @Tag(14)
  record Redirect(int topic, long id, Optional<Address> leader, List<Address> replicas)
      implements Reply {}

  /** To owners, repeatedly: these regions pin a topic that is over its budget. */
  @Tag(20)
  record FlushWanted(int topic, int[] regions) implements LogMessage {}

  /**
   * To owners, several times a second while it holds: the topic is close to full, so admit no new
   * writes. What was admitted is still appended. While disks are short of room, it also goes ahead
   * of the answer to each append, claim, checkpoint and confirmation.
   */
  @Tag(21)
  record Pressure(int topic) implements LogMessage {}

  /** To owners, from a new leader, so that they need not search for it. */
  @Tag(22)
  record Leading(int topic) implements LogMessage {}

  /**
   * To a client, several times a second: its appends wait on large entries, and a further copy
   * would only add to the wait. They are logged already, or there is no room for them yet.
   */
  @Tag(23)
  record Holding(int topic) implements LogMessage {}

  /**
   * To owners, each second while the topic's disks are filling, and at once when it falls: admit no
   * more than this at a time.
   *
   * @param crowding the regions that each take more of the disks than writes may still use
   */
  @Tag(25)
  record Headroom(int topic, long bytes, List<Integer> crowding) implements LogMessage {}

  /**
   * To a client or gateway, from a replica that has started since it last heard its {@link
   * Testimony}.
   */
  @Tag(60)
  record Summons(int topic) implements LogMessage {}

  /** How far the client has seen the topic's regions committed. A region may be listed twice. */
  @Tag(61)
  record Testimony(int topic, List<Sighting> sightings, List<CommitPoint> points)
      implements LogMessage {}
}
