package io.skerry.lsm.file;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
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
  private static final int EDIT_HEAD_BYTES_MAX = 16;

  private final ByteWriter blocks = new ByteWriter();
  private final IntList blockStarts = new IntList();
  private final ByteWriter last = new ByteWriter();
  private int count;

  /** For each label of the last string: where it ends, and whether the one before had it there. */
  private final IntList labelEnds = new IntList();

  private final IntList repeats = new IntList();
  private int labelCount;

  /** The end of the last edit, in the string being added. */
  private int edited;

  int count() {
    return count;
  }

  long bytes() {
    return blocks.size();
  }

  /** Of the string that was added last, like those that follow. */
  int labelCount() {
    return labelCount;
  }

  /** From the string's start. */
  int labelEnd(int position) {
    return labelEnds.get(position);
  }

  boolean repeatsLabel(int position) {
    return repeats.get(position) != 0;
  }

  void add(byte[] bytes, int start, int end) {
    Invariant.check(end - start <= BYTES_MAX, "a file has no key that its reader would refuse");
    int size = blocks.size();
    writeEdits(bytes, start, end);
    if (count++ % Table.BLOCK_ENTRIES == 0) {
      blocks.setSize(size);
      blockStarts.add(size);
      blocks.writeVarInt(end - start);
      blocks.write(bytes, start, end - start);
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
    edited = start;
    int old = 0;
    int paired = start;
    int position = 0;
    for (int now = start, nowEnd; now < end; now = nowEnd, position++) {
      nowEnd = LabelKeys.labelEnd(bytes, now);
      if (position == labelEnds.size()) {
        labelEnds.add(0);
        repeats.add(0);
      }
      int same = 0;
      if (position < labelCount) {
        int oldEnd = labelEnds.get(position);
        same = Arrays.mismatch(last.array(), old, oldEnd, bytes, now, nowEnd);
        if (same >= 0) {
          writeEdit(bytes, now + same, oldEnd - old - same, nowEnd - now - same);
        }
        old = oldEnd;
        paired = nowEnd;
      }
      labelEnds.set(position, nowEnd - start);
      repeats.set(position, same >>> 31);
    }
    labelCount = position;
    if (old < last.size() || paired < end) {
      writeEdit(bytes, paired, last.size() - old, end - paired);
    }
    blocks.writeByte(END);
  }

  private void writeEdit(byte[] bytes, int at, int dropped, int added) {
    int skip = at - edited;
    byte[] out = blocks.reserve(EDIT_HEAD_BYTES_MAX + added + Bytes.SHORT_COPY);
    int size = blocks.size();
    if (dropped == added && added <= COUNT_MAX && skip <= SKIP_MAX) {
      out[size++] = (byte) (skip << COUNT_BITS | added);
    } else {
      out[size++] = SPLICE;
      size = Bytes.putVarLong(out, size, skip);
      size = Bytes.putVarLong(out, size, dropped);
      size = Bytes.putVarLong(out, size, added);
    }
    blocks.setSize(Bytes.copyWithSlack(bytes, at, out, size, added));
    edited = at + added;
  }
}
