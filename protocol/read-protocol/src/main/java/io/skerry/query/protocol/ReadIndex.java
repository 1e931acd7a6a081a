package io.skerry.query.protocol;

import java.util.Arrays;

/**
 * Where the log said that a scan's regions stood, in their order, at some moment after the read
 * began. A leader of that epoch that has applied that entry has every write that the read must
 * show, and need not ask the log.
 *
 * @param epochs 0 for a region of which the log has said nothing
 * @param sequences each region's last committed entry
 */
@SuppressWarnings("ArrayRecordComponent")
public record ReadIndex(long[] epochs, long[] sequences) {
  public static final ReadIndex NONE = new ReadIndex(new long[0], new long[0]);

  /** Whether the region at this place was confirmed to be in the epoch. */
  public boolean confirms(int place, long epoch) {
    return place < epochs.length && epochs[place] == epoch;
  }

  /** The index of the regions at some ascending places. */
  public ReadIndex at(int[] places) {
    return new ReadIndex(pick(epochs, places), pick(sequences, places));
  }

  private static long[] pick(long[] values, int[] places) {
    return Arrays.stream(places).filter(i -> i < values.length).mapToLong(i -> values[i]).toArray();
  }
}
