package io.skerry.lsm.buffer;

import io.skerry.lsm.scan.Stretch;
import io.skerry.series.Holdings;
import io.skerry.series.ScanGuard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Cuts one series of a buffer into stretches by time, whatever the order of its writes. A sample of
 * the times gives the bounds of <em>buckets</em>. A row's <em>place</em> is by its bucket, and
 * within that newest write first. A stretch is a range of one bucket's places, and one walk lists
 * the rows of as many stretches as fit.
 */
final class RowsByTime {
  /** A list takes this many times {@link ScanGuard#batchBytes}, but for {@link #LISTS_MAX}. */
  static final int LIST_BATCHES = 2;

  /** Each list costs a walk, so a longer series has longer lists. */
  private static final int LISTS_MAX = 64;

  private static final int SAMPLES_PER_STRETCH = 8;

  /** Fewer, so that most buckets are one stretch. */
  private static final int SAMPLES_PER_BUCKET = 6;

  private static final long[] NO_ROWS = {};

  private final RowWalk newest;
  private final byte[][] pages;
  private final FoundRows found;
  private final Holdings lists;
  private final ScanGuard guard;

  /** For each bucket, bounds on its times, and its first place. One more place ends the last. */
  private long[] firstNanos = {};

  private long[] lastNanos = {};
  private int[] firstPlaces = {};

  /** The rows from a place on. */
  private long[] list = NO_ROWS;

  private int listStart;

  RowsByTime(RowWalk newest, byte[][] pages, FoundRows found, Holdings lists, ScanGuard guard) {
    this.newest = newest;
    this.pages = pages;
    this.found = found;
    this.lists = lists;
    this.guard = guard;
  }

  /** Those of an inclusive range. Stretches that share a time come oldest write first. */
  List<Stretch> split(long minNanos, long maxNanos, int rowsEach) {
    chooseBuckets(minNanos, maxNanos, Math.ceilDiv(rowsEach, SAMPLES_PER_STRETCH));
    lastNanos = firstNanos.clone();
    firstPlaces = new int[firstNanos.length + 1];
    for (RowWalk walk = newest.copy(); walk.nextWithin(minNanos, maxNanos); ) {
      int bucket = bucketOf(walk.nanos());
      firstPlaces[bucket + 1]++;
      lastNanos[bucket] = Math.max(lastNanos[bucket], walk.nanos());
    }
    List<Stretch> stretches = new ArrayList<>();
    for (int bucket = 0; bucket < firstNanos.length; bucket++) {
      firstPlaces[bucket + 1] += firstPlaces[bucket];
      for (int end = firstPlaces[bucket + 1]; end > firstPlaces[bucket]; end -= rowsEach) {
        int start = Math.max(firstPlaces[bucket], end - rowsEach);
        stretches.add(
            new Stretch(firstNanos[bucket], lastNanos[bucket], reader(bucket, start, end)));
      }
    }
    return stretches;
  }

  private void chooseBuckets(long minNanos, long maxNanos, int rowsPerSample) {
    LongStream.Builder sampled = LongStream.builder();
    long earliest = Long.MAX_VALUE;
    int rows = 0;
    for (RowWalk walk = newest.copy(); walk.nextWithin(minNanos, maxNanos); ) {
      earliest = Math.min(earliest, walk.nanos());
      if (rows++ % rowsPerSample == 0) {
        guard.admitPoints(rows / rowsPerSample);
        sampled.add(walk.nanos());
      }
    }
    long[] samples = sampled.add(earliest).build().sorted().toArray();
    long[] bounds = new long[Math.ceilDiv(samples.length, SAMPLES_PER_BUCKET)];
    Arrays.setAll(bounds, index -> samples[index * SAMPLES_PER_BUCKET]);
    firstNanos = Arrays.stream(bounds).distinct().toArray();
  }

  private int bucketOf(long nanos) {
    int place = Arrays.binarySearch(firstNanos, nanos);
    return place >= 0 ? place : ~place - 1;
  }

  private Stretch.Reader reader(int bucket, int start, int end) {
    return (fromNanos, toNanos, weightMax, into) -> {
      if (start < listStart || end > listStart + list.length) {
        listAround(bucket, start, end);
      }
      found.clear();
      for (int place = start; place < end; place++) {
        long row = list[place - listStart];
        long nanos = RowWalk.nanosOf(row, pages);
        if (nanos >= fromNanos && nanos <= toNanos) {
          found.add(row);
        }
      }
      return found.appendTo(into, pages, weightMax);
    };
  }

  /** Lists a stretch and those that are read after it: its bucket's lower places, then the rest. */
  private void listAround(int bucket, int start, int end) {
    int total = firstPlaces[firstNanos.length];
    int needed = Math.max(end - start, total / LISTS_MAX);
    int capacity = Math.max(needed, LIST_BATCHES * (guard.batchBytes() / Long.BYTES));
    int from = Math.max(firstPlaces[bucket], end - capacity);
    int count = Math.min(capacity, total - from);
    list = NO_ROWS;
    lists.hold((long) Long.BYTES * count, 0, () -> list = NO_ROWS);
    int lastBucket = bucket;
    while (firstPlaces[lastBucket + 1] < from + count) {
      lastBucket++;
    }
    long[] rows = new long[count];
    int[] next = firstPlaces.clone();
    RowWalk walk = newest.copy();
    while (walk.nextWithin(firstNanos[bucket], lastNanos[lastBucket])) {
      int at = next[bucketOf(walk.nanos())]++ - from;
      if (at >= 0 && at < count) {
        rows[at] = walk.current();
      }
    }
    list = rows;
    listStart = from;
  }
}
