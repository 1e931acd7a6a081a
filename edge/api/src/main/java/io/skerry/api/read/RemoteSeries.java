package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.promql.model.Grid;
import io.skerry.promql.pipeline.Partial;
import io.skerry.series.LabelKeys;
import io.skerry.series.Labels;
import java.util.Arrays;

/**
 * A series as Prometheus holds one: floats and stale markers, in strictly rising milliseconds.
 *
 * @param labels whose key has {@code __name__} in its place among the others, so that they sort as
 *     in Prometheus
 * @param size how many places of the two arrays are used
 */
record RemoteSeries(Labels labels, long[] millis, double[] values, int size) {
  private static final byte[] METRIC_NAME = Labels.METRIC_NAME.getBytes(UTF_8);

  /** Takes over the arrays of some raw points. Of those in one millisecond it keeps the last. */
  static RemoteSeries of(Partial points, boolean legacy) {
    long[] times = points.nanos();
    double[] values = points.values();
    int size = 0;
    for (int i = 0; i < times.length; i++) {
      long millis = Grid.toMillis(times[i]);
      if (size == 0 || times[size - 1] != millis) {
        times[size++] = millis;
      }
      values[size - 1] = values[i];
    }
    return new RemoteSeries(
        withNameInKey(legacy ? LegacyNames.escape(points.labels()) : points.labels()),
        times,
        values,
        size);
  }

  /** With the samples of another series of the same labels, at the times that this one lacks. */
  RemoteSeries with(RemoteSeries other) {
    long[] times = new long[size + other.size];
    double[] both = new double[times.length];
    int count = 0;
    int own = 0;
    int theirs = 0;
    while (own < size || theirs < other.size) {
      boolean isOwn = theirs == other.size || (own < size && millis[own] <= other.millis[theirs]);
      times[count] = isOwn ? millis[own] : other.millis[theirs];
      both[count] = isOwn ? values[own++] : other.values[theirs++];
      if (count == 0 || times[count - 1] != times[count]) {
        count++;
      }
    }
    return new RemoteSeries(labels, times, both, count);
  }

  private static Labels withNameInKey(Labels labels) {
    byte[] key = labels.key();
    int place = 0;
    while (place < key.length && sortsBeforeMetricName(key, LabelKeys.spanAt(key, place))) {
      place = LabelKeys.labelEnd(key, place);
    }
    var out = new ByteWriter();
    out.write(key, 0, place);
    out.writeString(Labels.METRIC_NAME);
    out.writeString(labels.metric());
    out.write(key, place, key.length - place);
    return Labels.wrap("", out.toArray());
  }

  private static boolean sortsBeforeMetricName(byte[] key, long name) {
    return Arrays.compareUnsigned(
            key, LabelKeys.start(name), LabelKeys.end(name), METRIC_NAME, 0, METRIC_NAME.length)
        < 0;
  }
}
