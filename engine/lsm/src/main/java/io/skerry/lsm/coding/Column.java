package io.skerry.lsm.coding;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.rows.ValueReader;
import io.skerry.rows.Values;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.Floats;
import io.skerry.series.Points;
import io.skerry.series.retention.TimeRanges;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A reusable list of one series' points in stored form: each value is a tag and a number as {@link
 * ValueReader} gives them, so a decimal never passes through a double. A string's number is its
 * offset in {@link #text} in the high half and its length in the low half.
 */
public final class Column {
  /** The most points that are coded together. */
  public static final int CHUNK_POINTS = 256;

  /** Text counts against a reader's limits as the points that would take the same heap. */
  private static final int TEXT_BYTES_PER_POINT = 8;

  /** Fewer points are turned into floats sooner one by one. */
  private static final int VECTOR_POINTS_MIN = 24;

  /** By tag: what turns a number into its float. */
  private static final double[] DIVISORS =
      IntStream.range(0, 32)
          .mapToDouble(
              tag ->
                  tag <= Values.MAX_SCALE
                      ? Values.powerOfTen(tag)
                      : tag == Values.INTEGER ? 1 : Double.NaN)
          .toArray();

  private final ByteWriter text = new ByteWriter(0);
  private final LastWrites lastWrites = new LastWrites();
  private final ValueReader reader = new ValueReader();
  private long[] times = new long[16];
  private long[] numbers = new long[16];
  private byte[] tags = new byte[16];
  private long[] spareLongs = new long[0];
  private byte[] spareTags = new byte[0];
  private double[] floats = new double[0];
  private int size;

  /** So many of the first points are known to ascend strictly. */
  private int ascending;

  private final boolean keepsText;

  public Column() {
    this(true);
  }

  /** Unless it keeps text, every string that is read into it is empty. */
  public Column(boolean keepsText) {
    this.keepsText = keepsText;
  }

  public boolean isStaleMarker(int index) {
    return tags[index] == Values.DOUBLE && numbers[index] == Points.STALE_BITS;
  }

  public boolean keepsText() {
    return keepsText;
  }

  public int size() {
    return size;
  }

  /** The points and their text, counted in points. */
  public int weight() {
    return size + text.size() / TEXT_BYTES_PER_POINT;
  }

  /** Keeps only the first points. */
  public void truncate(int count) {
    size = count;
    ascending = Math.min(ascending, count);
  }

  /** Notes that the times from an index on ascend strictly, which {@link #resolve} then trusts. */
  public void noteAscendingFrom(int first) {
    if (first == ascending && first < size && (first == 0 || times[first] > times[first - 1])) {
      ascending = size;
    }
  }

  /** Like the other arrays, valid until the column grows or is resolved. */
  public long[] times() {
    return times;
  }

  public long[] numbers() {
    return numbers;
  }

  public byte[] tags() {
    return tags;
  }

  public ByteWriter text() {
    return text;
  }

  /** A bit for each tag that occurs. */
  public static int tagsPresent(byte[] tags, int from, int to) {
    if (from < to && Arrays.equals(tags, from, to - 1, tags, from + 1, to)) {
      return 1 << tags[from];
    }
    int present = 0;
    for (int index = from; index < to; index++) {
      present |= 1 << tags[index];
    }
    return present;
  }

  public static long textSpan(int offset, int length) {
    return (long) offset << Integer.SIZE | length;
  }

  public static int textOffset(long number) {
    return (int) (number >>> Integer.SIZE);
  }

  public static int textLength(long number) {
    return (int) number;
  }

  public void clear() {
    truncate(0);
    text.reset();
  }

  /** Adds points for the caller to fill in, and returns the index of the first. */
  public int extend(int count) {
    int first = size;
    size += count;
    if (size > times.length) {
      int capacity = Math.max(size, 2 * times.length);
      times = Arrays.copyOf(times, capacity);
      numbers = Arrays.copyOf(numbers, capacity);
      tags = Arrays.copyOf(tags, capacity);
    }
    return first;
  }

  /**
   * Sets a point's value from a row, whose values start at {@code offset}. Returns the offset of
   * the value after it.
   */
  public int setValue(int index, byte[] source, int offset, int field) {
    int tag = reader.read(source, offset, field);
    long number = reader.number();
    if (tag == Values.STRING) {
      number = addText(source, reader.position() - (int) number, keepsText ? (int) number : 0);
    }
    tags[index] = (byte) tag;
    numbers[index] = number;
    return reader.position();
  }

  /** Sets a point's value to a string. */
  public void setText(int index, byte[] source, int offset, int length) {
    tags[index] = Values.STRING;
    numbers[index] = addText(source, offset, keepsText ? length : 0);
  }

  /** The number that a table gives to one of the strings. */
  int intern(long span, ByteKeyTable table) {
    return table.intern(text.array(), textOffset(span), textOffset(span) + textLength(span));
  }

  /** Drops the first points, and the text that the rest do not use. */
  public void dropFirst(int count) {
    remove(0, count);
    dropUnusedText(0, 0);
  }

  /** Drops the points outside an inclusive range from an ascending tail that starts at an index. */
  public void trimTail(int from, long minNanos, long maxNanos) {
    while (size > from && times[size - 1] > maxNanos) {
      truncate(size - 1);
    }
    int first = from;
    while (first < size && times[first] < minNanos) {
      first++;
    }
    remove(from, first);
  }

  /** Drops the points from an index on whose times are in the ranges. Their text stays, unused. */
  public void erase(int from, TimeRanges gone) {
    if (!gone.isEmpty()) {
      erase(from, gone::contains);
    }
  }

  public void erase(int from, LongPredicate isGone) {
    int kept = from;
    for (int index = from; index < size; index++) {
      if (!isGone.test(times[index])) {
        times[kept] = times[index];
        numbers[kept] = numbers[index];
        tags[kept++] = tags[index];
      }
    }
    size = kept;
    ascending = Math.min(ascending, from);
  }

  private void remove(int from, int to) {
    if (to > from) {
      System.arraycopy(times, to, times, from, size - to);
      System.arraycopy(numbers, to, numbers, from, size - to);
      System.arraycopy(tags, to, tags, from, size - to);
      size -= to - from;
      ascending = Math.min(ascending, from);
    }
  }

  /**
   * Frees the text from an offset on that no point from an index on refers to. So a trimmed chunk
   * weighs only what is left of it.
   */
  public void dropUnusedText(int from, int textFrom) {
    if (text.size() == textFrom) {
      return;
    }
    long[] spans =
        IntStream.range(from, size)
            .filter(index -> tags[index] == Values.STRING)
            .mapToLong(index -> numbers[index])
            .sorted()
            .distinct()
            .toArray();
    long[] moved = new long[spans.length];
    text.setSize(textFrom);
    for (int span = 0; span < spans.length; span++) {
      moved[span] = addText(text.array(), textOffset(spans[span]), textLength(spans[span]));
    }
    for (int index = from; index < size; index++) {
      if (tags[index] == Values.STRING) {
        numbers[index] = moved[Arrays.binarySearch(spans, numbers[index])];
      }
    }
  }

  /**
   * Its points, of which there must be one. Null unless all are finite floats or signed integers.
   * Valid until the column changes.
   */
  public @Nullable Floats asFiniteFloats() {
    if (floats.length < size) {
      floats = new double[numbers.length];
    }
    if (size >= VECTOR_POINTS_MIN && tags[0] <= Values.INTEGER && hasOneTag()) {
      Values.toDoubles(numbers, scaleAt(0), floats, size);
    } else {
      for (int index = 0; index < size; index++) {
        floats[index] = floatAt(index);
        if (!Double.isFinite(floats[index])) {
          return null;
        }
      }
    }
    return new Floats(times, floats, size);
  }

  /** A float or a signed integer, and NaN for any other value. */
  public double floatAt(int index) {
    return floatOf(tags[index], numbers[index]);
  }

  /** The same for a stored value. Neighbours' tags differ at random, so it has no branch. */
  public static double floatOf(int tag, long number) {
    long isRaw = ((tag ^ Values.DOUBLE) - 1L) >> 63;
    long quotient = Double.doubleToRawLongBits(number / DIVISORS[tag & (DIVISORS.length - 1)]);
    return Double.longBitsToDouble((number & isRaw) | (quotient & ~isRaw));
  }

  private boolean hasOneTag() {
    return size > 0 && Arrays.equals(tags, 0, size - 1, tags, 1, size);
  }

  private int scaleAt(int index) {
    return tags[index] == Values.INTEGER ? 0 : tags[index];
  }

  /** Sorts by time and keeps, of the points with one time, the one that was added last. */
  public void resolve() {
    if (LastWrites.ascendFrom(times, ascending, size)) {
      ascending = 0;
      return;
    }
    int written = size;
    size = lastWrites.choose(times, written, ascending);
    ascending = 0;
    if (lastWrites.changesNothing(written)) {
      return;
    }
    if (spareLongs.length != times.length) {
      spareLongs = new long[times.length];
      spareTags = new byte[times.length];
    }
    times = gather(times);
    numbers = gather(numbers);
    byte[] gathered = spareTags;
    lastWrites.gather(tags, gathered);
    spareTags = tags;
    tags = gathered;
  }

  private long[] gather(long[] source) {
    long[] gathered = spareLongs;
    lastWrites.gather(source, gathered);
    spareLongs = source;
    return gathered;
  }

  /** Stores a string and returns its number. */
  private long addText(byte[] source, int offset, int length) {
    long span = textSpan(text.size(), length);
    text.write(source, offset, length);
    return span;
  }
}
