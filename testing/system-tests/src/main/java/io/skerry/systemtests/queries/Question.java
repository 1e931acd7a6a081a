package io.skerry.systemtests.queries;

import io.skerry.bench.store.StoreClient;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Random;
import java.util.function.Function;

/** A kind of query that the benchmark times. Each asking picks another device, zone or time. */
record Question(String name, Function<Random, String> path) {
  private static final int WARM_UP_ROUNDS = 500;

  /**
   * Java compiles hot code as it runs, and a server that answers all day has long since done so.
   */
  static void warmUp(GridDay day, URI skerry) throws IOException {
    var random = new Random(day.seed());
    for (int round = 0; round < WARM_UP_ROUNDS; round++) {
      for (Question question : about(day)) {
        if (round < 2 || !question.name().startsWith("fleet")) {
          Timed.get(skerry, question.path().apply(random));
        }
      }
    }
  }

  static List<Question> about(GridDay day) {
    int zones = Math.max(1, day.devices() / GridDay.DEVICES_PER_ZONE);
    int substations = day.devices() / GridDay.DEVICES_PER_SUBSTATION;
    return List.of(
        new Question(
            "substation, 1 field, day",
            random ->
                range(
                    day,
                    60,
                    "avg_over_time(substation_voltage{device=\"d%d\"}[1m])",
                    random.nextInt(substations) * GridDay.DEVICES_PER_SUBSTATION)),
        new Question(
            "substation, 10 fields, day",
            random ->
                range(
                    day,
                    60,
                    "last_over_time({device=\"d%d\"}[1m])",
                    random.nextInt(substations) * GridDay.DEVICES_PER_SUBSTATION)),
        new Question(
            "meter, 10 fields, day",
            random ->
                range(
                    day,
                    GridDay.METER_SECONDS,
                    "last_over_time({device=\"d%d\"}[15m])",
                    random.nextInt(day.devices() / 2) * 2 + 1)),
        new Question(
            "zone max by, instant",
            random ->
                instant(
                    day,
                    random,
                    "max by (site) (max_over_time(meter_voltage{zone=\"z%d\"}[1h]))",
                    random.nextInt(zones))),
        new Question(
            "zone max by, day",
            random ->
                range(
                    day,
                    GridDay.METER_SECONDS,
                    "max by (site) (max_over_time(meter_voltage{zone=\"z%d\"}[15m]))",
                    random.nextInt(zones))),
        new Question(
            "fleet sum, instant",
            random -> instant(day, random, "sum(last_over_time(meter_power[%dm]))", 15)),
        new Question(
            "fleet sum, day",
            _ -> range(day, GridDay.METER_SECONDS, "sum(last_over_time(meter_power[%dm]))", 15)),
        new Question(
            "fleet sum of a product",
            random ->
                instant(
                    day,
                    random,
                    "sum(last_over_time(meter_voltage[%1$dm]) *"
                        + " last_over_time(meter_current[%1$dm]))",
                    15)),
        new Question(
            "fleet sum, all series",
            random ->
                instant(day, random, "sum(last_over_time({__name__=~\"meter_.+\"}[%dm]))", 15)));
  }

  private static String range(GridDay day, int stepSeconds, String query, int argument) {
    return "/api/v1/query_range?nocache=1&start=%d&end=%d&step=%d&query=%s"
        .formatted(
            day.startSeconds(),
            day.endSeconds(),
            stepSeconds,
            StoreClient.escape(query.formatted(argument)));
  }

  private static String instant(GridDay day, Random random, String query, int argument) {
    long time = day.endSeconds() - (long) GridDay.METER_SECONDS * random.nextInt(4);
    return "/api/v1/query?nocache=1&time=%d&query=%s"
        .formatted(time, StoreClient.escape(query.formatted(argument)));
  }
}
