package io.skerry.rows;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * {@link NumberedRows} in one array that another process has written, with the texts that they
 * spell out. Reusable.
 *
 * <p>A number below a part's count of <i>known</i> texts is the region's own. The later ones stand
 * for the part's texts in their order.
 */
public final class ForeignRows {
  /** Some of the rows, and the texts that they spell out. */
  public record Part(int firstRow, int endRow, int knownTexts, int firstText, int endText) {}

  private static final int SCHEMA = 0;
  private static final int KEY = 1;

  /** Where a row's values begin, and where they end. */
  private static final int VALUES = 2;

  private static final int END = 3;
  private static final int ROW_INTS = 4;

  private static final long VARINT_MARKS = 0x8080_8080_8080_8080L;

  /** Then none of the three varints has over four bytes. */
  private static final int HEAD_BYTES_IN_WORD = 6;

  private static final int KEPT_ROWS = 1 << 16;

  private final HashedRows texts;
  private final BitSet soundKeys = new BitSet();
  private byte[] array = Slice.EMPTY.array();
  private int[] rows = new int[16 * ROW_INTS];
  private long[] nanos = new long[16];
  private int count;

  public ForeignRows(Digests hasher) {
    texts = new HashedRows(hasher);
  }

  /** Forgets everything, and lets go of the array. */
  public void clear() {
    texts.clear();
    array = Slice.EMPTY.array();
    count = 0;
    if (rows.length > KEPT_ROWS * ROW_INTS) {
      rows = new int[KEPT_ROWS * ROW_INTS];
      nanos = new long[KEPT_ROWS];
    }
  }

  public int count() {
    return count;
  }

  public int textCount() {
    return texts.schemaCount;
  }

  /** Reads texts, each after its length, that take so many bytes. */
  public void readTexts(ByteReader in, int bytes) {
    for (int end = in.position() + bytes; in.position() < end; ) {
      int length = in.readVarInt();
      texts.addSchema(in.array(), in.skip(length), length);
    }
  }

  /** Reads {@link PackedTexts}. */
  public void readPackedTexts(Slice packed) {
    texts.addPacked(packed);
  }

  /** Numbers one text ahead of {@link #number}. If it is new, {@code definitions} takes it. */
  public void define(int text, Numbering own, ByteWriter definitions) {
    var _ = own.number(texts, text, definitions, /* remembers= */ true);
  }

  /** Reads rows, whose numbers must be below a limit, and returns the size of their values. */
  public int readRows(ByteReader in, int more, int limit) {
    array = in.array();
    if ((count + more) * ROW_INTS > rows.length) {
      rows = Arrays.copyOf(rows, 2 * (count + more) * ROW_INTS);
      nanos = Arrays.copyOf(nanos, 2 * (count + more));
    }
    int[] out = rows;
    long time = 0;
    int valuesBytes = 0;
    int end = (count + more) * ROW_INTS;
    for (int at = count * ROW_INTS; at < end; at += ROW_INTS) {
      int lengths = readHead(in, out, at);
      if (Integer.compareUnsigned(out[at + SCHEMA], limit) >= 0
          || Integer.compareUnsigned(out[at + KEY], limit) >= 0
          || limit < 0) {
        throw new MalformedException("a row has a number that is not defined");
      }
      int stepBytes = NumberedRows.stepBytes(lengths);
      if (lengths >>> NumberedRows.STEP_BITS > Rows.MAX_VALUES_BYTES) {
        throw new MalformedException("a row's values are longer than a buffer holds");
      }
      int step = in.skip(stepBytes + (lengths >>> NumberedRows.STEP_BITS));
      time += NumberedRows.stepAt(array, step, stepBytes);
      nanos[at / ROW_INTS] = time;
      out[at + VALUES] = step + stepBytes;
      out[at + END] = in.position();
      valuesBytes += lengths >>> NumberedRows.STEP_BITS;
    }
    count += more;
    return valuesBytes;
  }

