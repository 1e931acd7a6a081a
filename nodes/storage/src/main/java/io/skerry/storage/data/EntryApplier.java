package io.skerry.storage.data;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.migration.MalformedRows;
import io.skerry.rows.DeltaRows;
import io.skerry.rows.Spellings;
import io.skerry.rows.migration.BatchUnpacker;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.services.Services;
import io.skerry.write.PartEntry;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a region's committed entries in order, and decides where its buffers end.
 *
 * <p>What an entry does depends only on the entries before it, so every copy of a region learns the
 * same numbers and skips the same repeats. A buffer ends only between two entries: where the table
 * ends, where it is full, or where the leader asks.
 */
public final class EntryApplier {
  private static final Logger LOG = LoggerFactory.getLogger(EntryApplier.class);

  private final int region;
  private final Services services;
  private final RegionTable table;
  private final KeyDictionaryReader numbers;
  private final RegionBuffers buffers;
  private final RegionChanges changes;
  private final BooleanSupplier hasBase;
  private final EntryQueue queue;
  private ResendWatermarks marks;
  private Spellings spellings;
  private boolean freezesAfterEntry;

  /** The entry after which the buffer is frozen and provisional numbers end; -1 if none is set. */
  private long boundary = -1;

  EntryApplier(RegionData data, Services services, Runnable onProgress) {
    this.services = services;
    region = data.manifest().region();
    table = data.table();
    numbers = table.numbers();
    buffers = data.buffers();
    changes = data.changes();
    hasBase = () -> !data.awaitsParent();
    queue =
        new EntryQueue(services, entry -> applyWhole(partOf(entry)), LargeEntry::new, onProgress);
    marks = new ResendWatermarks(data.manifest().marks());
    spellings = new Spellings(data.manifest().spellings(), services.namesKeptApart());
  }

  ResendWatermarks marks() {
    return marks;
  }

  Spellings spellings() {
    return spellings;
  }

  /** The last entry that is applied or queued. */
  public long received() {
    return buffers.applied() + queue.size();
  }

  /** Whether it has entries that it will apply over the loop's next turns, if memory allows. */
  public boolean hasQueuedEntries() {
    return queue.size() > 0;
  }

  /** The size of those, which count as in flight. */
  public long queuedBytes() {
    return queue.bytes();
  }

  /** Applies or queues the entry after {@link #received}. Readers see all of it, or none. */
  public void applyNext(Slice entry) {
    applyNext(entry, partOf(entry));
  }

  /** The same, for a caller that has decoded it. */
  public void applyNext(Slice entry, PartEntry part) {
    if (!queue.takes(entry)) {
      applyWhole(part);
    }
  }

  private PartEntry partOf(Slice entry) {
    PartEntry part = services.scratchEntry();
    part.reset(entry);
    return part;
  }

  private void applyWhole(PartEntry part) {
    beginEntry(part);
    // A repeat's numbers count all the same, since its leader did not know it for one.
    learnNumbers(part);
    boolean hasRoom = true;
    Slice rows = rowsToAppend(part);
    if (rows.length() > 0) {
      noteChanges(part, rows);
      hasRoom = append(part, rows);
    }
    endEntry(hasRoom);
  }

  /** The steps of {@link #applyWhole}, with the definitions and then the rows in slices. */
  private final class LargeEntry implements EntryQueue.Slices {
    private final PartEntry part = new PartEntry();
    private final int sliceBytes = services.memory().pageBytes();
    private final boolean numbersWereWhole;
    private final BooleanSupplier learning;
    private Slice rows = Slice.EMPTY;

    /** Null until the definitions are taken in. */
    private @Nullable Iterator<Slice> rowsLeft;

    private boolean hasRoom = true;

    LargeEntry(Slice entry) {
      part.reset(entry);
      beginEntry(part);
      numbersWereWhole = numbers.whole();
      learning = numbers.learnInSlices(part, buffers.applied() + 1, sliceBytes);
    }

    @Override
    public boolean applyNext() {
      if (rowsLeft == null) {
        learnNext();
      } else if (rowsLeft.hasNext()) {
        hasRoom = append(part, rowsLeft.next());
      } else {
        return false;
      }
      return true;
    }

    private void learnNext() {
      if (learning.getAsBoolean()) {
        return;
      }
      onLearned(part, numbersWereWhole);
      rows = rowsToAppend(part);
      if (rows.length() == 0) {
        rowsLeft = Collections.emptyIterator();
      } else {
        buffers.open(spellings).hideFurtherRows();
        rowsLeft = part.numbered() ? DeltaRows.split(rows, sliceBytes) : List.of(rows).iterator();
      }
    }

    @Override
    public void end() {
      if (rows.length() > 0) {
        noteChanges(part, rows);
        buffers.open(spellings).showAll();
      }
      endEntry(hasRoom);
    }
  }

