package io.skerry.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.opentelemetry.proto.collector.metrics.v1.ExportMetricsServiceRequest;
import io.opentelemetry.proto.common.v1.AnyValue;
import io.opentelemetry.proto.metrics.v1.AggregationTemporality;
import io.opentelemetry.proto.metrics.v1.Gauge;
import io.opentelemetry.proto.metrics.v1.Metric;
import io.opentelemetry.proto.metrics.v1.ResourceMetrics;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.format.Feature;
import io.skerry.ingest.RemoteWrites.Series;
import io.skerry.ingest.otlp.OtlpEncoding;
import io.skerry.ingest.otlp.OtlpNaming;
import io.skerry.ingest.output.Output;
import io.skerry.ingest.request.BodyException;
import io.skerry.ingest.request.Limits;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.Precision;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Requests that are small as they are sent, and large once they are decoded. */
class DecodedCostTest {
  private static final String SPELLED = Limits.SPELLED_BYTES + " bytes";

  private WriteParser parser = new WriteParser(Point.PARTITIONER);

  @Test
  void attributesAreNotSpelledOutPastTheSizeOfAKey() {
    var floats = AnyValue.newBuilder();
    for (int index = 0; index < 23_000; index++) {
      floats.getArrayValueBuilder().addValuesBuilder().setDoubleValue(Double.MIN_VALUE);
    }
    var resource = gauges(1);
    for (int index = 0; index < 16; index++) {
      resource.getResourceBuilder().addAttributesBuilder().setKey("a" + index).setValue(floats);
    }
    Slice body = request(resource);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    Parsed parsed = otlp(body);
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(32 << 20);
    assertThat(parsed.causes()).singleElement().asString().contains(Output.KEY_TOO_LARGE);
  }

  @Test
  void seriesWithoutSamplesCount() {
    Series empty = new Series(List.of("__name__", "m", "k", "v".repeat(16_000)), List.of(), false);
    Slice body = RemoteWrites.snappy(RemoteWrites.encode(true, Collections.nCopies(40_000, empty)));
    assertTooLarge(() -> parser.remoteWrite(body, true, RequestLabels.NONE), SPELLED);
  }

  @Test
  void pointsWhoseLabelsAreRefusedCount() {
    var resource = gauges(40_000);
    addAttribute(resource, "a", "v".repeat(10_000));
    addAttribute(resource, "b", "v".repeat(10_000));
    assertTooLarge(() -> otlp(request(resource)), SPELLED);
  }

  @Test
  void aMeasurementCountsForEachOfItsFields() {
    String fields =
        IntStream.range(0, 1000).mapToObj("f%d=1"::formatted).collect(Collectors.joining(","));
    byte[] body = ("m".repeat(1000) + " " + fields + "\n").repeat(600).getBytes(UTF_8);
    assertTooLarge(() -> lines(body, false), SPELLED);
  }

  @Test
  void gzipMembersCountThoughTheyAreEmpty() throws IOException {
    var member = new ByteArrayOutputStream();
    new GZIPOutputStream(member).close();
    var body = new ByteArrayOutputStream();
    for (int index = 0; index < Limits.GZIP_MEMBERS; index++) {
      member.writeTo(body);
    }
    assertThat(lines(body.toByteArray(), true).rejected()).isZero();
    member.writeTo(body);
    assertTooLarge(() -> lines(body.toByteArray(), true), "65536 members");
  }

  @Test
  void aCollectorsBatchOfHistogramsIsTakenEvenByOneRegionOfASmallGateway() {
    var resource = ResourceMetrics.newBuilder();
    addAttribute(resource, "os.description", "x".repeat(2000));
    var histogram =
        resource.addScopeMetricsBuilder().addMetricsBuilder().setName("h").getHistogramBuilder();
    histogram.setAggregationTemporality(AggregationTemporality.AGGREGATION_TEMPORALITY_CUMULATIVE);
    for (int route = 0; route < 8192; route++) {
      var point = histogram.addDataPointsBuilder().setTimeUnixNano(1);
      point.addAttributesBuilder().setKey("route").getValueBuilder().setStringValue("r" + route);
      IntStream.range(0, 14).forEach(bound -> point.addExplicitBounds(bound).addBucketCounts(1));
    }
    Slice body = request(resource);
    parser.setRepeatingRowsBytes(Limits.repeatingRowsBytes(64 << 20));
    var rows = otlp(body).rows();
    assertThat(rows.points()).isEqualTo(8192 * 16);
    assertThat(rows.packsKeys()).isTrue();
    var unfinalized = Point.otlp(OtlpNaming.PROMETHEUS).atLevel(Feature.PACKED_KEYS.level() - 1);
    assertTooLarge(
        () -> parser.otlp(body, false, OtlpEncoding.PROTOBUF, RequestLabels.NONE, unfinalized),
        "one region's share");
    assertThat(rows.heapBytes()).isLessThan(Limits.ROWS_BYTES);
    parser.setRepeatingRowsBytes(20 << 20);
    assertTooLarge(() -> otlp(body), (20 << 20) + " bytes");
  }

  @Test
  void scopesCostNothingUnlessTheyHaveMetricsAndThenCountTheirResource() {
    var resource = gauges(1);
    IntStream.range(0, 250).forEach(n -> addAttribute(resource, "k" + n, "v".repeat(50)));
    IntStream.range(0, 100_000).forEach(_ -> resource.addScopeMetricsBuilder());
    assertThat(otlp(request(resource)).rows().points()).isOne();
    resource.getScopeMetricsBuilderList().forEach(scope -> scope.addMetricsBuilder());
    assertTooLarge(() -> otlp(request(resource)), Limits.SPELLED_BYTES + " bytes");
  }

