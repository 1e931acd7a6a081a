package io.skerry.base.cluster;

/**
 * The partitions that one region owns, for good. A partition's <i>position</i> is its unsigned
 * 32-bit hash times the number of regions that the cluster was formatted with. So each of those
 * regions has 2^32 positions, and each split halves a range.
 *
 * @param formatted the number of regions that the cluster was formatted with
 */
public record HashRange(int formatted, long start, long width) {
  public static long positionOf(int partition, int formatted) {
    return Integer.toUnsignedLong(partition) * formatted;
  }

  public boolean contains(int partition) {
    long position = positionOf(partition, formatted);
    return position >= start && position < start + width;
  }

  /** The first partition after it, unsigned. */
  public long partitionsEnd() {
    return Math.ceilDiv(start + width, formatted);
  }

  /** Whether each half would still own a partition. */
  public boolean divisible() {
    return width / 2 >= formatted;
  }

  HashRange half(boolean upper) {
    return new HashRange(formatted, upper ? start + width / 2 : start, width / 2);
  }
}
