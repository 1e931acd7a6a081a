package io.skerry.rows;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import org.jspecify.annotations.Nullable;

/**
 * The writer's side of {@link NumberedRows}: gives each key and schema of a region the next number
 * when it first appears.
 *
 * <p>If its numbers are those of a {@link NumberedTexts}, it leaves the texts to that once they are
 * through the log. It remembers only those of rows with many values, which gateways of 0.6.0 spell
 * out, since a hash is quicker to find than a text.
 */
public final class Numbering {
  /** How many reads, each of which needs the last, a look-up in a large table waits for. */
  public static final int TOUCH_STEPS = 3;

  /** The most that one number takes. */
  private static final int ONE_VALUE_BYTES = 1 + Long.BYTES;

  /** Reading so many takes a few milliseconds. */
  private static final int READ_BACK_TEXTS_MAX = 1 << 14;

  /** Undoes the multiplication in {@link NumberedTexts#checksumWith}. */
  private static final int CHECKSUM_INVERSE = 0x0E8B_2F51;

  private long[] slots = NumberSlots.withRoomFor(0);

  private int count;
  private int checksum;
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
    numbering.checksum = table.checksum();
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
  public boolean isFull(int maxTexts, long maxDefinedBytes) {
    return count >= maxTexts || definedBytes >= maxDefinedBytes;
  }

  /** How many texts have a number. */
  public int count() {
    return count;
  }

  /** As {@link NumberedTexts#checksum}, of all texts that have a number. */
  public int checksum() {
    return checksum;
  }

  /** Whether its first so many texts have this checksum. False also if that is hard to tell. */
  public boolean beginsWith(int texts, int theirChecksum) {
    if (table == null
        || texts > table.count()
        || texts < Math.max(0, table.count() - READ_BACK_TEXTS_MAX)) {
      return false;
    }
    ByteWriter scratch = new ByteWriter();
    int earlier = table.checksum();
    for (int number = table.count() - 1; number >= texts; number--) {
      int own = NumberedTexts.checksumWith(0, table.text(number, scratch));
      earlier = CHECKSUM_INVERSE * (earlier - own);
    }
    return earlier == theirChecksum;
  }

  public long heapBytes() {
    return (long) Long.BYTES * slots.length;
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
      byte[] source = rows.array(row);
      int body = rows.body(row);
      int length = Rows.valuesLength(source, body);
      int keyNumber = number(rows, key, definitions, length > ONE_VALUE_BYTES);
      long nanos = Rows.timestamp(source, body);
      byte[] array = out.reserve(NumberedRows.HEAD_BYTES_MAX + length + Bytes.SHORT_COPY);
      int at =
          NumberedRows.putHead(
              array, out.size(), schemaNumber, keyNumber, length, nanos - lastNanos);
      out.setSize(Bytes.copyWithSlack(source, Rows.valuesOffset(source, body), array, at, length));
      lastNanos = nanos;
    }
  }

  /**
   * Pulls into the processor's cache what one step of a text's look-up reads. If each step is taken
   * for many texts before the next, their misses overlap. The caller must keep the result.
   */
  long touch(HashedRows rows, int text, int step) {
    long low = rows.digests[Digests.WORDS * text + Digests.LOW];
    return (step == 0 ? NumberSlots.touch(slots, low) : 0)
        + (table == null ? 0 : table.touch((int) low, step));
  }

  /** The number of one of the rows' texts. A new one is also written to {@code definitions}. */
  public int number(HashedRows rows, int text, ByteWriter definitions) {
    return number(rows, text, definitions, false);
  }

  /** With {@code remembers}, a later look-up needs only the text's hash. */
  int number(HashedRows rows, int text, ByteWriter definitions, boolean remembers) {
    long low = rows.digests[Digests.WORDS * text + Digests.LOW];
    long high = rows.digests[Digests.WORDS * text + Digests.HIGH];
    int number = NumberSlots.find(slots, low, high);
    if (number != NumberSlots.ABSENT) {
      return number;
    }
    number = table == null ? NumberedTexts.ABSENT : table.find((int) low, rows.text(text));
    if (number == NumberedTexts.ABSENT) {
      number = define(rows.text(text), definitions);
    } else if (!remembers) {
      return number;
    }
    NumberSlots.add(slots, low, high, number);
    passing += remembers ? 0 : 1;
    if (NumberSlots.isCrowded(slots, ++held)) {
      rebuild();
    }
    return number;
  }

  private int define(Slice text, ByteWriter definitions) {
    definitions.writeSized(text);
    definedBytes += text.length();
    checksum = NumberedTexts.checksumWith(checksum, text);
    return count++;
  }

  /** Makes room for about as many again as it keeps. */
  private void rebuild() {
    int applied = 0;
    if (table != null && isMostlyPassing()) {
      applied = table.count();
      held = count - applied;
      passing = held;
    }
    slots = NumberSlots.copy(slots, applied, NumberSlots.withRoomFor(held));
  }
}
