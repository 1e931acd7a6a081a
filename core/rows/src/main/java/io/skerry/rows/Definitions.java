package io.skerry.rows;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;

/**
 * The reader's side of {@link NumberedRows}: the key or schema that each number stands for. One
 * thread adds to it. Another may look up any number that it has been handed in a row.
 */
public final class Definitions {
  private static final int FIXED_BYTES = 64;

  /** Each text as a varint length and its bytes. Both arrays grow by copying. */
  private volatile byte[] bytes = Slice.EMPTY.array();

  private volatile int[] offsets = {};
  private int size;
  private int count;

  /** Gives the next numbers to texts, each a varint length and its bytes. */
  public void add(Slice texts) {
    if (texts.length() > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, size + Math.max(texts.length(), size / 2));
    }
    System.arraycopy(texts.array(), texts.offset(), bytes, size, texts.length());
    ByteReader in = new ByteReader(new Slice(bytes, size, texts.length()));
    int[] starts = offsets;
    while (in.hasRemaining()) {
      if (count == starts.length) {
        starts = Arrays.copyOf(starts, count + Math.max(4, count / 2));
      }
      starts[count++] = in.position();
      in.skip(in.readVarInt());
    }
    offsets = starts;
    size += texts.length();
  }

  /** How many texts have a number. */
  public int count() {
    return count;
  }

  public Slice text(int number) {
    byte[] array = bytes;
    int offset = offsets[number];
    return new ByteReader(new Slice(array, offset, array.length - offset)).readSized();
  }

  /** All texts so far, in the form that {@link #add} takes. Later ones do not change it. */
  public Slice all() {
    return new Slice(bytes, 0, size);
  }

  public long heapBytes() {
    return FIXED_BYTES + bytes.length + (long) Integer.BYTES * offsets.length;
  }
}
