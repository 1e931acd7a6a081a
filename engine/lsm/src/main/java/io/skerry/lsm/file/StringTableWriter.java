package io.skerry.lsm.file;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.file.StoredIndex.Table;
import io.skerry.rows.Rows;
import io.skerry.series.LabelKeys;
import io.skerry.series.RollupMark;
import java.util.Arrays;

/**
 * Writes sorted keys, or single labels, in blocks. A block's first string is whole, and each other
 * is the edits that turn the one before into it. Neighbours differ in a few digits of a few labels.
 *
 * <pre>
 * block = length:varint bytes (edit* 0xFF)*
 * edit  = skip:u5 count:u3 bytes                               overwrites 1 to 7 bytes
 *       | 0x00 skip:varint dropped:varint added:varint bytes   anything else
 * </pre>
 */
final class StringTableWriter {
  /** The longest key that can be written, with the mark that a rollup adds. */
  static final int BYTES_MAX = Rows.MAX_KEY_BYTES + RollupMark.BYTES;

  static final int END = 0xFF;
  static final int SPLICE = 0;
  static final int COUNT_BITS = 3;
  static final int COUNT_MAX = (1 << COUNT_BITS) - 1;

  private static final int SKIP_MAX = (END >>> COUNT_BITS) - 1;

  private final ByteWriter blocks = new ByteWriter();
  private final IntList blockStarts = new IntList();
  private final ByteWriter last = new ByteWriter();
  private int count;

  /** The end of the last edit, in the string being added. */
  private int edited;

  int count() {
    return count;
  }

  long bytes() {
    return blocks.size();
  }

  /** The string that was added last. */
  ByteWriter last() {
    return last;
  }

  void add(byte[] bytes, int start, int end) {
    Invariant.check(end - start <= BYTES_MAX, "a file has no key that its reader would refuse");
    if (count++ % Table.BLOCK_ENTRIES == 0) {
      blockStarts.add(blocks.size());
      blocks.writeVarInt(end - start);
      blocks.write(bytes, start, end - start);
    } else {
      writeEdits(bytes, start, end);
    }
    last.reset();
    last.write(bytes, start, end - start);
  }

  Table write(PageWriter pages) {
    int[] offsets = new int[blockStarts.size()];
    for (int block = 0; block < offsets.length; block++) {
      int start = blockStarts.get(block);
      int end = block + 1 < offsets.length ? blockStarts.get(block + 1) : blocks.size();
      offsets[block] = pages.add(new Slice(blocks.array(), start, end - start));
    }
    return new Table(count, offsets);
  }

  /** Compares label by label, so that one of another length does not put the rest out of step. */
  private void writeEdits(byte[] bytes, int start, int end) {
    byte[] previous = last.array();
    int previousEnd = last.size();
    edited = start;
    int old = 0;
    int now = start;
    while (old < previousEnd && now < end) {
      int oldEnd = LabelKeys.labelEnd(previous, old);
      int nowEnd = LabelKeys.labelEnd(bytes, now);
      int same = Arrays.mismatch(previous, old, oldEnd, bytes, now, nowEnd);
      if (same >= 0) {
        writeEdit(bytes, now + same, oldEnd - old - same, nowEnd - now - same);
      }
      old = oldEnd;
      now = nowEnd;
    }
    if (old < previousEnd || now < end) {
      writeEdit(bytes, now, previousEnd - old, end - now);
    }
    blocks.writeByte(END);
  }

  private void writeEdit(byte[] bytes, int at, int dropped, int added) {
    int skip = at - edited;
    if (dropped == added && added <= COUNT_MAX && skip <= SKIP_MAX) {
      blocks.writeByte(skip << COUNT_BITS | added);
    } else {
      blocks.writeByte(SPLICE);
      blocks.writeVarInt(skip);
      blocks.writeVarInt(dropped);
      blocks.writeVarInt(added);
    }
    blocks.write(bytes, at, added);
    edited = at + added;
  }
}
