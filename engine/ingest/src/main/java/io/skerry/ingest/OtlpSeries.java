package io.skerry.ingest;

import io.skerry.base.bytes.Slice;
import io.skerry.ingest.OtlpRows.Group;
import io.skerry.ingest.PointWriter.Flaw;
import io.skerry.rows.Values;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Makes the series of OTLP's data points, as Prometheus does when it promotes every attribute of
 * the resource and the scope. A point's labels come, in falling order of rank, from the request,
 * the service, its bucket or quantile, its own attributes, its scope and its resource.
 */
final class OtlpSeries {
  /** A metric's name, and the names of the series of a distribution. */
  record Names(String plain, String count, String sum, String bucket) {
    Names(String name) {
      this(name, name + "_count", name + "_sum", name + "_bucket");
    }
  }

  private record Attributes(Slice fields, int tag) {}

  private record Bound(String label, double number) {}

  /** What is known of one set of attributes in the current scope. */
  private record Labelled(LabelSet labels, Group plain, Map<Bound, Group> bounded) {}

  private final OtlpRows rows;
  private final OtlpAttributes attributes;
  private final LabelSet request;
  private final long lookbackNanos;
  private final byte[] value = new byte[Values.MAX_NUMBER_BYTES];
  private final Map<Bound, LabelSet> bounds = new HashMap<>();
  private Map<Attributes, Labelled> labelled = new HashMap<>();

  /** The service's {@code job} and {@code instance}. */
  private LabelSet service = LabelSet.NONE;

  private LabelSet resource = LabelSet.NONE;
  private LabelSet scopeAndResource = LabelSet.NONE;

  /** The times of the current resource's points, of which neighbours differ. */
  private long[] times = new long[16];

  private int timeCount;

  OtlpSeries(OtlpRows rows, OtlpAttributes attributes, LabelSet request, long lookbackNanos) {
    this.rows = rows;
    this.attributes = attributes;
    this.request = request;
    this.lookbackNanos = lookbackNanos;
  }

  void beginResource(LabelSet service, LabelSet others) {
    this.service = service;
    resource = others;
    timeCount = 0;
  }

  /** Throws if no point of the scope could be stored. */
  void beginScope(LabelSet scope) throws Flaw {
    scopeAndResource = scope.over(resource);
    if (scopeAndResource.size() > Limits.LABELS) {
      throw new Flaw(Output.TOO_MANY_LABELS);
    }
    labelled = new HashMap<>();
  }

  void addNumber(Names names, OtlpPoint point) throws Flaw {
    Group group = begin(point, OtlpPoint.NUMBER_ATTRIBUTES).plain;
    if (point.isInteger) {
      add(group, names.plain, point, Values.putInteger(value, 0, point.value));
    } else if (point.hasValue || point.stale) {
      addFloat(group, names.plain, point, point.value);
    } else {
      throw new Flaw("a point has no value");
    }
  }

  void addHistogram(Names names, OtlpPoint point) throws Flaw {
    int count = point.bounds.count();
    if (!point.stale && point.amounts.count() != count + 1 && point.amounts.count() + count > 0) {
      throw new Flaw("a histogram must have one bucket more than it has bounds");
    }
    Labelled series = begin(point, OtlpPoint.HISTOGRAM_ATTRIBUTES);
    addCount(series.plain, names.count, point, point.count);
    // A point without a recorded value need not have a sum, and must end that series all the same.
    if (point.hasValue || point.stale) {
      addFloat(series.plain, names.sum, point, point.value);
    }
    long cumulative = 0;
    for (int index = 0; index < count; index++) {
      cumulative += point.stale ? 0 : point.amounts.get(index);
      Group bucket = bounded(series, new Bound("le", point.bounds.getFloat(index)));
      addCount(bucket, names.bucket, point, cumulative);
    }
    Group last = bounded(series, new Bound("le", Double.POSITIVE_INFINITY));
    addCount(last, names.bucket, point, point.count);
  }

