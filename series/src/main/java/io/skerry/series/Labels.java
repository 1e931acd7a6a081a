package io.skerry.series;

import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An immutable label set, sorted by name in UTF-8 byte order. An empty value is the same as a
 * missing label and is never kept.
 */
public final class Labels implements Comparable<Labels> {
  public static final String METRIC_NAME = "__name__";
  public static final Labels EMPTY = new Labels(new String[0]);

  /** Name, value, name, value and so on. */
  private final String[] pairs;

  private int cachedHash;

  private Labels(String[] pairs) {
    this.pairs = pairs;
  }

  /** Labels from alternating names and values, in any order. */
  public static Labels of(String... namesAndValues) {
    Builder builder = builder();
    for (int i = 0; i < namesAndValues.length; i += 2) {
      builder.set(namesAndValues[i], namesAndValues[i + 1]);
    }
    return builder.build();
  }

  public static Builder builder() {
    return new Builder(EMPTY);
  }

  public Builder toBuilder() {
    return new Builder(this);
  }

  public int size() {
    return pairs.length / 2;
  }

  public String name(int index) {
    return pairs[2 * index];
  }

  public String value(int index) {
    return pairs[2 * index + 1];
  }

  /** The label's value, or the empty string. */
  public String get(String name) {
    for (int i = 0; i < pairs.length; i += 2) {
      if (pairs[i].equals(name)) {
        return pairs[i + 1];
      }
    }
    return "";
  }

  public String metric() {
    return get(METRIC_NAME);
  }

  public Labels with(String name, String value) {
    return get(name).equals(value) ? this : toBuilder().set(name, value).build();
  }

  public Labels without(String name) {
    return with(name, "");
  }

  /** The labels whose names pass the test. */
  public Labels retain(Predicate<String> keepName) {
    String[] kept = new String[pairs.length];
    int used = 0;
    for (int i = 0; i < pairs.length; i += 2) {
      if (keepName.test(pairs[i])) {
        kept[used++] = pairs[i];
        kept[used++] = pairs[i + 1];
      }
    }
    return used == pairs.length ? this : new Labels(Arrays.copyOf(kept, used));
  }

  /** Roughly the heap that these labels take, for memory limits. */
  public long heapBytes() {
    long bytes = 40;
    for (String text : pairs) {
      bytes += 44 + text.length();
    }
    return bytes;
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

  @Override
  public int compareTo(Labels other) {
    return Arrays.compare(pairs, other.pairs, Labels::compareText);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Labels labels && Arrays.equals(pairs, labels.pairs);
  }

  @Override
  public int hashCode() {
    if (cachedHash == 0) {
      int hash = 1;
      for (String text : pairs) {
        // A large multiplier: with 31, numbered values of neighbouring labels collide in droves.
        hash = (hash + text.hashCode()) * 0x9e3779b1;
      }
      cachedHash = hash;
    }
    return cachedHash;
  }

  /** As Prometheus prints labels: <code>{__name__="m", k="v"}</code>. */
  @Override
  public String toString() {
    var out = new StringBuilder("{");
    for (int i = 0; i < pairs.length; i += 2) {
      out.append(i == 0 ? "" : ", ").append(quoteName(pairs[i]));
      out.append('=').append(quote(pairs[i + 1]));
    }
    return out.append('}').toString();
  }

  /** The text as a PromQL string literal. */
  public static String quote(String text) {
    return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + '"';
  }

  /** The label name as PromQL needs it: quoted unless it is a plain identifier. */
  public static String quoteName(String name) {
    boolean plain = !name.isEmpty();
    for (int i = 0; i < name.length(); i++) {
      char c = name.charAt(i);
      boolean letter = (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_';
      plain &= letter || (i > 0 && c >= '0' && c <= '9');
    }
    return plain ? name : quote(name);
  }

  /** Collects labels. Adding them in order is the fast path. */
  public static final class Builder {
    private String[] pairs;
    private int used;

    private Builder(Labels initial) {
      used = initial.pairs.length;
      pairs = Arrays.copyOf(initial.pairs, used + 12);
    }

    /** Adds or replaces a label, or removes it if the value is empty. */
    public Builder set(String name, String value) {
      int at = used;
      while (at > 0 && compareText(pairs[at - 2], name) >= 0) {
        at -= 2;
      }
      boolean present = at < used && pairs[at].equals(name);
      if (value.isEmpty()) {
        if (present) {
          System.arraycopy(pairs, at + 2, pairs, at, used - at - 2);
          used -= 2;
        }
        return this;
      }
      if (!present) {
        if (used == pairs.length) {
          pairs = Arrays.copyOf(pairs, 2 * used);
        }
        System.arraycopy(pairs, at, pairs, at + 2, used - at);
        used += 2;
        pairs[at] = name;
      }
      pairs[at + 1] = value;
      return this;
    }

    public Labels build() {
      return used == 0 ? EMPTY : new Labels(Arrays.copyOf(pairs, used));
    }
  }
}
