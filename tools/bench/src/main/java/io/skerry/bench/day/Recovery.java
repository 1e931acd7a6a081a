package io.skerry.bench.day;

import io.skerry.bench.day.Waits.Summary;
import java.util.List;

/**
 * When writes are back to normal after a fault. A second is normal if no sender had an error, and
 * each had nine waits in ten within its aim, or within its own p99 of the ten seconds before the
 * fault. Writes are back at the first of five such seconds in a row.
 */
final class Recovery {
  /** The run ended first. */
  static final int NEVER = -1;

  private static final int SECONDS_BEFORE = 10;
  private static final int SECONDS_IN_A_ROW = 5;

  private Recovery() {}

  /** Counts from the end of a stall, and otherwise from the fault. */
  static int secondsAfter(Fault fault, List<Waits> senders, int endSecond) {
    int inARow = 0;
    for (int second = fault.overSecond(); second < endSecond; second++) {
      int now = second;
      inARow = senders.stream().allMatch(waits -> isNormal(waits, now, fault)) ? inARow + 1 : 0;
      if (inARow == SECONDS_IN_A_ROW) {
        return second + 1 - inARow - fault.overSecond();
      }
    }
    return NEVER;
  }

  private static boolean isNormal(Waits waits, int second, Fault fault) {
    int before = fault.spanFromSecond();
    double usual = waits.summary(Math.max(0, before - SECONDS_BEFORE), before).waits().p99();
    Summary now = waits.summary(second, second + 1);
    return now.errors() == 0 && now.waits().p90() <= Math.max(usual, now.targetMillis());
  }
}
