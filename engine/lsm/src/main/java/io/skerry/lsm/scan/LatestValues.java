package io.skerry.lsm.scan;

import io.skerry.lsm.coding.Column;
import java.util.Arrays;

/**
 * The latest point of each of a wide scan's series. Newer sources offer theirs first, so of two
 * with one time the first stays.
 */
public final class LatestValues {
  /** By the ranks of their keys. A series that has none has {@link MetricPart#NO_POINT}. */
  public final long[] times;

  public final long[] numbers;
  public final byte[] tags;

  private final RankedSet keys;
  private boolean hasTies;
  private boolean mayHideNumber;

  public LatestValues(RankedSet keys) {
    this.keys = keys;
    int count = keys.size();
    times = new long[count];
    numbers = new long[count];
    tags = new byte[count];
    Arrays.fill(times, MetricPart.NO_POINT);
  }

  /** The value is as a {@link Column} has it. */
  public void offer(int key, long nanos, byte tag, long number) {
    int place = keys.rankOf(key);
    if (nanos > times[place]) {
      times[place] = nanos;
      numbers[place] = number;
      tags[place] = tag;
      mayHideNumber |= Voids.hidesNumber(tag, number);
    } else {
      hasTies |= nanos == times[place];
    }
  }

  /** Whether a point has had the time of its series' latest, since the last call. */
  public boolean takeTies() {
    boolean had = hasTies;
    hasTies = false;
    return had;
  }

  /** False if every series' latest point is a number. */
  public boolean mayHideNumber() {
    return mayHideNumber;
  }
}
