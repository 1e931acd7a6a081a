package io.skerry.storage.data;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.logclient.Checkpoint;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.TombstoneIndex;
import io.skerry.lsm.Tombstones;
import io.skerry.lsm.Volumes;
import io.skerry.rows.Spellings;
import io.skerry.rows.migration.BatchUnpacker;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.Mark;
import io.skerry.storage.manifest.SharedFiles;
import io.skerry.storage.services.Services;
import io.skerry.write.PartEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A region's content: a prefix of its committed log, whichever role the node has.
 *
 * <p>The files hold the entries up to the checkpoint, and the buffers hold exactly the rest, up to
 * {@link #applied}. Nothing uncommitted is ever applied, so a change of role undoes nothing.
 */
public final class RegionData {
  /**
   * Entries that are ready to be flushed.
   *
   * @param buffer null if all were repeats
   * @param marks as of the last of them
   * @param definitions those that later entries may still use
   * @param spellings as of the last of them
   */
  public record Frozen(
      @Nullable Buffer buffer,
      long lastSequence,
      List<Mark> marks,
      Slice definitions,
      Slice spellings) {
    public long bytes() {
      return buffer == null ? 0 : buffer.bytes();
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(RegionData.class);

  private final Services services;
  private final boolean child;
  private final RegionChanges changes;
  private final List<Frozen> frozen = new ArrayList<>();
  private final KnownNumbers numbers = new KnownNumbers();
  private Checkpoint checkpoint = Checkpoint.NONE;
  private Manifest manifest;
  private TombstoneIndex tombstones;
  private Volumes volumes = Volumes.NONE;
  private Tombstones held = Tombstones.NONE;
  private Marks marks = new Marks(List.of());
  private Spellings spellings;
  private @Nullable Buffer live;
  private @Nullable List<Runnable> waiters;
  private long frozenThrough;
  private long frozenBytes;
  private long fileBytes;
  private long applied;
  private long lostAt;
  private boolean awaitsLog;
  private boolean closed;
  private long liveSinceNanos;
  private long definitionBytes;

  /** The entry after which the numbers start again and the buffer is frozen; -1 if none is set. */
  private long boundary = -1;

  public RegionData(int region, Services services) {
    this.services = services;
    manifest = Manifest.empty(region);
    spellings = new Spellings(manifest.spellings(), services.namesKeptApart());
    tombstones = new TombstoneIndex(Tombstones.NONE, services.removals().selectors());
    child = services.lineage().isChild(region);
    changes = new RegionChanges(services.removals());
  }

  public Checkpoint checkpoint() {
    return checkpoint;
  }

  public Manifest manifest() {
    return manifest;
  }

  /** Those of the manifest. */
  public TombstoneIndex tombstones() {
    return tombstones;
  }

  /** Those of the manifest. */
  public Volumes volumes() {
    return volumes;
  }

  /**
   * Whether it came from a split and lacks its parent's data. Until then nothing can be applied.
   */
  public boolean awaitsParent() {
    return child && checkpoint.version() == 0;
  }

  public RegionChanges changes() {
    return changes;
  }

  public Marks marks() {
    return marks;
  }

  /** Whether a page of its replay has been asked for, so that it lacks no memory but the log. */
  public boolean awaitsLog() {
    return awaitsLog;
  }

  public void setAwaitsLog(boolean awaits) {
    awaitsLog = awaits;
  }

  /** Notes that no replica of the log has a sound copy of an entry. */
  public void markLost(long sequence) {
    lostAt = sequence;
  }

  /** Whether the replay is stuck at such an entry, so that nothing written now could be read. */
  public boolean unreadable() {
    return lostAt > applied;
  }

  public long applied() {
    return applied;
  }

  /** The last entry that is in files or frozen. */
  public long frozenThrough() {
    return frozenThrough;
  }

  /** Oldest first. */
  public List<Frozen> frozen() {
    return frozen;
  }

  public long liveBytes() {
    return definitionBytes + (live == null ? 0 : live.bytes());
  }

  public long bytes() {
    return liveBytes() + frozenBytes;
  }

  /** The part of the {@link #bytes} that further writes fill before they take more. */
  public long spareBytes() {
    return live == null ? 0 : live.spareBytes();
  }

  /** Of the files that it shares with no other region. */
  public long fileBytes() {
    return fileBytes;
  }

  public boolean hasLiveEntries() {
    return applied > frozenThrough;
  }

  /** When the oldest live entry was applied. */
  public long liveSinceNanos() {
    return liveSinceNanos;
  }

  /** Applies the entry after {@link #applied}, whole. */
  public void applyNext(Slice entry) {
    PartEntry part = services.scratchEntry();
    part.reset(entry);
    applyNext(part);
  }

  public void applyNext(PartEntry part) {
    if (part.restartsNumbers()) {
      forgetDefinitions();
      // The leader froze here. Whoever takes a hot region over must flush it in the same pieces,
      // or no memory would come back until all of it was stored.
      if (liveBytes() >= services.memory().chunkBytes() / 2) {
        freeze();
      }
    }
    step();
    // A repeat's numbers count all the same, since its leader did not know it for one.
    learnNumbers(part);
    boolean hasRoom = true;
    if (numbers.adrift()) {
      LOG.debug("region {}: entry {} needs one that is lost", manifest.region(), applied);
    } else if (marks.advance(part.slot(), part.generation(), part.cut())) {
      hasRoom = append(part);
    } else {
      services.metrics().repeatsSkipped.increment();
    }
    if (applied == boundary) {
      freezeAtBoundary();
    } else if (!hasRoom) {
      freeze();
    }
  }

  /** Passes over the entries up to a sequence, which are lost and given up. */
  public void skipThrough(long sequence) {
    freeze();
    while (applied < sequence) {
      step();
      numbers.onEntryLost();
      if (applied == boundary) {
        freezeAtBoundary();
      }
    }
  }

  private void step() {
    if (!hasLiveEntries()) {
      Invariant.check(!awaitsParent(), "a child's entries follow its parent's");
      liveSinceNanos = services.loop().nowNanos();
    }
    applied++;
  }

  private boolean append(PartEntry part) {
    Slice rows =
        part.numbered() ? numbers.readable(part.rows()) : new BatchUnpacker().unpack(part.rows());
    if (rows.length() == 0) {
      return true;
    } else if (live == null) {
      live = new Buffer(services.memory(), spellings);
    }
    if (part.numbered()) {
      changes.onRows(rows);
    } else {
      changes.onUnknownChange();
    }
    return part.numbered() ? live.append(numbers.definitions(), rows) : live.append(rows);
  }

  private void learnNumbers(PartEntry part) {
    boolean whole = numbers.whole();
    numbers.learn(part);
    chargeNumbers();
    if (whole && !numbers.whole()) {
      LOG.warn(
          "region {}: entry {} builds on entries that a forced recovery gave up. Rows whose series"
              + " only those named are left out",
          manifest.region(),
          applied);
    }
  }

  private void chargeNumbers() {
    if (numbers.heapBytes() != definitionBytes) {
      services.memory().addNumbers(numbers.heapBytes() - definitionBytes);
      definitionBytes = numbers.heapBytes();
    }
  }

  private void forgetDefinitions() {
    numbers.forget();
    chargeNumbers();
  }

  /**
   * Freezes once an entry is applied, of which the leader knows that no later one uses its numbers.
   * The checkpoint then needs no definitions.
   */
  public void freezeAfter(long sequence) {
    boundary = sequence;
    if (applied == boundary) {
      freezeAtBoundary();
    }
  }

  public boolean awaitsFreeze() {
    return boundary >= 0;
  }

  /** The entry of that sequence may now be another leader's. */
  public void cancelFreeze() {
    boundary = -1;
  }

  private void freezeAtBoundary() {
    boundary = -1;
    forgetDefinitions();
    freeze();
  }

  public void freeze() {
    // A manifest could not say that the entries after it are unreadable. None has added a row.
    if (!hasLiveEntries() || numbers.adrift()) {
      return;
    }
    if (live != null) {
      live.freeze();
      frozenBytes += live.bytes();
    }
    frozen.add(new Frozen(live, applied, marks.toList(), numbers.save(), spellings.save()));
    frozenThrough = applied;
    live = null;
  }

  /** Runs {@code check} once, at the next {@link #wakeWaiters}. */
  public void await(Runnable check) {
    if (waiters == null) {
      waiters = new ArrayList<>();
    }
    waiters.add(check);
  }

  public void stopAwaiting(Runnable check) {
    if (waiters != null) {
      waiters.remove(check);
    }
  }

  /** To be called after applying entries, and when the region's role changes. */
  public void wakeWaiters() {
    if (waiters != null) {
      List<Runnable> woken = waiters;
      waiters = null;
      woken.forEach(Runnable::run);
    }
  }

  /** Every buffer, oldest first. */
  public List<Buffer> buffers() {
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
  public void install(Checkpoint next, Manifest nextManifest) {
    Invariant.check(
        next.version() > checkpoint.version() && next.sequence() >= checkpoint.sequence(),
        "checkpoints only advance");
    changes.onManifest(
        manifest,
        nextManifest,
        next.sequence() > applied,
        next.version() == checkpoint.version() + 1);
    boolean inherits = awaitsParent();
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
    manifest = nextManifest.sharing(services.removals().selectors());
    hold(closed ? Tombstones.NONE : manifest.tombstones());
    tombstones = tombstones.updatedTo(manifest.tombstones());
    volumes = volumes.updatedTo(manifest.volumes());
    fileBytes =
        manifest.files().stream()
            .filter(file -> !SharedFiles.isShared(file, manifest.region()))
            .mapToLong(FileInfo::bytes)
            .sum();
    if (inherits || covered != next.sequence()) {
      dropBuffers();
    }
  }

  /** Tells the node which deletes its index needs for this region. */
  private void hold(Tombstones next) {
    services.removals().selectors().replace(held, next);
    held = next;
  }

  /** Goes back to the checkpoint. */
  public void dropBuffers() {
    changes.onDropped(buffers());
    buffers().forEach(Buffer::drop);
    frozen.clear();
    live = null;
    frozenBytes = 0;
    applied = checkpoint.sequence();
    frozenThrough = applied;
    marks = new Marks(manifest.marks());
    spellings = new Spellings(manifest.spellings(), services.namesKeptApart());
    numbers.load(manifest.definitions());
    chargeNumbers();
  }

  /** Frees all memory, for good. */
  public void close() {
    dropBuffers();
    forgetDefinitions();
    closed = true;
    hold(Tombstones.NONE);
  }
}
