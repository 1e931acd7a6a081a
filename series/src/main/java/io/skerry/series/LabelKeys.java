package io.skerry.series;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;

/**
 * Reads and writes label keys, the stored form of a label set without its metric name.
 *
 * <p>A key is a run of (varint length, UTF-8 name, varint length, UTF-8 value), sorted by name as
 * unsigned bytes, with no empty value. A <em>span</em> packs the start and end of one name or value
 * into a {@code long}, so that keys can be walked without allocating.
 */
public final class LabelKeys {
  /** The span of a label that the key lacks. It is empty, as PromQL sees a missing label. */
  public static final long ABSENT = 0;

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

  /** The key of these labels, leaving out {@code __name__}. */
  public static byte[] encode(Labels labels) {
    var out = new ByteArrayOutputStream();
    for (int i = 0; i < labels.size(); i++) {
      if (!labels.name(i).equals(Labels.METRIC_NAME)) {
        writeText(out, labels.name(i));
        writeText(out, labels.value(i));
      }
    }
    return out.toByteArray();
  }

  /** The labels of a key, with {@code __name__} added unless {@code metric} is empty. */
  public static Labels decode(String metric, byte[] key, int offset, int length) {
    Labels.Builder labels = Labels.builder();
    int position = offset;
    while (position < offset + length) {
      long nameSpan = spanAt(key, position);
      long valueSpan = spanAt(key, end(nameSpan));
      labels.set(text(key, nameSpan), text(key, valueSpan));
      position = end(valueSpan);
    }
    return labels.set(Labels.METRIC_NAME, metric).build();
  }

  private static void writeText(ByteArrayOutputStream out, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    int rest = bytes.length;
    for (; rest >= 0x80; rest >>>= 7) {
      out.write(rest | 0x80);
    }
    out.write(rest);
    out.writeBytes(bytes);
  }
}
