package io.skerry.runtime.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.LatePuts;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts and times the calls to a store, logs failures, and can hold a node's uploads to a rate.
 */
public final class MeteredStore implements ObjectStore {
  private interface Call<T> {
    T run() throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(MeteredStore.class);
  private static final long WARN_EVERY_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long SLICE_NANOS = Duration.ofMillis(10).toNanos();

  /** The metrics of one kind of call, and its warnings. */
  private static final class Meter {
    private final String name;
    private final Metrics.Durations time;
    private final Metrics.Counter failures;
    private final Metrics.Counter timeouts;
    private final AtomicLong nextWarningNanos = new AtomicLong(System.nanoTime());

    Meter(Metrics metrics, String call) {
      name = call;
      time = metrics.durations("skerry_store_call_seconds", "Object store calls", "call", call);
      failures = metrics.counter("skerry_store_failures_total", "Calls that failed", "call", call);
      timeouts =
          metrics.counter(
              "skerry_store_timeouts_total", "Calls that failed by their deadline", "call", call);
    }

    <T> T measure(Call<T> call) throws IOException {
      long start = System.nanoTime();
      try {
        return call.run();
      } catch (IOException failure) {
        report(failure, start);
        throw failure;
      } finally {
        time.recordNanos(System.nanoTime() - start);
      }
    }

    private void report(IOException failure, long start) {
      failures.increment();
      boolean late = failure instanceof InterruptedIOException;
      if (late) {
        timeouts.increment();
      }
      long now = System.nanoTime();
      long due = nextWarningNanos.get();
      if (now - due >= 0 && nextWarningNanos.compareAndSet(due, now + WARN_EVERY_NANOS)) {
        LOG.warn(
            "a {} in the object store {} after {} ms: {}",
            name,
            late ? "timed out" : "failed",
            Duration.ofNanos(now - start).toMillis(),
            failure.toString());
      }
    }
  }

  private final ObjectStore store;
  private final long uploadBytesPerSecond;
  private final AtomicLong uploadsDoneNanos = new AtomicLong(System.nanoTime());
  private final Meter puts;
  private final Meter gets;
  private final Meter lists;
  private final Meter deletes;
  private final Metrics.Counter writtenBytes;
  private final Metrics.Counter readBytes;

  /** Wraps a store. A rate of 0 means no limit. */
  public MeteredStore(ObjectStore store, long uploadBytesPerSecond, Metrics metrics) {
    this.store = store;
    this.uploadBytesPerSecond = uploadBytesPerSecond;
    if (store instanceof S3Store s3) {
      s3.turns().reportTo(metrics);
    }
    puts = new Meter(metrics, "put");
    gets = new Meter(metrics, "get");
    lists = new Meter(metrics, "list");
    deletes = new Meter(metrics, "delete");
    writtenBytes = metrics.counter("skerry_store_written_bytes_total", "Bytes uploaded");
    readBytes = metrics.counter("skerry_store_read_bytes_total", "Bytes downloaded");
  }

  @Override
  public void put(String key, Slice content) throws IOException {
    awaitTurn(content.length());
    puts.measure(
        () -> {
          store.put(key, content);
          return key;
        });
    writtenBytes.add(content.length());
  }

  @Override
  public boolean putIfAbsent(String key, Slice content) throws IOException {
    awaitTurn(content.length());
    boolean stored = puts.measure(() -> store.putIfAbsent(key, content));
    writtenBytes.add(content.length());
    return stored;
  }

  @Override
  public Optional<byte[]> get(String key) throws IOException {
    Optional<byte[]> content = gets.measure(() -> store.get(key));
    content.ifPresent(bytes -> readBytes.add(bytes.length));
    return content;
  }

  @Override
  public Map<String, byte[]> getAll(Collection<String> keys) throws IOException {
    Map<String, byte[]> found = keys.isEmpty() ? Map.of() : gets.measure(() -> store.getAll(keys));
    found.values().forEach(bytes -> readBytes.add(bytes.length));
    return found;
  }

  @Override
  public byte[] getRange(String key, long offset, int length) throws IOException {
    byte[] content = gets.measure(() -> store.getRange(key, offset, length));
    readBytes.add(length);
    return content;
  }

  @Override
  public List<String> list(String prefix) throws IOException {
    return lists.measure(() -> store.list(prefix));
  }

  @Override
  public Optional<OldVersions> oldVersions(List<String> prefixes) throws IOException {
    return lists.measure(() -> store.oldVersions(prefixes));
  }

  @Override
  public LatePuts latePuts() {
    return store.latePuts();
  }

  @Override
  public void clearUploads() throws IOException {
    store.clearUploads();
  }

  @Override
  public void delete(String key) throws IOException {
    deletes.measure(
        () -> {
          store.delete(key);
          return key;
        });
  }

  @Override
  public void deleteAll(List<String> keys) throws IOException {
    deletes.measure(
        () -> {
          store.deleteAll(keys);
          return keys;
        });
  }

  /**
   * Waits until a link of the allowed rate would have carried these bytes. Uploads share it slice
   * by slice, so a manifest does not wait for the whole of the large files before it.
   */
  private void awaitTurn(int bytes) {
    if (uploadBytesPerSecond == 0) {
      return;
    }
    long due = System.nanoTime();
    for (long left = bytes * 1_000_000_000L / uploadBytesPerSecond; left > 0; left -= SLICE_NANOS) {
      long ready = due;
      long cost = Math.min(left, SLICE_NANOS);
      due = uploadsDoneNanos.updateAndGet(done -> (done - ready > 0 ? done : ready) + cost);
      while (due - System.nanoTime() > 0) {
        LockSupport.parkNanos(due - System.nanoTime());
      }
    }
  }
}
