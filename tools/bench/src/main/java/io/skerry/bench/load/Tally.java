package io.skerry.bench.load;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** What the writers of one phase got back. Any thread may add to it. */
public final class Tally {
  private final LongAdder points = new LongAdder();
  private final LongAdder bytes = new LongAdder();
  private final Histogram waits = Percentiles.newHistogram();
  private final Map<String, LongAdder> statuses = new ConcurrentHashMap<>();
  private final Map<String, String> firstErrors = new ConcurrentHashMap<>();
  private final List<LongAccumulator> watchers = new CopyOnWriteArrayList<>();
  private final LongAccumulator longestAttemptNanos = new LongAccumulator(Math::max, 0);
  private volatile @Nullable Trace trace;

  /** Starts to keep every request's wait. */
  public Trace trace(Path file) throws IOException {
    Trace started = new Trace(file);
    trace = started;
    return started;
  }

  void attempt(String status, String error, long nanos) {
    longestAttemptNanos.accumulate(nanos);
    statuses.computeIfAbsent(status, _ -> new LongAdder()).increment();
    if (!error.isEmpty()) {
      firstErrors.putIfAbsent(status, error);
    }
  }

  /** Counts a request that has ended, after any retries. Only an acknowledged one has points. */
  void ended(long waitMicros, long acknowledgedPoints, long bodyBytes, int refusals, int failures) {
    points.add(acknowledgedPoints);
    bytes.add(bodyBytes);
    waits.recordValue(waitMicros);
    watchers.forEach(watcher -> watcher.accumulate(waitMicros));
    Trace current = trace;
    if (current != null) {
      current.add(waitMicros, refusals, failures);
    }
  }

  /** Starts to track the longest wait, in microseconds, of the requests that end from now on. */
  public LongAccumulator watchWorstWait() {
    LongAccumulator watcher = new LongAccumulator(Math::max, 0);
    watchers.add(watcher);
    return watcher;
  }

  public void unwatch(LongAccumulator watcher) {
    watchers.remove(watcher);
  }

  public long points() {
    return points.sum();
  }

  public long bytes() {
    return bytes.sum();
  }

  public Percentiles waits() {
    return Percentiles.of(waits);
  }

  /** The longest time from sending a request until its answer, which leaves out any queueing. */
  public Duration longestAttempt() {
    return Duration.ofNanos(longestAttemptNanos.get());
  }

  public Map<String, Long> statuses() {
    Map<String, Long> counts = new TreeMap<>();
    statuses.forEach((status, count) -> counts.put(status, count.sum()));
    return counts;
  }

  public Map<String, String> firstErrors() {
    return new TreeMap<>(firstErrors);
  }
}
