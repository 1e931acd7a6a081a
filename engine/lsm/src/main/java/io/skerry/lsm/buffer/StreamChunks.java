package io.skerry.lsm.buffer;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.coding.LastWrites;
import java.util.Arrays;

/**
 * Gives a flush one stream's last writes in order of time, a chunk and a field at a time. The rows
 * are ordered once for all fields, and those that stay neighbours are read together.
 */
final class StreamChunks {
  /** A span is a block's place among the {@link #blocks}, and a range of its rows. */
  private static final int SPAN_STRIDE = 3;

  private final LastWrites lastWrites = new LastWrites();
  private final IntList spans = new IntList();
  private RowBlock[] blocks = {};

  /** For each block: how many of the stream's rows it and the older ones have, and its first. */
  private int[] ends = new int[16];

  private int[] starts = new int[16];
  private long[] written = new long[16];
  private final long[] times = new long[Column.CHUNK_POINTS];

  /** Whether all rows are kept, in the order of their writes. */
  private boolean ascends;

  private int[] winners = {};
  private int count;
  private int done;

  /** Moves to a slot of some blocks, which come oldest first, before its first chunk. */
  void start(RowBlock[] ofGroup, int slot, int lastOrder) {
    blocks = ofGroup;
    if (ends.length < blocks.length) {
      ends = new int[2 * blocks.length];
      starts = new int[ends.length];
    }
    count = 0;
    for (int block = 0; block < blocks.length; block++) {
      starts[block] = blocks[block].start(slot);
      count += blocks[block].end(slot, lastOrder) - starts[block];
      ends[block] = count;
    }
    if (written.length < count) {
      written = new long[count + count / 4];
    }
    for (int block = 0, first = 0; block < blocks.length; first = ends[block++]) {
      blocks[block].readTimes(starts[block], starts[block] + ends[block] - first, written, first);
    }
    ascends = LastWrites.strictlyAscending(written, count);
    if (!ascends) {
      count = lastWrites.choose(written, count);
      winners = lastWrites.winners();
    }
    done = 0;
  }

  /** Moves to the next chunk, and returns how many points it has. There are none at the end. */
  int next() {
    int first = done;
    int end = Math.min(count, first + Column.CHUNK_POINTS);
    spans.clear();
    for (int block = 0; done < end; ) {
      int from = ascends ? done : winners[done];
      block = blockOf(from, block);
      int length = Math.min(end - done, ends[block] - from);
      if (!ascends) {
        length = neighbours(length);
      }
      System.arraycopy(written, from, times, done - first, length);
      int row = starts[block] + from - (block == 0 ? 0 : ends[block - 1]);
      spans.add(block);
      spans.add(row);
      spans.add(row + length);
      done += length;
    }
    return end - first;
  }

  /** How many of the next winners were written one after another, up to a limit. */
  private int neighbours(int limit) {
    int length = 1;
    while (length < limit && winners[done + length] == winners[done] + length) {
      length++;
    }
    return length;
  }

  private int blockOf(int write, int last) {
    if (last + 1 < blocks.length && write == ends[last] && write < ends[last + 1]) {
      return last + 1;
    }
    int block = Arrays.binarySearch(ends, 0, blocks.length, write + 1);
    block = block < 0 ? ~block : block;
    while (block > 0 && ends[block - 1] > write) {
      block--;
    }
    return block;
  }

  /** Those of the chunk. */
  long[] times() {
    return times;
  }

  /** Fills a column with the chunk's values of a field, but not with its times. */
  void readField(int field, Column into) {
    into.clear();
    for (int at = 0; at < spans.size(); at += SPAN_STRIDE) {
      int from = spans.get(at + 1);
      int to = spans.get(at + 2);
      blocks[spans.get(at)].readValues(from, to, field, into, into.extend(to - from));
    }
  }
}
