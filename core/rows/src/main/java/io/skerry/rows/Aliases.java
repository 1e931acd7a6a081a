package io.skerry.rows;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * The number in a {@link NumberedTexts} that each number of a {@link Numbering} stands for. One
 * thread adds to it. Another may look up any number that it has been handed in a row.
 */
public final class Aliases implements IntUnaryOperator {
  private static final int FIXED_BYTES = 48;

  private volatile int[] numbers = {};
  private int count;

  /** Gives the next numbers to texts, each a varint length and its bytes. */
  public void define(Slice texts, NumberedTexts table) {
    int[] array = numbers;
    for (ByteReader in = new ByteReader(texts); in.hasRemaining(); ) {
      if (count == array.length) {
        array = Arrays.copyOf(array, count + 4 + count / 2);
      }
      array[count++] = table.intern(in.readSized());
    }
    numbers = array;
  }

  /** A batch as {@link DeltaRows}, whose texts get the first numbers. */
  public Slice number(Slice batch, NumberedTexts table) {
    HashedRows hashed = HashedRows.of(batch);
    ByteWriter texts = new ByteWriter();
    ByteWriter rows = new ByteWriter();
    new Numbering().write(hashed, 0, hashed.count(), texts, rows);
    define(texts.slice(), table);
    return DeltaRowsWriter.of(rows.slice());
  }

  public int count() {
    return count;
  }

  @Override
  public int applyAsInt(int number) {
    return numbers[number];
  }

  public long heapBytes() {
    return FIXED_BYTES + (long) Integer.BYTES * numbers.length;
  }
}
