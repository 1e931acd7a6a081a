package io.skerry.testkit;

import java.util.Random;

/**
 * Draws well-typed PromQL over the metrics {@code a} and {@code b}, with the labels {@code id},
 * {@code zone} and {@code le}, and points in the first half hour of 1970.
 */
public final class RandomPromql {
  private final Random random;

  public RandomPromql(Random random) {
    this.random = random;
  }

  /** Aggregations whose last bits depend on order come last, where no comparison magnifies that. */
  public String query() {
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
