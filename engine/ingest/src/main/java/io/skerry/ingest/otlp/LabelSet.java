package io.skerry.ingest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.output.Output;
import io.skerry.ingest.output.PointWriter.Flaw;
import io.skerry.ingest.request.Limits;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import io.skerry.rows.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Labels in the order of a key, for a format in which a series gets them from several levels. */
final class LabelSet {
  /** Neither text is empty, and both are UTF-8. */
  record Label(byte[] name, Slice value) {
    static Label of(String name, String value) {
      return new Label(name.getBytes(UTF_8), Slice.of(value.getBytes(UTF_8)));
    }
  }

  static final LabelSet NONE = new LabelSet(List.of());

  private static final Comparator<Label> BY_NAME =
      (left, right) -> Arrays.compareUnsigned(left.name, right.name);

  private final List<Label> labels;

  /** Takes over a list that is in order, with no name twice. */
  LabelSet(List<Label> labels) {
    this.labels = labels;
  }

  /** A label with an empty value is no label. */
  static LabelSet of(String name, String value) {
    return value.isEmpty() ? NONE : new LabelSet(List.of(Label.of(name, value)));
  }

  static LabelSet of(RequestLabels given) {
    return new LabelSet(
        given.byName().entrySet().stream()
            .map(label -> Label.of(label.getKey(), label.getValue()))
            .toList());
  }

  int size() {
    return labels.size();
  }

  LabelSet only(Predicate<Label> test) {
    List<Label> kept = new ArrayList<>(labels);
    kept.removeIf(test.negate());
    return new LabelSet(kept);
  }

  long hash() {
    long hash = 0;
    for (Label label : labels) {
      hash = 31 * hash + Partitioner.hash(label.name, 0, label.name.length);
      Slice value = label.value;
      hash = 31 * hash + Partitioner.hash(value.array(), value.offset(), value.length());
    }
    return hash;
  }

  /** The size of a key with these labels. */
  int keyLength() {
    int length = 0;
    for (Label label : labels) {
      length += Bytes.varLongSize(label.name.length) + label.name.length;
      length += Bytes.varLongSize(label.value.length()) + label.value.length();
    }
    return length;
  }

  /**
   * These labels together with others. One of the others that has a name of these and another value
   * is kept as {@code exported_NAME}, so that series which differ in it stay apart.
   */
  LabelSet over(LabelSet others) {
    if (labels.isEmpty() || others.labels.isEmpty()) {
      return labels.isEmpty() ? others : this;
    }
    List<Label> all = new ArrayList<>(size() + others.size());
    List<Label> displaced = new ArrayList<>();
    int next = 0;
    for (Label other : others.labels) {
      int order = 1;
      while (next < size() && (order = BY_NAME.compare(labels.get(next), other)) < 0) {
        all.add(labels.get(next++));
      }
      if (order != 0) {
        all.add(other);
      } else if (!other.value.equals(labels.get(next).value)) {
        displaced.add(other);
      }
    }
    while (next < size()) {
      all.add(labels.get(next++));
    }
    for (Label label : displaced) {
      String name =
          RequestLabels.NONE.exportedName(
              new String(label.name, UTF_8), taken -> placeOf(taken, all) >= 0);
      all.add(-1 - placeOf(name, all), new Label(name.getBytes(UTF_8), label.value));
    }
    return new LabelSet(all);
  }

  /** The key of a row with these labels, as {@link Keys#encode(Map)} gives it. */
  Slice key() throws Flaw {
    for (Label label : labels) {
      if (label.name.length > Limits.NAME_BYTES) {
        throw new Flaw(Output.NAME_TOO_LONG);
      }
    }
    int length = keyLength();
    if (length > Rows.MAX_KEY_BYTES) {
      throw new Flaw(Output.KEY_TOO_LARGE);
    }
    byte[] key = new byte[length];
    int at = 0;
    for (Label label : labels) {
      at = put(label.name, 0, label.name.length, key, at);
      at = put(label.value.array(), label.value.offset(), label.value.length(), key, at);
    }
    return Slice.of(key);
  }

  private static int put(byte[] text, int offset, int length, byte[] key, int at) {
    int start = Bytes.putVarLong(key, at, length);
    System.arraycopy(text, offset, key, start, length);
    return start + length;
  }

  private static int placeOf(String name, List<Label> sorted) {
    return Collections.binarySearch(sorted, Label.of(name, ""), BY_NAME);
  }
}
