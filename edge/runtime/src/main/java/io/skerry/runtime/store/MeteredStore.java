package io.skerry.runtime.store;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Counts and times the calls to a store, and can hold a node's uploads to a rate. */
public final class MeteredStore implements ObjectStore {
  private interface Call<T> {
    T run() throws IOException;
  }

  private record Meter(Metrics.Durations time, Metrics.Counter failures) {
    static Meter of(Metrics metrics, String call) {
      return new Meter(
          metrics.durations("skerry_store_call_seconds", "Object store calls", "call", call),
          metrics.counter("skerry_store_failures_total", "Calls that failed", "call", call));
    }

    <T> T measure(Call<T> call) throws IOException {
      long start = System.nanoTime();
      try {
        return call.run();
      } catch (IOException failure) {
        failures.increment();
        throw failure;
      } finally {
        time.recordNanos(System.nanoTime() - start);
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
    puts = Meter.of(metrics, "put");
    gets = Meter.of(metrics, "get");
    lists = Meter.of(metrics, "list");
    deletes = Meter.of(metrics, "delete");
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
  public void delete(String key) throws IOException {
    deletes.measure(
        () -> {
          store.delete(key);
          return key;
        });
  }

  /** Waits until a link of the allowed rate would have carried these bytes after earlier ones. */
  private void awaitTurn(int bytes) {
    if (uploadBytesPerSecond == 0) {
      return;
    }
    long now = System.nanoTime();
    long cost = bytes * 1_000_000_000L / uploadBytesPerSecond;
    long due = uploadsDoneNanos.updateAndGet(done -> (done - now > 0 ? done : now) + cost);
    while (due - System.nanoTime() > 0) {
      LockSupport.parkNanos(due - System.nanoTime());
    }
  }
}
