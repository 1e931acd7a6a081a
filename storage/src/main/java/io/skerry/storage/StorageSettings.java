package io.skerry.storage;

import java.time.Duration;
import java.util.Optional;

/**
 * What an operator may set on a storage node.
 *
 * @param writeBufferBytes the budget for live and frozen buffers, replay and parts in flight
 * @param cacheBytes the most that the local disk holds of the object store's files
 * @param retention how long points are kept; empty keeps them all
 * @param flushAge the longest that an entry stays only in the log
 * @param deletionDelay how long readers have to finish with a file that is no longer listed
 */
public record StorageSettings(
    long writeBufferBytes,
    long cacheBytes,
    Optional<Duration> retention,
    Duration flushAge,
    Duration deletionDelay) {
  public static StorageSettings defaults() {
    return new StorageSettings(
        256L << 20, 4L << 30, Optional.empty(), Duration.ofMinutes(30), Duration.ofMinutes(5));
  }

  public StorageSettings withWriteBufferBytes(long bytes) {
    return new StorageSettings(bytes, cacheBytes, retention, flushAge, deletionDelay);
  }

  public StorageSettings withCacheBytes(long bytes) {
    return new StorageSettings(writeBufferBytes, bytes, retention, flushAge, deletionDelay);
  }

  public StorageSettings withRetention(Duration period) {
    return new StorageSettings(
        writeBufferBytes, cacheBytes, Optional.of(period), flushAge, deletionDelay);
  }

  public StorageSettings withFlushAge(Duration age) {
    return new StorageSettings(writeBufferBytes, cacheBytes, retention, age, deletionDelay);
  }

  public StorageSettings withDeletionDelay(Duration delay) {
    return new StorageSettings(writeBufferBytes, cacheBytes, retention, flushAge, delay);
  }
}
