package io.skerry.storage.intake;

import io.skerry.base.bytes.Slice;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.services.MemoryBudget;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A leader's commits that it could not apply at once. All are in the log, and the newest few are
 * kept here too, so that replay need not chase the end of a busy log for ever.
 */
final class Backlog {
  private record Entry(long sequence, Slice bytes) {}

  private final MemoryBudget memory;
  private final Deque<Entry> newest = new ArrayDeque<>();
  private long keptBytes;
  private long addedBytes;

  Backlog(MemoryBudget memory) {
    this.memory = memory;
  }

  /**
   * All that was ever added for want of memory, kept or not. What came while replay waited for the
   * log is left out, so that a slow log never closes a region.
   */
  long addedBytes() {
    return addedBytes;
  }

  void capAdded(long bytes) {
    addedBytes = Math.min(addedBytes, bytes);
  }

  void add(long sequence, Slice entry, boolean awaitsLog) {
    // A copy, since the slice keeps its whole frame alive.
    newest.add(new Entry(sequence, Slice.of(entry.toArray())));
    addedBytes += awaitsLog ? 0 : entry.length();
    memory.drift(entry.length());
    keptBytes += entry.length();
    memory.addInFlight(entry.length());
    while (!newest.isEmpty()
        && (keptBytes > memory.pageBytes() || memory.inFlightBytes() > memory.chunkBytes())) {
      removeOldest();
    }
  }

  /** Applies the kept entries, if replay has reached them. */
  void applyTo(RegionData data) {
    while (!newest.isEmpty() && newest.getFirst().sequence <= data.applier().received() + 1) {
      Entry entry = removeOldest();
      if (entry.sequence > data.applier().received() && memory.mayApply()) {
        data.applier().applyNext(entry.bytes);
      }
    }
  }

  void clear() {
    while (!newest.isEmpty()) {
      removeOldest();
    }
  }

  private Entry removeOldest() {
    Entry entry = newest.removeFirst();
    keptBytes -= entry.bytes.length();
    memory.addInFlight(-entry.bytes.length());
    return entry;
  }
}
