package io.skerry.lsm.migration;

/** The order of one piece's writes, in numbers that compare with those of the source's others. */
public interface WriteOrder {
  /**
   * For each of one or more ascending times, a number that is the higher the later the last write
   * to it was. It is at the place that a binary search finds.
   */
  int[] lastWrites(long[] times);

  /** The same for the first write to each. */
  int[] firstWrites(long[] times);
}
