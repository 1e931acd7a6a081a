package io.skerry.series.retention;

import io.skerry.series.regex.LiteralRuns;
import io.skerry.series.regex.Regex;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A regular expression with {@code \H{LENGTH:DIGEST:HINT}} for each run of plain text, or {@code
 * \h} where it ignores case. No release can compile that, so none takes it for another expression.
 *
 * <p>A run that no value holds takes part in no match. So whoever has the values can rebuild an
 * expression that is exact for them, by hashing their parts.
 */
final class MaskedPattern {
  /** It takes other escapes too, so as not to begin in the middle of one. */
  private static final Pattern ESCAPE =
      Pattern.compile(
          "\\\\(?:([Hh])\\{([1-9][0-9]{0,8}):([0-9a-f]{32}):([0-9]{1,3})}|.)", Pattern.DOTALL);

  private static final String NO_CHARACTER = "[^\\s\\S]";

  /**
   * What to hash in order to find a run.
   *
   * @param length in code points
   */
  record Shape(String salt, int length, boolean ignoresCase) {}

  /**
   * A run of plain text.
   *
   * @param hint eight bits of a cheap hash, which spare a search nearly all of its digests
   */
  record Run(Shape shape, String digest, int hint) {}

  /** Finds runs among the parts of values. Any thread may search once all are added. */
  static final class Search {
    private final Set<Run> wanted = new HashSet<>();
    private final Map<Shape, BitSet> hints = new HashMap<>();

    void add(Run run) {
      wanted.add(run);
      hints.computeIfAbsent(run.shape, _ -> new BitSet()).set(run.hint);
    }

    /** Notes the text of each run that is a part of the value, folded if it ignores case. */
    void find(String value, Map<Run, String> found) {
      hints.forEach(
          (shape, itsHints) -> {
            int[] text =
                (shape.ignoresCase ? LiteralRuns.fold(value) : value).codePoints().toArray();
            for (int start = 0; start + shape.length <= text.length; start++) {
              int hint = hintOf(text, start, shape.length);
              if (itsHints.get(hint)) {
                String part = new String(text, start, shape.length);
                Run run = new Run(shape, AuditLine.digest(shape.salt, part), hint);
                if (wanted.contains(run)) {
                  found.put(run, part);
                }
              }
            }
          });
    }
  }

  private MaskedPattern() {}

  static String mask(String clear, String salt) {
    var masked = new StringBuilder();
    int done = 0;
    for (LiteralRuns.Span span : LiteralRuns.of(clear)) {
      String text = span.text();
      masked.append(clear, done, span.start()).append(span.ignoresCase() ? "\\h{" : "\\H{");
      int[] codePoints = text.codePoints().toArray();
      masked.append(codePoints.length).append(':').append(AuditLine.digest(salt, text));
      masked.append(':').append(hintOf(codePoints, 0, codePoints.length)).append('}');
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
    return new Run(shape, escape.group(3), Integer.parseInt(escape.group(4)));
  }

  private static int hintOf(int[] codePoints, int start, int length) {
    int hash = 0;
    for (int at = start; at < start + length; at++) {
      hash = 31 * hash + codePoints[at];
    }
    return hash & 0xff;
  }
}