  private void beginEntry(PartEntry part) {
    Invariant.check(!table.isLacking(), "entries follow their manifest's table");
    Invariant.check(hasBase.getAsBoolean(), "a child's entries follow its parent's");
    freezesAfterEntry = false;
    if (table.current() != null && (numbers.endBefore(part) || part.followsFlush())) {
      endBufferBefore(part);
    }
    if (part.isRanked() && !buffers.isRanked()) {
      freeze();
      buffers.rankLaterEntries();
    }
  }

  private void endEntry(boolean hasRoom) {
    buffers.advance();
    if (buffers.applied() == boundary) {
      freezeAtBoundary();
    } else if (!hasRoom || freezesAfterEntry) {
      freeze();
    }
  }

  private void endBufferBefore(PartEntry part) {
    if (numbers.endBefore(part) && numbers.tableEndsBefore(part)) {
      table.endBefore(part);
      freeze();
    } else {
      // The leader may have frozen here. Whoever takes a hot region over must flush it in pieces,
      // or no memory would come back until all of it was stored.
      endProvisionalNumbers(buffers.liveBytes() >= services.memory().chunkBytes() / 2);
    }
  }

  /** Passes over the entries up to a sequence, which are lost and given up. */
  public void skipThrough(long sequence) {
    Invariant.check(!hasQueuedEntries(), "an entry in hand is not lost");
    freeze();
    while (buffers.applied() < sequence) {
      buffers.advance();
      numbers.onEntryLost();
      table.markPaid();
      if (buffers.applied() == boundary) {
        freezeAtBoundary();
      }
    }
  }

  /** Those of an entry whose numbers are learned. A repeat has none. */
  private Slice rowsToAppend(PartEntry part) {
    if (numbers.adrift()) {
      LOG.debug("region {}: entry {} needs one that is lost", region, buffers.applied() + 1);
    } else if (part.isPart() && marks.advance(part.slot(), part.generation(), part.cut())) {
      return part.numbered()
          ? numbers.readable(part.rows())
          : new BatchUnpacker().unpack(part.rows());
    } else if (part.isPart()) {
      services.metrics().repeatsSkipped.increment();
    }
    return Slice.EMPTY;
  }

  private void noteChanges(PartEntry part, Slice rows) {
    if (part.numbered()) {
      changes.onRows(rows);
    } else {
      changes.onRowsBetween(Long.MIN_VALUE, Long.MAX_VALUE);
    }
  }

  /** Returns whether there is room for more. */
  private boolean append(PartEntry part, Slice rows) {
    Buffer buffer = buffers.open(spellings);
    return part.numbered() ? buffer.append(numbers.tableNumbers(), rows) : buffer.append(rows);
  }

  private void learnNumbers(PartEntry part) {
    boolean whole = numbers.whole();
    numbers.learn(part, buffers.applied() + 1);
    onLearned(part, whole);
  }

  private void onLearned(PartEntry part, boolean whole) {
    if (part.defines()) {
      table.chargeNumbers();
      Buffer live = buffers.live();
      if (live != null) {
        live.onTableGrown();
      }
    }
    if (whole && !numbers.whole()) {
      LOG.warn(
          "region {}: entry {} builds on what a forced recovery gave up. Rows whose series"
              + " only that named are left out",
          region,
          buffers.applied() + 1);
    }
  }

  /**
   * Freezes once an entry is applied, of which the leader knows that no later one uses its
   * provisional numbers. The checkpoint then needs no definitions.
   */
  public void freezeAfter(long sequence) {
    boundary = sequence;
    if (buffers.applied() == boundary) {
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
    endProvisionalNumbers(true);
  }

  private void endProvisionalNumbers(boolean freezes) {
    numbers.endProvisional();
    if (freezes) {
      freeze();
    }
    if (buffers.live() == null) {
      table.releaseIfUnstored();
    }
    table.chargeNumbers();
  }

  /** Freezes what is applied, or waits for the end of an entry that is being applied. */
  public void freeze() {
    if (queue.isInMidEntry()) {
      freezesAfterEntry = true;
    } else if (buffers.hasLiveEntries() && !numbers.adrift()) {
      // While it is adrift no row is added, and a manifest could not say that the rest are
      // unreadable.
      Buffer live = buffers.live();
      buffers.freeze(marks.toList(), spellings);
      MalformedRows rows = live == null ? null : live.setAside();
      if (rows != null) {
        LOG.error("region {}: {}", region, rows.describe());
      }
      changes.onFrozen(buffers.applied());
    }
  }

  /** Forgets the entries after a manifest. The log still has them. */
  void restartAt(Manifest manifest) {
    queue.clear();
    marks = new ResendWatermarks(manifest.marks());
    spellings = new Spellings(manifest.spellings(), services.namesKeptApart());
  }
}
