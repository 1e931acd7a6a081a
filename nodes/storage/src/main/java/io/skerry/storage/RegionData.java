package io.skerry.storage;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.logclient.Checkpoint;
import io.skerry.lsm.FileInfo;
import io.skerry.write.PartEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A region's content: a prefix of its committed log, whichever role the node has.
 *
 * <p>The files hold the entries up to the checkpoint, and the buffers hold exactly the rest, up to
 * {@link #applied}. Nothing uncommitted is ever applied, so a change of role undoes nothing.
 */
final class RegionData {
  /**
   * Entries that are ready to be flushed.
   *
   * @param buffer null if all were repeats
   * @param marks as of the last of them
   */
  record Frozen(@Nullable Buffer buffer, long lastSequence, List<Mark> marks) {
    long bytes() {
      return buffer == null ? 0 : buffer.bytes();
    }
  }

  private final Services services;
  private final List<Frozen> frozen = new ArrayList<>();
  private Checkpoint checkpoint = Checkpoint.NONE;
  private Manifest manifest;
  private Marks marks = new Marks(List.of());
  private @Nullable Buffer live;
  private @Nullable List<Runnable> waiters;
  private long frozenThrough;
  private long frozenBytes;
  private long fileBytes;
  private long applied;
  private long stalledAt;
  private long liveSinceNanos;

  RegionData(int region, Services services) {
    this.services = services;
    manifest = Manifest.empty(region);
  }

  Checkpoint checkpoint() {
    return checkpoint;
  }

  Manifest manifest() {
    return manifest;
  }

  Marks marks() {
    return marks;
  }

  /** Notes that the log has failed to serve an entry. */
  void stallAt(long sequence) {
    stalledAt = sequence;
  }

  /** Whether the replay is stuck at such an entry, so that nothing written now could be read. */
  boolean unreadable() {
    return stalledAt > applied;
  }

  long applied() {
    return applied;
  }

  /** The last entry that is in files or frozen. */
  long frozenThrough() {
    return frozenThrough;
  }

  /** Oldest first. */
  List<Frozen> frozen() {
    return frozen;
  }

  long liveBytes() {
    return live == null ? 0 : live.bytes();
  }

  long bytes() {
    return liveBytes() + frozenBytes;
  }

  long fileBytes() {
    return fileBytes;
  }

  boolean hasLiveEntries() {
    return applied > frozenThrough;
  }

  /** When the oldest live entry was applied. */
  long liveSinceNanos() {
    return liveSinceNanos;
  }

  /** Applies the entry after {@link #applied}, whole. */
  void applyNext(Slice entry) {
    if (!hasLiveEntries()) {
      liveSinceNanos = services.loop().nowNanos();
    }
    applied++;
    PartEntry part = services.scratchEntry();
    part.reset(entry);
    if (!marks.advance(part.slot(), part.generation(), part.sequence())) {
      services.metrics().repeatsSkipped.increment();
      return;
    }
    if (live == null) {
      live = new Buffer(services.memory());
    }
    if (!live.append(services.unpacker().unpack(part.batch()))) {
      freeze();
    }
  }

  void freeze() {
    if (!hasLiveEntries()) {
      return;
    }
    if (live != null) {
      live.freeze();
    }
    frozen.add(new Frozen(live, applied, marks.toList()));
    frozenBytes += liveBytes();
    frozenThrough = applied;
    live = null;
  }

  /** Runs {@code check} once, at the next {@link #wakeWaiters}. */
  void await(Runnable check) {
    if (waiters == null) {
      waiters = new ArrayList<>();
    }
    waiters.add(check);
  }

  void stopAwaiting(Runnable check) {
    if (waiters != null) {
      waiters.remove(check);
    }
  }

  /** To be called after applying entries, and when the region's role changes. */
  void wakeWaiters() {
    if (waiters != null) {
      List<Runnable> woken = waiters;
      waiters = null;
      woken.forEach(Runnable::run);
    }
  }

  /** Every buffer, oldest first. */
  List<Buffer> buffers() {
    List<Buffer> buffers = new ArrayList<>();
    for (Frozen entries : frozen) {
      if (entries.buffer != null) {
        buffers.add(entries.buffer);
      }
    }
    if (live != null) {
      buffers.add(live);
    }
    return buffers;
  }

  /**
   * Swaps buffers for files in one step. A buffer cannot be split, so unless the checkpoint falls
   * between two, all are dropped and {@link #applied} becomes the checkpoint's sequence.
   */
  void install(Checkpoint next, Manifest nextManifest) {
    Invariant.check(
        next.version() > checkpoint.version() && next.sequence() >= checkpoint.sequence(),
        "checkpoints only advance");
    long covered = checkpoint.sequence();
    while (!frozen.isEmpty() && frozen.getFirst().lastSequence <= next.sequence()) {
      Frozen flushed = frozen.removeFirst();
      covered = flushed.lastSequence;
      frozenBytes -= flushed.bytes();
      if (flushed.buffer != null) {
        flushed.buffer.drop();
      }
    }
    checkpoint = next;
    manifest = nextManifest;
    fileBytes = manifest.files().stream().mapToLong(FileInfo::bytes).sum();
    if (covered != next.sequence()) {
      dropBuffers();
    }
  }

  /** Goes back to the checkpoint. */
  void dropBuffers() {
    buffers().forEach(Buffer::drop);
    frozen.clear();
    live = null;
    frozenBytes = 0;
    applied = checkpoint.sequence();
    frozenThrough = applied;
    marks = new Marks(manifest.marks());
  }
}
