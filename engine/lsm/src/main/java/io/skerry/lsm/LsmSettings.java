package io.skerry.lsm;

import java.time.Duration;

/**
 * A storage node's limits for files.
 *
 * @param memoryCacheBytes the heap for files' indexes and pages
 * @param diskCacheBytes the local disk for copies of files
 * @param day compaction keeps large files of different days apart until their month has ended
 * @param mergeFiles how many files of like size make a compaction worth its cost
 * @param mergeHeapBytes the heap for one compaction, which writes files of up to about a quarter of
 *     it
 */
public record LsmSettings(
    long memoryCacheBytes, long diskCacheBytes, Duration day, int mergeFiles, long mergeHeapBytes) {

  /** More is not used. A file is built in one array, and this keeps it well within that. */
  private static final long MERGE_HEAP_BYTES_MAX = 2L << 30;

  public LsmSettings {
    mergeHeapBytes = Math.min(mergeHeapBytes, MERGE_HEAP_BYTES_MAX);
    if (memoryCacheBytes < 0 || diskCacheBytes < 0 || day.toNanos() <= 0 || mergeFiles < 2) {
      throw new IllegalArgumentException(
          "cache sizes cannot be negative, a day must be positive, and a merge takes two files");
    }
  }

  public static LsmSettings defaults() {
    return new LsmSettings(256L << 20, 4L << 30, Duration.ofDays(1), 8, 192L << 20);
  }

  /** Limits under which a simulation compacts and evicts within seconds. */
  public static LsmSettings tiny() {
    return new LsmSettings(16 << 10, 16 << 10, Duration.ofSeconds(10), 3, 256 << 10);
  }

  public LsmSettings withMemoryCacheBytes(long bytes) {
    return new LsmSettings(bytes, diskCacheBytes, day, mergeFiles, mergeHeapBytes);
  }

  public LsmSettings withDiskCacheBytes(long bytes) {
    return new LsmSettings(memoryCacheBytes, bytes, day, mergeFiles, mergeHeapBytes);
  }

  public LsmSettings withDay(Duration newDay) {
    return new LsmSettings(memoryCacheBytes, diskCacheBytes, newDay, mergeFiles, mergeHeapBytes);
  }

  public LsmSettings withMergeHeapBytes(long bytes) {
    return new LsmSettings(memoryCacheBytes, diskCacheBytes, day, mergeFiles, bytes);
  }

  /**
   * For merging one region's recent files, which takes from five to eight eighths of {@code
   * mergeFiles}. Regions flush at one pace, and would otherwise all merge in the same minute.
   */
  LsmSettings staggeredFor(int region) {
    int eighthsFewer = (region * 0x9E3779B9) >>> 30;
    int files = mergeFiles - mergeFiles / 8 * eighthsFewer;
    return new LsmSettings(memoryCacheBytes, diskCacheBytes, day, files, mergeHeapBytes);
  }

  /** Shortens the day to a quarter of the retention, so that files go soon after their points. */
  public LsmSettings forRetention(Duration retention) {
    Duration quarter = retention.dividedBy(4);
    return quarter.isPositive() && quarter.compareTo(day) < 0 ? withDay(quarter) : this;
  }
}
