package io.skerry.series.regex;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/**
 * What the releases before format level 3 can compile: what passes their guards, and then RE2/J. A
 * stored expression that they refuse stops their reads, so the guards here are theirs to the
 * letter, miscounts included.
 */
public final class EarlierRegexes {
  /** The format level from which every node has {@link Regex}. */
  public static final int GONE_AT_LEVEL = 3;

  /** The most characters a pattern may stand for once its counted repetitions are written out. */
  private static final int EXPANDED_LENGTH_MAX = 20_000;

  /** What an operator or anchor counts for, since each can cost a stack frame in a match. */
  private static final int OPERATOR_WEIGHT = 20;

  private static final int NESTING_MAX = 100;

  /** RE2/J never returns from folding the case of these nine old Cyrillic letters. */
  private static final int UNFOLDABLE_FIRST = 0x1c80;

  private static final int UNFOLDABLE_LAST = 0x1c88;
  private static final Pattern IGNORE_CASE = Pattern.compile("\\(\\?[a-zA-Z]*i");
  private static final Pattern HEX_ESCAPE = Pattern.compile("\\\\x\\{0*([0-9a-fA-F]{1,6})\\}");

  private EarlierRegexes() {}

  /** Why they could not compile an expression that this release takes, or empty if they could. */
  public static Optional<String> objectionTo(String regex) {
    try {
      checkSize(regex);
      // The guard below misses some spellings, and on those RE2/J would never return here either.
      if (RegexParser.parse(regex, true).foldsOldCyrillic()
          || (IGNORE_CASE.matcher(regex).find() && seemsUnfoldable(regex))) {
        return Optional.of("a regular expression that ignores case cannot cover U+1C80 to U+1C88");
      }
      Pattern.compile(regex, Pattern.DOTALL);
      return Optional.empty();
    } catch (IllegalArgumentException | PatternSyntaxException refused) {
      return Optional.of(String.valueOf(refused.getMessage()));
    }
  }

  static boolean hasUnfoldable(int first, int last) {
    return first <= UNFOLDABLE_LAST && last >= UNFOLDABLE_FIRST;
  }

  /**
   * RE2/J writes out nested repetitions without a bound, so a short pattern can fill the heap, and
   * it recurses along chains of optional parts, so a long one can fill the stack.
   */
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
        atomSize = size + 2 * OPERATOR_WEIGHT;
        size = enclosingSizes.pop() + atomSize;
      } else if (c == '{') {
        long added = atomSize * (repeatCount(regex, position) - 1);
        size += added + OPERATOR_WEIGHT;
        atomSize += added + OPERATOR_WEIGHT;
      } else {
        boolean anchor =
            c == '\\' && position < regex.length() && "bBAz".indexOf(regex.charAt(position)) >= 0;
        int weight = anchor || "|*+?^$".indexOf(c) >= 0 ? OPERATOR_WEIGHT : 1;
        position = c == '\\' ? escapeEnd(regex, position) : position;
        position = c == '[' ? classEnd(regex, position) : position;
        atomSize = "*+?,}0123456789".indexOf(c) >= 0 ? Math.max(weight, atomSize) : weight;
        size += weight;
      }
      if (size > EXPANDED_LENGTH_MAX || enclosingSizes.size() > NESTING_MAX) {
        throw new IllegalArgumentException(
            "regular expression is too large: the limits are %d characters with repetitions written out and operators counted %d times, and %d nested groups"
                .formatted(EXPANDED_LENGTH_MAX, OPERATOR_WEIGHT, NESTING_MAX));
      }
    }
  }

  /** Errs on the side of refusing: any dash after an opening bracket is taken for a range. */
  private static boolean seemsUnfoldable(String regex) {
    var plain = new StringBuilder();
    var escape = HEX_ESCAPE.matcher(regex);
    int copied = 0;
    for (; escape.find(); copied = escape.end()) {
      int codePoint = Math.min(Character.MAX_CODE_POINT, Integer.parseInt(escape.group(1), 16));
      plain.append(regex, copied, escape.start()).appendCodePoint(codePoint);
    }
    int[] characters = plain.append(regex, copied, regex.length()).codePoints().toArray();
    boolean afterBracket = false;
    for (int i = 0; i < characters.length; i++) {
      int low =
          afterBracket && i >= 2 && characters[i - 1] == '-'
              ? Math.min(characters[i - 2], characters[i])
              : characters[i];
      if (hasUnfoldable(low, characters[i])) {
        return true;
      }
      afterBracket |= characters[i] == '[';
    }
    return false;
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
