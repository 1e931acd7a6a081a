package io.skerry.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.bytes.Slice;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OtlpTest {
  private final WriteParser parser = new WriteParser(Point.PARTITIONER);

  @ParameterizedTest
  @CsvSource({
    "http.server.duration, s, OTHER, http_server_duration_seconds",
    "net.sent, By, COUNTER, net_sent_bytes_total",
    "requests.total, {request}, COUNTER, requests_total",
    "cpu.utilization, 1, GAUGE, cpu_utilization_ratio",
    "wind, m/s, GAUGE, wind_meters_per_second",
    "arrivals, {packet}/s, GAUGE, arrivals_per_second",
    "sent.bytes, By, COUNTER, sent_bytes_total",
    "3phase--load, kW.h, GAUGE, _3phase_load_kW_h"
  })
  void namesMetricsAsPrometheusDoes(
      String name, String unit, OtlpNames.Kind kind, String expected) {
    assertThat(OtlpNames.metric(name, unit, kind)).isEqualTo(expected);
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
        .containsExactly(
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
  void pointsThatWouldBeMisreadAreCountedAndNamed() {
    Parsed parsed =
        parse(
            "",
            """
            {'name':'d','sum':{'aggregationTemporality':1,'dataPoints':[{'asInt':1},{'asInt':2}]}},
            {'name':'e','exponentialHistogram':{'dataPoints':[{}]}},
            {'name':'g','gauge':{'dataPoints':[{'asInt':1},{'timeUnixNano':1},{'timeUnixNano':1,'flags':1}]}}
            """);
    assertThat(parsed.rejected()).isEqualTo(5);
    assertThat(String.join(";", parsed.causes()))
        .contains("metric d: only cumulative", "exponential", "no timestamp", "no value");
    assertThat(Point.all(parsed))
        .extracting(point -> Double.doubleToRawLongBits((Double) point.value()))
        .containsExactly(0x7FF0000000000002L);
  }

  @Test
  void aBodyThatIsNotOneRequestIsRefused() {
    for (String body : List.of("{'resourceMetrics':[", "{'resourceSpans':[]}", "{}\n{}", "[]")) {
      assertThatThrownBy(() -> parse(body)).as(body).isInstanceOf(BodyException.class);
    }
    assertThat(parse("\uFEFF{}").rows().points()).isZero();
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
    return parser.otlp(bytes, false, OtlpEncoding.JSON, RequestLabels.NONE);
  }
}
