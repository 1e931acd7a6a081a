package io.skerry.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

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

  private Keys() {}

  /** The key of these labels, which must not include the metric name. */
  public static Slice encode(Map<String, String> labels) {
    ByteWriter out = new ByteWriter();
    labels.entrySet().stream()
        .filter(label -> !label.getValue().isEmpty())
        .sorted(Map.Entry.comparingByKey(NAME_ORDER))
        .forEachOrdered(
            label -> {
              out.writeString(label.getKey());
              out.writeString(label.getValue());
            });
    return Slice.of(out.toArray());
  }

  /** Whether a name or value is short enough to be in a key, whose lengths take up to two bytes. */
  public static boolean canHold(String text) {
    return text.getBytes(UTF_8).length < 1 << 14;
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
