package io.skerry.promql;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.promql.syntax.QueryTimes;
import io.skerry.series.Labels;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Labels and names that mean something because Prometheus or OTLP gave them. */
class SendersLabelsTest {
  private static final List<String> JOINS =
      List.of(
          "a / b",
          "a > b",
          "rate(a[2m]) / b",
          "sum(a * b)",
          "a and b",
          "a unless b",
          "a or b",
          "a / ignoring (none) b",
          "a * ignoring (id) group_left sum without (id, __type__, __unit__) (b)",
          "a{__type__!='none'} / b / a",
          "max_over_time((a - b)[2m:1m])");

  private final TestStore store = new TestStore();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void typeAndUnitChangeNoJoin(int seed) {
    var random = new Random(seed);
    var plain = new TestStore();
    for (int id = 0; id < 40; id++) {
      for (String metric : List.of("a", "b")) {
        Labels labels =
            Labels.of("__name__", metric, "Id", "x", "id", "" + id, "zone", id % 3 == 0 ? "" : "z");
        // With some seeds, only one side has them.
        boolean typed = random.nextInt(3) > 0 && seed % 3 != (metric.equals("a") ? 0 : 1);
        Labels sent =
            typed ? labels.with(random.nextBoolean() ? "__type__" : "__unit__", metric) : labels;
        for (int minute = 0; minute < 3 && id % 7 != metric.charAt(0) % 7; minute++) {
          int value = 1 + random.nextInt(9);
          store.add(sent, minute * 60_000L, value);
          plain.add(labels, minute * 60_000L, value);
        }
      }
    }
    for (String join : JOINS) {
      String query = "sum by (id) (" + join + ")";
      List<String> expected = describe(run(plain, query, false));
      assertThat(expected).isNotEmpty();
      assertThat(describe(run(store, query, true))).as(join).isEqualTo(expected);
      assertThat(describe(run(store, query, false))).as(join).isEqualTo(expected);
    }
  }

  @Test
  void aMatcherOnOneSidesTypeIsNotCarriedToTheOther() {
    store.add(Labels.of("__name__", "a", "__type__", "counter"), 0, 6);
    store.add(Labels.of("__name__", "b", "__type__", "gauge"), 0, 2);
    assertThat(describe(run(store, "a{__type__='counter'} / b", true))).containsExactly("{}=3.0");
    assertThat(describe(run(store, "a / on (__type__) b", true))).isEmpty();
  }

  @Test
  void infoGivesEachWorkerOfOneInstanceItsOwnDescription() {
    for (int pid = 1; pid <= 2; pid++) {
      Labels worker = Labels.of("job", "shop", "otel_resource", "r" + pid);
      store.add(worker.with("__name__", "m"), 0, pid);
      store.add(worker.with("__name__", "target_info").with("pid", "" + pid), pid, 1);
    }
    assertThat(describe(run(store, "sum by (pid) (info(m))", true)))
        .containsExactly("{pid=\"1\"}=1.0", "{pid=\"2\"}=2.0");
    assertThat(describe(run(store, "sum by (pid) (info(sum by (job) (m)))", true)))
        .containsExactly("{pid=\"2\"}=3.0");
  }

