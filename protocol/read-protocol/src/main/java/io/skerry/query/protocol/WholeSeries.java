package io.skerry.query.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import io.skerry.series.Labels;
import io.skerry.series.Points;
import io.skerry.series.SeriesKey;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Puts the series of a {@link SeriesStream} together again, for checks that can hold them. */
public final class WholeSeries implements SeriesStreamReader.Listener {
  private final SeriesStreamReader reader = new SeriesStreamReader(this);
  private final BiConsumer<Labels, Points> onSeries;
  private @Nullable Labels labels;
  private Points points = new Points();
  private int timestampCount;

  public WholeSeries(BiConsumer<Labels, Points> onSeries) {
    this.onSeries = onSeries;
  }

  public void read(Slice chunk) {
    for (var in = new ByteReader(chunk); in.hasRemaining(); ) {
      reader.readEntry(in);
    }
  }

  @Override
  public void begin(SeriesKey key) {
    Invariant.check(labels == null, "a series ends before the next begins");
    labels = key.toLabels();
    points = new Points();
    timestampCount = 0;
  }

  @Override
  public void numbers(byte kind, long[] bits, int count) {
    for (int i = 0; i < count; i++) {
      points.add(0, kind, bits[i]);
    }
  }

  @Override
  public void text(Slice utf8) {
    points.addString(0, new String(utf8.toArray(), UTF_8));
  }

  @Override
  public void timestamps(long[] nanos, int count, boolean repeated) {
    System.arraycopy(nanos, 0, points.timestamps(), timestampCount, count);
    timestampCount += count;
  }

  @Override
  public void end() {
    Invariant.check(timestampCount == points.size(), "every value has a timestamp");
    onSeries.accept(Objects.requireNonNull(labels), points);
    labels = null;
  }
}
