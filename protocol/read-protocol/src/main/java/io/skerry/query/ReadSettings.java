package io.skerry.query;

/**
 * Limits on reads, for gateways and storage nodes alike.
 *
 * @param memoryBytes for all of a process's queries together; one query may use half
 * @param parallelism how many long scans a storage node runs at once
 * @param pageBytes the most data in one message. Two pages stay under the size at which the
 *     collector gives an array regions of its own, which is slow
 * @param sliceWork about how many points a scan reads before it lets others run
 */
public record ReadSettings(long memoryBytes, int parallelism, int pageBytes, int sliceWork) {
  public static ReadSettings defaults() {
    return new ReadSettings(256 << 20, 4, 120 << 10, 1 << 22);
  }

  /** An export holds a series whole up to this many points, which is about a page of values. */
  public int partPoints() {
    return pageBytes / Long.BYTES;
  }

  /** How large one scan thread's aggregates may grow before it hands them on. */
  public long workerAggregateBytes() {
    return Math.min(memoryBytes / 8 / parallelism, 64L * pageBytes);
  }

  public ReadSettings withMemoryBytes(long bytes) {
    return new ReadSettings(bytes, parallelism, pageBytes, sliceWork);
  }

  public ReadSettings withParallelism(int scans) {
    return new ReadSettings(memoryBytes, scans, pageBytes, sliceWork);
  }

  /** Tiny pages and slices, so that a simulation with little data still pages and yields. */
  public static ReadSettings tiny() {
    return new ReadSettings(64 << 20, 2, 512, 200);
  }
}
