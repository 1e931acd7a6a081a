package io.skerry.storage.census;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Loop;
import io.skerry.write.SeriesHashes;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Work on a write's series, a slice in each turn of the loop, since a few bytes of rows can stand
 * for millions. The smallest job goes first. One that finds no room is dropped, like a lost
 * message.
 */
final class SlicedJobs {
  /** A slice ends with the row that passes so many look-ups, which take a few milliseconds. */
  static final int SLICE = 32 << 10;

  private static final Duration PAUSE = Duration.ofNanos(200_000);
  private static final int BYTES_MAX = 64 << 20;

  /** Rows of this size count for their bytes, as counting their fields would take long too. */
  private static final int MEASURED_BYTES_MAX = 1 << 20;

  private record Job(long size, long number, int bytes, BooleanSupplier slice) {}

  private final Loop loop;
  private final Queue<Job> jobs =
      new PriorityQueue<>(Comparator.comparingLong(Job::size).thenComparingLong(Job::number));
  private long bytes;
  private long begun;

  SlicedJobs(Loop loop) {
    this.loop = loop;
  }

  /** Runs the first slice now. Each says whether more are to come. */
  void run(Slice rows, BooleanSupplier slice) {
    if (slice.getAsBoolean() && bytes < BYTES_MAX) {
      if (jobs.isEmpty()) {
        loop.after(PAUSE, this::runNext);
      }
      jobs.add(new Job(sizeOf(rows), begun++, rows.length(), slice));
      bytes += rows.length();
    }
  }

  private static long sizeOf(Slice rows) {
    if (rows.length() > MEASURED_BYTES_MAX) {
      return rows.length();
    }
    long fields = 0;
    for (var row = new SeriesHashes.Reader(rows); row.next(); ) {
      fields += row.fields();
    }
    return fields;
  }

  private void runNext() {
    // It stays in the queue meanwhile, so a job that it begins sets no second timer.
    Job job = jobs.element();
    if (!job.slice.getAsBoolean()) {
      jobs.remove(job);
      bytes -= job.bytes;
    }
    if (!jobs.isEmpty()) {
      loop.after(PAUSE, this::runNext);
    }
  }
}
