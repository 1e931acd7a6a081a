package io.skerry.series.retention;

import io.skerry.series.regex.LiteralRuns;
import io.skerry.series.regex.Regex;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A regular expression with {@code \H{LENGTH:DIGEST}} for each run of plain text, or {@code \h}
 * where it ignores case. No release can compile that, so none takes it for another expression.
 *
 * <p>A run that no value holds takes part in no match. So whoever has the values can rebuild an
 * expression that is exact for them, by hashing their parts.
 */
final class MaskedPattern {
  /** It takes other escapes too, so as not to begin in the middle of one. */
  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(?:([Hh])\\{([1-9][0-9]{0,8}):([0-9a-f]{32})}|.)", Pattern.DOTALL);

  private static final String NO_CHARACTER = "[^\\s\\S]";

  /**
   * What to hash in order to find a run.
   *
   * @param length in code points
   */
  record Shape(String salt, int length, boolean ignoresCase) {
    /** Takes a text of this length. */
    Run runOf(String text) {
      return new Run(this, AuditLine.digest(salt, ignoresCase ? LiteralRuns.fold(text) : text));
    }

    /** Notes the text of each wanted run of this shape that is a part of a value. */
    void find(String value, Set<Run> wanted, Map<Run, String> found) {
      int[] codePoints = value.codePoints().toArray();
      for (int start = 0; start + length <= codePoints.length; start++) {
        String part = new String(codePoints, start, length);
        Run run = runOf(part);
        if (wanted.contains(run)) {
          // Folded, so that the outcome does not depend on which spelling came first.
          found.put(run, ignoresCase ? LiteralRuns.fold(part) : part);
        }
      }
    }
  }

  record Run(Shape shape, String digest) {}

  private MaskedPattern() {}

  static String mask(String clear, String salt) {
    var masked = new StringBuilder();
    int done = 0;
    for (LiteralRuns.Span span : LiteralRuns.of(clear)) {
      String text = span.text();
      masked.append(clear, done, span.start()).append(span.ignoresCase() ? "\\h{" : "\\H{");
      masked.append(text.codePointCount(0, text.length())).append(':');
      masked.append(AuditLine.digest(salt, text)).append('}');
      done = span.end();
    }
    return masked.append(clear, done, clear.length()).toString();
  }

  /** None for an expression that is in clear. */
  static List<Run> runsOf(String masked, String salt) {
    return ESCAPE
        .matcher(masked)
        .results()
        .filter(escape -> escape.group(1) != null)
        .map(escape -> runOf(escape, salt))
        .toList();
  }

  static String unmask(String masked, String salt, Map<Run, String> found) {
    return ESCAPE
        .matcher(masked)
        .replaceAll(
            escape -> {
              if (escape.group(1) == null) {
                return "$0";
              }
              String text = found.get(runOf(escape, salt));
              return Matcher.quoteReplacement(text == null ? NO_CHARACTER : Regex.quote(text));
            });
  }

  private static Run runOf(MatchResult escape, String salt) {
    var shape = new Shape(salt, Integer.parseInt(escape.group(2)), escape.group(1).equals("h"));
    return new Run(shape, escape.group(3));
  }
}
