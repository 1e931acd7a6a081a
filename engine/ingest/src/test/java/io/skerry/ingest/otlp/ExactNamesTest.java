package io.skerry.ingest.otlp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.opentelemetry.proto.collector.metrics.v1.ExportMetricsServiceRequest;
import io.opentelemetry.proto.metrics.v1.ResourceMetrics;
import io.skerry.base.bytes.Slice;
import io.skerry.base.format.Feature;
import io.skerry.ingest.Point;
import io.skerry.ingest.WriteParser;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.rows.Partitioner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** OTLP in a cluster that keeps names as they are sent. */
class ExactNamesTest {
  private static final String POINT = "'dataPoints':[{'timeUnixNano':1,'asInt':1}]";
  private static final String GAUGE = "'gauge':{" + POINT + "}";
  private static final String COUNTER =
      "'sum':{'aggregationTemporality':2,'isMonotonic':true," + POINT + "}";
  private static final String DELTA = "'sum':{'aggregationTemporality':1," + POINT + "}";
  private static final String HISTOGRAM =
      "'histogram':{'aggregationTemporality':2,'dataPoints':[{'timeUnixNano':1,'sum':1}]}";
  private static final String DELTA_HISTOGRAM = HISTOGRAM.replace(":2", ":1");

  private static final Map<String, String> PROCESS =
      Map.of(
          "service.name", "shop",
          "service.instance.id", "i1",
          "host.name", "h1",
          "process.pid", "41",
          "process.command_args", "shop --password=hunter2",
          "telemetry.sdk.language", "java");

  private WriteParser parser = new WriteParser(Point.PARTITIONER);
  private OtlpSettings settings = Point.otlp(OtlpNaming.EXACT);

  /** The hash is part of stored series, so no release may change it. */
  @Test
  void whatOnlyDescribesAResourceIsOnTargetInfoAlone() {
    Map<String, String> series =
        Map.of(
            "job",
            "shop",
            "instance",
            "i1",
            "host.name",
            "h1",
            "otel_resource",
            "62ae1e9e9f748d01");
    Map<String, String> info = new HashMap<>(series);
    info.putAll(Map.of("process.pid", "41", "telemetry.sdk.language", "java"));
    assertThat(Point.all(parse(PROCESS, "{'name':'http.sent','unit':'By'," + COUNTER + "}")))
        .containsExactly(
            new Point("http.sent", series, 1, 1L), new Point("target_info", info, 1, 1.0));
  }

  /** Else its series would look like a sum over the other resources of its service. */
  @ParameterizedTest
  @EnumSource
  void aResourceWithOnlyItsServicesNameHasTargetInfo(OtlpNaming naming) {
    settings = Point.otlp(naming);
    Map<String, String> job = Map.of("job", "shop");
    assertThat(Point.all(parse(Map.of("service.name", "shop"), metric("g", GAUGE))))
        .containsExactly(new Point("g", job, 1, 1L), new Point("target_info", job, 1, 1.0));
    Map<String, String> instance = Map.of("service.name", "shop", "service.instance.id", "i1");
    assertThat(Point.all(parse(instance, metric("g", GAUGE)))).hasSize(1);
  }

  @Test
  void aPartitionLabelStaysOnEverySeries() {
    parser = new WriteParser(new Partitioner(4, List.of("process.pid")));
    assertThat(Point.all(parse(PROCESS, metric("g", GAUGE))))
        .allMatch(point -> point.labels().containsKey("process.pid"));
  }

  @ParameterizedTest
  @EnumSource
  void aCommandLineOfAnyLengthIsStoredNowhereAndCannotBeGuessed(OtlpNaming naming) {
    settings = Point.otlp(naming);
    Map<String, String> line = Map.of("process.command_line", "x".repeat(100_000) + " hunter2");
    String copied = GAUGE.replace("'asInt'", "'attributes':[" + attributes(line) + "],'asInt'");
    Parsed parsed = parse(line, metric("g", copied));
    assertThat(parsed.causes()).isEmpty();
    assertThat(parsed.rows().bodies()).asString(ISO_8859_1).doesNotContain("hunter2", "xxx");

    settings =
        new OtlpSettings(naming, true, settings.lookback(), "another secret", settings.level());
    assertThat(Point.all(parse(line, metric("g", copied))).getFirst().labels().values())
        .doesNotContainAnyElementsOf(Point.all(parsed).getFirst().labels().values());
  }