  @Test
  void aMetricsNameCountsForEachOfItsData() {
    var metric = new ByteWriter();
    metric.write(Slice.of(Metric.newBuilder().setName("n".repeat(1000)).build().toByteArray()));
    byte[] gauge = Metric.newBuilder().setGauge(Gauge.getDefaultInstance()).build().toByteArray();
    IntStream.range(0, 600_000).forEach(_ -> metric.write(Slice.of(gauge)));
    Slice body = metric.slice();
    // The library would merge the data, so the metric, scope and resource are wrapped by hand.
    for (int field : new int[] {2, 2, 1}) {
      var parent = new ByteWriter();
      parent.writeByte(field << 3 | 2);
      parent.writeSized(body);
      body = parent.slice();
    }
    Slice request = body;
    assertTooLarge(() -> otlp(request), Limits.SPELLED_BYTES + " bytes");
  }

  @Test
  void anImportOfWhichOneRegionWouldGetOverABatchIsRefused() {
    Map<String, String> added = new HashMap<>();
    IntStream.range(0, 15).forEach(label -> added.put("a" + label, "x".repeat(1000)));
    String line = "{'metric':{'__name__':'m','id':'%d'},'values':[1],'timestamps':[1]}\n";
    String body = IntStream.range(0, 3400).mapToObj(line::formatted).collect(Collectors.joining());
    Slice bytes = Slice.of(body.replace('\'', '"').getBytes(UTF_8));
    parser.setRepeatingRowsBytes(Limits.repeatingRowsBytes(512 << 20));
    otlp(request(gauges(1)));
    assertTooLarge(
        () -> parser.jsonLines(bytes, false, Precision.MILLISECONDS, RequestLabels.of(added)),
        "one region's share");

    // The same rows fit four regions, unless they are replicas of one series.
    parser = new WriteParser(new Partitioner(4, List.of()));
    parser.setRepeatingRowsBytes(Limits.repeatingRowsBytes(512 << 20));
    var labels = RequestLabels.of(added);
    assertThat(parser.jsonLines(bytes, false, Precision.MILLISECONDS, labels).rejected()).isZero();
    parser.setReplicaLabel("id");
    assertTooLarge(
        () -> parser.jsonLines(bytes, false, Precision.MILLISECONDS, labels), "one region's share");
  }

  @Test
  void aMigrationsBatchWithLongLabelsIsTakenByOneRegion() {
    var body = new StringBuilder();
    String numbers = "1,".repeat(499) + "1";
    for (int series = 0; series < 400; series++) {
      body.append(
          "{'metric':{'__name__':'m','id':'%02000d'},'values':[%s],'timestamps':[%s]}\n"
              .formatted(series, numbers, numbers)
              .replace('\'', '"'));
    }
    Slice bytes = Slice.of(body.toString().getBytes(UTF_8));
    RoutedRows rows =
        parser.jsonLines(bytes, false, Precision.MILLISECONDS, RequestLabels.NONE).rows();
    assertThat(rows.points()).isEqualTo(200_000);
    assertThat(rows.heapBytes()).isLessThan(12 << 20);
    assertThat(IntStream.range(0, rows.count()).mapToLong(rows::weight).sum())
        .isEqualTo(rows.bytes())
        .isLessThan(12 << 20);
  }

  @Test
  void aKeyCountsAgainAfterAnother() {
    String value = "v".repeat(10_000);
    List<Series> series =
        IntStream.range(0, 10_000)
            .mapToObj(n -> Series.of(0, 0, "__name__", "m", "k" + n % 2, value))
            .toList();
    Slice body = RemoteWrites.snappy(RemoteWrites.encode(true, series));
    assertTooLarge(
        () -> parser.remoteWrite(body, true, RequestLabels.NONE), Limits.ROWS_BYTES + " bytes");
  }

  private static ResourceMetrics.Builder gauges(int points) {
    var resource = ResourceMetrics.newBuilder();
    var gauge = resource.addScopeMetricsBuilder().addMetricsBuilder().setName("g");
    for (int point = 1; point <= points; point++) {
      gauge.getGaugeBuilder().addDataPointsBuilder().setTimeUnixNano(point).setAsInt(1);
    }
    return resource;
  }

  private static void addAttribute(ResourceMetrics.Builder resource, String key, String value) {
    var attribute = resource.getResourceBuilder().addAttributesBuilder();
    attribute.setKey(key).getValueBuilder().setStringValue(value);
  }

  private static Slice request(ResourceMetrics.Builder resource) {
    return Slice.of(
        ExportMetricsServiceRequest.newBuilder()
            .addResourceMetrics(resource)
            .build()
            .toByteArray());
  }

  private static void assertTooLarge(ThrowingCallable parse, String limit) {
    assertThatThrownBy(parse)
        .isInstanceOfSatisfying(BodyException.class, bad -> assertThat(bad.tooLarge()).isTrue())
        .hasMessageContaining(limit);
  }

  private Parsed otlp(Slice body) {
    return parser.otlp(
        body, false, OtlpEncoding.PROTOBUF, RequestLabels.NONE, Point.otlp(OtlpNaming.PROMETHEUS));
  }

  private Parsed lines(byte[] body, boolean gzip) {
    return parser.lineProtocol(Slice.of(body), gzip, Precision.NANOSECONDS, RequestLabels.NONE, 1);
  }
}
