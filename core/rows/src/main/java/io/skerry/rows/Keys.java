package io.skerry.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/** Converts between a row's key and labels, and steps through a key in place. */
public final class Keys {
  /** The order of label names in a key. */
  public static final Comparator<String> NAME_ORDER =
      Comparator.comparing(name -> name.getBytes(UTF_8), Arrays::compareUnsigned);

  private static final int UTF8_BYTES_PER_CHAR_MAX = 3;
  private static final int SHOWN_BYTES = 100;

  private Keys() {}

  /**
   * The key of these labels, which must not include the metric name. It must {@linkplain #canHold
   * hold} each name and value.
   */
  public static Slice encode(Map<String, String> labels) {
    ByteWriter out = new ByteWriter();
    labels.entrySet().stream()
        .filter(label -> !label.getValue().isEmpty())
        .sorted(Map.Entry.comparingByKey(NAME_ORDER))
        .forEachOrdered(
            label -> {
              write(label.getKey(), out);
              write(label.getValue(), out);
            });
    return Slice.of(out.toArray());
  }

  private static void write(String text, ByteWriter out) {
    byte[] bytes = text.getBytes(UTF_8);
    Invariant.check(bytes.length <= Rows.MAX_KEY_BYTES, "a key's lengths take up to two bytes");
    out.writeSized(Slice.of(bytes));
  }

  /** Whether a name or value is short enough to be in a key, whose lengths take up to two bytes. */
  public static boolean canHold(String text) {
    return text.length() <= Rows.MAX_KEY_BYTES / UTF8_BYTES_PER_CHAR_MAX
        || text.getBytes(UTF_8).length <= Rows.MAX_KEY_BYTES;
  }

  /** Whether a text can be read as labels, as every key and some schemas can. */
  public static boolean isRunOfLabels(Slice text) {
    byte[] array = text.array();
    int at = text.offset();
    int parts = 0;
    while (at < text.end() && (array[at] >= 0 || (at + 1 < text.end() && array[at + 1] >= 0))) {
      at = textEnd(array, at);
      parts++;
    }
    return at == text.end() && parts % 2 == 0;
  }

  /** The ends of a key that is no {@linkplain #isRunOfLabels run of labels}, safe for a log. */
  public static String describeMalformed(Slice key) {
    StringBuilder text = new StringBuilder();
    for (int at = 0; at < key.length(); at++) {
      int next = Byte.toUnsignedInt(key.array()[key.offset() + at]);
      if (at < SHOWN_BYTES || at >= key.length() - SHOWN_BYTES) {
        boolean plain = next >= ' ' && next <= '~' && next != '\\';
        text.append(plain ? Character.toString(next) : "\\x%02x".formatted(next));
      } else if (at == SHOWN_BYTES) {
        text.append("...");
      }
    }
    return text.toString();
  }

  /** The labels, in the key's order. */
  public static Map<String, String> decode(Slice key) {
    Map<String, String> labels = new LinkedHashMap<>();
    ByteReader in = new ByteReader(key);
    while (in.hasRemaining()) {
      labels.put(in.readString(), in.readString());
    }
    return labels;
  }

  /** Where the name or value whose length is at an offset starts. That length is under 2^14. */
  public static int textStart(byte[] key, int offset) {
    return offset + (key[offset] >= 0 ? 1 : 2);
  }

  public static int textEnd(byte[] key, int offset) {
    int first = key[offset];
    return first >= 0 ? offset + 1 + first : offset + 2 + ((first & 0x7F) | key[offset + 1] << 7);
  }
}
