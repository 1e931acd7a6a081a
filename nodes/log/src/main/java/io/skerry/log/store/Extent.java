package io.skerry.log.store;

import io.skerry.base.bytes.ByteWriter;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive committed entries of one region in one file. If they lie together it has {@link
 * Chunks}. Otherwise it has {@link Slots}, in memory only until the next index file is written.
 */
sealed class Extent permits MemoryExtent {
  final RegionIndex region;
  final StoredFile data;
  final long first;

  /** The entries that the {@link Scrubber} has found damaged here, counted from the first. */
  private @Nullable BitSet damaged;

  private boolean released;

  /** Whether its file is overdue, so that it counts toward that file's and its region's sums. */
  private boolean overdue;

  private long overdueBytes;

  int count;
  long bytes;

  /** Where the first chunk is, or what the slots' positions count from. */
  long dataStart;

  int @Nullable [] chunks;
  @Nullable ByteWriter slots;
  @Nullable StoredFile slotFile;
  long slotStart;

  Extent(RegionIndex region, StoredFile data, long first) {
    this.region = region;
    this.data = data;
    this.first = first;
  }

  long last() {
    return first + count - 1;
  }

  /** The first entry that no checkpoint is known to cover. */
  long firstLive() {
    return Math.max(first, region.floor() + 1);
  }

  /** An estimate, which takes all entries to be of one size. */
  long liveBytes() {
    return bytes * (last() - firstLive() + 1) / count;
  }

  /** Returns false if it was overdue already. */
  boolean makeOverdue() {
    if (overdue) {
      return false;
    }
    overdue = true;
    region.overdueExtents += released ? 0 : 1;
    recount();
    return true;
  }

  /** To be called when its live bytes may have changed. */
  void recount() {
    if (overdue) {
      long change = (released ? 0 : liveBytes()) - overdueBytes;
      overdueBytes += change;
      region.overdueBytes += change;
      data.overdueBytes += change;
    }
  }

  /** Notes that the slots are durable in a file, and lets go of them. */
  void slotsAreIn(StoredFile file, long position) {
    slots = null;
    slotFile = file;
    slotStart = position;
    if (!released && file != data) {
      file.extents.add(this);
    }
  }

  /** The first damaged entry from this one on, both counted from the first; -1 if there is none. */
  int nextDamaged(int entry) {
    return damaged == null ? -1 : damaged.nextSetBit(entry);
  }

  void markDamaged(int entry) {
    damaged = damaged == null ? new BitSet() : damaged;
    damaged.set(entry);
  }

  boolean released() {
    return released;
  }

  /** Lets go of its files. */
  void release() {
    released = true;
    region.overdueExtents -= overdue ? 1 : 0;
    recount();
    data.extents.onReleased();
    if (slotFile != null && slotFile != data) {
      slotFile.extents.onReleased();
    }
  }
}