  void addSummary(Names names, OtlpPoint point) throws Flaw {
    Labelled series = begin(point, OtlpPoint.SUMMARY_ATTRIBUTES);
    addCount(series.plain, names.count, point, point.count);
    addFloat(series.plain, names.sum, point, point.value);
    for (int index = 0; index < point.bounds.count(); index++) {
      Group quantile = bounded(series, new Bound("quantile", point.bounds.getFloat(index)));
      addFloat(quantile, names.plain, point, point.amounts.get(index));
    }
  }

  /**
   * Adds {@code target_info}, at every half lookback from the resource's first point and at its
   * last. It skips the times at which no query sees any point, since a wrong clock would otherwise
   * cause millions of samples.
   */
  void endResource() {
    if (timeCount == 0 || service.size() == 0 || resource.size() == 0) {
      return;
    }
    Arrays.sort(times, 0, timeCount);
    long step = Math.max(1, lookbackNanos / 2);
    long last = times[timeCount - 1];
    long written = -1;
    for (int index = 0; index < timeCount; index++) {
      long first = (times[index] - times[0]) / step;
      long until = Math.min(first + 2, Math.ceilDiv(last - times[0], step) - 1);
      for (long sample = Math.max(first, written + 1); sample <= until; written = sample++) {
        addTargetInfo(times[0] + sample * step);
      }
    }
    addTargetInfo(last);
  }

  private void addTargetInfo(long nanos) {
    flushIfFull();
    try {
      rows.add(groupOf(resource), "target_info", nanos, value, Values.putDouble(value, 0, 1));
    } catch (Flaw _) {
      // Only its own retention can refuse it. It is no point of the sender's, so none is lost.
    }
  }

  private Labelled begin(OtlpPoint point, int attributeTag) throws Flaw {
    if (point.nanos <= 0 || point.nanos == Limits.TIMESTAMP) {
      throw new Flaw(point.nanos == 0 ? "a point has no timestamp" : Output.TIME_OUT_OF_RANGE);
    } else if (point.bounds.count() > Limits.BUCKETS) {
      throw new Flaw("a point has over " + Limits.BUCKETS + " bounds or quantiles");
    }
    flushIfFull();
    Attributes own = new Attributes(point.attributes(), attributeTag);
    Labelled series = labelled.get(own);
    if (series == null) {
      attributes.read(own.fields, attributeTag);
      LabelSet labels = attributes.labels().over(scopeAndResource);
      series = new Labelled(labels, groupOf(labels), new HashMap<>());
      labelled.put(own, series);
    }
    return series;
  }

  private void flushIfFull() {
    if (rows.isFull()) {
      rows.flush();
      labelled = new HashMap<>();
      bounds.clear();
    }
  }

  private Group bounded(Labelled series, Bound bound) throws Flaw {
    Group group = series.bounded.get(bound);
    if (group == null) {
      LabelSet label =
          bounds.computeIfAbsent(
              bound, _ -> LabelSet.of(bound.label, OtlpAttributes.text(bound.number)));
      group = groupOf(label.over(series.labels));
      series.bounded.put(bound, group);
    }
    return group;
  }

  private Group groupOf(LabelSet labels) throws Flaw {
    LabelSet own = service.over(labels);
    if (own.size() > Limits.LABELS) {
      throw new Flaw(Output.TOO_MANY_LABELS);
    }
    return rows.group(request.over(own).key());
  }

  private void addCount(Group group, String name, OtlpPoint point, long count) throws Flaw {
    add(group, name, point, Values.putUnsigned(value, 0, count));
  }

  private void addFloat(Group group, String name, OtlpPoint point, long bits) throws Flaw {
    add(group, name, point, Values.putDouble(value, 0, Double.longBitsToDouble(bits)));
  }

  private void add(Group group, String name, OtlpPoint point, int valueLength) throws Flaw {
    int length = point.stale ? Values.putDouble(value, 0, PointWriter.STALE) : valueLength;
    rows.add(group, name, point.nanos, value, length);
    if (timeCount == 0 || times[timeCount - 1] != point.nanos) {
      if (timeCount == times.length) {
        times = Arrays.copyOf(times, 2 * timeCount);
      }
      times[timeCount++] = point.nanos;
    }
  }
}
