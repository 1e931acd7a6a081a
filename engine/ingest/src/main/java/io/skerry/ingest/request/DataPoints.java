package io.skerry.ingest.request;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts a request's values as its sender does. One data point of OTLP can be many values, as a
 * histogram is, and the parser adds values of its own.
 */
public final class DataPoints {
  static final DataPoints EACH_VALUE = new DataPoints(null);

  /** Stands for the data point of a value that the parser added. */
  public static final int ADDED = 0;

  private final int @Nullable [] ofValues;

  /** Takes over the number of each value's data point, in the order of the rows. */
  public DataPoints(int @Nullable [] ofValues) {
    this.ofValues = ofValues;
  }

  /** How many have a value among the request's first so many. */
  public int among(int values) {
    return ofValues == null ? values : count(ofValues, IntStream.range(0, values));
  }

  /** How many have a value at some places. */
  public int among(BitSet values) {
    return ofValues == null ? values.cardinality() : count(ofValues, values.stream());
  }

  /** What to report as rejected, if the values at some places are left out with their rows. */
  public int rejected(BitSet values, int rows) {
    return ofValues == null || rows == 0 ? rows : Math.max(1, among(values));
  }

  /** For the values that are left then. */
  public DataPoints without(BitSet values) {
    int[] all = ofValues;
    return all == null || values.isEmpty()
        ? this
        : new DataPoints(
            IntStream.range(0, all.length)
                .filter(place -> !values.get(place))
                .map(place -> all[place])
                .toArray());
  }

  private static int count(int[] ofValues, IntStream places) {
    BitSet points = new BitSet();
    places.forEach(place -> points.set(ofValues[place]));
    points.clear(ADDED);
    return points.cardinality();
  }
}
