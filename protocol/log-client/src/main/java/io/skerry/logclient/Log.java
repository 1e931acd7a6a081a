package io.skerry.logclient;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The log as a storage node or controller uses it, on its loop.
 *
 * <p>Each call is repeated, across elections and outages, until it has a definite answer. Callbacks
 * never run inside the call. The caller bounds what it has outstanding and keeps its own deadlines.
 */
public interface Log {
  /** A region's committed state, which may be out of date on arrival. */
  Call describe(int region, Consumer<RegionState> onState);

  /**
   * Notes a committed state, however it was learned, to testify to it. A log that is rolled back
   * asks the owners that it remembers, so a former owner must be able to say that it was replaced.
   */
  void sight(int region, RegionState state);

  /** Where a topic last committed an append of this process, as far as it has heard. */
  Optional<CommitPoint> lastCommit(int topic);

  /**
   * Tries to take the epoch after {@code expectedEpoch}. A cancelled claim may still take effect. A
   * process is given a writer for an epoch only once.
   */
  Call claim(
      int region, long expectedEpoch, WriterListener listener, Consumer<ClaimResult> onResult);

  /** Where the regions stand, as of some moment after this call. */
  Call confirm(int[] regions, Consumer<Confirmation> onConfirmed);

  /**
   * Reads the next entries of a region: at least one if there is one, and about {@code maxBytes}.
   */
  Call read(int region, long fromSequence, int maxBytes, Consumer<Page> onPage);

  /** As {@link #read}, but if all is as in {@code known}, waits up to a few seconds for news. */
  Call tail(int region, long fromSequence, int maxBytes, RegionState known, Consumer<Page> onPage);

  /**
   * As {@link #read}, for an entry that is known to be committed by a state of this epoch. It waits
   * for its turn, and any replica may answer, so the page's state may be a moment old.
   */
  Call replay(int region, long fromSequence, int maxBytes, long epoch, ReplayListener listener);

  /**
   * Says whether more entries will follow those of this turn in a moment, and should go with them.
   */
  void expectMore(boolean expected);

  /** Whether the topic is close to full or has stopped answering, so new writes should wait. */
  boolean congested(int topic);

  /**
   * How much this process may have admitted and not committed, so that it all fits on the log's
   * disks; {@link Long#MAX_VALUE} while they are roomy. Congested topics admit nothing, and do not
   * count.
   */
  long headroomBytes();

  /** Whether a region's entries take more of the log's disks than writes may still use. */
  boolean crowdsDisks(int region);

  /** Whether no log node at all has answered for a few seconds, so this process may be cut off. */
  boolean silent();

  /** Whether work waits for a topic whose leader has been sought in vain. */
  boolean missesLeader();

  /** {@link Log#confirm} alone, for those who only read. */
  @FunctionalInterface
  interface Confirmer {
    void confirm(int[] regions, Consumer<Confirmation> onConfirmed);
  }

  /** A call that has not been answered yet. */
  interface Call {
    /** After this the callback does not run. */
    void cancel();
  }

  /**
   * Consecutive committed entries from the sequence asked for. If there are none and the state's
   * checkpoint covers that sequence, the reader must go on from the checkpoint.
   */
  record Page(RegionState state, List<Slice> entries) {
    static Page of(LogMessage.Entries reply) {
      List<Slice> entries = new ArrayList<>();
      for (ByteReader in = new ByteReader(reply.entries()); in.hasRemaining(); ) {
        entries.add(in.readSized());
      }
      return new Page(reply.state(), entries);
    }
  }

  /** What happens to a {@link #replay}. */
  interface ReplayListener {
    /** Of the pages that wait, those of the lowest rank are asked for first. */
    default long rank() {
      return 0;
    }

    /** The page is about to be asked for. This is the moment to cancel it if it has no room. */
    void onTurn();

    /** Ends the call. */
    void onPage(Page page);

    /**
     * Every replica has said that it has no sound copy of the entry, nor of those after it up to a
     * sequence. The call goes on.
     */
    void onLost(long through);
  }

  /**
   * Where each region stands, in the order asked.
   *
   * @param routineAfter every later entry is {@link AppendRecords#ROUTINE}. It is {@link
   *     Long#MAX_VALUE} if that is not known, or the region is sealed
   */
  record Confirmation(long[] epochs, long[] nextSequences, long[] routineAfter) {}

  /** How a claim ended. */
  sealed interface ClaimResult {
    /** The region is ours. Entries before {@code state.nextSequence()} are the old leaders'. */
    record Won(RegionState state, RegionWriter writer) implements ClaimResult {}

    /** The epoch was not the expected one. */
    record Lost(RegionState state) implements ClaimResult {}
  }

  /** The right to write one region for one epoch. */
  interface RegionWriter {
    long epoch();

    /** Copies the entry, sends it with its neighbours and returns its sequence. */
    default long append(Slice entry) {
      return append(entry, null, 0);
    }

    /**
     * Appends an entry, and has the log tell a recipient that the region's part of this cut is
     * committed. The writer's own listener may then hear of it up to a second late.
     */
    long append(Slice entry, @Nullable Recipient recipient, long cut);

    /** Pulls what an append needs into the processor's cache. The caller must keep the result. */
    int touch();

    /** Has the listener hear without delay of all that has been appended. */
    void hurry();

    /**
     * Takes the log's word, given to a reader, that this epoch's entries up to a sequence are
     * committed. The listener then hears of them at once, and the log is not asked again.
     */
    void onConfirmed(long sequence);

    /**
     * Publishes the checkpoint after the current one, whose sequence must be committed. One at a
     * time. If the writer is fenced first, {@code onCommitted} never runs and the outcome is
     * unknown.
     */
    void publish(Checkpoint checkpoint, Runnable onCommitted);

    /** Ends all callbacks. What was sent may still commit. */
    void close();
  }

  /** What happens to a {@link RegionWriter}. */
  interface WriterListener {
    /**
     * The next entry is durable.
     *
     * @param receiptSent whether the log has sent the receipt that was asked for
     */
    void onCommitted(long sequence, Slice entry, boolean receiptSent);

    /**
     * The next entry is {@linkplain RegionWriter#onConfirmed known} to be durable, while the log
     * holds back its answer. {@link #onCommitted} still follows.
     */
    default void onConfirmed(long sequence, Slice entry) {}

    /**
     * A later epoch has begun, and the writer is closed. Entries not reported as committed may or
     * may not be in the log.
     */
    void onFenced(RegionState state);

    /** The region's unflushed entries keep the log from trimming. */
    void onFlushWanted();
  }
}
