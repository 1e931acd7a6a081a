package io.skerry.query.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.series.LabelKeys;
import io.skerry.series.Labels;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Which metrics and labels hold the most series. It is most needed when there are millions of names
 * or values, so its memory does not follow their number.
 */
public final class Cardinality {
  /** The longest list that may be asked for. */
  public static final int LIMIT_MAX = 10_000;

  /** A scan's batches of keys should be no larger, so that each key's labels are counted once. */
  public static final int BATCH_BYTES = 192 << 10;

  /** Further label names have no count of values. */
  private static final int NAMES_MAX = LIMIT_MAX;

  private final ScanGuard guard;
  private final Tally metrics;
  private final Tally nameBytes;

  /** By label as it stands in a key. */
  private final Tally pairs;

  /** The series of each key whose labels are not counted yet: a key often has many metrics. */
  private final Tally keys;

  private final Map<Slice, DistinctCount> valuesOfName = new HashMap<>();
  private final DistinctCount distinctPairs;
  private String metric = "";
  private long metricSeries;
  private long series;

  public Cardinality(ScanGuard guard) {
    this.guard = guard;
    metrics = new Tally(guard);
    nameBytes = new Tally(guard);
    pairs = new Tally(guard);
    keys = new Tally(guard);
    distinctPairs = new DistinctCount(guard);
  }

  public void add(SeriesKey key) {
    if (!key.metric().equals(metric)) {
      countMetric();
      metric = key.metric();
    }
    if (keys.isFull() || keys.textBytes() >= 2 * BATCH_BYTES) {
      countKeys();
    }
    keys.add(key.bytes(), key.offset(), key.offset() + key.length(), 1);
    metricSeries++;
    series++;
  }

  private void countMetric() {
    if (metricSeries > 0) {
      byte[] name = metric.getBytes(UTF_8);
      metrics.add(name, 0, name.length, metricSeries);
      ByteWriter label = new ByteWriter();
      label.writeString(Labels.METRIC_NAME);
      label.writeSized(Slice.of(name));
      countLabels(label.slice(), metricSeries);
      metricSeries = 0;
    }
  }

  private void countKeys() {
    keys.entries().forEach(key -> countLabels(key.text(), key.count()));
    keys.clear();
  }

  private void countLabels(Slice key, long count) {
    byte[] bytes = key.array();
    for (int label = key.offset(), end; label < key.end(); label = end) {
      long name = LabelKeys.spanAt(bytes, label);
      long value = LabelKeys.spanAt(bytes, LabelKeys.end(name));
      end = LabelKeys.end(value);
      int nameLength = LabelKeys.end(name) - LabelKeys.start(name);
      pairs.add(bytes, label, end, count);
      distinctPairs.add(bytes, label, end);
      nameBytes.add(
          bytes,
          LabelKeys.start(name),
          LabelKeys.end(name),
          count * (nameLength + end - LabelKeys.start(value)));
      DistinctCount values = valuesOf(new Slice(bytes, LabelKeys.start(name), nameLength));
      if (values != null) {
        values.add(bytes, label, end);
      }
    }
  }

  private @Nullable DistinctCount valuesOf(Slice name) {
    DistinctCount values = valuesOfName.get(name);
    if (values == null && valuesOfName.size() < NAMES_MAX) {
      guard.reserve(256 + name.length());
      values = new DistinctCount(guard);
      valuesOfName.put(Slice.of(name.toArray()), values);
    }
    return values;
  }

  /** Writes what {@link #merge} reads. */
  public void write(ByteWriter out) {
    countMetric();
    countKeys();
    out.writeVarLong(series);
    metrics.write(out);
    nameBytes.write(out);
    pairs.write(out);
    distinctPairs.write(out);
    out.writeVarInt(valuesOfName.size());
    valuesOfName.forEach(
        (name, values) -> {
          out.writeSized(name);
          values.write(out);
        });
  }

  /** Adds the counts of other regions. */
  public void merge(Slice chunk) {
    var in = new ByteReader(chunk);
    series += in.readVarLong();
    metrics.merge(in);
    nameBytes.merge(in);
    pairs.merge(in);
    distinctPairs.merge(in);
    for (int left = in.readCount(); left > 0; left--) {
      DistinctCount values = valuesOf(in.readSized());
      Objects.requireNonNullElseGet(values, () -> new DistinctCount(ScanGuard.NONE)).merge(in);
    }
  }

  public long series() {
    return series;
  }

  public long labelPairs() {
    return distinctPairs.estimate();
  }

  public List<Tally.Entry> seriesByMetric(int limit) {
    return metrics.top(limit);
  }

  /** The lengths of each label's name and value, summed over its series. */
  public List<Tally.Entry> bytesByLabelName(int limit) {
    return nameBytes.top(limit);
  }

  public List<Tally.Entry> valuesByLabelName(int limit) {
    return Tally.top(
        valuesOfName.entrySet().stream()
            .map(name -> new Tally.Entry(name.getKey(), name.getValue().estimate())),
        limit);
  }

  /** Each text is {@code name=value}. */
  public List<Tally.Entry> seriesByLabel(int limit) {
    return pairs.top(limit).stream()
        .map(pair -> new Tally.Entry(spelledOut(pair.text()), pair.count()))
        .toList();
  }

  private static Slice spelledOut(Slice label) {
    var in = new ByteReader(label);
    return Slice.of((in.readString() + "=" + in.readString()).getBytes(UTF_8));
  }
}
