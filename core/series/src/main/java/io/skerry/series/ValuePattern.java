package io.skerry.series;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.RevisionMarks;
import io.skerry.series.regex.Regex;
import io.skerry.series.regex.RequiredTexts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A test of a whole label value. The shapes that dashboards generate (lists of alternatives and
 * prefixes) are tested on the bytes; everything else goes to a {@link Regex}, which runs in linear
 * time.
 */
sealed interface ValuePattern {
  boolean matches(byte[] bytes, int from, int to);

  /** See {@link Matcher#requiredLetters}. */
  default long requiredLetters() {
    return 0;
  }

  static ValuePattern of(String value) {
    return new AnyOf(List.of(value), List.of(value.getBytes(UTF_8)));
  }

  static ValuePattern anyOf(List<String> values) {
    List<String> sorted = values.stream().distinct().sorted(Labels::compareText).toList();
    return new AnyOf(sorted, sorted.stream().map(value -> value.getBytes(UTF_8)).toList());
  }

  static ValuePattern compile(String regex, Function<String, Regex> compiler) {
    boolean wrapped = regex.startsWith("(") && regex.endsWith(")");
    List<String> literals = literals(wrapped ? regex.substring(1, regex.length() - 1) : regex);
    if (literals != null) {
      return anyOf(literals);
    }
    if (regex.endsWith(".*") || regex.endsWith(".+")) {
      List<String> prefix = literals(regex.substring(0, regex.length() - 2));
      if (prefix != null && prefix.size() == 1) {
        return new Prefix(prefix.getFirst().getBytes(UTF_8), regex.endsWith("+") ? 1 : 0);
      }
    }
    return new General(compiler.apply(regex), _ -> {});
  }

  /** The alternatives of a pattern such as {@code a|b\.c}, or null if it has any other operator. */
  private static @Nullable List<String> literals(String regex) {
    List<String> alternatives = new ArrayList<>();
    var current = new StringBuilder();
    int position = 0;
    while (position < regex.length()) {
      char c = regex.charAt(position++);
      if (c == '|') {
        alternatives.add(current.toString());
        current.setLength(0);
      } else if (c == '\\'
          && position < regex.length()
          && (Regex.OPERATORS + "-/").indexOf(regex.charAt(position)) >= 0) {
        current.append(regex.charAt(position++));
      } else if (Regex.OPERATORS.indexOf(c) >= 0) {
        return null;
      } else {
        current.append(c);
      }
    }
    alternatives.add(current.toString());
    return alternatives;
  }

  /** Whatever passes a test. */
  record Tested(Predicate<String> test) implements ValuePattern {
    @Override
    public boolean matches(byte[] bytes, int from, int to) {
      return test.test(new String(bytes, from, to - from, UTF_8));
    }
  }

  /** Any value of the label with no name, but for the marks of higher revisions. */
  record UpToRevision(int highest) implements ValuePattern {
    @Override
    public boolean matches(byte[] bytes, int from, int to) {
      return RevisionMarks.ofValue(bytes, from, to) <= highest;
    }
  }

  /** One of a sorted list of values. */
  record AnyOf(List<String> values, List<byte[]> encoded) implements ValuePattern {
    @Override
    public boolean matches(byte[] bytes, int from, int to) {
      int low = 0;
      int high = encoded.size() - 1;
      while (low <= high) {
        int middle = (low + high) >>> 1;
        byte[] candidate = encoded.get(middle);
        int order = Arrays.compareUnsigned(candidate, 0, candidate.length, bytes, from, to);
        if (order == 0) {
          return true;
        } else if (order < 0) {
          low = middle + 1;
        } else {
          high = middle - 1;
        }
      }
      return false;
    }
  }

  /** A fixed start, followed by at least some number of bytes. */
  final class Prefix implements ValuePattern {
    private final byte[] prefix;
    private final int restMin;

    Prefix(byte[] prefix, int restMin) {
      this.prefix = prefix;
      this.restMin = restMin;
    }

    @Override
    public long requiredLetters() {
      return RequiredTexts.lettersOf(prefix, 0, prefix.length);
    }

    @Override
    public boolean matches(byte[] bytes, int from, int to) {
      return to - from >= prefix.length + restMin
          && Arrays.equals(prefix, 0, prefix.length, bytes, from, from + prefix.length);
    }
  }

  /** Any other regular expression. */
  record General(Regex regex, IntConsumer onSteps) implements ValuePattern {
    @Override
    public long requiredLetters() {
      return regex.requiredLetters();
    }

    @Override
    public boolean matches(byte[] bytes, int from, int to) {
      return regex.matches(bytes, from, to, onSteps);
    }
  }
}
