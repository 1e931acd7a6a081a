package io.skerry.bench.history;

import io.skerry.bench.grid.History;
import io.skerry.bench.grid.Mix;

/**
 * What a store holds: a history, and one more correction for each round of questions so far. A
 * round asks about one meter, its site and its zone, and corrects one of that meter's days.
 */
public record Loaded(History history, int rounds) {
  private static final int YEAR_DAYS = 365;

  /** The days that questions ask about. */
  record Days(int first, int end) {
    long startSeconds() {
      return first * History.DAY_SECONDS;
    }

    long endSeconds() {
      return end * History.DAY_SECONDS;
    }
  }

  Days lastYear() {
    return new Days(Math.max(history.firstDay(), history.endDay() - YEAR_DAYS), history.endDay());
  }

  /** A time far from the last year, so that reading it caches nothing of that. */
  Days firstQuarter() {
    return new Days(history.firstDay(), Math.min(history.endDay(), history.firstDay() + 90));
  }

  int meterOf(int round) {
    return Mix.below(Mix.of(~history.seed(), round), history.meters());
  }

  int dayOf(int round) {
    Days year = lastYear();
    return year.first + Mix.below(Mix.of(~history.seed(), round) >>> 31, year.end - year.first);
  }

  /** Returns how often each of a meter's days has been corrected. */
  int[] corrections(int meter, Days days) {
    int[] counts = new int[days.end - days.first];
    for (int day = days.first; day < days.end; day++) {
      counts[day - days.first] = history.isCorrected(meter, day) ? 1 : 0;
    }
    for (int round = 0; round < rounds; round++) {
      if (meterOf(round) == meter && dayOf(round) >= days.first && dayOf(round) < days.end) {
        counts[dayOf(round) - days.first]++;
      }
    }
    return counts;
  }
}
