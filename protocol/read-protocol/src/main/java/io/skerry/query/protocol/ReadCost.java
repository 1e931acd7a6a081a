package io.skerry.query.protocol;

/**
 * What a scan has taken, or all the scans of a read.
 *
 * @param regions those that were opened. One whose summary shows no match is not
 * @param points those that were read, with a rollup's bucket as one
 * @param cachedSteps steps that the result cache had, once for each region
 * @param computedSteps those that it was asked for, and lacked
 * @param queuedNanos the wait behind other reads
 * @param storeNanos the wait for the object store
 * @param metRarePolls see {@link io.skerry.series.ScanGuard#onRarePolls}
 */
public record ReadCost(
    int regions,
    long points,
    long cachedSteps,
    long computedSteps,
    long queuedNanos,
    long storeNanos,
    boolean metRarePolls) {
  public static final ReadCost NONE = new ReadCost(0, 0, 0, 0, 0, 0, false);

  public static ReadCost queued(long nanos) {
    return new ReadCost(0, 0, 0, 0, nanos, 0, false);
  }

  /** With one that ran at the same time, so that only the longer wait counts. */
  public ReadCost beside(ReadCost other) {
    return with(
        other, Math.max(queuedNanos, other.queuedNanos), Math.max(storeNanos, other.storeNanos));
  }

  /** With one that followed it. */
  public ReadCost then(ReadCost other) {
    return with(other, queuedNanos + other.queuedNanos, storeNanos + other.storeNanos);
  }

  private ReadCost with(ReadCost other, long allQueuedNanos, long allStoreNanos) {
    return new ReadCost(
        regions + other.regions,
        points + other.points,
        cachedSteps + other.cachedSteps,
        computedSteps + other.computedSteps,
        allQueuedNanos,
        allStoreNanos,
        metRarePolls || other.metRarePolls);
  }
}
