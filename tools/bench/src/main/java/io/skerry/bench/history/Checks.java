package io.skerry.bench.history;

import java.time.Instant;
import java.util.List;

/** Counts the values of some answers, and those that were wrong. */
final class Checks {
  /** Far below what one lost or uncorrected reading does to a day of 100,000 meters. */
  private static final double TOLERANCE = 1e-10;

  long values;
  long wrong;
  String firstWrong = "";

  /** NaN stands for no value. */
  void compare(long seconds, double actual, double expected) {
    values++;
    boolean close = Math.abs(actual - expected) <= TOLERANCE * Math.abs(expected);
    if (!close && !(Double.isNaN(actual) && Double.isNaN(expected))) {
      fail(actual + " for " + expected + " at " + Instant.ofEpochSecond(seconds));
    }
  }

  void compare(List<String> actual, List<String> expected) {
    values += expected.size();
    if (!actual.equals(expected)) {
      fail("a list of " + actual.size() + " is not the right list of " + expected.size());
    }
  }

  void fail(String what) {
    if (wrong++ == 0) {
      firstWrong = what;
    }
  }
}
