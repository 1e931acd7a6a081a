package io.skerry.bench.history;

import io.skerry.bench.answers.Answer;
import io.skerry.bench.grid.History;
import io.skerry.bench.grid.MeterDay.Quantity;
import io.skerry.bench.store.StoreClient;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** A read about one meter, or the site, zone or fleet that it is in. */
sealed interface Question {
  List<Question> ALL =
      List.of(
          new Graph("fleet by zone, daily", Scope.FLEET_BY_ZONE, Measure.DAILY_POWER),
          new Graph("fleet's kWh, daily", Scope.FLEET, Measure.DAILY_ENERGY),
          new Graph("fleet, hourly", Scope.FLEET, Measure.HOURLY_POWER),
          new Graph("zone, daily", Scope.ZONE, Measure.DAILY_POWER),
          new Graph("site's kWh, daily", Scope.SITE, Measure.DAILY_ENERGY),
          new Graph("site, hourly", Scope.SITE, Measure.HOURLY_POWER),
          new Graph("meter and site, hourly", Scope.METER_AT_SITE, Measure.HOURLY_POWER),
          new Graph("meter alone, hourly", Scope.METER, Measure.HOURLY_POWER),
          new LookUp(
              "list labels",
              "labels",
              Scope.FLEET,
              (_, _) -> Stream.of("__name__", "device", "site", "zone")),
          new LookUp("list metrics", "label/__name__/values", Scope.FLEET, (_, _) -> metrics()),
          new LookUp(
              "list sites",
              "label/site/values",
              Scope.FLEET,
              (model, _) -> model.sites().stream().map(site -> "s" + site)),
          new LookUp(
              "list a site's meters",
              "label/device/values",
              Scope.SITE,
              (model, meter) ->
                  model.metersAt(model.history().site(meter)).stream().map(other -> "m" + other)),
          new LookUp(
              "list a meter's series",
              "series",
              Scope.METER,
              (_, meter) -> metrics().map(metric -> metric + " m" + meter)));

  private static Stream<String> metrics() {
    return Stream.of(Quantity.values()).map(Quantity::metric);
  }

  String name();

  /** Queries that differ in their {@code variant} have one answer, but no cache can know that. */
  String path(History history, int meter, Loaded.Days days, long variant);

  void check(InputStream answer, Model model, int meter, Loaded.Days days, Checks checks)
      throws IOException;

  /** A range query. */
  record Graph(String name, Scope scope, Measure measure) implements Question {
    @Override
    public String path(History history, int meter, Loaded.Days days, long variant) {
      String matchers = scope.matchers(history, meter);
      matchers += (matchers.isEmpty() ? "" : ",") + "variant!=\"" + variant + "\"";
      String query = scope.aggregate(measure.text(matchers));
      return "/api/v1/query_range?query=%s&start=%d&end=%d&step=%d"
          .formatted(
              StoreClient.escape(query),
              days.startSeconds() + measure.stepSeconds,
              days.endSeconds(),
              measure.stepSeconds);
    }

    @Override
    public void check(InputStream answer, Model model, int meter, Loaded.Days days, Checks checks)
        throws IOException {
      var expected = new HashMap<>(model.answer(scope, measure, meter, days));
      for (Answer series : Answer.read(answer, _ -> true)) {
        // VictoriaMetrics keeps the name of a metric that is averaged.
        series.labels().remove("__name__");
        double[] values = expected.remove(series.labels());
        for (int step = 0; values != null && step < values.length; step++) {
          long seconds = days.startSeconds() + (step + 1) * measure.stepSeconds;
          Double value = series.valueAtMillis().remove(seconds * 1000);
          checks.compare(seconds, value == null ? Double.NaN : value, values[step]);
        }
        if (!series.valueAtMillis().isEmpty()) {
          checks.fail(series.labels() + " has values that it should not");
        }
      }
      expected.keySet().forEach(labels -> checks.fail(labels + " is missing"));
    }
  }

  /** A list of labels, of a label's values, or of series, each as its metric and device. */
  record LookUp(
      String name, String endpoint, Scope scope, BiFunction<Model, Integer, Stream<String>> items)
      implements Question {
    @Override
    public String path(History history, int meter, Loaded.Days days, long variant) {
      String matchers = scope.matchers(history, meter);
      return "/api/v1/%s?start=%d&end=%d"
              .formatted(endpoint, days.startSeconds(), days.endSeconds())
          + (matchers.isEmpty() ? "" : "&match%5B%5D=" + StoreClient.escape("{" + matchers + "}"));
    }

    @Override
    public void check(InputStream answer, Model model, int meter, Loaded.Days days, Checks checks) {
      Stream<String> listed =
          JsonMapper.shared()
              .readTree(answer)
              .path("data")
              .valueStream()
              .map(
                  item ->
                      item.isObject()
                          ? item.path("__name__").asString() + " " + item.path("device").asString()
                          : item.asString());
      checks.compare(listed.sorted().toList(), items.apply(model, meter).sorted().toList());
    }
  }
}
