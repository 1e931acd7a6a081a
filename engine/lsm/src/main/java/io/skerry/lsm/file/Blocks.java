package io.skerry.lsm.file;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.BitReader;

/** The directory of one metric's blocks, as {@link ColumnWriter} writes it. */
final class Blocks {
  /** The directory of a metric that a file lacks: the code for a count of zero. */
  static final Blocks NONE = new Blocks(Slice.of(new byte[] {1}), 0);

  private static final int STRIDE = 3;

  /** For each block: its first key, its first run and its offset in the file. */
  private final int[] records;

  private final int endOffset;
  private final SpellingRuns spellings;

  Blocks(Slice directory, int firstOffset) {
    BitReader in = new BitReader(directory);
    records =
        new int
            [Math.multiplyExact(
                in.readAtMost(Math.clamp(8L * directory.length(), 0, Integer.MAX_VALUE)), STRIDE)];
    int key = 0;
    int run = 0;
    int offset = firstOffset;
    for (int at = 0; at < records.length; at += STRIDE) {
      key += in.readAtMost(Integer.MAX_VALUE - key);
      run += (int) in.readSigned();
      records[at] = key;
      records[at + 1] = run;
      records[at + 2] = offset;
      offset += in.readAtMost(Integer.MAX_VALUE - offset);
    }
    endOffset = offset;
    spellings = SpellingRuns.read(in, 8L * directory.end());
  }

  int spellingOf(int key) {
    return spellings.of(key);
  }

  int count() {
    return records.length / STRIDE;
  }

  int firstKey(int block) {
    return records[block * STRIDE];
  }

  int firstRun(int block) {
    return records[block * STRIDE + 1];
  }

  int offset(int block) {
    return records[block * STRIDE + 2];
  }

  /** No more keys than this have a chunk in the blocks, in a file with this many. */
  long keysBound(int keyCount) {
    long bound = 0;
    for (int block = 0; block < count(); block++) {
      int lastKey = block + 1 < count() ? firstKey(block + 1) : keyCount - 1;
      bound += Math.min(ColumnWriter.BLOCK_CHUNKS_MAX, lastKey - firstKey(block) + 1);
    }
    return bound;
  }

  int endOffset() {
    return endOffset;
  }

  long heapBytes() {
    return 40 + (long) Integer.BYTES * records.length + spellings.heapBytes();
  }
}
