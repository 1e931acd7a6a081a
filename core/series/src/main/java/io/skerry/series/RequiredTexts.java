package io.skerry.series;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The literal text that every match of a regular expression has. Looking for it takes a few
 * nanoseconds, and spares most values the engine's microsecond.
 */
final class RequiredTexts {
  private static final String IGNORE_CASE = "(?i)";
  private static final RequiredTexts NONE = new RequiredTexts(List.of("", ""));

  /** The start of a match, the texts inside it in their order, and its end. Any may be empty. */
  private final byte[][] texts;

  private final long letters;

  private RequiredTexts(List<String> texts) {
    this(texts, lettersOf(String.join("", texts)));
  }

  private RequiredTexts(List<String> texts, long letters) {
    this.texts = texts.stream().map(text -> text.getBytes(UTF_8)).toArray(byte[][]::new);
    this.letters = letters;
  }

  private static long lettersOf(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return Matcher.lettersOf(bytes, 0, bytes.length);
  }

  /**
   * Reads a valid expression outside its groups. It requires nothing of one that it cannot read.
   */
  static RequiredTexts of(String regex) {
    if (regex.startsWith(IGNORE_CASE)) {
      // The Kelvin sign is also a 'k', and the long s an 's'.
      long letters = of(regex.substring(IGNORE_CASE.length())).letters & ~lettersOf("ks");
      return new RequiredTexts(List.of("", ""), letters);
    } else if (regex.replace("(?:", "").contains("(?") || regex.contains("\\Q")) {
      return NONE;
    }
    List<String> texts = new ArrayList<>();
    var text = new StringBuilder();
    int depth = 0;
    for (int position = 0; position < regex.length(); ) {
      char c = regex.charAt(position++);
      boolean literal = "\\.+*?()|[{^$".indexOf(c) < 0;
      if (c == '\\') {
        c = regex.charAt(position++);
        literal = !Character.isLetterOrDigit(c);
        if (!literal && "dDsSwWbB".indexOf(c) < 0) {
          return NONE;
        }
      } else if (c == '[') {
        position = Regexes.classEnd(regex, position);
      } else if (c == '{') {
        while (position < regex.length() && "0123456789,}".indexOf(regex.charAt(position)) >= 0) {
          position++;
        }
      } else if (c == '(' || c == ')') {
        depth += c == '(' ? 1 : -1;
      } else if (c == '|' && depth == 0) {
        return NONE;
      }
      boolean optional = position < regex.length() && "*?{".indexOf(regex.charAt(position)) >= 0;
      // The engine reads a byte that is not UTF-8 as U+FFFD, so only ASCII is taken literally.
      if (literal && !optional && depth == 0 && c < 0x80) {
        text.append(c);
      } else if (texts.isEmpty() || !text.isEmpty()) {
        texts.add(text.toString());
        text.setLength(0);
      }
    }
    texts.add(text.toString());
    return texts.size() < 2 ? NONE : new RequiredTexts(texts);
  }

  /** See {@link Matcher#requiredLetters}. */
  long letters() {
    return letters;
  }

  boolean areIn(byte[] bytes, int from, int to) {
    byte[] first = texts[0];
    byte[] last = texts[texts.length - 1];
    int position = from + first.length;
    int end = to - last.length;
    if (position > end || !isAt(first, bytes, from) || !isAt(last, bytes, end)) {
      return false;
    }
    for (int index = 1; index < texts.length - 1; index++) {
      byte[] text = texts[index];
      while (position + text.length <= end && !isAt(text, bytes, position)) {
        position++;
      }
      position += text.length;
      if (position > end) {
        return false;
      }
    }
    return true;
  }

  private static boolean isAt(byte[] text, byte[] bytes, int at) {
    return text.length == 0
        || (text[0] == bytes[at]
            && Arrays.equals(text, 0, text.length, bytes, at, at + text.length));
  }
}
