package io.skerry.lsm.coding;

import io.skerry.base.bytes.MalformedException;
import io.skerry.rows.Values;
import java.util.Arrays;

/** Reads what a {@link ChunkEncoder} writes. */
public final class ValueDecoder {
  /** Takes in a dictionary's next string, and returns the number that its points are to have. */
  @FunctionalInterface
  public interface Texts {
    long next(BitReader in, Column column);
  }

  private ValueDecoder() {}

  /** Adds the next string to the column's text, and returns its span. */
  public static long readText(BitReader in, Column column) {
    int offset = column.text().size();
    in.readBytes(column.text());
    if (!column.keepsText()) {
      column.text().setSize(offset);
    }
    return Column.textSpan(offset, column.text().size() - offset);
  }

  /** Fills in the values of {@code count} points that the column already has room for. */
  public static void read(BitReader in, Column column, int from, int count) {
    read(in, column, from, count, ValueDecoder::readText);
  }

  /** The same, but leaves the strings to the caller. */
  public static void read(BitReader in, Column column, int from, int count, Texts texts) {
    int tag = (int) in.read(ValueEncoder.TAG_BITS);
    boolean dense = tag == DenseEncoder.DENSE;
    if (dense) {
      tag = (int) in.read(ValueEncoder.TAG_BITS);
    }
    if (tag == DenseEncoder.NEAR_DECIMALS) {
      NearDecimals.read(in, column, from, count);
    } else if (tag == ValueEncoder.MIXED) {
      readMixed(in, dense, column, from, count, texts);
    } else {
      Arrays.fill(column.tags(), from, from + count, checked(tag));
      readSequence(tag, in, dense, column.numbers(), from, count, column, texts);
    }
  }

  private static void readMixed(
      BitReader in, boolean dense, Column column, int from, int count, Texts texts) {
    byte[] tags = column.tags();
    long[] sequence = new long[count];
    readIntegers(in, dense, sequence, 0, count);
    int to = from + count;
    for (int index = 0; index < count; index++) {
      tags[from + index] = checked(sequence[index]);
    }
    for (int left = Column.tagsPresent(tags, from, to); left != 0; left &= left - 1) {
      int tag = Integer.numberOfTrailingZeros(left);
      int found = 0;
      for (int index = from; index < to; index++) {
        found += tags[index] == tag ? 1 : 0;
      }
      readSequence(tag, in, dense, sequence, 0, found, column, texts);
      int next = 0;
      for (int index = from; index < to; index++) {
        if (tags[index] == tag) {
          column.numbers()[index] = sequence[next++];
        }
      }
    }
  }

  private static void readSequence(
      int tag,
      BitReader in,
      boolean dense,
      long[] numbers,
      int from,
      int count,
      Column column,
      Texts texts) {
    switch (tag) {
      case Values.DOUBLE -> {
        int shift = in.readAtMost(Long.SIZE - 1);
        readIntegers(in, dense, numbers, from, count);
        for (int index = from; index < from + count; index++) {
          numbers[index] <<= shift;
        }
      }
      case Values.STRING -> readStrings(in, dense, numbers, from, count, column, texts);
      default -> readIntegers(in, dense, numbers, from, count);
    }
  }

  private static void readStrings(
      BitReader in, boolean dense, long[] spans, int from, int count, Column column, Texts texts) {
    long[] dictionary = new long[in.readAtMost(count)];
    for (int entry = 0; entry < dictionary.length; entry++) {
      dictionary[entry] = texts.next(in, column);
    }
    readIntegers(in, dense, spans, from, count);
    for (int index = from; index < from + count; index++) {
      if (spans[index] < 0 || spans[index] >= dictionary.length) {
        throw new MalformedException("a string is missing from its dictionary");
      }
      spans[index] = dictionary[(int) spans[index]];
    }
  }

  private static void readIntegers(
      BitReader in, boolean dense, long[] values, int from, int count) {
    if (dense) {
      DenseIntegers.read(in, values, from, count);
    } else {
      IntegerCodec.read(in, values, from, count);
    }
  }

  private static byte checked(long tag) {
    if (tag < 0 || tag > Values.UNSIGNED || tag == Values.WIDE_INTEGER) {
      throw new MalformedException("unknown value tag " + tag);
    }
    return (byte) tag;
  }
}
