package io.skerry.series;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** The plainest possible store: the reference against which tests compare real ones. */
public final class MemorySnapshot implements SeriesSnapshot {
  private record Stored(SeriesKey key, Points points) {}

  private final List<Stored> series = new ArrayList<>();

  /** A snapshot of these series, whose points must not change afterwards. */
  public MemorySnapshot(Map<Labels, Points> pointsByLabels) {
    pointsByLabels.forEach(
        (labels, points) -> {
          byte[] key = labels.key();
          series.add(new Stored(new SeriesKey().set(labels.metric(), key, 0, key.length), points));
        });
  }

  @Override
  public SeriesCursor open(Selection selection, ScanGuard guard) {
    Iterator<Stored> remaining = series.iterator();
    return new SeriesCursor() {
      private final Points points = new Points();
      private final Points whole = new Points();
      private SeriesKey key = new SeriesKey();
      private int position;

      @Override
      public boolean next() {
        whole.clear();
        while (whole.size() == 0 && remaining.hasNext()) {
          Stored stored = remaining.next();
          key = stored.key();
          int count = selection.matches(key) ? stored.points().size() : 0;
          for (int i = 0; i < count; i++) {
            long nanos = stored.points().timestamps()[i];
            if (nanos >= selection.minNanos() && nanos <= selection.maxNanos()) {
              whole.addFrom(stored.points(), i);
            }
          }
        }
        rewind();
        return points.size() > 0;
      }

      @Override
      public boolean nextPart() {
        points.clear();
        while (position < whole.size() && points.size() < guard.partPoints()) {
          points.addFrom(whole, position++);
        }
        guard.admitPoints(points.size());
        return points.size() > 0;
      }

      @Override
      public void rewind() {
        position = 0;
        nextPart();
      }

      @Override
      public SeriesKey key() {
        return key;
      }

      @Override
      public Points points() {
        return points;
      }
    };
  }

  @Override
  public void close() {}
}
