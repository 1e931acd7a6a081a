package io.skerry.lsm.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.migration.Overwritten;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Erasure;
import io.skerry.series.retention.TimeRanges;
import java.util.Arrays;

/** Tells which of a merge input's chunks keep a point, one metric at a time. */
final class SurvivingChunks {
  private final long retainFromNanos;
  private final long retainToNanos;
  private final long[] times = new long[Column.CHUNK_POINTS];
  private final Erasure erasure;
  private final Overwritten overwritten;
  private final KeyIndex keys;
  private final SeriesKey series = new SeriesKey();
  private String metric = "";
  private Blocks blocks = Blocks.NONE;
  private int lastKey = -1;
  private TimeRanges lastGone = TimeRanges.NONE;

  SurvivingChunks(FileMerge.Input file, long retainFromNanos, long retainToNanos) {
    this.retainToNanos = retainToNanos;
    this.retainFromNanos = retainFromNanos;
    erasure = file.erasure();
    overwritten = file.overwritten();
    keys = new KeyIndex(file.index(), file.pages());
  }

  /** Whether some series lose more than the points before the merge's cutoff. */
  boolean bySeries() {
    return !erasure.isEmpty();
  }

  void startMetric(Slice name, Blocks ofMetric) {
    blocks = ofMetric;
    if (bySeries() || !overwritten.isEmpty()) {
      metric = new String(name.array(), name.offset(), name.length(), UTF_8);
      lastKey = -1;
    }
  }

  /** When the metric's series with this key has no points any more. */
  private TimeRanges gone(int key) {
    if (bySeries() && key != lastKey) {
      StringCursor bytes = keys.key(key);
      series.set(metric, bytes.bytes(), 0, bytes.length());
      lastGone = erasure.of(series.spelled(blocks.spellingOf(key)));
      lastKey = key;
    }
    return lastGone;
  }

  /** Drops what is gone of the points from an index on, which are of the series with this key. */
  void erase(int key, Column points, int from) {
    points.erase(from, gone(key));
    if (!overwritten.isEmpty()) {
      StringCursor bytes = keys.key(key);
      overwritten.takeOut(series.set(metric, bytes.bytes(), 0, bytes.length()), points, from);
    }
  }

  /** Whether all its points stay as they are. */
  boolean isUntouched(ChunkCursor chunk) {
    TimeRanges gone = gone(chunk.key());
    TimeRuns run = chunk.times();
    return overwritten.isEmpty()
        && run.minNanos() >= retainFromNanos
        && run.maxNanos() <= retainToNanos
        && !gone.overlaps(run.minNanos(), run.maxNanos());
  }

  /** It must be exact: a key that is kept for nothing would leave deleted labels in the output. */
  boolean survives(ChunkCursor chunk) {
    TimeRanges gone = gone(chunk.key());
    TimeRuns run = chunk.times();
    if (run.maxNanos() < retainFromNanos
        || run.minNanos() > retainToNanos
        || gone.covers(run.minNanos(), run.maxNanos())) {
      return false;
    } else if (run.maxNanos() <= retainToNanos && !gone.contains(run.maxNanos())) {
      return true;
    }
    run.read(times, 0);
    return Arrays.stream(times, 0, run.count())
        .anyMatch(time -> time >= retainFromNanos && time <= retainToNanos && !gone.contains(time));
  }
}
