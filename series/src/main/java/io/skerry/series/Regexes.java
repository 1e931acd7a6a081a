package io.skerry.series;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.ArrayDeque;
import java.util.Deque;

/** Compiles users' regular expressions as Prometheus reads them: RE2, with dot matching newline. */
public final class Regexes {
  /** The most characters a pattern may stand for once its counted repetitions are written out. */
  public static final int EXPANDED_LENGTH_MAX = 20_000;

  private static final int NESTING_MAX = 100;

  private Regexes() {}

  /**
   * Compiles a pattern.
   *
   * @throws IllegalArgumentException if the pattern is malformed or too large
   */
  public static Pattern compile(String regex) {
    checkSize(regex);
    try {
      return Pattern.compile(regex, Pattern.DOTALL);
    } catch (PatternSyntaxException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** RE2/J writes out nested repetitions without a bound, so a short pattern can fill the heap. */
  private static void checkSize(String regex) {
    Deque<Long> enclosingSizes = new ArrayDeque<>();
    long size = 0;
    long atomSize = 0;
    int position = 0;
    while (position < regex.length()) {
      char c = regex.charAt(position++);
      if (c == '(') {
        enclosingSizes.push(size);
        size = 0;
      } else if (c == ')' && !enclosingSizes.isEmpty()) {
        atomSize = size + 1;
        size = enclosingSizes.pop() + atomSize;
      } else if (c == '{') {
        long added = atomSize * (repeatCount(regex, position) - 1);
        size += added + 1;
        atomSize += added;
      } else {
        position = c == '\\' ? escapeEnd(regex, position) : position;
        position = c == '[' ? classEnd(regex, position) : position;
        atomSize = "*+?,}0123456789".indexOf(c) >= 0 ? Math.max(1, atomSize) : 1;
        size++;
      }
      if (size > EXPANDED_LENGTH_MAX || enclosingSizes.size() > NESTING_MAX) {
        throw new IllegalArgumentException(
            "regular expression is too large: the limits are %d expanded characters and %d nested groups"
                .formatted(EXPANDED_LENGTH_MAX, NESTING_MAX));
      }
    }
  }

  /** The larger bound of the repetition whose digits start at {@code from}; at least 1. */
  private static int repeatCount(String regex, int from) {
    int largest = 1;
    int number = 0;
    for (int i = from; i < regex.length(); i++) {
      char c = regex.charAt(i);
      if (c != ',' && (c < '0' || c > '9')) {
        break;
      }
      number = c == ',' ? 0 : Math.min(EXPANDED_LENGTH_MAX, number * 10 + (c - '0'));
      largest = Math.max(largest, number);
    }
    return largest;
  }

  private static int escapeEnd(String regex, int from) {
    if (!regex.startsWith("Q", from)) {
      return from + 1;
    }
    int end = regex.indexOf("\\E", from);
    return end < 0 ? regex.length() : end + 2;
  }

  private static int classEnd(String regex, int from) {
    int position = regex.startsWith("^", from) ? from + 1 : from;
    position += regex.startsWith("]", position) ? 1 : 0;
    while (position < regex.length() && regex.charAt(position) != ']') {
      int namedEnd = regex.startsWith("[:", position) ? regex.indexOf(":]", position + 2) : -1;
      position = namedEnd >= 0 ? namedEnd + 2 : position + (regex.charAt(position) == '\\' ? 2 : 1);
    }
    return position + 1;
  }
}
