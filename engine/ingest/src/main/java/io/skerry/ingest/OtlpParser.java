package io.skerry.ingest;

import io.opentelemetry.proto.collector.metrics.v1.ExportMetricsServiceRequest;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.metrics.v1.AggregationTemporality;
import io.opentelemetry.proto.metrics.v1.DataPointFlags;
import io.opentelemetry.proto.metrics.v1.HistogramDataPoint;
import io.opentelemetry.proto.metrics.v1.Metric;
import io.opentelemetry.proto.metrics.v1.NumberDataPoint;
import io.opentelemetry.proto.metrics.v1.ResourceMetrics;
import io.opentelemetry.proto.metrics.v1.ScopeMetrics;
import io.opentelemetry.proto.metrics.v1.SummaryDataPoint;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.OtlpNames.Kind;
import io.skerry.ingest.PointWriter.Flaw;
import io.skerry.rows.Rows;
import io.skerry.rows.Values;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Turns one OTLP request into the series that Prometheus makes of it. A resource's service becomes
 * {@code job} and {@code instance}, and its other attributes the series {@code target_info}.
 */
final class OtlpParser {
  private interface PointReader<T> {
    void read(String name, T point) throws Flaw;
  }

  private final PointWriter points;
  private final OtlpAttributes attributes = new OtlpAttributes();
  private final byte[] value = new byte[Values.MAX_NUMBER_BYTES];

  /** The current resource's {@code job} and {@code instance}, and the time of its latest point. */
  private final NavigableMap<String, String> target = new TreeMap<>();

  private long latestNanos;

  /** The current data point's labels and time, and whether it says that its series has ended. */
  private Map<String, String> labels = Map.of();

  private long nanos;
  private boolean stale;

  OtlpParser(PointWriter points) {
    this.points = points;
  }

  void parse(ExportMetricsServiceRequest request) {
    for (ResourceMetrics resource : request.getResourceMetricsList()) {
      try {
        readResource(resource);
      } catch (Flaw flaw) {
        points.reject("a resource", flaw.getMessage());
      }
    }
  }

  private void readResource(ResourceMetrics resource) throws Flaw {
    Map<String, String> info = attributes.labels(resource.getResource().getAttributesList());
    String namespace = Objects.requireNonNullElse(info.remove("service_namespace"), "");
    String service = Objects.requireNonNullElse(info.remove("service_name"), "");
    String instance = Objects.requireNonNullElse(info.remove("service_instance_id"), "");
    target.clear();
    if (!service.isEmpty()) {
      target.put("job", namespace.isEmpty() ? service : namespace + "/" + service);
    }
    if (!instance.isEmpty()) {
      target.put("instance", instance);
    }
    if (service.length() + namespace.length() + instance.length() > Rows.MAX_KEY_BYTES) {
      throw new Flaw(Output.KEY_TOO_LARGE);
    }
    latestNanos = 0;
    for (ScopeMetrics scope : resource.getScopeMetricsList()) {
      scope.getMetricsList().forEach(this::readMetric);
    }
    if (latestNanos > 0 && !info.isEmpty() && !target.isEmpty()) {
      info.putAll(target);
      nanos = latestNanos;
      stale = false;
      addFloat("target_info", points.key(info), 1);
    }
  }

  private void readMetric(Metric metric) {
    switch (metric.getDataCase()) {
      case GAUGE ->
          readAll(metric, Kind.GAUGE, metric.getGauge().getDataPointsList(), this::readNumber);
      case SUM ->
          readAll(
              metric,
              metric.getSum().getIsMonotonic() ? Kind.COUNTER : Kind.GAUGE,
              metric.getSum().getDataPointsList(),
              ifCumulative(metric.getSum().getAggregationTemporality(), this::readNumber));
      case HISTOGRAM ->
          readAll(
              metric,
              Kind.OTHER,
              metric.getHistogram().getDataPointsList(),
              ifCumulative(metric.getHistogram().getAggregationTemporality(), this::readHistogram));
      case SUMMARY ->
          readAll(metric, Kind.OTHER, metric.getSummary().getDataPointsList(), this::readSummary);
      case EXPONENTIAL_HISTOGRAM ->
          readAll(
              metric,
              Kind.OTHER,
              metric.getExponentialHistogram().getDataPointsList(),
              refusing("exponential histograms are not stored; use explicit buckets"));
      case DATA_NOT_SET -> points.reject(where(metric), "it has no data of a known type");
    }
  }

