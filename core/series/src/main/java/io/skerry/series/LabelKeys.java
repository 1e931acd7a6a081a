package io.skerry.series;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;

/**
 * Reads label keys, the stored form of a label set without its metric name.
 *
 * <p>A key is a run of (varint length, UTF-8 name, varint length, UTF-8 value), sorted by name as
 * unsigned bytes, with no empty value. A <em>span</em> packs the start and end of one name or value
 * into a {@code long}, so that keys can be walked without allocating.
 */
public final class LabelKeys {
  /** The span of a label that the key lacks. It is empty, as PromQL sees a missing label. */
  public static final long ABSENT = 0;

  private static final byte[] NO_NAME = {};

  private LabelKeys() {}

  /** The span of the length-prefixed text at {@code position}. */
  public static long spanAt(byte[] key, int position) {
    int at = position;
    int length = key[at++];
    if (length < 0) {
      length &= 0x7f;
      byte next;
      int shift = 7;
      do {
        next = key[at++];
        length |= (next & 0x7f) << shift;
        shift += 7;
      } while (next < 0);
    }
    return ((long) at << 32) | (at + length);
  }

  public static int start(long span) {
    return (int) (span >>> 32);
  }

  public static int end(long span) {
    return (int) span;
  }

  public static String text(byte[] key, long span) {
    return new String(key, start(span), end(span) - start(span), UTF_8);
  }

  /** Whether the span holds exactly these bytes. */
  public static boolean spanEquals(byte[] key, long span, byte[] expected) {
    return Arrays.equals(key, start(span), end(span), expected, 0, expected.length);
  }

  /** The span of the named label's value, or {@link #ABSENT}. */
  public static long find(byte[] key, int offset, int length, byte[] name) {
    int position = offset;
    while (position < offset + length) {
      long nameSpan = spanAt(key, position);
      long valueSpan = spanAt(key, end(nameSpan));
      if (spanEquals(key, nameSpan, name)) {
        return valueSpan;
      }
      position = end(valueSpan);
    }
    return ABSENT;
  }

  /**
   * The span of the replica that sent a stored key, or {@link #ABSENT}. Its mark is a label with no
   * name, whose value has one more byte, 0xFF.
   */
  public static long findReplica(byte[] key, int offset, int length) {
    if (length == 0
        || key[offset + length - 1] != (byte) 0xFF
        || RollupMark.ends(key, offset, length)
        || RevisionMarks.of(key, offset, length) != RevisionMarks.PLAIN) {
      return ABSENT;
    }
    return find(key, offset, length, NO_NAME) - 1;
  }

  /** A copy of the key with one more label. */
  public static byte[] with(byte[] key, byte[] name, byte[] value) {
    int place = 0;
    for (; place < key.length; place = labelEnd(key, place)) {
      long other = spanAt(key, place);
      if (Arrays.compareUnsigned(key, start(other), end(other), name, 0, name.length) > 0) {
        break;
      }
    }
    ByteWriter longer = new ByteWriter();
    longer.write(key, 0, place);
    longer.writeSized(Slice.of(name));
    longer.writeSized(Slice.of(value));
    longer.write(key, place, key.length - place);
    return longer.slice().toArray();
  }

  /** A copy of the key, less the named label if it has that. */
  public static byte[] without(byte[] key, int offset, int length, byte[] name) {
    byte[] rest = new byte[length];
    int size = 0;
    for (int position = offset, end; position < offset + length; position = end) {
      end = labelEnd(key, position);
      if (!spanEquals(key, spanAt(key, position), name)) {
        System.arraycopy(key, position, rest, size, end - position);
        size += end - position;
      }
    }
    return Arrays.copyOf(rest, size);
  }

  /** Where the name and value that start at {@code position} end. */
  public static int labelEnd(byte[] key, int position) {
    return end(spanAt(key, end(spanAt(key, position))));
  }
}
