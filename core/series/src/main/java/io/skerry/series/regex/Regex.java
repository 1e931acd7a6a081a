package io.skerry.series.regex;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A regular expression as Prometheus reads it: RE2's syntax, anchored at both ends, with a dot that
 * takes a newline. Immutable and thread-safe.
 *
 * <p>It holds memory in proportion to its text, so a limit on a request's text bounds all of its
 * expressions. One whose repetitions come to more is written out for each value, and only as far as
 * that value could take them.
 */
public final class Regex {
  /** The characters that stand for themselves only after a backslash. */
  public static final String OPERATORS = "\\.+*?()|[]{}^$";

  private static final int STATES_KEPT_PER_CHARACTER = 3;
  private static final int STATES_ALWAYS_KEPT = 8;

  /** Either the program or the tree is kept. */
  private final @Nullable Program program;

  private final @Nullable Node tree;
  private final RequiredTexts required;
  private final int groupCount;
  private final Map<String, List<Integer>> names;
  private final boolean overLimit;

  private Regex(String text, boolean limited) {
    RegexParser.Parsed parsed = RegexParser.parse(text, limited);
    program =
        Program.ofAtMost(
            parsed.tree(), STATES_ALWAYS_KEPT + STATES_KEPT_PER_CHARACTER * text.length());
    tree = program == null ? parsed.tree() : null;
    required = RequiredTexts.of(parsed.tree());
    groupCount = parsed.groupCount();
    names = parsed.names();
    overLimit = parsed.overLimit();
  }

  /**
   * Compiles what a user sends.
   *
   * @throws IllegalArgumentException if it is malformed or too large
   */
  public static Regex compile(String text) {
    return new Regex(text, true);
  }

  /**
   * Compiles an expression that the cluster has taken already, whatever its size. A delete or rule
   * that an earlier release let past the limit must go on meaning what it says.
   */
  public static Regex compileAccepted(String text) {
    return new Regex(text, false);
  }

  /** An expression that matches only this text. */
  public static String quote(String text) {
    var quoted = new StringBuilder();
    text.chars().forEach(c -> quoted.append(OPERATORS.indexOf(c) < 0 ? "" : "\\").append((char) c));
    return quoted.toString();
  }

  /** Whether {@link #compile} would refuse it. */
  public boolean isOverLimit() {
    return overLimit;
  }

  /** A value whose {@linkplain RequiredTexts#lettersOf letters} lack any of these cannot match. */
  public long requiredLetters() {
    return required.letters();
  }

  /**
   * Whether all of this UTF-8 text matches.
   *
   * @param onSteps hears of the work as it goes, in steps of a few nanoseconds, and may throw
   */
  public boolean matches(byte[] bytes, int from, int to, IntConsumer onSteps) {
    if (!required.areIn(bytes, from, to)) {
      return false;
    }
    String text = new String(bytes, from, to - from, UTF_8);
    if (program != null) {
      return Run.matches(program, text, onSteps);
    }
    Program fitted = Program.forLength(Objects.requireNonNull(tree), text.length());
    onSteps.accept(fitted.size());
    return Run.matches(fitted, text, onSteps);
  }

  /** The numbers of the groups with this name, ascending. */
  public List<Integer> groupsNamed(String name) {
    return names.getOrDefault(name, List.of());
  }

  /** Unlike this, it may be far larger than the expression's text. */
  public Capturer capturer() {
    return new Capturer(
        program != null ? program : Program.of(Objects.requireNonNull(tree)), groupCount);
  }
}
