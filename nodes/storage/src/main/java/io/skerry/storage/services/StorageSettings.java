package io.skerry.storage.services;

import io.skerry.lsm.LsmSettings;
import io.skerry.query.ReadSettings;
import java.time.Duration;

/**
 * What an operator may set on a storage node.
 *
 * @param writeBufferBytes the budget for live and frozen buffers, replay and parts in flight
 * @param spillBytes the disk for flushed files that wait for the object store
 * @param lsm caches, file layout and compaction
 * @param reads the limits of queries
 * @param flushAge the longest that an entry stays only in the log
 * @param deletionDelay how long readers have to finish with a file that is no longer listed
 * @param quietPeriod a table of series starts again if no flush uses half of it for this long
 */
public record StorageSettings(
    long writeBufferBytes,
    long spillBytes,
    LsmSettings lsm,
    ReadSettings reads,
    Duration flushAge,
    Duration deletionDelay,
    Duration quietPeriod) {
  public static StorageSettings defaults() {
    return new StorageSettings(
        256L << 20,
        4L << 30,
        LsmSettings.defaults(),
        ReadSettings.defaults(),
        Duration.ofMinutes(30),
        Duration.ofMinutes(5),
        Duration.ofDays(1));
  }

  /** So small that flushes, compactions and deletions all happen within seconds, for tests. */
  public static StorageSettings tiny() {
    return new StorageSettings(
        256 << 10,
        1 << 20,
        LsmSettings.tiny(),
        ReadSettings.tiny(),
        Duration.ofSeconds(4),
        Duration.ofSeconds(2),
        Duration.ofDays(1));
  }

  public StorageSettings withLsm(LsmSettings newLsm) {
    return new StorageSettings(
        writeBufferBytes, spillBytes, newLsm, reads, flushAge, deletionDelay, quietPeriod);
  }

  public StorageSettings withWriteBufferBytes(long bytes) {
    return new StorageSettings(bytes, spillBytes, lsm, reads, flushAge, deletionDelay, quietPeriod);
  }

  public StorageSettings withSpillBytes(long bytes) {
    return new StorageSettings(
        writeBufferBytes, bytes, lsm, reads, flushAge, deletionDelay, quietPeriod);
  }

  public StorageSettings withReads(ReadSettings newReads) {
    return new StorageSettings(
        writeBufferBytes, spillBytes, lsm, newReads, flushAge, deletionDelay, quietPeriod);
  }

  public StorageSettings withFlushAge(Duration age) {
    return new StorageSettings(
        writeBufferBytes, spillBytes, lsm, reads, age, deletionDelay, quietPeriod);
  }

  public StorageSettings withDeletionDelay(Duration delay) {
    return new StorageSettings(
        writeBufferBytes, spillBytes, lsm, reads, flushAge, delay, quietPeriod);
  }

  public StorageSettings withQuietPeriod(Duration period) {
    return new StorageSettings(
        writeBufferBytes, spillBytes, lsm, reads, flushAge, deletionDelay, period);
  }
}
