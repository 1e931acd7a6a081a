package io.skerry.bench.history;

import java.util.List;
import java.util.Locale;

/**
 * How one question went, when asked in one way.
 *
 * @param millis each wait for the whole answer, from the shortest
 * @param cpuMillis the mean CPU time of the store's processes meanwhile
 * @param wrong values that were wrong, and reads that failed
 */
public record Timing(
    String question,
    Asked asked,
    List<Double> millis,
    double cpuMillis,
    long values,
    long wrong,
    String firstWrong) {
  public static final String HEADING =
      "question                asked      median ms     least      most    CPU ms    values  "
          + " wrong";

  /** When a question is asked. */
  public enum Asked {
    FIRST,
    AGAIN,
    CORRECTED
  }

  public String text() {
    return "%-23s %-10s%10.1f%10.1f%10.1f%10.0f%10d%8d  %s"
        .formatted(
            question,
            asked.name().toLowerCase(Locale.ROOT),
            millis.get(millis.size() / 2),
            millis.getFirst(),
            millis.getLast(),
            cpuMillis,
            values,
            wrong,
            firstWrong)
        .stripTrailing();
  }
}
