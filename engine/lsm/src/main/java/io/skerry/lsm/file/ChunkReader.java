package io.skerry.lsm.file;

import io.skerry.lsm.coding.BitReader;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.ValueDecoder;
import io.skerry.lsm.migration.OversizedChunk;
import io.skerry.series.ScanGuard;
import org.jspecify.annotations.Nullable;

/** One thread's access to a file's chunks. */
final class ChunkReader {
  private final FileIndex index;
  private final TimeRuns runs;
  private final PageReader headerPages;
  private final PageReader valuePages;
  private final ScanGuard guard;

  /** Kept because such a chunk is read in many parts. */
  private @Nullable OversizedChunk lastOversized;

  /**
   * The cursor that {@link #cursorBefore} gave last, unless its use has ended, and for which key.
   */
  private @Nullable ChunkCursor resumable;

  private int resumableKey;

  ChunkReader(FileIndex index, PageSource pages, ScanGuard guard) {
    this.guard = guard;
    this.index = index;
    runs = new TimeRuns(index, pages);
    headerPages = new PageReader(index, pages);
    valuePages = new PageReader(index, pages);
  }

  /** A new cursor, which ends the use of the previous one. */
  ChunkCursor cursor(Blocks blocks) {
    resumable = null;
    return new ChunkCursor(index, runs, blocks, headerPages);
  }

  /**
   * The same, for one key's chunks alone. While the keys ascend it is one cursor, so that a block's
   * headers are not read again for each.
   */
  ChunkCursor cursorBefore(int key, Blocks blocks) {
    if (resumable == null || !resumable.isOver(blocks) || key <= resumableKey) {
      resumable = cursor(blocks);
    }
    resumableKey = key;
    return resumable;
  }

  /** A run, until another is asked for. */
  TimeRuns times(int run) {
    return runs.at(run);
  }

  /** The time up to which a chunk's points from {@code fromNanos} on may be held at once. */
  long limitNanos(int run, long valuesBit, long fromNanos) {
    OversizedChunk oversized = oversized(run, valuesBit);
    return oversized == null ? Long.MAX_VALUE : oversized.limitNanos(fromNanos);
  }

  /**
   * Appends those of a chunk's points that are in an inclusive range. Returns false if it left some
   * out, to keep the column near a {@link Column#weight}.
   */
  boolean read(int run, long valuesBit, long minNanos, long maxNanos, int weightMax, Column into) {
    if (into.weight() > weightMax) {
      return false;
    }
    OversizedChunk oversized = oversized(run, valuesBit);
    if (oversized != null) {
      return oversized.read(minNanos, maxNanos, weightMax, guard, into);
    }
    int count = runs.at(run).count();
    int textBytes = into.text().size();
    int first = into.extend(count);
    runs.read(into.times(), first);
    ValueDecoder.read(valuePages.at(valuesBit), into, first, count);
    into.trimTail(first, minNanos, maxNanos);
    into.noteAscendingFrom(first);
    if (into.size() < first + count) {
      into.dropUnusedText(first, textBytes);
    }
    return true;
  }

  /** A reader at a chunk's coded values; null if its page is oversized. */
  @Nullable BitReader coded(long valuesBit) {
    return valuePages.isOversizedAt(valuesBit) ? null : valuePages.at(valuesBit);
  }

  /** Null for a chunk in an ordinary page. */
  private @Nullable OversizedChunk oversized(int run, long valuesBit) {
    if (lastOversized == null || lastOversized.valuesBit() != valuesBit) {
      lastOversized =
          valuePages.isOversizedAt(valuesBit)
              ? new OversizedChunk(runs.at(run), valuesBit, valuePages)
              : null;
    }
    return lastOversized;
  }
}