  private <T> void readAll(Metric metric, Kind kind, List<T> all, PointReader<T> reader) {
    String name = OtlpNames.metric(metric.getName(), metric.getUnit(), kind);
    String where = where(metric);
    if (name.length() > Limits.NAME_BYTES) {
      reader = refusing(Output.NAME_TOO_LONG);
    }
    for (T point : all) {
      try {
        reader.read(name, point);
      } catch (Flaw flaw) {
        points.reject(where, flaw.getMessage());
      }
    }
  }

  private static String where(Metric metric) {
    return "metric " + metric.getName().substring(0, Math.min(metric.getName().length(), 100));
  }

  private static <T> PointReader<T> ifCumulative(
      AggregationTemporality temporality, PointReader<T> reader) {
    return temporality == AggregationTemporality.AGGREGATION_TEMPORALITY_CUMULATIVE
        ? reader
        : refusing("only cumulative temporality is stored, since PromQL would misread deltas");
  }

  private static <T> PointReader<T> refusing(String cause) {
    return (_, _) -> {
      throw new Flaw(cause);
    };
  }

  private void readNumber(String name, NumberDataPoint point) throws Flaw {
    Slice key = begin(point.getAttributesList(), point.getTimeUnixNano(), point.getFlags());
    if (point.hasAsInt()) {
      add(name, key, Values.putInteger(value, 0, point.getAsInt()));
    } else if (point.hasAsDouble() || stale) {
      addFloat(name, key, point.getAsDouble());
    } else {
      throw new Flaw("a point has no value");
    }
  }

  private void readHistogram(String name, HistogramDataPoint point) throws Flaw {
    int bounds = point.getExplicitBoundsCount();
    if (point.getBucketCountsCount() != bounds + 1 && point.getBucketCountsCount() + bounds > 0) {
      throw new Flaw("a histogram must have one bucket more than it has bounds");
    }
    Slice key = begin(point.getAttributesList(), point.getTimeUnixNano(), point.getFlags());
    addCount(name + "_count", key, point.getCount());
    if (point.hasSum()) {
      addFloat(name + "_sum", key, point.getSum());
    }
    String bucket = name + "_bucket";
    long cumulative = 0;
    for (int index = 0; index < bounds; index++) {
      cumulative += point.getBucketCounts(index);
      addCount(bucket, keyWith("le", point.getExplicitBounds(index)), cumulative);
    }
    addCount(bucket, keyWith("le", Double.POSITIVE_INFINITY), point.getCount());
  }

  private void readSummary(String name, SummaryDataPoint point) throws Flaw {
    Slice key = begin(point.getAttributesList(), point.getTimeUnixNano(), point.getFlags());
    addCount(name + "_count", key, point.getCount());
    addFloat(name + "_sum", key, point.getSum());
    for (SummaryDataPoint.ValueAtQuantile quantile : point.getQuantileValuesList()) {
      addFloat(name, keyWith("quantile", quantile.getQuantile()), quantile.getValue());
    }
  }

  /** Starts a data point, and returns the key of its labels. */
  private Slice begin(List<KeyValue> own, long timeNanos, int flags) throws Flaw {
    if (timeNanos <= 0 || timeNanos == Limits.TIMESTAMP) {
      throw new Flaw(timeNanos == 0 ? "a point has no timestamp" : Output.TIME_OUT_OF_RANGE);
    }
    labels = attributes.labels(own);
    labels = new RequestLabels(target).addTo(labels);
    nanos = timeNanos;
    stale = (flags & DataPointFlags.DATA_POINT_FLAGS_NO_RECORDED_VALUE_MASK_VALUE) != 0;
    return points.key(labels);
  }

  private Slice keyWith(String label, double number) throws Flaw {
    labels.put(label, OtlpAttributes.text(number));
    return points.key(labels);
  }

  private void addCount(String name, Slice key, long count) throws Flaw {
    add(name, key, Values.putUnsigned(value, 0, count));
  }

  private void addFloat(String name, Slice key, double number) throws Flaw {
    add(name, key, Values.putDouble(value, 0, number));
  }

  private void add(String name, Slice key, int valueLength) throws Flaw {
    int length = stale ? Values.putDouble(value, 0, PointWriter.STALE) : valueLength;
    points.add(points.schema(name), key, nanos, value, 0, length);
    latestNanos = Math.max(latestNanos, nanos);
  }
}
