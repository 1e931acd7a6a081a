package io.skerry.rows;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import org.jspecify.annotations.Nullable;

/**
 * The writer's side of {@link NumberedRows}: gives each key and schema of a region the next number
 * when it first appears. It knows a text by 104 bits of its hash, and keeps none of its bytes.
 *
 * <p>If its numbers are those of a {@link NumberedTexts}, it leaves the texts to that once they are
 * through the log. It remembers only those of rows with many values, which gateways always spell
 * out, since a hash is quicker to find than a text.
 */
public final class Numbering {

  private static final int SLOTS_MIN = 8;
  private static final long NUMBER_MASK = ~Digests.HASH_MASK;

  /** Leaves room for the texts of the largest part, which has under 2^22 rows. */
  private static final int FULL_COUNT = 1 << 22;

  private static final int MAX_HEAD_BYTES = 3 * 5 + 1 + Long.BYTES;

  /**
   * Open addressing, with two words a slot: the low half of a hash, and the top of its high half
   * above the number plus one. The second is zero in a free slot.
   */
  private long[] slots = new long[2 * SLOTS_MIN];

  private int count;
  private int held;

  /** How many of those held it has no use for once the table has them. */
  private int passing;

  private long definedBytes;
  private @Nullable NumberedTexts table;

  /** Goes on from a table's numbers. */
  public static Numbering continuing(NumberedTexts table) {
    Numbering numbering = new Numbering();
    numbering.table = table;
    numbering.count = table.count();
    numbering.definedBytes = table.spelledBytes();
    return numbering;
  }

  /** Leaves to a table the texts that it has. Those must be the first of this numbering. */
  public void leaveTo(NumberedTexts applied) {
    Invariant.check(applied.count() <= count, "a table has only the texts that were logged");
    table = applied;
    if (applied.count() == count && isMostlyPassing()) {
      rebuild();
    }
  }

  /** Whether {@link #leaveTo} could free much. */
  public boolean isMostlyPassing() {
    return 2 * passing > held;
  }

  /** Whether it must be replaced before more rows are written. */
  public boolean isFull(long maxDefinedBytes) {
    return count >= FULL_COUNT || definedBytes >= maxDefinedBytes;
  }

  /** How many texts have a number. */
  public int count() {
    return count;
  }

  public long heapBytes() {
    return (long) Long.BYTES * slots.length;
  }

  /** Pulls the start of the slots into the processor's cache. See {@link #warm}. */
  public int touch() {
    return slots.length;
  }

  /**
   * Pulls into the processor's cache what writing some rows will look up.
   *
   * @return a sum of what was read, which the caller must keep so that the reads are not dropped
   */
  public long warm(HashedRows rows, int from, int to) {
    long sum = 0;
    int mask = slots.length - 2;
    for (int text = rows.schemaCount + from; text < rows.schemaCount + to; text++) {
      sum += slots[(int) rows.digests[Digests.WORDS * text] & mask];
      sum += slots[(int) rows.digests[Digests.WORDS * rows.schemaOf(text)] & mask];
    }
    return sum;
  }

  /** Writes some rows to {@code out}, and the texts that get a number to {@code definitions}. */
  public void write(HashedRows rows, int from, int to, ByteWriter definitions, ByteWriter out) {

    long lastNanos = 0;
    int schema = -1;
    int schemaNumber = 0;
    for (int row = from; row < to; row++) {
      int key = rows.schemaCount + row;
      if (rows.schemaOf(key) != schema) {
        schema = rows.schemaOf(key);
        schemaNumber = number(rows, schema, definitions, true);
      }
      int digest = Digests.WORDS * key;
      long high = rows.digests[digest + Digests.HIGH];
      boolean inline = Digests.valueBytes(high) <= Digests.INLINE_VALUE_BYTES;
      int valuesLength =
          inline ? Digests.valueBytes(high) : Rows.valuesLength(rows.array(row), rows.body(row));
      byte[] array = out.reserve(MAX_HEAD_BYTES + valuesLength + Digests.INLINE_VALUE_BYTES);
      int at = Bytes.putVarLong(array, out.size(), schemaNumber);
      at = Bytes.putVarLong(array, at, number(rows, key, definitions, !inline));
      long nanos = rows.digests[digest + Digests.NANOS];
      long step = Bytes.zigzag(nanos - lastNanos);
      int stepBytes = (Long.SIZE + 7 - Long.numberOfLeadingZeros(step)) >>> 3;
      at = Bytes.putVarLong(array, at, valuesLength << NumberedRows.STEP_BITS | stepBytes);
      Bytes.putLong(array, at, step);
      at += stepBytes;
      lastNanos = nanos;
      if (inline) {
        array[at] = (byte) high;
        Bytes.putLong(array, at + 1, rows.digests[digest + Digests.VALUES]);
      } else {
        byte[] source = rows.array(row);
        System.arraycopy(
            source, Rows.valuesOffset(source, rows.body(row)), array, at, valuesLength);
      }
      out.setSize(at + valuesLength);
    }
  }

  /** The number of one of the rows' texts. A new one is also written to {@code definitions}. */
  public int number(HashedRows rows, int text, ByteWriter definitions) {
    return number(rows, text, definitions, false);
  }

  private int number(HashedRows rows, int text, ByteWriter definitions, boolean remembers) {
    long low = rows.digests[Digests.WORDS * text + Digests.LOW];
    long high = rows.digests[Digests.WORDS * text + Digests.HIGH] & Digests.HASH_MASK;
    int mask = slots.length - 2;
    int at = (int) low & mask;
    for (; slots[at + 1] != 0; at = (at + 2) & mask) {
      if (slots[at] == low && (slots[at + 1] & ~NUMBER_MASK) == high) {
        return (int) (slots[at + 1] & NUMBER_MASK) - 1;
      }
    }
    int number = table == null ? NumberedTexts.ABSENT : table.find((int) low, rows.text(text));
    if (number == NumberedTexts.ABSENT) {
      number = define(rows.text(text), definitions);
    } else if (!remembers) {
      return number;
    }
    slots[at] = low;
    slots[at + 1] = high | (number + 1);
    passing += remembers ? 0 : 1;
    if (3L * ++held > slots.length) {
      rebuild();
    }
    return number;
  }

  private int define(Slice text, ByteWriter definitions) {
    Invariant.check(count + 1 < NUMBER_MASK, "a full numbering takes no more rows");
    definitions.writeSized(text);
    definedBytes += text.length();
    return count++;
  }

  /** Makes room for about as many again as it keeps. */
  private void rebuild() {
    long[] old = slots;
    int applied = 0;
    if (table != null && isMostlyPassing()) {
      applied = table.count();
      held = count - applied;
      passing = held;
    }
    slots = new long[2 * Math.max(SLOTS_MIN, Integer.highestOneBit(5 * held))];
    int mask = slots.length - 2;
    for (int from = 0; from < old.length; from += 2) {
      if ((old[from + 1] & NUMBER_MASK) > applied) {
        int at = (int) old[from] & mask;
        while (slots[at + 1] != 0) {
          at = (at + 2) & mask;
        }
        slots[at] = old[from];
        slots[at + 1] = old[from + 1];
      }
    }
  }
}
