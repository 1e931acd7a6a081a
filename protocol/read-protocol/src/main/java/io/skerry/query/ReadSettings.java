package io.skerry.query;

import java.time.Duration;

/**
 * Limits on reads, for gateways and storage nodes alike.
 *
 * @param memoryBytes for all of a process's queries together; one query may use half
 * @param parallelism how many threads of a storage node work on long scans at once, and how many
 *     others on short ones
 * @param spareLongScans how many more long scans than that take turns. Others wait to begin
 * @param pageBytes the most data in one message. Two pages stay under the size at which the
 *     collector gives an array regions of its own, which is slow
 * @param sliceWork about how many points a scan reads before it lets others run
 * @param resultCacheBytes for a storage node's cached results
 * @param cachedBytesPerPoint a result that is larger, for each point that was read to get it, costs
 *     more to keep than to compute again
 */
public record ReadSettings(
    long memoryBytes,
    int parallelism,
    int spareLongScans,
    int pageBytes,
    int sliceWork,
    long resultCacheBytes,
    int cachedBytesPerPoint) {
  /** How long a region may stay unreadable before the read fails. */
  public static final Duration PATIENCE = Duration.ofSeconds(15);

  /** Enough for one point of one series. */
  private static final long GLANCE_WORK_MIN = 20;

  private static final int WIDE_REGIONS_MIN = 4;

  public static ReadSettings defaults() {
    return new ReadSettings(256 << 20, 4, 6, 120 << 10, 1 << 22, 128 << 20, 4);
  }

  /** An export holds a series whole up to this many points, which is about a page of values. */
  public int partPoints() {
    return pageBytes / Long.BYTES;
  }

  /** The most that a scan reads on one node, in points, and still counts as short. */
  public long shortScanWork() {
    return sliceWork / 8;
  }

  /** The most that a scan reads without waiting for any that is larger. */
  public long glanceWork() {
    return Math.max(GLANCE_WORK_MIN, shortScanWork() / 32);
  }

  /** Opening so many regions, which is 32, takes longer than a glance, whatever they hold. */
  public int wideRegions() {
    return Math.max(WIDE_REGIONS_MIN, sliceWork >> 17);
  }

  /** From this range of time on, which is over four hours, threads may share a region's scan. */
  public long sharedRangeMillis() {
    return 4L * sliceWork;
  }

  /** How large one scan thread's aggregates may grow before it hands them on. */
  public long workerAggregateBytes() {
    return Math.min(memoryBytes / 8 / parallelism, 64L * pageBytes);
  }

  public ReadSettings withMemoryBytes(long bytes) {
    return new ReadSettings(
        bytes,
        parallelism,
        spareLongScans,
        pageBytes,
        sliceWork,
        resultCacheBytes,
        cachedBytesPerPoint);
  }

  public ReadSettings withParallelism(int scans) {
    return new ReadSettings(
        memoryBytes,
        scans,
        spareLongScans,
        pageBytes,
        sliceWork,
        resultCacheBytes,
        cachedBytesPerPoint);
  }

  public ReadSettings withResultCacheBytes(long bytes) {
    return new ReadSettings(
        memoryBytes, parallelism, spareLongScans, pageBytes, sliceWork, bytes, cachedBytesPerPoint);
  }

  /** Tiny pages and slices, so that a simulation with little data still pages and yields. */
  public static ReadSettings tiny() {
    return new ReadSettings(64 << 20, 2, 0, 512, 200, 256 << 10, 128);
  }
}
