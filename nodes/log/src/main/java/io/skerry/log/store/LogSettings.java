package io.skerry.log.store;

import java.time.Duration;

/**
 * A log node's limits.
 *
 * @param topicBudgetBytes the disk a topic may hold before its regions are asked to flush
 * @param diskReserveBytes free space kept for claims and checkpoints. Appends stop when less is
 *     free, and new writes are refused from twice as much.
 * @param tailBytes the memory in which a topic keeps entries for a lagging replica; also the most
 *     that it has uncommitted
 * @param syncInterval the least time between group commits, on average
 * @param heapBytes the process's heap, in shares of which large entries are bounded
 */
public record LogSettings(
    long topicBudgetBytes,
    long diskReserveBytes,
    int tailBytes,
    Duration syncInterval,
    long heapBytes) {
  private static final int MIB = 1 << 20;

  public LogSettings {
    if (topicBudgetBytes < 1024 || tailBytes < 1024) {
      throw new IllegalArgumentException("a topic's budget and tail must be at least 1 KiB each");
    }
  }

  /** For the default heap. */
  public LogSettings(
      long topicBudgetBytes, long diskReserveBytes, int tailBytes, Duration syncInterval) {
    this(topicBudgetBytes, diskReserveBytes, tailBytes, syncInterval, 1024L * MIB);
  }

  public static LogSettings defaults() {
    return new LogSettings(1024L * MIB, 256L * MIB, 32 * MIB, Duration.ofMillis(2));
  }

  /** Limits so small that a few writes roll segments, trim them and outrun the tail. */
  public static LogSettings tiny() {
    return new LogSettings(32 << 10, 32 << 10, 16 << 10, Duration.ofMillis(2));
  }

  public LogSettings withTopicBudgetBytes(long bytes) {
    return new LogSettings(bytes, diskReserveBytes, tailBytes, syncInterval, heapBytes);
  }

  public LogSettings withDiskReserveBytes(long bytes) {
    return new LogSettings(topicBudgetBytes, bytes, tailBytes, syncInterval, heapBytes);
  }

  public LogSettings withSyncInterval(Duration interval) {
    return new LogSettings(topicBudgetBytes, diskReserveBytes, tailBytes, interval, heapBytes);
  }

  public LogSettings withHeapBytes(long bytes) {
    return new LogSettings(topicBudgetBytes, diskReserveBytes, tailBytes, syncInterval, bytes);
  }

  /**
   * The memory for large entries at each place where they wait: as a leader's uncommitted ones,
   * fetched from a peer, or in images. It is small, since each is copied on its way and three nodes
   * may lead at once. An entry that is larger passes alone.
   */
  public long heapShareBytes() {
    return heapBytes / 16;
  }

  /** The size at which a journal segment is closed, and so the unit in which space is freed. */
  public int segmentBytes() {
    return (int) Math.min(64 * MIB, topicBudgetBytes / 8);
  }

  /** The mean size of entries below which a segment is regrouped by region. */
  public int smallEntryBytes() {
    return Math.min(1 << 10, segmentBytes() / 4);
  }

  /** The most that shares one checksum in a file of runs, unless it is a single entry. */
  public int chunkBytes() {
    return Math.min(32 << 10, segmentBytes() / 8);
  }

  /** How many extents a region has on average before the {@link Merger} joins them. */
  int extentsPerRegion() {
    return Math.clamp(segmentBytes() >> 13, 2, 32);
  }

  /** About how much one message carries between replicas. */
  public int pageBytes() {
    return tailBytes / 8;
  }
}
