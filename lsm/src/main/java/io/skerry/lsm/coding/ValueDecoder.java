package io.skerry.lsm.coding;

import io.skerry.base.bytes.MalformedException;
import io.skerry.rows.Values;
import java.util.Arrays;

/** Reads what {@link ValueEncoder} writes. */
public final class ValueDecoder {
  private ValueDecoder() {}

  /** Fills in the values of {@code count} points that the column already has room for. */
  public static void read(BitReader in, Column column, int from, int count) {
    int tag = (int) in.read(ValueEncoder.TAG_BITS);
    if (tag == ValueEncoder.MIXED) {
      readMixed(in, column, from, count);
    } else {
      Arrays.fill(column.tags(), from, from + count, checked(tag));
      readSequence(tag, in, column.numbers(), from, count, column);
    }
  }

  private static void readMixed(BitReader in, Column column, int from, int count) {
    byte[] tags = column.tags();
    long[] sequence = new long[count];
    IntegerCodec.read(in, sequence, 0, count);
    int to = from + count;
    for (int index = 0; index < count; index++) {
      tags[from + index] = checked(sequence[index]);
    }
    for (int left = ValueEncoder.tagsPresent(tags, from, to); left != 0; left &= left - 1) {
      int tag = Integer.numberOfTrailingZeros(left);
      int found = 0;
      for (int index = from; index < to; index++) {
        found += tags[index] == tag ? 1 : 0;
      }
      readSequence(tag, in, sequence, 0, found, column);
      int next = 0;
      for (int index = from; index < to; index++) {
        if (tags[index] == tag) {
          column.numbers()[index] = sequence[next++];
        }
      }
    }
  }

  private static void readSequence(
      int tag, BitReader in, long[] numbers, int from, int count, Column column) {
    switch (tag) {
      case Values.DOUBLE -> {
        int shift = in.readAtMost(Long.SIZE - 1);
        IntegerCodec.read(in, numbers, from, count);
        for (int index = from; index < from + count; index++) {
          numbers[index] <<= shift;
        }
      }
      case Values.STRING -> readStrings(in, numbers, from, count, column);
      default -> IntegerCodec.read(in, numbers, from, count);
    }
  }

  private static void readStrings(BitReader in, long[] spans, int from, int count, Column column) {
    long[] dictionary = new long[in.readAtMost(count)];
    for (int entry = 0; entry < dictionary.length; entry++) {
      int offset = column.text().size();
      dictionary[entry] = Column.textSpan(offset, in.readBytes(column.text()));
    }
    IntegerCodec.read(in, spans, from, count);
    for (int index = from; index < from + count; index++) {
      if (spans[index] < 0 || spans[index] >= dictionary.length) {
        throw new MalformedException("a string is missing from its dictionary");
      }
      spans[index] = dictionary[(int) spans[index]];
    }
  }

  private static byte checked(long tag) {
    if (tag < 0 || tag > Values.UNSIGNED || tag == Values.WIDE_INTEGER) {
      throw new MalformedException("unknown value tag " + tag);
    }
    return (byte) tag;
  }
}