  @ParameterizedTest
  @ValueSource(strings = {"-0", "'-0'", "-0.0", "'-0.0'", "-0e0"})
  void aNegativeZeroKeepsItsSign(String zero) {
    String gauge = GAUGE.replace("'asInt':1", "'asDouble':" + zero);
    assertThat(Point.all(parse(Map.of(), metric("g", gauge))))
        .containsExactly(new Point("g", Map.of(), 1, -0.0));
  }

  /** The digest is also the one that 0.9.0 gave the protobuf. */
  @Test
  void commandArgumentsHaveOneDigestInBothEncodings() {
    String json =
        """
        {'resourceMetrics':[{'resource':{'attributes':[{'key':'process.command_args','value':
        {'arrayValue':{'values':[{'stringValue':'node'},{'stringValue':''},{'intValue':7}]}}}]},
        'scopeMetrics':[{'metrics':[%s]}]}]}
        """
            .formatted(metric("g", GAUGE));
    byte[] text = json.replace('\'', '"').getBytes(UTF_8);
    var resource = ResourceMetrics.newBuilder();
    var attribute = resource.getResourceBuilder().addAttributesBuilder();
    var array = attribute.setKey("process.command_args").getValueBuilder().getArrayValueBuilder();
    array.addValuesBuilder().setStringValue("node");
    array.addValuesBuilder().setStringValue("");
    array.addValuesBuilder().setIntValue(7);
    var metric = resource.addScopeMetricsBuilder().addMetricsBuilder().setName("g");
    metric.getGaugeBuilder().addDataPointsBuilder().setTimeUnixNano(1).setAsInt(1);
    byte[] coded =
        ExportMetricsServiceRequest.newBuilder().addResourceMetrics(resource).build().toByteArray();

    List<Point> expected = Point.all(parse(text, OtlpEncoding.JSON));
    assertThat(Point.all(parse(coded, OtlpEncoding.PROTOBUF))).isEqualTo(expected);
    settings = settings.atLevel(Feature.ALL_COMMAND_LINES_DIGESTED.level() - 1);
    assertThat(Point.all(parse(coded, OtlpEncoding.PROTOBUF))).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"'asInt':%d", "'count':%d,'sum':0"})
  void micrometersLastDeltaIsKeptBesideItsStepAndAResendIsNot(String numbers) {
    var resource = Map.of("service.instance.id", "i", "telemetry.sdk.name", "io.micrometer");
    String data =
        "'%s':{'aggregationTemporality':1,'dataPoints':[{'timeUnixNano':60000000000,%s}]}"
            .formatted(numbers.contains("sum") ? "histogram" : "sum", numbers);
    List<Long> times =
        Stream.of(600, 7, 600)
            .map(
                amount -> parse(resource, metric("orders", data.formatted(amount))).rows().nanos(0))
            .toList();
    assertThat(times.getFirst()).isEqualTo(times.getLast()).isNotEqualTo(times.get(1));
    assertThat(times).allMatch(nanos -> nanos / 1_000_000 == 60_000);
    assertThat(parse(PROCESS, metric("orders", data.formatted(7))).rows().nanos(0))
        .isEqualTo(60_000_000_000L);
  }

  @ParameterizedTest
  @ValueSource(longs = {60_000_000_000L, 60_000_123_400L})
  void anSdksSecondDeltaInOneTickOfItsClockIsKept(long end) {
    var sdk = Map.of("service.instance.id", "i", "telemetry.sdk.name", "opentelemetry");
    for (String type : List.of("sum", "histogram")) {
      assertThat(timeOfDelta(sdk, type, 1, end, 5)).isEqualTo(end);
      assertThat(timeOfDelta(sdk, type, end, end, 5))
          .isBetween(end + 1, 60_000_999_999L)
          .isEqualTo(timeOfDelta(sdk, type, end, end, 5))
          .isNotEqualTo(timeOfDelta(sdk, type, end, end, 0));
      // A hand-written sender may give both times one value, and correct a point.
      assertThat(timeOfDelta(PROCESS, type, end, end, 5)).isEqualTo(end);
    }
  }

  private long timeOfDelta(
      Map<String, String> resource, String type, long start, long end, int amount) {
    String data =
        """
        '%s':{'aggregationTemporality':1,
          'dataPoints':[{'startTimeUnixNano':%d,'timeUnixNano':%d,'%s':%d}]}
        """
            .formatted(type, start, end, type.equals("sum") ? "asInt" : "count", amount);
    return parse(resource, metric("orders", data)).rows().nanos(0);
  }

  /** Each request is parsed by itself, as by different gateways. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void untilANamingIsChosenNoTwoSpellingsShareASeriesUntold(int seed) {
    settings =
        new OtlpSettings(OtlpNaming.PROMETHEUS, false, settings.lookback(), "k", settings.level());
    var random = new Random(seed);
    Map<String, String> owners = new HashMap<>();
    for (int request = 0; request < 6000; request++) {
      String name = pick(random, "jobs", "jobs", "1", "_1");
      for (int more = random.nextInt(3); more > 0; more--) {
        name +=
            pick(random, ".", ".", "_", "..")
                + pick(random, "a", "b", "total", "count", "seconds", "delta");
      }
      String key = pick(random, "a.b", "a.b", "a_b", "1", "key.1", "a-b");
      String data =
          pick(random, GAUGE, COUNTER, DELTA, HISTOGRAM)
              + pick(random, "", ",'unit':'s'", ",'unit':'a'");
      Parsed parsed = parse(Map.of("service.instance.id", "i", key, "1"), metric(name, data));
      String sent = name + " " + key;
      for (Point point : parsed.warning().isEmpty() ? Point.all(parsed) : List.<Point>of()) {
        String series = point.metric() + new TreeMap<>(point.labels());
        if (!point.metric().equals("target_info")) {
          assertThat(owners.computeIfAbsent(series, _ -> sent)).as(series).isEqualTo(sent);
        }
      }
    }
    assertThat(owners).hasSizeGreaterThan(50);
  }

  @Test
  void aDescriptionThatFitsNoTargetInfoIsRefused() {
    var resource = Map.of("os.description", "x".repeat(9000), "site", "y".repeat(9000));
    assertThat(parse(resource, metric("g", GAUGE)).causes())
        .singleElement()
        .asString()
        .contains("its resource is refused");
  }

  @Test
  void aSecondMetricOfOneNameIsRefusedIfItsUnitOrKindDiffers() {
    String seconds = "{'name':'t','unit':'s'," + GAUGE + "}";
    for (String other : List.of(seconds.replace("'s'", "'ms'"), seconds.replace(GAUGE, COUNTER))) {
      Parsed parsed = parse(Map.of(), seconds + "," + other.replace("Nano':1", "Nano':2"));
      assertThat(parsed.causes()).singleElement().asString().contains("another unit or kind");
      assertThat(Point.all(parsed)).containsExactly(new Point("t", Map.of(), 1, 1L));
    }
    assertThat(parse(Map.of(), seconds + "," + seconds).causes()).isEmpty();
  }

  /** Each request is parsed by itself, as by different gateways. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void onlyOneMetricOfOneResourceGivesEachSeries(int seed) {
    var random = new Random(seed);
    Map<String, String> owners = new HashMap<>();
    for (int request = 0; request < 4000; request++) {
      Map<String, String> resource = new TreeMap<>(Map.of("service.instance.id", "i"));
      String name = "jobs";
      for (int more = random.nextInt(3); more > 0; more--) {
        if (request % 2 == 0) {
          name += pick(random, ".total", "_total", "_count", "_sum", "_bucket", "_delta", "_");
        } else {
          resource.put(
              pick(
                  random, "a.b", "a_b", "process.pid", "process.title", "os.type", "otel_resource"),
              pick(random, "1", "2"));
        }
      }
      String data = pick(random, GAUGE, DELTA, HISTOGRAM, DELTA_HISTOGRAM);
      String sent = resource + name + data;
      for (Point point : Point.all(parse(resource, metric(name, data)))) {
        if (!point.metric().equals("target_info")) {
          String series = point.metric() + new TreeMap<>(point.labels());
          assertThat(owners.computeIfAbsent(series, _ -> sent)).as(series).isEqualTo(sent);
        }
      }
    }
    assertThat(owners).hasSizeGreaterThan(500);
  }

  private static String pick(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static String metric(String name, String data) {
    return "{'name':'%s',%s}".formatted(name, data);
  }

  private static String attributes(Map<String, String> all) {
    return all.entrySet().stream()
        .map(
            each ->
                "{'key':'%s','value':{'stringValue':'%s'}}"
                    .formatted(each.getKey(), each.getValue()))
        .collect(joining(","));
  }

  private Parsed parse(Map<String, String> resource, String metrics) {
    String body =
        "{'resourceMetrics':[{'resource':{'attributes':[%s]},'scopeMetrics':[{'metrics':[%s]}]}]}"
            .formatted(attributes(resource), metrics);
    return parse(body.replace('\'', '"').getBytes(UTF_8), OtlpEncoding.JSON);
  }

  private Parsed parse(byte[] body, OtlpEncoding encoding) {
    return parser.otlp(Slice.of(body), false, encoding, RequestLabels.NONE, settings);
  }
}
