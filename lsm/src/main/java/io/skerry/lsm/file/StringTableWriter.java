package io.skerry.lsm.file;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.file.StoredIndex.Table;
import io.skerry.series.LabelKeys;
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
  static final int END = 0xFF;
  static final int SPLICE = 0;
  static final int COUNT_BITS = 3;
  static final int COUNT_MAX = (1 << COUNT_BITS) - 1;

  private static final int SKIP_MAX = (END >>> COUNT_BITS) - 1;

  private final byte[] bytes;

  private final ByteWriter block = new ByteWriter();
  private final IntList offsets = new IntList();
  private int count;
  private int previousStart;
  private int previousEnd;

  /** The end of the last edit, in the string being added. */
  private int edited;

  private StringTableWriter(byte[] bytes) {
    this.bytes = bytes;
  }

  static Table write(PackedKeys sorted, PageWriter pages) {
    StringTableWriter writer = new StringTableWriter(sorted.bytes());
    for (int number = 0; number < sorted.size(); number++) {
      writer.add(sorted.starts()[number], sorted.starts()[number + 1]);
      if (writer.count % Table.BLOCK_ENTRIES == 0 || writer.count == sorted.size()) {
        writer.offsets.add(pages.add(writer.block.slice()));
        writer.block.reset();
      }
    }
    return new Table(writer.count, writer.offsets.toArray());
  }

  private void add(int start, int end) {
    if (count++ % Table.BLOCK_ENTRIES == 0) {
      block.writeVarInt(end - start);
      block.write(bytes, start, end - start);
    } else {
      writeEdits(start, end);
    }
    previousStart = start;
    previousEnd = end;
  }

  /** Compares label by label, so that one of another length does not put the rest out of step. */
  private void writeEdits(int start, int end) {
    edited = start;
    int old = previousStart;
    int now = start;
    while (old < previousEnd && now < end) {
      int oldEnd = LabelKeys.labelEnd(bytes, old);
      int nowEnd = LabelKeys.labelEnd(bytes, now);
      int same = Arrays.mismatch(bytes, old, oldEnd, bytes, now, nowEnd);
      if (same >= 0) {
        writeEdit(now + same, oldEnd - old - same, nowEnd - now - same);
      }
      old = oldEnd;
      now = nowEnd;
    }
    if (old < previousEnd || now < end) {
      writeEdit(now, previousEnd - old, end - now);
    }
    block.writeByte(END);
  }

  private void writeEdit(int at, int dropped, int added) {
    int skip = at - edited;
    if (dropped == added && added <= COUNT_MAX && skip <= SKIP_MAX) {
      block.writeByte(skip << COUNT_BITS | added);
    } else {
      block.writeByte(SPLICE);
      block.writeVarInt(skip);
      block.writeVarInt(dropped);
      block.writeVarInt(added);
    }
    block.write(bytes, at, added);
    edited = at + added;
  }
}
