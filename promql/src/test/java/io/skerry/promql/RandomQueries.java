package io.skerry.promql;

import io.skerry.promql.model.Row;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.Labels;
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

  /** Aggregations whose last bits depend on order come last, where no comparison magnifies that. */
  String query() {
    return random.nextInt(4) == 0
        ? pick("stddev", "stdvar", "avg") + grouping() + "(" + vector(2) + ")"
        : vector(3);
  }

  private String vector(int depth) {
    if (depth == 0) {
      return selector() + shift();
    }
    String inner = vector(depth - 1 - random.nextInt(depth) / 2);
    return switch (random.nextInt(14)) {
      case 0, 1 -> pick("sum", "min", "max", "count", "group") + grouping() + "(" + inner + ")";
      case 2 -> pick("topk", "bottomk", "limitk") + grouping() + "(" + scalar() + "," + inner + ")";
      case 3 ->
          pick("quantile" + grouping() + "(0.5,", "count_values" + grouping() + "('v',")
              + inner
              + ")";
      case 4 -> pick("abs", "floor", "-", "timestamp", "absent", "sgn") + "(" + inner + ")";
      case 5 -> "(" + inner + pick(" > ", " * ", " <= bool ", " - ") + scalar() + ")";
      case 6 -> "(" + scalar() + pick(" < ", " - ") + inner + ")";
      case 7 -> rangeFunction(selector() + pick("[1m]", "[7m]") + shift());
      case 8 -> rangeFunction("(" + inner + ")" + pick("[5m:]", "[3m:47s]", "[10s:1m]") + shift());
      case 9 ->
          "("
              + inner
              + pick(" or ", " and on(zone) ", " unless ", " + ", " > on(id) group_left() ")
              + vector(depth - 1)
              + ")";
      case 11, 12 ->
          "("
              + inner
              + pick(" * ", " > ", " == bool ", " and ", " unless ")
              + vector(random.nextInt(2))
              + ")";
      case 10 -> "clamp(" + inner + "," + scalar() + ",7)";
      default -> "histogram_quantile(0.9, sum by (le) (" + inner + "))";
    };
  }

  private String rangeFunction(String range) {
    return random.nextInt(5) == 0
        ? "quantile_over_time(" + scalar() + " / 4," + range + ")"
        : pick(
                "rate",
                "idelta",
                "sum_over_time",
                "last_over_time",
                "max_over_time",
                "changes",
                "absent_over_time")
            + "("
            + range
            + ")";
  }

  private String scalar() {
    return pick("2", "3", "0", "(time() % 4)", "scalar(count(a) % 4 or vector(1))");
  }

  private String selector() {
    return pick("a", "b", "a{zone=\"x\"}", "b{zone!~\"x|y\"}", "{id=~\"1.*\"}", "missing");
  }

  private String shift() {
    return pick("", "", "", " offset 90s", " offset -1m", " @ 700", " @ end()");
  }

  private String grouping() {
    return pick("", " by (zone) ", " without (id) ", " by (__name__, le) ", " by (id, zone) ");
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
