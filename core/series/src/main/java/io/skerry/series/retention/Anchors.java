package io.skerry.series.retention;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.series.LabelKeys;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds which anchors of some of a {@link SelectorIndex}'s selectors a series passes. */
final class Anchors {
  static final Anchors NONE = new Anchors(new LabelFilter[0], null);

  private static final int METRICS_REMEMBERED_MAX = 4096;

  private final LabelFilter[] labels;
  private final @Nullable LabelFilter metrics;
  private final Map<String, int[]> byMetric = new ConcurrentHashMap<>();

  Anchors(LabelFilter[] labels, @Nullable LabelFilter metrics) {
    this.labels = labels;
    this.metrics = metrics;
  }

  Anchors only(BitSet numbers) {
    return new Anchors(
        Arrays.stream(labels)
            .map(label -> label.only(numbers))
            .filter(Objects::nonNull)
            .toArray(LabelFilter[]::new),
        metrics == null ? null : metrics.only(numbers));
  }

  boolean areOnMetrics() {
    return metrics != null;
  }

  int stepsPerKey() {
    return Arrays.stream(labels).mapToInt(label -> 1 + label.tests()).sum();
  }

  List<Selection> covering() {
    List<Selection> each =
        Stream.concat(Arrays.stream(labels), Stream.ofNullable(metrics))
            .map(LabelFilter::covering)
            .toList();
    return each.contains(Selection.of()) ? List.of(Selection.of()) : each;
  }

  int[] passedBy(SeriesKey key) {
    return LabelFilter.join(
        passedByKey(key.bytes(), key.offset(), key.length()), passedByMetric(key.metric()));
  }

  int[] passedByKey(byte[] key, int offset, int length) {
    int[] numbers = LabelFilter.NONE;
    for (LabelFilter label : labels) {
      long span = LabelKeys.find(key, offset, length, label.nameBytes);
      numbers =
          LabelFilter.join(
              numbers, label.accepting(key, LabelKeys.start(span), LabelKeys.end(span)));
    }
    return numbers;
  }

  int[] passedByMetric(String metric) {
    if (metrics == null) {
      return LabelFilter.NONE;
    }
    int[] numbers = byMetric.get(metric);
    if (numbers == null) {
      byte[] bytes = metric.getBytes(UTF_8);
      numbers = metrics.accepting(bytes, 0, bytes.length);
      if (byMetric.size() >= METRICS_REMEMBERED_MAX) {
        byMetric.clear();
      }
      byMetric.put(metric, numbers);
    }
    return numbers;
  }
}
