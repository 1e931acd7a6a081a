package io.skerry.ingest;

import io.skerry.rows.ValueReader;
import io.skerry.rows.Values;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells an OTLP sender of each point that a later one of its request replaces with another value.
 * Names that differ can become one, as {@code req} and {@code req.total} do, so it may not know.
 */
final class ReplacedPoints {
  private static final int NAME_SHOWN = 100;
  private static final long STALE_BITS = Double.doubleToRawLongBits(PointWriter.STALE);

  private final PointWriter points;
  private final byte[] values;
  private final BitSet reported;
  private final ValueReader reader = new ValueReader();

  /** By metric, where its last value lies. */
  private final Map<String, Integer> kept = new HashMap<>();

  /**
   * For the points of one set of labels and one time, whose {@link Values} are in the array.
   *
   * @param reported the numbers of the data points so far, since a histogram has many series
   */
  ReplacedPoints(PointWriter points, byte[] values, BitSet reported) {
    this.reported = reported;
    this.points = points;
    this.values = values;
  }

  /** A metric's points must come last first. */
  void add(String metric, int offset, int point) {
    Integer later = kept.putIfAbsent(metric, offset);
    if (later != null
        && !reported.get(point)
        && !isStale(offset)
        && !numberAt(offset).equals(numberAt(later))) {
      reported.set(point);
      points.reject(
          "metric " + metric.substring(0, Math.min(metric.length(), NAME_SHOWN)),
          "a later point of the request gets the same name, labels and time, and replaces it");
    }
  }

  private boolean isStale(int offset) {
    reader.reset(values, offset);
    return reader.next() == Values.DOUBLE && reader.number() == STALE_BITS;
  }

  /** An integer equals the float of the same number, which a gauge of a count may be. */
  private Number numberAt(int offset) {
    reader.reset(values, offset);
    int tag = reader.next();
    if (tag != Values.INTEGER && tag != Values.UNSIGNED) {
      return Double.valueOf(reader.floatValue());
    }
    long number = reader.number();
    if (number > -Values.MANTISSA_LIMIT && number < Values.MANTISSA_LIMIT) {
      return Double.valueOf((double) number);
    }
    return Long.valueOf(number);
  }
}
