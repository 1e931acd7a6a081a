package io.skerry.controller.state;

import io.skerry.base.Invariant;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.Log;
import io.skerry.logclient.ManifestKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The active controller's end of the stream: batches changes, and takes snapshots. */
public final class StateWriter {
  private static final int MAX_CHANGES_PER_ENTRY = 1000;
  private static final Logger LOG = LoggerFactory.getLogger(StateWriter.class);

  private record Entry(long sequence, List<Change> changes, List<Runnable> callbacks) {}

  private final NodeContext context;
  private final ControlState state;
  private final Log.RegionWriter writer;
  private final int snapshotEvery;
  private final Deque<Entry> uncommitted = new ArrayDeque<>();
  private List<Change> changes = new ArrayList<>();
  private List<Runnable> callbacks = new ArrayList<>();
  private Checkpoint checkpoint;
  private String failedKey = "";
  private boolean snapshotting;
  private boolean closed;

  public StateWriter(
      NodeContext context, ControlState state, Log.ClaimResult.Won claim, int snapshotEvery) {
    Invariant.check(
        state.sequence() + 1 == claim.state().nextSequence(),
        "a controller has read up to its claim before it writes");
    this.context = context;
    this.state = state;
    this.snapshotEvery = snapshotEvery;
    writer = claim.writer();
    checkpoint = claim.state().checkpoint();
    if (state.skippedThrough() > checkpoint.sequence()) {
      context.loop().post(this::snapshot);
    }
  }

  public long epoch() {
    return writer.epoch();
  }

  /** Writes a change. Callbacks run in order, and never if this controller is deposed first. */
  public void write(Change change, Runnable onCommitted) {
    if (closed) {
      return;
    }
    if (changes.isEmpty()) {
      context.loop().atTurnEnd(this::append);
    }
    changes.add(change);
    callbacks.add(onCommitted);
    if (changes.size() == MAX_CHANGES_PER_ENTRY) {
      append();
    }
  }

  /** The sequence of the oldest entry that is not yet committed, or 0. */
  public long oldestUncommitted() {
    return uncommitted.isEmpty() ? 0 : uncommitted.getFirst().sequence;
  }

  public void onCommitted(long sequence) {
    while (!closed && !uncommitted.isEmpty() && uncommitted.getFirst().sequence <= sequence) {
      Entry entry = uncommitted.removeFirst();
      state.apply(new ControlState.Changes(entry.changes), entry.sequence);
      entry.callbacks.forEach(Runnable::run);
    }
    if (state.sequence() - checkpoint.sequence() >= snapshotEvery
        || state.skippedThrough() > checkpoint.sequence()) {
      snapshot();
    }
  }

  /** Lets the log drop what is committed so far. After a failure, the next call tries again. */
  public void snapshot() {
    if (closed || snapshotting || state.sequence() == checkpoint.sequence()) {
      return;
    }
    snapshotting = true;
    ControlState.Changes content = state.snapshot();
    String key = keyOfNextSnapshot();
    Checkpoint next = checkpoint.next(state.sequence(), key);
    context
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> {
              context.store().put(key, ControlState.FORMAT.encode(content));
              return next;
            },
            this::publish,
            failure -> {
              snapshotting = false;
              if (!key.equals(failedKey)) {
                failedKey = key;
                LOG.warn("cannot store the controller's snapshot {}: {}", key, failure.toString());
              }
            });
  }

  public void close() {
    closed = true;
    writer.close();
  }

  private void append() {
    if (closed || changes.isEmpty()) {
      return;
    }
    long sequence = writer.append(ControlState.FORMAT.encode(new ControlState.Changes(changes)));
    uncommitted.add(new Entry(sequence, changes, callbacks));
    changes = new ArrayList<>();
    callbacks = new ArrayList<>();
  }

  private void publish(Checkpoint next) {
    if (closed) {
      return;
    }
    writer.publish(
        next,
        () -> {
          checkpoint = next;
          snapshotting = false;
          deleteBefore(next.version() - 1);
        });
  }

  /** A version below a committed one can never be current again. */
  private void deleteBefore(long version) {
    ClusterSpec cluster = context.cluster();
    String prefix = ManifestKey.regionPrefix(cluster, cluster.controlRegion());
    context
        .loop()
        .offload(
            Loop.Pool.BACKGROUND,
            () -> {
              for (ManifestKey stored : ManifestKey.among(context.store().list(prefix))) {
                if (stored.version() < version) {
                  context.store().delete(stored.key());
                }
              }
              return version;
            },
            _ -> {},
            failure -> LOG.warn("cannot delete old controller snapshots: {}", failure.toString()));
  }

  private String keyOfNextSnapshot() {
    ClusterSpec cluster = context.cluster();
    long sequence = state.sequence();
    return ManifestKey.of(
            cluster, cluster.controlRegion(), epoch(), sequence, checkpoint.version() + 1, sequence)
        .key();
  }
}
