package io.skerry.ingest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.opentelemetry.proto.collector.metrics.v1.ExportMetricsServiceRequest;
import io.opentelemetry.proto.metrics.v1.ScopeMetrics;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.Point;
import io.skerry.ingest.WriteParser;
import io.skerry.ingest.request.BodyException;
import io.skerry.ingest.request.Limits;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.rows.RoutedRows;
import java.lang.management.ManagementFactory;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OtlpTest {
  private static final String PROCESS = attribute("service.instance.id", "i");

  private final WriteParser parser = new WriteParser(Point.PARTITIONER);

  @Test
  void lettersOutsideAsciiAreKept() {
    String gauge =
        "{'name':'zähler.stand','gauge':{'dataPoints':[{'timeUnixNano':'7','asInt':'1','attributes':["
            + attribute("город.𠮷", "x")
            + "]}]}}";
    assertThat(Point.all(parse("", gauge)))
        .containsExactly(new Point("zähler_stand", Map.of("город_𠮷", "x"), 7, 1L));
  }

  /** The values of kwh are 1 and then 2. The first copy also has an earlier metric at that time. */
  @ParameterizedTest
  @CsvSource({"'', b", "b, ''"})
  void aReplicasValueAndAnUnmarkedOneKeepTheirOrder(String first, String second) {
    parser.setReplicaLabel("replica");
    String gauges =
        String.join(
            ",", gaugeOf("volts", first, 230), gaugeOf("kwh", second, 1), gaugeOf("kwh", first, 2));
    RoutedRows rows = parse("", gauges).rows();
    assertThat(IntStream.range(0, rows.count()).mapToObj(row -> rows.schema(row).names()))
        .containsExactly(List.of("volts"), List.of("kwh"), List.of("kwh"));
    assertThat(rows.keyLength(2)).isEqualTo(rows.keyLength(0));
  }

  private static String gaugeOf(String name, String replica, int value) {
    return "{'name':'%s','gauge':{'dataPoints':[{'timeUnixNano':'7','asInt':'%d','attributes':[%s]}]}}"
        .formatted(name, value, attribute("replica", replica));
  }

  @Test
  void aResourceBecomesJobInstanceAndTargetInfo() {
    String resource =
        attribute("service.name", "scada")
            + ","
            + attribute("service.namespace", "grid")
            + ","
            + attribute("service.instance.id", "i1")
            + ","
            + attribute("host.name", "h");
    String own =
        attribute("a_b", "2")
            + ","
            + attribute("a.b", "1")
            + ","
            + attribute("job", "own")
            + ",{'key':'1st','value':{'arrayValue':{'values':[{'intValue':'1'},{'stringValue':'x'}]}}}";
    Parsed parsed =
        parse(
            resource,
            "{'name':'g','gauge':{'dataPoints':[{'timeUnixNano':'7','asInt':'9007199254740993','attributes':["
                + own
                + "]}]}}");
    assertThat(Point.all(parsed))
        .containsExactly(
            new Point(
                "g",
                Map.of(
                    "job",
                    "grid/scada",
                    "instance",
                    "i1",
                    "host_name",
                    "h",
                    "exported_job",
                    "own",
                    "a_b",
                    "1;2",
                    "key_1st",
                    "[1,\"x\"]"),
                7,
                9007199254740993L),
            new Point(
                "target_info",
                Map.of("job", "grid/scada", "instance", "i1", "host_name", "h"),
                7,
                1.0));
  }

  @Test
  void histogramsAndSummariesBecomeTheirClassicSeries() {
    Parsed parsed =
        parse(
            "",
            """
            {'name':'h','histogram':{'aggregationTemporality':2,'dataPoints':[{'timeUnixNano':1,
              'count':6,'sum':2.5,'explicitBounds':[0.005,10],'bucketCounts':[1,2,3]}]}},
            {'name':'s','summary':{'dataPoints':[{'timeUnixNano':1,'count':2,'sum':3,
              'quantileValues':[{'quantile':0.5,'value':1.5}]}]}}
            """);
    assertThat(Point.all(parsed))
        .extracting(point -> point.metric() + point.labels() + point.value())
        .containsExactlyInAnyOrder(
            "h_count{}6",
            "h_sum{}2.5",
            "h_bucket{le=0.005}1",
            "h_bucket{le=10}3",
            "h_bucket{le=+Inf}6",
            "s_count{}2",
            "s_sum{}3.0",
            "s{quantile=0.5}1.5");
  }

  @Test
  void aHistogramMayLeaveOutItsLastBucket() {
    String metric =
        """
        {'name':'h','histogram':{'aggregationTemporality':2,'dataPoints':[{'timeUnixNano':1,
          'count':6,'explicitBounds':[1,10],'bucketCounts':[1,2]}]}}
        """;
    assertThat(Point.all(parse("", metric)))
        .extracting(point -> point.metric() + point.labels() + point.value())
        .containsExactlyInAnyOrder(
            "h_count{}6", "h_bucket{le=1}1", "h_bucket{le=10}3", "h_bucket{le=+Inf}6");
  }

  @Test
  void anOddAttributeInJsonCostsAtMostItsOwnPoint() {
    String point = "{'timeUnixNano':1,'asInt':1,'attributes':[%s]}";
    Parsed parsed =
        parse(
            "",
            String.join(
                ",",
                gauge("cut", point.formatted(attribute("v", "a\\ud83d"))),
                gauge("large", point.formatted("{'key':'v','value':{'intValue':1e21}}")),
                gauge("good", point.formatted(attribute("v", "x")))));
    assertThat(parsed.rejected()).isEqualTo(1);
    assertThat(Point.all(parsed))
        .extracting(each -> each.metric() + each.labels())
        .containsExactlyInAnyOrder("large{v=1000000000000000000000}", "good{v=x}");
  }

  @Test
  void hugeAttributesInJsonKeepEveryDigit() {
    String point =
        "{'timeUnixNano':1,'asInt':1,'attributes':[{'key':'v','value':{'intValue':%s}}]}";
    Parsed parsed =
        parse(
            "",
            String.join(
                ",",
                gauge("a", point.formatted("12123761665162461185")),
                gauge("a", point.formatted("12123761665162461186")),
                gauge("b", point.formatted("9.223372036854776e+18")),
                gauge("c", point.formatted("-9223372036854775809"))));
    assertThat(Point.all(parsed))
        .extracting(each -> each.metric() + each.labels())
        .containsExactlyInAnyOrder(
            "a{v=12123761665162461185}",
            "a{v=12123761665162461186}",
            "b{v=9223372036854776000}",
            "c{v=-9223372036854775809}");
  }

  @Test
  void pointsThatWouldBeMisreadAreCountedAndNamed() {
    Parsed parsed =
        parse(
            "",
            """
            {'name':'d','sum':{'aggregationTemporality':0,'dataPoints':[{'asInt':1},{'asInt':2}]}},
            {'name':'e','exponentialHistogram':{'dataPoints':[{}]}},
            {'name':'g','gauge':{'dataPoints':[{'asInt':1},{'timeUnixNano':1},{'timeUnixNano':1,'flags':1}]}}
            """);
    assertThat(parsed.rejected()).isEqualTo(5);
    assertThat(String.join(";", parsed.causes()))
        .contains("metric d: its temporality", "exponential", "no timestamp", "no value");
    assertThat(Point.all(parsed))
        .extracting(point -> Double.doubleToRawLongBits((Double) point.value()))
        .containsExactly(0x7FF0000000000002L);
  }

  @Test
  void deltasAreStoredAsTheyAreUnderNamesOfTheirOwn() {
    String metrics =
        """
        {'name':'d','unit':'By','sum':{'aggregationTemporality':1,'isMonotonic':true,
          'dataPoints':[{'timeUnixNano':1,'asInt':5},{'timeUnixNano':2,'asInt':3}]}},
        {'name':'h','histogram':{'aggregationTemporality':1,
          'dataPoints':[{'timeUnixNano':1,'count':2,'sum':1.5,'bucketCounts':[2]}]}}
        """;
    assertThat(Point.all(parse(PROCESS, metrics)))
        .extracting(point -> point.metric() + "=" + point.value())
        .containsExactlyInAnyOrder(
            "d_bytes_delta=5",
            "d_bytes_delta=3",
            "h_delta_count=2",
            "h_delta_sum=1.5",
            "h_delta_bucket=2");
  }

  @Test
  void aBodyThatIsNotOneRequestIsRefused() {
    for (String body : List.of("{'resourceMetrics':[", "{'resourceSpans':[]}", "{}\n{}", "[]")) {
      assertThatThrownBy(() -> parse(body)).as(body).isInstanceOf(BodyException.class);
    }
    assertThat(parse("\uFEFF{}").rows().points()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          meter.id=?                                           |
          service.name=s,host.name=?                           |
          service.name=s,service.instance.id=i,host.name=?     |
          service.namespace=?                                  |
          service.name=s,job=?                                 |
          own=?                                                |
                         | 'scope':{'name':'?'}
                         | 'scope':{'name':'n','version':'?'}
                         | 'schemaUrl':'?'
                         | 'scope':{'attributes':[{'key':'a.b','value':{'stringValue':'?'}}]}
                         | 'scope':{'name':'n','attributes':[{'key':'name','value':{'stringValue':'?'}}]}
          """)
  void resourcesOrScopesThatDifferNeverShareASeries(
      @Nullable String resource, @Nullable String scope) {
    String attributes =
        resource == null ? "" : resource.replaceAll("([^,=]+)=([^,]+)", attribute("$1", "$2"));
    String body =
        """
        {'resourceMetrics':[{'scopeMetrics':[{'metrics':[{'name':'g','gauge':{'dataPoints':[
          {'timeUnixNano':1,'asInt':1,'attributes':[%s]}]}}]%s}],'resource':{'attributes':[%s]}}]}
        """
            .formatted(attribute("own", "x"), scope == null ? "" : "," + scope, attributes);
    Map<String, String> one = Point.all(parse(body.replace("?", "a"))).getFirst().labels();
    Map<String, String> other = Point.all(parse(body.replace("?", "b"))).getFirst().labels();
    assertThat(one).containsEntry("own", "x").containsValue("a").isNotEqualTo(other);
  }

  @Test
  void anUpDownCounterOfThingsIsNoRatio() {
    String metric =
        "{'name':'queue.length','unit':'1','sum':{'aggregationTemporality':2,'dataPoints':["
            + pointAt(1)
            + "]}}";
    assertThat(Point.all(parse("", metric)))
        .extracting(Point::metric)
        .containsExactly("queue_length");
  }

  @Test
  void targetInfoCoversALongBatchButNotTheYearsBetweenTwoPoints() {
    assertThat(targetInfoSeconds(IntStream.rangeClosed(0, 30).map(minute -> 100 + 60 * minute)))
        .isEqualTo(IntStream.rangeClosed(0, 12).mapToObj(step -> 100L + 150L * step).toList());
    assertThat(targetInfoSeconds(IntStream.of(1_500_000_101, 100)))
        .containsExactly(100L, 250L, 400L, 1_500_000_100L, 1_500_000_101L);
  }

  @Test
  void aHistogramWithNoRecordedValueEndsEachOfItsSeries() {
    String metric =
        """
        {'name':'h','histogram':{'aggregationTemporality':2,'dataPoints':[
          {'timeUnixNano':1,'flags':1},{'timeUnixNano':2,'flags':1,'explicitBounds':[5]}]}}
        """;
    assertThat(Point.all(parse("", metric)))
        .allMatch(
            point -> Double.doubleToRawLongBits((Double) point.value()) == 0x7FF0000000000002L)
        .extracting(point -> point.nanos() + point.metric() + point.labels())
        .containsExactlyInAnyOrder(
            "1h_count{}",
            "1h_sum{}",
            "1h_bucket{le=+Inf}",
            "2h_count{}",
            "2h_sum{}",
            "2h_bucket{le=5}",
            "2h_bucket{le=+Inf}");
  }

  @Test
  void equalAttributesThatBecomeOneLabelGiveTheirValueOnce() {
    String both = attribute("site.id", "n1") + "," + attribute("site_id", "n1");
    assertThat(
            Point.all(
                parse("", gauge("g", "{'timeUnixNano':1,'asInt':1,'attributes':[" + both + "]}"))))
        .extracting(Point::labels)
        .containsExactly(Map.of("site_id", "n1"));
  }

  @Test
  void eachPointOfARefusedResourceIsCounted() {
    String points = String.join(",", pointAt(1), pointAt(2), pointAt(3));
    String many =
        IntStream.rangeClosed(0, Limits.LABELS)
            .mapToObj(index -> attribute("a" + index, "v"))
            .collect(Collectors.joining(","));
    for (String resource : List.of(many, attribute("service.name", "x".repeat(20_000)))) {
      Parsed parsed = parse(resource, gauge("a", points) + "," + gauge("b", points));
      assertThat(parsed.rejected()).isEqualTo(6);
      assertThat(parsed.rows().points()).isZero();
    }
  }

  @Test
  void pointsThatShareLabelsAndTimeShareARowAndTheLaterValueStillWins() {
    String point = "{'timeUnixNano':1,'asInt':%d,'attributes':[%s,%s]}";
    String a = attribute("a", "1");
    String b = attribute("b", "2");
    Parsed parsed =
        parse(
            "",
            String.join(
                ",",
                gauge("x", point.formatted(1, a, b) + "," + point.formatted(2, b, b)),
                gauge("y", point.formatted(3, b, a) + "," + point.formatted(4, b, b)),
                gauge("x", point.formatted(5, b, a))));
    assertThat(parsed.rows().count()).isEqualTo(3);
    assertThat(Point.all(parsed)).extracting(Point::value).containsExactly(1L, 3L, 2L, 4L, 5L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'timeUnixNano':1,'asInt':2                  | 1
          'timeUnixNano':1,'asDouble':1.5             | 1
          'timeUnixNano':1,'asDouble':1               | 1
          'timeUnixNano':1,'flags':1                  | 0
          'timeUnixNano':2,'asInt':2                  | 1
          """)
  void aPointInTheSeriesOfAnEarlierMetricIsLeftOut(String first, int rejected) {
    String between =
        IntStream.range(0, 100)
            .mapToObj(n -> gauge("other" + n, "{'timeUnixNano':" + (1 + n / 90) + ",'asInt':7}"))
            .collect(Collectors.joining(","));
    Parsed parsed =
        parse(
            "",
            String.join(
                ",",
                gauge("req.open", "{" + first + "}"),
                between,
                gauge("req_open", "{'timeUnixNano':1,'asInt':1}")));
    assertThat(parsed.rejected()).isEqualTo(rejected);
    assertThat(Point.all(parsed))
        .filteredOn(point -> point.metric().equals("req_open"))
        .hasSize(2 - rejected);
    assertThat(Point.all(parsed).contains(new Point("req_open", Map.of(), 1, 1L)))
        .as("the later metric's point is kept")
        .isEqualTo(rejected == 0);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 10, 10, 0, 1", "1, 0, 0, 0, 0", "2, 10, 10, 0, 0",
    "1, 10, 10, 40000, 1", "2, 10, 11, 40000, 1", "2, 10, 10, 40000, 0"
  })
  void aLostValueOrDeltaIsReportedHoweverFarApart(
      int temporality, int first, int second, int between, int rejected) {
    String sum =
        "{'name':'jobs','sum':{'aggregationTemporality':%d,'dataPoints':[{'timeUnixNano':1,'asInt':%d}]}}";
    String others =
        IntStream.range(0, between)
            .mapToObj(n -> gauge("other" + n, "{'timeUnixNano':1,'asInt':7}") + ",")
            .collect(Collectors.joining());
    Parsed parsed =
        parse(
            PROCESS,
            sum.formatted(temporality, first) + "," + others + sum.formatted(temporality, second));
    assertThat(parsed.rejected()).isEqualTo(rejected);
  }

  @Test
  void aSeriesGoesOnHoweverItsSenderChangesItsSpelling() {
    String number = "{'key':'meter_id','value':{'intValue':1}}";
    assertThat(parse(attribute("meter.id", "1"), counter("a.b", 1)).rows().schema(0))
        .isEqualTo(parse(number, counter("a_b_total", 2)).rows().schema(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40_000})
  void twoMetricsThatGetOneNameAreReportedHoweverFarApart(int between) {
    String others =
        IntStream.range(0, between)
            .mapToObj(n -> counter("other" + n, 1) + ",")
            .collect(Collectors.joining());
    Parsed parsed = parse("", counter("jobs", 1) + "," + others + counter("jobs.total", 2));
    assertThat(parsed.rejected()).isOne();
    assertThat(parsed.warning()).contains("jobs.total", "jobs_total");
    for (OtlpEncoding encoding : OtlpEncoding.values()) {
      assertThat(encoding.success(0, parsed.warning())).asString(UTF_8).contains(parsed.warning());
    }
    assertThat(parse("", counter("jobs", 1) + "," + others + counter("jobs", 2)).warning())
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"'1,2,\"Infinity\"', '5,2,3,0'", "'1,2,\"Infinity\"', '5,2,3'", "'1,1,2', '4,1,2,3'"})
  void aBucketThatRepeatsTheNextOnesBoundIsNotReportedAsLost(String bounds, String counts) {
    String metric =
        """
        {'name':'h','histogram':{'aggregationTemporality':1,'dataPoints':[{'timeUnixNano':1,
          'count':10,'explicitBounds':[%s],'bucketCounts':[%s]}]}}
        """
            .formatted(bounds, counts);
    Parsed parsed = parse(PROCESS, metric);
    assertThat(parsed.causes()).isEmpty();
    assertThat(Point.all(parsed))
        .extracting(point -> point.labels().get("le") + "=" + point.value())
        .containsExactly("null=10", "1=5", "2=7", "+Inf=10");
  }

  @ParameterizedTest
  @CsvSource({
    "service.name, 2",
    "service.name host.name, 2",
    "service.name process.pid, 2",
    "service.instance.id, 0",
    "faas.instance, 0",
    "process.pid host.name, 0",
    "process.pid container.id, 0"
  })
  void deltasAreRefusedUnlessTheirResourceIsOneProcess(String keys, int rejected) {
    String metrics =
        """
        {'name':'d','sum':{'aggregationTemporality':1,'dataPoints':[{'timeUnixNano':1,'asInt':5}]}},
        {'name':'h','histogram':{'aggregationTemporality':1,'dataPoints':[{'timeUnixNano':1}]}},
        """;
    String resource = keys.replaceAll("\\S+", attribute("$0", "1")).replace(' ', ',');
    Parsed parsed = parse(resource, metrics + counter("kept", 1));
    assertThat(parsed.causes()).hasSize(rejected).allMatch(why -> why.contains("instance.id"));
    assertThat(Point.all(parsed)).extracting(Point::metric).contains("kept_total");
  }

  private static String counter(String name, int nanos) {
    return """
    {'name':'%s','sum':{'aggregationTemporality':2,'isMonotonic':true,
      'dataPoints':[{'timeUnixNano':%d,'asInt':1}]}}
    """
        .formatted(name, nanos);
  }

  @Test
  void aDeltaKeepsItsTimeWhateverItsStart() {
    String delta =
        """
        {'name':'d','sum':{'aggregationTemporality':1,
          'dataPoints':[{'startTimeUnixNano':7000000,'timeUnixNano':90000000,'asInt':1}]}}
        """;
    assertThat(parse(PROCESS, delta).rows().nanos(0)).isEqualTo(90_000_000);
  }

  @Test
  void aHistogramsValuesCountAsOneDataPointAndTargetInfoAsNone() {
    String resource = attribute("service.name", "s") + "," + attribute("host.name", "h");
    Parsed parsed =
        parse(
            resource, histogram(attribute("k", "known")) + "," + histogram(attribute("k", "new")));
    List<Point> values = Point.all(parsed);
    BitSet leftOut = new BitSet();
    for (int at = 0; at < values.size(); at++) {
      leftOut.set(at, !"known".equals(values.get(at).labels().get("k")));
    }
    assertThat(leftOut.cardinality()).isEqualTo(5);
    assertThat(parsed.dataPoints().among(leftOut)).isEqualTo(1);
    assertThat(parsed.dataPoints().among(values.size())).isEqualTo(2);
  }

  @Test
  void aHistogramWhoseBucketsHaveTooManyLabelsIsLeftOutWhole() {
    String labels =
        IntStream.range(0, Limits.LABELS)
            .mapToObj(n -> attribute("k" + n, "v"))
            .collect(Collectors.joining(","));
    Parsed parsed = parse("", histogram(labels));
    assertThat(parsed.rejected()).isEqualTo(1);
    assertThat(Point.all(parsed)).isEmpty();
  }

  private static String histogram(String attributes) {
    return """
    {'name':'h','histogram':{'aggregationTemporality':2,'dataPoints':[{'timeUnixNano':1,
      'count':3,'sum':1,'explicitBounds':[1],'bucketCounts':[1,2],'attributes':[%s]}]}}
    """
        .formatted(attributes);
  }

  @Test
  void aReplacedHistogramIsOnePoint() {
    Parsed parsed =
        parse(
            "",
            """
            {'name':'h','histogram':{'aggregationTemporality':2,'dataPoints':[
              {'timeUnixNano':1,'count':3,'sum':1,'explicitBounds':[1],'bucketCounts':[1,2]},
              {'timeUnixNano':1,'count':6,'sum':2,'explicitBounds':[1],'bucketCounts':[2,4]}]}}
            """);
    assertThat(parsed.rejected()).isEqualTo(1);
  }

  @Test
  void aPointThatOneOfAnotherSpellingOfItsAttributesReplacesIsReported() {
    String point = "{'timeUnixNano':1,'asInt':%d,'attributes':[%s]}";
    Parsed parsed =
        parse(
            "",
            gauge(
                "x",
                point.formatted(1, attribute("meter.id", "1"))
                    + ","
                    + point.formatted(2, attribute("meter_id", "1"))));
    assertThat(parsed.rejected()).isEqualTo(1);
    assertThat(parsed.causes()).singleElement().asString().contains("metric x: a later point");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'time_unix_nano':'1','as_double':'1.5'           | 1.5
          'timeUnixNano':1e0,'asDouble':'-Infinity'        | -Infinity
          'timeUnixNano':1,'asInt':'-3','new':{'a':[1]}    | -3
          'timeUnixNano':1,'asInt':2.0,'asDouble':null     | 2
          'timeUnixNano':1,'asInt':2,'exemplars':[{'spanId':'0102030405060708'}] | 2
          """)
  void jsonIsReadAsProtobufAllowsItToBeSpelled(String fields, String value) {
    assertThat(Point.all(parse("", gauge("g", "{" + fields + "}"))))
        .extracting(point -> point.nanos() + " " + point.value())
        .containsExactly("1 " + value);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'asInt':1.5",
        "'asInt':'9223372036854775808'",
        "'asDouble':'1f'",
        "'asDouble':1e999",
        "'asDouble':[1]"
      })
  void aJsonValueThatDoesNotFitItsFieldIsNamed(String field) {
    assertThatThrownBy(() -> parse("", gauge("g", "{'timeUnixNano':1," + field + "}")))
        .hasMessageContaining("gauge/dataPoints/0/as");
  }

  @Test
  void aLargeRequestKeepsEveryPointAndMakesLittleGarbage() {
    var scope = ScopeMetrics.newBuilder();
    for (String name : List.of("a", "b", "c", "d")) {
      var gauge = scope.addMetricsBuilder().setName(name).getGaugeBuilder();
      for (int device = 0; device < 30_000; device++) {
        var point = gauge.addDataPointsBuilder().setTimeUnixNano(1).setAsInt(device);
        point
            .addAttributesBuilder()
            .setKey("device.id")
            .getValueBuilder()
            .setStringValue("d" + device);
      }
    }
    var request = ExportMetricsServiceRequest.newBuilder();
    request.addResourceMetricsBuilder().addScopeMetrics(scope);
    Slice body = Slice.of(request.build().toByteArray());
    Supplier<Parsed> parse =
        () ->
            parser.otlp(
                body,
                false,
                OtlpEncoding.PROTOBUF,
                RequestLabels.NONE,
                Point.otlp(OtlpNaming.PROMETHEUS));
    assertThat(Point.all(parse.get()))
        .allMatch(point -> point.labels().equals(Map.of("device_id", "d" + point.value())))
        .satisfies(all -> assertThat(Set.copyOf(all)).hasSize(120_000));

    // Decoding into the protobuf library's messages takes several times this.
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    int points = parse.get().rows().points();
    assertThat((threads.getCurrentThreadAllocatedBytes() - before) / points).isLessThan(1000);
  }

  private List<Long> targetInfoSeconds(IntStream seconds) {
    String points = seconds.mapToObj(OtlpTest::pointAt).collect(Collectors.joining(","));
    String resource = attribute("service.name", "s") + "," + attribute("host.name", "h");
    return Point.all(parse(resource, gauge("g", points))).stream()
        .filter(point -> point.metric().equals("target_info"))
        .map(point -> point.nanos() / 1_000_000_000)
        .toList();
  }

  private static String pointAt(int seconds) {
    return "{'timeUnixNano':%d000000000,'asInt':1}".formatted(seconds);
  }

  private static String gauge(String name, String points) {
    return "{'name':'%s','gauge':{'dataPoints':[%s]}}".formatted(name, points);
  }

  private static String attribute(String key, String value) {
    return "{'key':'%s','value':{'stringValue':'%s'}}".formatted(key, value);
  }

  private Parsed parse(String attributes, String metrics) {
    return parse(
        "{'resourceMetrics':[{'resource':{'attributes':[%s]},'scopeMetrics':[{'metrics':[%s]}]}]}"
            .formatted(attributes, metrics));
  }

  private Parsed parse(String body) {
    Slice bytes = Slice.of(body.replace('\'', '"').getBytes(UTF_8));
    return parser.otlp(
        bytes, false, OtlpEncoding.JSON, RequestLabels.NONE, Point.otlp(OtlpNaming.PROMETHEUS));
  }
}
