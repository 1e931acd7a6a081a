package io.skerry.storage.services;

import io.skerry.base.Invariant;
import io.skerry.lsm.LsmSettings;
import io.skerry.query.ReadSettings;
import io.skerry.rows.NumberCache;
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
 * @param tableTexts it also does once it has so many texts. Only tests lower this
 */
public record StorageSettings(
    long writeBufferBytes,
    long spillBytes,
    LsmSettings lsm,
    ReadSettings reads,
    Duration flushAge,
    Duration deletionDelay,
    Duration quietPeriod,
    int tableTexts) {
  public StorageSettings {
    Invariant.check(tableTexts <= NumberCache.NUMBER_LIMIT, "a table's numbers fit their field");
  }

  public static StorageSettings defaults() {
    return new StorageSettings(
        256L << 20,
        4L << 30,
        LsmSettings.defaults(),
        ReadSettings.defaults(),
        Duration.ofMinutes(30),
        Duration.ofMinutes(5),
        Duration.ofDays(1),
        NumberCache.NUMBER_LIMIT);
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
        Duration.ofDays(1),
        NumberCache.NUMBER_LIMIT);
  }

  public StorageSettings withLsm(LsmSettings newLsm) {
    return new StorageSettings(
        writeBufferBytes,
        spillBytes,
        newLsm,
        reads,
        flushAge,
        deletionDelay,
        quietPeriod,
        tableTexts);
  }

  public StorageSettings withWriteBufferBytes(long bytes) {
    return new StorageSettings(
        bytes, spillBytes, lsm, reads, flushAge, deletionDelay, quietPeriod, tableTexts);
  }

  public StorageSettings withSpillBytes(long bytes) {
    return new StorageSettings(
        writeBufferBytes, bytes, lsm, reads, flushAge, deletionDelay, quietPeriod, tableTexts);
  }

  public StorageSettings withReads(ReadSettings newReads) {
    return new StorageSettings(
        writeBufferBytes,
        spillBytes,
        lsm,
        newReads,
        flushAge,
        deletionDelay,
        quietPeriod,
        tableTexts);
  }

  public StorageSettings withFlushAge(Duration age) {
    return new StorageSettings(
        writeBufferBytes, spillBytes, lsm, reads, age, deletionDelay, quietPeriod, tableTexts);
  }

  public StorageSettings withDeletionDelay(Duration delay) {
    return new StorageSettings(
        writeBufferBytes, spillBytes, lsm, reads, flushAge, delay, quietPeriod, tableTexts);
  }

  public StorageSettings withQuietPeriod(Duration period) {
    return new StorageSettings(
        writeBufferBytes, spillBytes, lsm, reads, flushAge, deletionDelay, period, tableTexts);
  }

  public StorageSettings withTableTexts(int count) {
    return new StorageSettings(
        writeBufferBytes, spillBytes, lsm, reads, flushAge, deletionDelay, quietPeriod, count);
  }
}
