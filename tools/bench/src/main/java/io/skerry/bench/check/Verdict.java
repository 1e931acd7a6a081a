package io.skerry.bench.check;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The result of a check.
 *
 * @param points points read back
 * @param violations how many points are wrong in each way
 * @param examples the first few of them
 */
public record Verdict(
    long points, Map<Violation, Long> violations, List<String> examples, double seconds) {

  static final int MAX_EXAMPLES = 10;

  /** The ways in which a point can be wrong. */
  public enum Violation {
    /** It was acknowledged and is not there. */
    MISSING,
    /** It shows more than once. */
    DOUBLED,
    /** Its correction was acknowledged, and the old value shows. */
    STALE,
    /** It is there, though its request was refused or never sent. */
    REFUSED_BUT_PRESENT,
    /** Its labels, time or value were never written. */
    NEVER_WRITTEN
  }

  public boolean passed() {
    return violations.isEmpty();
  }

  public Verdict plus(Verdict other, double totalSeconds) {
    Map<Violation, Long> sum = new TreeMap<>(violations);
    other.violations.forEach((violation, count) -> sum.merge(violation, count, Long::sum));
    List<String> first =
        Stream.concat(examples.stream(), other.examples.stream()).limit(MAX_EXAMPLES).toList();
    return new Verdict(points + other.points, sum, first, totalSeconds);
  }

  public String text() {
    String read = "%,d points read back in %.1f s".formatted(points, seconds);
    return passed()
        ? "check      passed: " + read
        : "check      FAILED: "
            + violations
            + " of "
            + read
            + "\n  "
            + String.join("\n  ", examples);
  }
}
