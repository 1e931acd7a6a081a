package io.skerry.series.regex;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Goes through an expression's text, and reads the parts that stand for one character. */
final class CharReader {
  private final String text;
  private int position;
  private int unicodeClasses;

  CharReader(String text) {
    this.text = text;
  }

  int position() {
    return position;
  }

  /** How many classes such as {@code \pL} it has read. */
  int unicodeClasses() {
    return unicodeClasses;
  }

  void goBackTo(int earlier) {
    position = earlier;
  }

  boolean atEnd() {
    return position == text.length();
  }

  /** -1 at the end. */
  int peek() {
    return atEnd() ? -1 : text.codePointAt(position);
  }

  /** -1 at the end. */
  int next() {
    int c = peek();
    position += c < 0 ? 0 : Character.charCount(c);
    return c;
  }

  boolean accept(String expected) {
    boolean found = text.startsWith(expected, position);
    position += found ? expected.length() : 0;
    return found;
  }

  /** Reads past the next {@code end}, and gives what came before. Null if there is none. */
  @Nullable String until(String end) {
    int at = text.indexOf(end, position);
    if (at < 0) {
      return null;
    }
    String before = text.substring(position, at);
    position = at + end.length();
    return before;
  }

  /** Reads as many characters as pass. */
  String all(IntPredicate test) {
    int start = position;
    while (!atEnd() && test.test(peek())) {
      next();
    }
    return text.substring(start, position);
  }

  /** Quotes what was read since {@code start}. */
  IllegalArgumentException error(String problem, int start) {
    return new IllegalArgumentException(
        "error parsing regexp: %s: `%s`".formatted(problem, text.substring(start, position)));
  }

  /** A plain or an escaped character. */
  int character() {
    int start = position;
    if (!accept("\\")) {
      return next();
    } else if (atEnd()) {
      throw error("trailing backslash at end of expression", start);
    }
    int c = next();
    int meant =
        switch (c) {
          case 'a' -> 7;
          case 'f' -> '\f';
          case 'n' -> '\n';
          case 'r' -> '\r';
          case 't' -> '\t';
          case 'v' -> 11;
          case 'x' -> hexadecimal();
          case '0', '1', '2', '3', '4', '5', '6', '7' -> octal(c - '0');
          default -> c != '_' && NamedClasses.WORD.test(c) ? -1 : c;
        };
    if (meant < 0) {
      throw error("invalid escape sequence", start);
    }
    return meant;
  }

  /** -1 for a lone digit but 0, which elsewhere refers back to a group. */
  private int octal(int first) {
    int value = first;
    int digits = 1;
    for (; digits < 3 && peek() >= '0' && peek() <= '7'; digits++) {
      value = 8 * value + next() - '0';
    }
    return digits == 1 && first != 0 ? -1 : value;
  }

  /** -1 if it is malformed. */
  private int hexadecimal() {
    boolean braced = accept("{");
    int value = 0;
    int digits = 0;
    while ((braced || digits < 2)
        && HexFormat.isHexDigit(peek())
        && value <= Character.MAX_CODE_POINT) {
      value = 16 * value + HexFormat.fromHexDigit(next());
      digits++;
    }
    boolean whole = braced ? digits > 0 && accept("}") : digits == 2;
    return whole && value <= Character.MAX_CODE_POINT ? value : -1;
  }

  /** A class such as {@code \d} or {@code \p{Greek}}, or null if none is next. */
  @Nullable IntPredicate escapedClass(boolean ignoresCase) {
    int start = position;
    int letter = accept("\\") ? next() : -1;
    boolean negated = letter >= 'A' && letter <= 'Z';
    IntPredicate named = NamedClasses.perl(negated ? Character.toLowerCase(letter) : letter);
    if (letter == 'p' || letter == 'P') {
      unicodeClasses++;
      String name = accept("{") ? until("}") : atEnd() ? null : Character.toString(next());
      if (name != null && name.startsWith("^")) {
        negated = !negated;
        name = name.substring(1);
      }
      named = name == null ? null : NamedClasses.unicode(name);
      if (named == null) {
        throw error("invalid character class range", start);
      }
    } else if (named == null) {
      position = start;
      return null;
    }
    return adjusted(named, ignoresCase, negated);
  }

  /** A class in brackets, or null if none is next. */
  @Nullable IntPredicate bracketedClass(boolean ignoresCase) {
    int start = position;
    if (!accept("[")) {
      return null;
    }
    boolean negated = accept("^");
    List<int[]> ranges = new ArrayList<>();
    List<IntPredicate> members = new ArrayList<>();
    Set<String> names = new HashSet<>();
    do {
      int from = position;
      IntPredicate named = posixClass(ignoresCase);
      named = named != null ? named : escapedClass(ignoresCase);
      if (named == null) {
        ranges.add(range(start));
      } else if (names.add(text.substring(from, position))) {
        members.add(named);
      }
    } while (!accept("]"));
    members.add(adjusted(NamedClasses.ranges(ranges), ignoresCase, false));
    IntPredicate[] all = members.toArray(IntPredicate[]::new);
    return adjusted(
        all.length == 1 ? all[0] : c -> Arrays.stream(all).anyMatch(member -> member.test(c)),
        false,
        negated);
  }

  private int[] range(int classStart) {
    int start = position;
    int first = character();
    int last = !text.startsWith("-]", position) && accept("-") ? character() : first;
    if (last < 0) {
      throw error("missing closing ]", classStart);
    } else if (last < first) {
      throw error("invalid character class range", start);
    }
    return new int[] {first, last};
  }

  private @Nullable IntPredicate posixClass(boolean ignoresCase) {
    int start = position;
    String name = accept("[:") ? until(":]") : null;
    if (name == null) {
      position = start;
      return null;
    }
    boolean negated = name.startsWith("^");
    IntPredicate named = NamedClasses.posix(negated ? name.substring(1) : name);
    if (named == null) {
      throw error("invalid character class range", start);
    }
    return adjusted(named, ignoresCase, negated);
  }

  /** Case comes first, so that {@code (?i)[^k]} refuses a K. */
  private static IntPredicate adjusted(IntPredicate test, boolean ignoresCase, boolean negated) {
    IntPredicate cased = ignoresCase ? CaseFolding.inAnyCase(test) : test;
    return negated ? cased.negate() : cased;
  }
}
