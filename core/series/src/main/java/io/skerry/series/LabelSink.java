package io.skerry.series;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import java.util.function.Consumer;

/** Receives label names or values as UTF-8, in any order and maybe repeatedly. */
@FunctionalInterface
public interface LabelSink {
  /**
   * Takes {@code bytes[from..to)}, which are valid only during the call. Returns false if it has no
   * use for any text that sorts after this one, so that a sorted source can skip those.
   */
  boolean accept(byte[] bytes, int from, int to);

  default boolean accept(Slice text) {
    return accept(text.array(), text.offset(), text.end());
  }

  default boolean accept(String text) {
    return accept(Slice.of(text.getBytes(UTF_8)));
  }

  /** Reports the name of each label in a {@link LabelKeys label key}. */
  default void acceptNames(byte[] key, int offset, int length) {
    for (int label = offset; label < offset + length; label = LabelKeys.labelEnd(key, label)) {
      long name = LabelKeys.spanAt(key, label);
      accept(key, LabelKeys.start(name), LabelKeys.end(name));
    }
  }

  /** Reports the value of one label in a label key, if it has that label. */
  default void acceptValue(byte[] key, int offset, int length, byte[] name) {
    long value = LabelKeys.find(key, offset, length, name);
    if (value != LabelKeys.ABSENT) {
      accept(key, LabelKeys.start(value), LabelKeys.end(value));
    }
  }

  /** A sink that wants everything, as strings. */
  static LabelSink of(Consumer<String> texts) {
    return (bytes, from, to) -> {
      texts.accept(new String(bytes, from, to - from, UTF_8));
      return true;
    };
  }
}
