package io.skerry.api.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryBudget;
import io.skerry.query.protocol.SeriesStreamReader;
import io.skerry.series.Labels;
import io.skerry.series.Points;
import io.skerry.series.SeriesKey;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Gives one line to a series that is {@linkplain SeriesStoredTwice stored twice}. It holds the
 * series that are older than the replica label, and joins each with its copy when that passes.
 */
final class JoinedLines implements SeriesStreamReader.Listener {
  /** A point has 17 bytes, in arrays that double. */
  private static final int HEAP_PER_POINT = 40;

  /** A joined point and its text. */
  private static final int HEAP_PER_WRITTEN_POINT = 150;

  private static final int HEAP_PER_SERIES = 500;

  private final ExportLines lines;
  private final QueryBudget budget;
  private final Map<Labels, Points> older = new LinkedHashMap<>();
  private boolean atCopies;
  private Labels labels = Labels.wrap("", new byte[0]);
  private Points points = new Points();
  private int timed;
  private long heapBytes;

  JoinedLines(ExportLines lines, QueryBudget budget) {
    this.lines = lines;
    this.budget = budget;
  }

  /** All the older series have come. */
  void startCopies() {
    atCopies = true;
  }

  /** Writes the older series that have no copy. */
  void finish(JsonResponse out) throws IOException {
    for (Map.Entry<Labels, Points> series : older.entrySet()) {
      lines.begin(keyOf(series.getKey()), "");
      lines.endWith(series.getValue());
      out.sendIfFull();
    }
  }

  @Override
  public void begin(SeriesKey key) {
    labels = key.toLabels();
    points = new Points();
    timed = 0;
    heapBytes = 0;
    reserve(HEAP_PER_SERIES + labels.heapBytes());
  }

  @Override
  public void numbers(byte kind, long[] bits, int count) {
    reserve((long) HEAP_PER_POINT * count);
    for (int at = 0; at < count; at++) {
      points.add(0, kind, bits[at]);
    }
  }

  @Override
  public void text(Slice utf8) {
    reserve(2L * (HEAP_PER_POINT + utf8.length()));
    points.addString(0, new String(utf8.array(), utf8.offset(), utf8.length(), UTF_8));
  }

  @Override
  public void timestamps(long[] nanos, int count, boolean repeated) {
    System.arraycopy(nanos, 0, points.timestamps(), timed, count);
    timed += count;
  }

  @Override
  public void end() {
    long writingBytes = (long) HEAP_PER_WRITTEN_POINT * points.size();
    budget.reserve(writingBytes);
    if (atCopies) {
      Points before = older.remove(labels);
      lines.begin(keyOf(labels), null);
      lines.endWith(before == null ? points : inOrder(before, points));
      budget.release(heapBytes);
    } else {
      older.put(labels, points);
    }
    budget.release(writingBytes);
  }

  private void reserve(long bytes) {
    budget.reserve(bytes);
    heapBytes += bytes;
  }

  /** Where both have a point at one time, both stay. */
  private static Points inOrder(Points older, Points newer) {
    Points all = new Points();
    for (int old = 0, next = 0; old < older.size() || next < newer.size(); ) {
      if (next == newer.size()
          || (old < older.size() && older.timestamps()[old] <= newer.timestamps()[next])) {
        all.addFrom(older, old++);
      } else {
        all.addFrom(newer, next++);
      }
    }
    return all;
  }

  private static SeriesKey keyOf(Labels labels) {
    return new SeriesKey().set(labels.metric(), labels.key(), 0, labels.key().length);
  }
}
