package io.skerry.logclient;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One epoch of one region: numbers its entries and tells its listener what became of them. */
final class Writer implements Log.RegionWriter {
  private final TopicLink link;
  private final LogNodes nodes;
  private final int region;
  private final long epoch;
  private long nextSequence;
  private long committedSequence;

  /** The last entry that the log has answered for. Others are committed by its word to a reader. */
  private long answeredSequence;

  private long confirmedSequence;
  private RegionState lastTold;
  private Log.@Nullable Call publishing;

  /** Null once closed, so that a closed writer keeps nothing of its region alive. */
  private Log.@Nullable WriterListener listener;

  Writer(
      TopicLink link,
      LogNodes nodes,
      int region,
      RegionState claimed,
      Log.WriterListener listener) {
    this.link = link;
    this.nodes = nodes;
    this.region = region;
    this.listener = listener;
    lastTold = claimed;
    epoch = claimed.epoch();
    nextSequence = claimed.nextSequence();
    committedSequence = nextSequence - 1;
    answeredSequence = committedSequence;
  }

  int region() {
    return region;
  }

  /** How far it knows the region to be committed. */
  Sighting seen() {
    return Sighting.of(region, lastTold)
        .furthest(new Sighting(region, epoch, committedSequence + 1, 0));
  }

  @Override
  public long epoch() {
    return epoch;
  }

  @Override
  public long append(Slice entry, @Nullable Recipient recipient, long cut) {
    Invariant.check(listener != null, "only an open writer appends");
    link.add(this, nextSequence, entry, recipient, cut);
    return nextSequence++;
  }

  @Override
  public int touch() {
    return link.topic();
  }

  /** Takes back an entry whose batch has been spilled. */
  void appendAgain(long sequence, Slice entry) {
    if (listener != null) {
      link.add(this, sequence, entry, null, 0);
    }
  }

  @Override
  public void hurry() {
    if (listener != null && answeredSequence < nextSequence - 1) {
      link.hurry();
    }
  }

  @Override
  public void onConfirmed(long sequence) {
    if (sequence > Math.max(committedSequence, confirmedSequence)) {
      confirmedSequence = sequence;
      link.offerUnanswered();
    }
  }

  /** Whether the log has confirmed entries of which the listener has not heard. */
  boolean awaitsConfirmed() {
    return committedSequence < confirmedSequence;
  }

  /** Shown an entry that the log has yet to answer for, while it {@link #awaitsConfirmed}. */
  void onUnanswered(AppendRecords record) {
    if (listener != null && record.sequence() == committedSequence + 1) {
      listener.onConfirmed(++committedSequence, record.entry());
    }
  }

  @Override
  public void publish(Checkpoint checkpoint, Runnable onCommitted) {
    Invariant.check(listener != null && publishing == null, "one checkpoint at a time, while open");
    Invariant.check(
        checkpoint.sequence() <= committedSequence, "a checkpoint covers committed entries");
    publishing =
        link.call(
            new LogMessage.Publish(link.topic(), nodes.nextRequestId(), region, epoch, checkpoint),
            LogMessage.State.class,
            reply -> {
              publishing = null;
              if (reply.state().epoch() > epoch) {
                onFenced(reply.state());
              } else {
                Invariant.check(
                    reply.state().checkpoint().equals(checkpoint),
                    "the owner's checkpoint is accepted");
                lastTold = reply.state();
                onCommitted.run();
              }
            });
  }

  @Override
  public void close() {
    listener = null;
    if (publishing != null) {
      publishing.cancel();
      publishing = null;
    }
  }

  void onCommitted(long sequence, Slice entry, boolean receiptSent) {
    if (listener != null) {
      Invariant.check(sequence == answeredSequence + 1, "entries commit in order");
      answeredSequence = sequence;
      committedSequence = Math.max(committedSequence, sequence);
      listener.onCommitted(sequence, entry, receiptSent);
    }
  }

  /**
   * Takes the refusals in the answer to an entry, and says whether that needs no resend, since it
   * is stored or this writer is fenced.
   */
  boolean takeRefusals(List<LogMessage.Refusal> refusals, long sequence) {
    boolean settled = true;
    for (LogMessage.Refusal refusal : refusals) {
      if (refusal.region() == region && refusal.state().epoch() > epoch) {
        onFenced(refusal.state());
      } else if (refusal.region() == region) {
        settled &= refusal.state().nextSequence() > sequence;
      }
    }
    return settled;
  }

  private void onFenced(RegionState state) {
    lastTold = state;
    Log.WriterListener last = listener;
    close();
    if (last != null) {
      last.onFenced(state);
    }
  }

  void onFlushWanted() {
    if (listener != null) {
      listener.onFlushWanted();
    }
  }
}
