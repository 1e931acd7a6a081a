package io.skerry.series.regex;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The literal text that every match of a regular expression has. Looking for it takes a few
 * nanoseconds, and spares most values the engine's microsecond.
 */
public final class RequiredTexts {
  private static final byte[] EMPTY = {};

  /** The start of a match, the texts inside it in their order, and its end. Any may be empty. */
  private final byte[][] texts;

  private final long letters;

  private RequiredTexts(List<String> texts, String letters) {
    this.texts =
        texts.stream()
            .map(text -> text.isEmpty() ? EMPTY : text.getBytes(UTF_8))
            .toArray(byte[][]::new);
    this.letters = lettersOf(letters.getBytes(UTF_8), 0, letters.length());
  }

  /**
   * A bit for each byte of the text. Digits and letters each have their own, whatever their case.
   */
  public static long lettersOf(byte[] bytes, int from, int to) {
    long letters = 0;
    for (int at = from; at < to; at++) {
      // A shift counts modulo 64. This moves 'a' to 'z' off the digits, and onto 'A' to 'Z'.
      letters |= 1L << (bytes[at] & ~(bytes[at] >> 1 & 32));
    }
    return letters;
  }

  /** Reads an expression outside its groups. */
  static RequiredTexts of(Node tree) {
    List<String> texts = new ArrayList<>();
    var text = new StringBuilder();
    var letters = new StringBuilder();
    for (Node part : tree instanceof Node.Sequence sequence ? sequence.parts() : List.of(tree)) {
      // A byte that is not UTF-8 is read as U+FFFD, so only ASCII is taken literally.
      if (part instanceof Node.Literal(int c, boolean ignoresCase) && c < 0x80) {
        // The Kelvin sign is also a 'k', and the long s an 's'.
        if (!ignoresCase || (c != 'k' && c != 's')) {
          letters.append((char) c);
        }
        if (!ignoresCase) {
          text.append((char) c);
          continue;
        }
      }
      if (texts.isEmpty() || !text.isEmpty()) {
        texts.add(text.toString());
        text.setLength(0);
      }
    }
    texts.add(text.toString());
    if (texts.size() == 1) {
      texts.add("");
    }
    return new RequiredTexts(texts, letters.toString());
  }

  /** See {@link Regex#requiredLetters}. */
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