  /** With no hash, as under Prometheus' naming, series have all labels of their resource. */
  @ParameterizedTest
  @ValueSource(strings = {"r", ""})
  void infoGivesNoSeriesTheLabelsOfAnotherResourceOrDb(String hash) {
    Labels service = Labels.of("job", "shop", "otel_resource", hash);
    List<Labels> resources =
        List.of(
            service.with("host", "h1"),
            service.with("host", "h2").with("tariff", "night"),
            service.with("host", "h2"),
            service.with("host", "h1").with("db", "a"),
            service.with("host", "h1").with("db", "b").with("tariff", "day"));
    for (int index = 0; index < resources.size(); index++) {
      Labels resource = resources.get(index);
      store.add(resource.with("__name__", "m"), 0, index);
      store.add(resource.with("__name__", "target_info").with("sdk", hash), index % 2, 1);
    }
    store.add(service.with("__name__", "m").with("host", "x").with("exported_host", "h1"), 0, 9);
    assertThat(describe(run(store, "max without (sdk) (info(m))", true)))
        .isEqualTo(describe(run(store, "max without (sdk) (m)", true)));
    assertThat(describe(run(store, "count by (sdk) (info(m))", true)))
        .containsExactly(hash.isEmpty() ? "{}=6.0" : "{sdk=\"r\"}=6.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "r"})
  void infosMatchersDoNotPutAnotherResourceInPlaceOfASeriesOwn(String hash) {
    Labels service = Labels.of("job", "shop", "otel_resource", hash);
    List<Labels> resources =
        List.of(
            service.with("host", "h2").with("tariff", "night"),
            service.with("host", "h1"),
            service.with("host", "h2"),
            service.with("host", "h3").with("tariff", "day"));
    for (int index = 0; index < resources.size(); index++) {
      store.add(resources.get(index).with("__name__", "m"), 0, 1 << index);
      store.add(resources.get(index).with("__name__", "target_info"), 0, 1);
    }
    assertThat(describe(run(store, "sum by (tariff) (info(m, {tariff='night'}))", true)))
        .containsExactly("{tariff=\"night\"}=1.0");
    assertThat(describe(run(store, "sum by (tariff) (info(m, {tariff=~'.+'}))", true)))
        .containsExactlyInAnyOrder("{tariff=\"night\"}=1.0", "{tariff=\"day\"}=8.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "r"})
  void aResourceWithOnlyItsServicesNameGetsNoOtherResourcesLabels(String hash) {
    Labels bare = Labels.of("job", "shop");
    Labels night = bare.with("otel_resource", hash).with("tariff", "night");
    store.add(bare.with("__name__", "m"), 0, 10);
    store.add(bare.with("__name__", "target_info"), 0, 1);
    store.add(night.with("__name__", "m"), 1, 1);
    store.add(night.with("__name__", "target_info"), 1, 1);
    assertThat(describe(run(store, "sum by (tariff) (info(m))", true)))
        .containsExactlyInAnyOrder("{tariff=\"night\"}=1.0", "{}=10.0");
    assertThat(describe(run(store, "sum by (tariff) (info(m, {tariff='night'}))", true)))
        .containsExactly("{tariff=\"night\"}=1.0");
  }

  /** A look at each pair would take minutes. */
  @Test
  @Timeout(60)
  void infoOfAFleetWithOneJobTakesTimeInStepWithIt() {
    for (int meter = 0; meter < 30_000; meter++) {
      Labels resource = Labels.of("job", "meters", "meter", "m" + meter, "otel_resource", "r");
      store.add(resource.with("__name__", "m"), 0, 1);
      store.add(resource.with("__name__", "target_info").with("sdk", "c"), 0, 1);
    }
    assertThat(describe(run(store, "sum by (sdk) (info(m))", true)))
        .containsExactly("{sdk=\"c\"}=30000.0");
  }

  @Test
  void infoOfAScrapedTargetIsThatOfItsDb() {
    for (String db : List.of("a", "b")) {
      Labels target = Labels.of("job", "shop", "instance", "i", "db", db);
      store.add(target.with("__name__", "m"), 0, 1);
      store.add(target.with("__name__", "target_info").with("owner", db), db.charAt(0), 1);
    }
    assertThat(describe(run(store, "sum by (owner) (info(m{db='a'}))", true)))
        .containsExactly("{owner=\"a\"}=1.0");
  }

  @Test
  void aRateOfDeltasWarns() {
    for (String query : List.of("rate(t_delta_count[1m])", "increase({'a.b_delta'}[1m])")) {
      assertThat(run(store, query, true).notes().warnings())
          .singleElement()
          .asString()
          .contains("sum_over_time");
    }
    for (String query : List.of("sum_over_time(t_delta[1m])", "rate(t_delta__count[1m])")) {
      assertThat(run(store, query, true).notes().warnings()).isEmpty();
    }
  }

  private static TestStore.Answer run(TestStore of, String query, boolean pushDown) {
    var shards = of.shards(3, new Random(1));
    return TestStore.run(query, QueryTimes.instant(120_000), pushDown, shards, TestStore.budget());
  }

  private static List<String> describe(TestStore.Answer answer) {
    return Results.series(answer.result()).stream()
        .map(series -> series.labels() + "=" + series.values()[0])
        .sorted()
        .toList();
  }
}
