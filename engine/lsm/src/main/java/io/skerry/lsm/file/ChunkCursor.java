package io.skerry.lsm.file;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.BitReader;

/** Walks forward over one metric's chunk headers, in order of key and time. */
final class ChunkCursor {
  /** The key once there are no more chunks. Above every key. */
  static final int END = Integer.MAX_VALUE;

  private final FileIndex index;
  private final TimeRuns runs;
  private final Blocks blocks;
  private final PageReader pages;
  private BitReader headers = new BitReader(Slice.EMPTY);
  private int block = -1;
  private int chunksLeft;
  private boolean between;
  private int key = -1;
  private int run;
  private long valuesBit;
  private long valueBits;

  /** Starts before the first chunk. The page reader must serve nothing else meanwhile. */
  ChunkCursor(FileIndex index, TimeRuns runs, Blocks blocks, PageReader pages) {
    this.index = index;
    this.runs = runs;
    this.blocks = blocks;
    this.pages = pages;
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isOver(Blocks others) {
    return blocks == others;
  }

  int key() {
    return key;
  }

  int run() {
    return run;
  }

  /** The chunk's run, until another is asked for. */
  TimeRuns times() {
    return runs.at(run);
  }

  /** Where in the file the chunk's values start. */
  long valuesBit() {
    return valuesBit;
  }

  long valueBits() {
    return valueBits;
  }

  /** Whether another chunk of the same key follows. */
  boolean keyContinues() {
    return chunksLeft > 0
        ? headers.peekNumber() == ColumnWriter.keyCode(0)
        : block + 1 < blocks.count() && blocks.firstKey(block + 1) == key;
  }

  void next() {
    while (chunksLeft == 0) {
      if (block + 1 >= blocks.count()) {
        key = END;
        return;
      }
      enter(block + 1);
    }
    chunksLeft--;
    key += ColumnWriter.keyCode(headers.readAtMost(END - key));
    run += (int) headers.readSigned();
    valuesBit += valueBits;
    valueBits += headers.readSigned();
    index.checkChunk(key, run);
  }

  /**
   * Moves to the first chunk of a later key, and steps over the blocks between. Returns the run of
   * the last chunk that it passed.
   */
  int nextKey() {
    int passed = key;
    int last = block;
    while (last + 1 < blocks.count() && blocks.firstKey(last + 1) == passed) {
      last++;
    }
    if (last > block) {
      enter(last);
    }
    int lastRun;
    do {
      lastRun = run;
      next();
    } while (key == passed);
    return lastRun;
  }

  /** The same, but it returns the time of the passed key's last point. */
  long passKey() {
    return runs.at(nextKey()).maxNanos();
  }

  /**
   * Moves on to the key's first chunk that ends at or after a time. If there is none, {@link #key}
   * is some other.
   */
  void seek(int wantedKey, long nanos) {
    if (between ? key > wantedKey : !isBefore(wantedKey, nanos)) {
      return;
    }
    if (block + 1 < blocks.count() && startsBy(block + 1, wantedKey, nanos)) {
      int low = block + 1;
      int high = blocks.count() - 1;
      while (low < high) {
        int middle = (low + high + 1) >>> 1;
        if (startsBy(middle, wantedKey, nanos)) {
          low = middle;
        } else {
          high = middle - 1;
        }
      }
      enter(low);
    }
    do {
      nextUpTo(wantedKey);
    } while (!between && isBefore(wantedKey, nanos));
  }

  /**
   * Like {@link #next}, but stops short of a block that starts after the key, rather than fetch a
   * page that may never be wanted. {@link #key} is then that block's first, and only {@link #seek}
   * may follow.
   */
  void nextUpTo(int wantedKey) {
    if (chunksLeft == 0 && block + 1 < blocks.count() && blocks.firstKey(block + 1) > wantedKey) {
      between = true;
      key = blocks.firstKey(block + 1);
    } else {
      next();
    }
  }

  private boolean isBefore(int wantedKey, long nanos) {
    return key < wantedKey || (key == wantedKey && times().maxNanos() < nanos);
  }

  /** Whether no wanted chunk can come before this block. */
  private boolean startsBy(int candidate, int wantedKey, long nanos) {
    int firstKey = blocks.firstKey(candidate);
    return firstKey < wantedKey
        || (firstKey == wantedKey && runs.at(blocks.firstRun(candidate)).minNanos() <= nanos);
  }

  private void enter(int number) {
    block = number;
    between = false;
    long start = 8L * blocks.offset(number);
    headers = pages.at(start);
    chunksLeft = (int) headers.read(ColumnWriter.CHUNK_COUNT_BITS);
    long headerBits = Byte.SIZE * headers.read(ColumnWriter.HEADER_BYTES_BITS);
    valuesBit = start + ColumnWriter.CHUNK_COUNT_BITS + ColumnWriter.HEADER_BYTES_BITS + headerBits;
    valueBits = 0;
    key = blocks.firstKey(number);
    run = blocks.firstRun(number);
  }
}
