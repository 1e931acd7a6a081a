package io.skerry.promql;

import io.skerry.promql.model.Row;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.Labels;
import io.skerry.testkit.RandomPromql;
import java.util.Random;

/** Draws well-typed queries, and data for them to read. */
final class RandomQueries {
  private final Random random;

  RandomQueries(Random random) {
    this.random = random;
  }

  /**
   * Ragged series with gaps, resets, ties, stale markers and NaN. Values are multiples of a
   * quarter, so sums are exact in any order.
   */
  TestStore store() {
    var store = new TestStore();
    Labels key = Labels.EMPTY;
    for (int series = 0; series < 120; series++) {
      if (series % 2 == 0 || random.nextInt(4) == 0) {
        key =
            Labels.of(
                "zone",
                pick("x", "y", "é", ""),
                "le",
                pick("1", "2", "+Inf"),
                "id",
                "" + series / 2);
      }
      Labels labels = key.with("__name__", series % 2 == 0 ? "a" : pick("a", "b", "b", "b"));
      long millis = random.nextInt(500_000);
      for (int point = random.nextInt(30); point > 0; point--) {
        millis += 1 + random.nextInt(random.nextInt(10) == 0 ? 400_000 : 40_000);
        int odd = random.nextInt(300);
        double value =
            odd < 6
                ? Row.ABSENT
                : odd == 6
                    ? Double.NaN
                    : odd == 7 ? Double.POSITIVE_INFINITY : random.nextInt(-4, 40) / 4.0;
        store.add(labels, millis, value);
      }
    }
    return store;
  }

  QueryTimes times() {
    long start = random.nextInt(1_500_000);
    return random.nextBoolean()
        ? QueryTimes.instant(start)
        : new QueryTimes(start, start + random.nextInt(600_000), 20_000 + random.nextInt(100_000));
  }

  String query() {
    return new RandomPromql(random).query();
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
