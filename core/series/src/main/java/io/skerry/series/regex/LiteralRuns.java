package io.skerry.series.regex;

import java.util.ArrayList;
import java.util.List;

/**
 * Finds the plain text in an expression: the runs of characters that match as a whole or not at
 * all.
 */
public final class LiteralRuns {
  /**
   * One run. The {@linkplain Regex#quote quoted} text can take the place of its source.
   *
   * @param text {@linkplain #fold folded}, if it ignores case
   * @param start of its source in the expression
   */
  public record Span(String text, boolean ignoresCase, int start, int end) {}

  private record Letter(Node.Literal literal, int start, int end, boolean repeated) {
    boolean continues(Letter before) {
      return start == before.end && !repeated;
    }
  }

  private LiteralRuns() {}

  /** From left to right. */
  public static List<Span> of(String expression) {
    List<Letter> letters = lettersOf(expression);
    List<Span> runs = new ArrayList<>();
    for (int next = 0; next < letters.size(); ) {
      Letter first = letters.get(next);
      var text = new StringBuilder();
      do {
        text.appendCodePoint(letters.get(next++).literal.codePoint());
      } while (next < letters.size()
          && !first.repeated
          && letters.get(next).continues(letters.get(next - 1)));
      runs.add(
          new Span(
              text.toString(),
              first.literal.ignoresCase(),
              first.start,
              letters.get(next - 1).end));
    }
    return runs;
  }

  /** The same for texts that differ only in case. */
  public static String fold(String text) {
    int[] folded = text.codePoints().map(CaseFolding::fold).toArray();
    return new String(folded, 0, folded.length);
  }

  private static List<Letter> lettersOf(String expression) {
    List<Letter> letters = new ArrayList<>();
    RegexParser.read(
        expression,
        new RegexParser.Listener() {
          @Override
          public void onLiteral(Node.Literal literal, int start, int end) {
            letters.add(new Letter(literal, start, end, false));
          }

          @Override
          public void onLiteralRepeated() {
            Letter last = letters.removeLast();
            letters.add(new Letter(last.literal, last.start, last.end, true));
          }
        });
    // An escape can name half a surrogate pair, which no text holds.
    letters.removeIf(each -> Character.getType(each.literal.codePoint()) == Character.SURROGATE);
    return letters;
  }
}