  /**
   * Takes out those rows of the last part whose key it spells out, and is no {@linkplain
   * Keys#isRunOfLabels run of labels}. Returns one such key, if there is any.
   */
  public @Nullable Slice removeMalformed(Part part) {
    Slice malformed = null;
    soundKeys.clear();
    int kept = part.firstRow;
    for (int row = part.firstRow; row < part.endRow; row++) {
      int text = rows[row * ROW_INTS + KEY] - part.knownTexts;
      if (text >= 0 && !soundKeys.get(text)) {
        Slice key = texts.text(part.firstText + text);
        if (!Keys.isRunOfLabels(key)) {
          malformed = key;
          continue;
        }
        soundKeys.set(text);
      }
      if (kept < row) {
        System.arraycopy(rows, row * ROW_INTS, rows, kept * ROW_INTS, ROW_INTS);
        nanos[kept] = nanos[row];
      }
      kept++;
    }
    count = kept;
    return malformed;
  }

  /** Reads a row's two numbers and returns its lengths, nearly always from one word. */
  private int readHead(ByteReader in, int[] out, int at) {
    long word = Values.wordAt(array, in.position());
    long first = ~word & VARINT_MARKS;
    long second = first & (first - 1);
    long third = second & (second - 1);
    int schemaBits = 7 * (Long.numberOfTrailingZeros(first) / Byte.SIZE + 1);
    int keyBits = 7 * (Long.numberOfTrailingZeros(second) / Byte.SIZE + 1);
    int bytes = Long.numberOfTrailingZeros(third) / Byte.SIZE + 1;
    if (bytes > HEAD_BYTES_IN_WORD) {
      out[at + SCHEMA] = in.readVarInt();
      out[at + KEY] = in.readVarInt();
      return in.readVarInt();
    }
    in.skip(bytes);
    long bits = Long.compress(word, ~VARINT_MARKS);
    out[at + SCHEMA] = (int) (bits & ~(-1L << schemaBits));
    out[at + KEY] = (int) ((bits & ~(-1L << keyBits)) >>> schemaBits);
    return (int) ((bits & ~(-1L << (7 * bytes))) >>> keyBits);
  }

  /**
   * Gives a part's rows the region's numbers for the texts that it spells out.
   *
   * @param definitions takes the texts that are new to the region
   * @param known gives the number for each of the known texts
   * @return four bytes for each text, which are its number
   */
  public Slice number(Part part, Numbering own, ByteWriter definitions, IntUnaryOperator known) {
    byte[] numbers = new byte[Integer.BYTES * (part.endText - part.firstText)];
    for (int text = part.firstText, at = 0; text < part.endText; text++, at += Integer.BYTES) {
      Bytes.putInt(numbers, at, own.number(texts, text, definitions));
    }
    for (int at = part.firstRow * ROW_INTS; at < part.endRow * ROW_INTS; at += ROW_INTS) {
      for (int field = at + SCHEMA; field <= at + KEY; field++) {
        int text = rows[field] - part.knownTexts;
        rows[field] =
            text < 0 ? known.applyAsInt(rows[field]) : Bytes.getInt(numbers, Integer.BYTES * text);
      }
    }
    return Slice.of(numbers);
  }

  /** Takes a step of {@link Numbering#touch} for some texts. */
  public long touch(int firstText, int endText, Numbering own, int step) {
    long sum = 0;
    for (int text = firstText; text < endText; text++) {
      sum += own.touch(texts, text, step);
    }
    return sum;
  }

  /** Writes rows that have only the region's numbers. */
  public void write(int from, int to, DeltaRowsWriter out) {
    int[] ints = rows;
    for (int row = from, at = from * ROW_INTS; row < to; row++, at += ROW_INTS) {
      out.add(
          ints[at + SCHEMA], ints[at + KEY], nanos[row], array, ints[at + VALUES], ints[at + END]);
    }
  }

  /** The same, as {@link NumberedRows}. */
  public void write(int from, int to, ByteWriter out) {
    int[] ints = rows;
    for (int row = from, at = from * ROW_INTS; row < to; row++, at += ROW_INTS) {
      int length = ints[at + END] - ints[at + VALUES];
      long step = nanos[row] - (row == from ? 0 : nanos[row - 1]);
      byte[] target = out.reserve(NumberedRows.HEAD_BYTES_MAX + length + Bytes.SHORT_COPY);
      int values =
          NumberedRows.putHead(target, out.size(), ints[at + SCHEMA], ints[at + KEY], length, step);
      out.setSize(Bytes.copyWithSlack(array, ints[at + VALUES], target, values, length));
    }
  }
}
