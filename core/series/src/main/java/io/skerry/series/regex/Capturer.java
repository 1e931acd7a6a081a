package io.skerry.series.regex;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A {@link Regex} that is written out in full, so that it can tell what its groups took. */
public final class Capturer {
  private final Program program;
  private final int groupCount;

  Capturer(Program program, int groupCount) {
    this.program = program;
    this.groupCount = groupCount;
  }

  /** About the most that it takes while it matches: each state can have marks of its own. */
  public long heapBytes() {
    return program.size() * (96 + 16L * groupCount);
  }

  /**
   * Each group's text by its number, or null unless all of the text matches. Group 0 is the whole
   * text. One that took no part, or that there is not, is null.
   *
   * @param check is run every so often, and may throw
   */
  public @Nullable IntFunction<@Nullable String> match(String text, Runnable check) {
    int[] marks = Run.capture(program, text, groupCount, _ -> check.run());
    if (marks == null) {
      return null;
    }
    return number ->
        number < 0 || number > groupCount || marks[2 * number + 1] < 0
            ? null
            : text.substring(marks[2 * number], marks[2 * number + 1]);
  }
}
