package io.skerry.lsm.scan;

import io.skerry.lsm.coding.Column;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Values;
import io.skerry.series.Points;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * A <i>void</i> is a NaN that is no point, but keeps the time of a scrape. Below format level 6 it
 * took the place of a sample that a write to another of the series' {@link Copies} had replaced.
 * Deletes in 0.6.0 wrote them too. Files, backups and exports still have them.
 *
 * <p>It is a void in any series, since a delete may have taken every mark.
 */
public final class Voids {
  private Voids() {}

  static boolean isAt(Points copy, int at) {
    return copy.values()[at] == ReplicaMarks.VOID_BITS && copy.kinds()[at] == Points.FLOAT;
  }

  public static boolean isAt(Column copy, int at) {
    return copy.numbers()[at] == ReplicaMarks.VOID_BITS && copy.tags()[at] == Values.DOUBLE;
  }

  /** Puts voids in place of some of a column's points from an index on. */
  public static void put(Column points, int from, LongPredicate isVoided) {
    for (int at = from; at < points.size(); at++) {
      if (isVoided.test(points.times()[at])) {
        points.tags()[at] = Values.DOUBLE;
        points.numbers()[at] = ReplicaMarks.VOID_BITS;
      }
    }
  }

  /** A copy with voids in place of its points at some ascending times. */
  static List<Stretch> at(List<Stretch> copy, long[] times) {
    return times.length == 0
        ? copy
        : copy.stream()
            .map(
                stretch ->
                    new Stretch(
                        stretch.minNanos(),
                        stretch.maxNanos(),
                        (fromNanos, toNanos, weightMax, into) -> {
                          int first = into.size();
                          boolean complete =
                              stretch.reader().read(fromNanos, toNanos, weightMax, into);
                          put(into, first, nanos -> Arrays.binarySearch(times, nanos) >= 0);
                          return complete;
                        }))
            .toList();
  }

  /** Whether the number in force at the time of a {@link Column}'s value is an earlier one. */
  public static boolean hidesNumber(int tag, long number) {
    return tag == Values.STRING || (number == ReplicaMarks.VOID_BITS && tag == Values.DOUBLE);
  }
}
