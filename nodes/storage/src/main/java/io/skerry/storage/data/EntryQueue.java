package io.skerry.storage.data;

import io.skerry.base.bytes.Slice;
import io.skerry.storage.services.MemoryBudget;
import io.skerry.storage.services.Services;
import io.skerry.storage.services.Turns;
import io.skerry.write.PartEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A region's committed entries that are too large for one turn of the loop, and those that came
 * behind them. A node works on one large entry at a time, so only one can overrun its memory.
 */
final class EntryQueue {
  /** An entry up to so many pages is applied whole. */
  private static final int WHOLE_PAGES = 4;

  /** An entry of which readers see nothing until its end. */
  interface Slices {
    /** Returns false, and does nothing, if no slice is left. */
    boolean applyNext();

    void end();
  }

  private final MemoryBudget memory;
  private final Turns turns;
  private final Consumer<Slice> applyWhole;
  private final Function<Slice, Slices> begin;
  private final Runnable onProgress;
  private final Deque<Slice> entries = new ArrayDeque<>(0);

  /** The rest of the first entry, once it is begun. */
  private @Nullable Slices slices;

  private boolean hasTurn;
  private long bytes;

  /** Calls {@code onProgress} once entries have been applied, or given up for want of memory. */
  EntryQueue(
      Services services,
      Consumer<Slice> applyWhole,
      Function<Slice, Slices> begin,
      Runnable onProgress) {
    memory = services.memory();
    turns = services.turns();
    this.applyWhole = applyWhole;
    this.begin = begin;
    this.onProgress = onProgress;
  }

  int size() {
    return entries.size();
  }

  long bytes() {
    return bytes;
  }

  boolean isInMidEntry() {
    return slices != null;
  }

  /** Takes an entry, unless it can be applied at once. */
  boolean takes(Slice entry) {
    if (entries.isEmpty() && !isLarge(entry)) {
      return false;
    }
    // A copy, since the slice keeps its whole frame alive.
    entries.add(Slice.of(entry.toArray()));
    bytes += entry.length();
    memory.addInFlight(entry.length());
    memory.drift(entry.length());
    askForTurn();
    return true;
  }

  /** The log still has them. What a begun entry has changed must be dropped too. */
  void clear() {
    slices = null;
    while (!entries.isEmpty()) {
      removeFirst();
    }
  }

  private boolean isLarge(Slice entry) {
    return entry.length() > WHOLE_PAGES * memory.pageBytes() || PartEntry.isPacked(entry);
  }

  private void askForTurn() {
    if (!hasTurn && !entries.isEmpty()) {
      hasTurn = true;
      turns.add(this::step);
    }
  }

  private boolean step() {
    if (entries.isEmpty()) {
      // They were cleared, and a replay may be waiting for them to go.
      hasTurn = false;
      onProgress.run();
      return false;
    }
    Slices begun = slices;
    if (begun != null) {
      if (begun.applyNext()) {
        return true;
      }
      slices = null;
      removeFirst();
      begun.end();
    } else if (!memory.mayApplyHeld(entries.getFirst().length())) {
      clear();
    } else if (isLarge(entries.getFirst())) {
      slices = begin.apply(entries.getFirst());
      return true;
    } else {
      applySmallOnes();
    }
    hasTurn = false;
    askForTurn();
    onProgress.run();
    return false;
  }

  private void applySmallOnes() {
    int applied = 0;
    while (applied < memory.pageBytes() && !entries.isEmpty() && !isLarge(entries.getFirst())) {
      Slice entry = removeFirst();
      applied += entry.length();
      applyWhole.accept(entry);
    }
  }

  private Slice removeFirst() {
    Slice entry = entries.removeFirst();
    bytes -= entry.length();
    memory.addInFlight(-entry.length());
    memory.drift(entry.length());
    return entry;
  }
}
