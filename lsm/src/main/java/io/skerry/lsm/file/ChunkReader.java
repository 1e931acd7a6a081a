package io.skerry.lsm.file;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.ValueDecoder;

/** One thread's access to a file's chunks. */
final class ChunkReader {
  private final FileIndex index;
  private final TimeRuns runs;
  private final PageReader headerPages;
  private final PageReader valuePages;

  ChunkReader(FileIndex index, PageSource pages) {
    this.index = index;
    runs = new TimeRuns(index, pages);
    headerPages = new PageReader(index, pages);
    valuePages = new PageReader(index, pages);
  }

  /** A new cursor, which ends the use of the previous one. */
  ChunkCursor cursor(Blocks blocks) {
    return new ChunkCursor(index, runs, blocks, headerPages);
  }

  /** A run, until another is asked for. */
  TimeRuns times(int run) {
    return runs.at(run);
  }

  /** Appends those of a chunk's points that are in an inclusive range. */
  void read(int run, long valuesBit, long minNanos, long maxNanos, Column into) {
    int count = runs.at(run).count();
    int textBytes = into.text().size();
    int first = into.extend(count);
    runs.read(into.times(), first);
    ValueDecoder.read(valuePages.at(valuesBit), into, first, count);
    into.trimTail(first, minNanos, maxNanos);
    if (into.size() < first + count) {
      into.dropUnusedText(first, textBytes);
    }
  }
}
