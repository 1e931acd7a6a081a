package io.skerry.series;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.ByteWriter;
import java.util.Arrays;
import java.util.StringJoiner;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An immutable label set. An empty value is the same as a missing label and is never kept.
 *
 * <p>It is held as stored, a metric name and a {@link LabelKeys label key}, so that a large answer
 * passes through a gateway without being decoded and leaves the collector few objects to copy.
 */
public final class Labels implements Comparable<Labels> {
  public static final String METRIC_NAME = "__name__";
  public static final Labels EMPTY = new Labels("", new byte[0]);

  private final String metric;
  private final byte[] key;

  private Labels(String metric, byte[] key) {
    this.metric = metric;
    this.key = key;
  }

  /** Labels from alternating names and values, in any order. */
  public static Labels of(String... namesAndValues) {
    Labels labels = EMPTY;
    for (int i = 0; i < namesAndValues.length; i += 2) {
      labels = labels.with(namesAndValues[i], namesAndValues[i + 1]);
    }
    return labels;
  }

  /** Labels that keep this key, which must not change afterwards. The metric may be empty. */
  public static Labels wrap(String metric, byte[] key) {
    return new Labels(metric, key);
  }

  public static Builder builder() {
    return new Builder();
  }

  /** The value of {@code __name__}. */
  public String metric() {
    return metric;
  }

  /** The other labels. Not a copy. */
  public byte[] key() {
    return key;
  }

  /** The label's value, or the empty string. */
  public String get(String name) {
    return name.equals(METRIC_NAME)
        ? metric
        : LabelKeys.text(key, LabelKeys.find(key, 0, key.length, name.getBytes(UTF_8)));
  }

  /** Visits each name and value: the metric name, then the others in order. */
  public void forEach(BiConsumer<String, String> action) {
    if (!metric.isEmpty()) {
      action.accept(METRIC_NAME, metric);
    }
    for (int position = 0; position < key.length; position = LabelKeys.labelEnd(key, position)) {
      long name = LabelKeys.spanAt(key, position);
      action.accept(
          LabelKeys.text(key, name),
          LabelKeys.text(key, LabelKeys.spanAt(key, LabelKeys.end(name))));
    }
  }

  /** Adds or replaces a label, or removes it if the value is empty. */
  public Labels with(String name, String value) {
    if (name.equals(METRIC_NAME)) {
      return value.equals(metric) ? this : new Labels(value, key);
    }
    byte[] nameBytes = name.getBytes(UTF_8);
    int position = 0;
    int order = -1;
    while (order < 0 && position < key.length) {
      long span = LabelKeys.spanAt(key, position);
      order =
          Arrays.compareUnsigned(
              key, LabelKeys.start(span), LabelKeys.end(span), nameBytes, 0, nameBytes.length);
      position = order < 0 ? LabelKeys.labelEnd(key, position) : position;
    }
    var out = new ByteWriter(key.length + name.length() + value.length() + 2);
    out.write(key, 0, position);
    if (!value.isEmpty()) {
      out.writeString(name);
      out.writeString(value);
    }
    int rest = order == 0 ? LabelKeys.labelEnd(key, position) : position;
    out.write(key, rest, key.length - rest);
    return new Labels(metric, out.toArray());
  }

  public Labels without(String name) {
    return with(name, "");
  }

  /** The labels whose names pass the test. */
  public Labels retain(Predicate<String> keepName) {
    var out = new ByteWriter(key.length);
    for (int position = 0; position < key.length; position = LabelKeys.labelEnd(key, position)) {
      if (keepName.test(LabelKeys.text(key, LabelKeys.spanAt(key, position)))) {
        out.write(key, position, LabelKeys.labelEnd(key, position) - position);
      }
    }
    return new Labels(
        keepName.test(METRIC_NAME) ? metric : "", out.size() == key.length ? key : out.toArray());
  }

  /** Roughly the heap that these labels take, for memory limits. */
  public long heapBytes() {
    return 40L + key.length;
  }

  /**
   * Compares by code point, which is how UTF-8 bytes sort and {@link String#compareTo} does not.
   */
  public static int compareText(String left, String right) {
    int shared = Math.min(left.length(), right.length());
    for (int i = 0; i < shared; i++) {
      if (left.charAt(i) != right.charAt(i)) {
        return Integer.compare(left.codePointAt(i), right.codePointAt(i));
      }
    }
    return left.length() - right.length();
  }

  /** Orders by metric name, then by each further name and value in turn. */
  @Override
  public int compareTo(Labels other) {
    int order = metric.equals(other.metric) ? 0 : compareText(metric, other.metric);
    int position = 0;
    while (order == 0 && position < key.length && position < other.key.length) {
      long ours = LabelKeys.spanAt(key, position);
      long theirs = LabelKeys.spanAt(other.key, position);
      position = LabelKeys.end(ours);
      order =
          Arrays.compareUnsigned(
              key,
              LabelKeys.start(ours),
              position,
              other.key,
              LabelKeys.start(theirs),
              LabelKeys.end(theirs));
    }
    return order != 0 ? order : key.length - other.key.length;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Labels labels
        && metric.equals(labels.metric)
        && Arrays.equals(key, labels.key);
  }

  @Override
  public int hashCode() {
    return 31 * metric.hashCode() + ByteKeyTable.hash(key, 0, key.length);
  }

  /** As Prometheus prints labels: <code>{__name__="m", k="v"}</code>. */
  @Override
  public String toString() {
    var text = new StringJoiner(", ", "{", "}");
    forEach((name, value) -> text.add(quoteName(name) + "=" + quote(value)));
    return text.toString();
  }

  /** The text as a PromQL string literal. */
  public static String quote(String text) {
    return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + '"';
  }

  /** The label name as PromQL needs it: quoted unless it is a plain identifier. */
  public static String quoteName(String name) {
    return name.matches("[a-zA-Z_][a-zA-Z0-9_]*") ? name : quote(name);
  }

  /** Collects labels in any order. */
  public static final class Builder {
    private Labels labels = EMPTY;

    private Builder() {}

    public Builder set(String name, String value) {
      labels = labels.with(name, value);
      return this;
    }

    public Labels build() {
      return labels;
    }
  }
}
