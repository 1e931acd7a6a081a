package io.skerry.logclient;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import org.jspecify.annotations.Nullable;

/** One epoch of one region: numbers its entries and tells its listener what became of them. */
final class Writer implements Log.RegionWriter {
  private final TopicLink link;
  private final LogNodes nodes;
  private final int region;
  private final long epoch;
  private final Runnable onAppend;
  private long nextSequence;
  private long committedSequence;
  private Log.@Nullable Call publishing;

  /** Null once closed, so that a closed writer keeps nothing of its region alive. */
  private Log.@Nullable WriterListener listener;

  /** Where the open bundle lists this writer, if it does. */
  int placeInBundle;

  Writer(
      TopicLink link,
      LogNodes nodes,
      int region,
      RegionState claimed,
      Log.WriterListener listener,
      Runnable onAppend) {
    this.link = link;
    this.nodes = nodes;
    this.region = region;
    this.listener = listener;
    this.onAppend = onAppend;
    epoch = claimed.epoch();
    nextSequence = claimed.nextSequence();
    committedSequence = nextSequence - 1;
  }

  int region() {
    return region;
  }

  @Override
  public long epoch() {
    return epoch;
  }

  @Override
  public long append(Slice entry) {
    Invariant.check(listener != null, "only an open writer appends");
    link.appends().add(this, nextSequence, entry);
    onAppend.run();
    return nextSequence++;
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

  void onCommitted(long sequence) {
    if (sequence > committedSequence) {
      Invariant.check(sequence < nextSequence, "an epoch has one writer");
      committedSequence = sequence;
      if (listener != null) {
        listener.onCommitted(sequence);
      }
    }
  }

  void onFenced(RegionState state) {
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
