package io.skerry.ingest.otlp;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.ingest.output.PointWriter;
import io.skerry.ingest.request.DataPoints;
import io.skerry.rows.ValueReader;
import io.skerry.rows.Values;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells an OTLP sender of each point of one request whose value is lost, since a later point
 * replaces it. Names that differ can become one, as {@code req} and {@code req.total} do, so it may
 * not know. Deltas are meant to add up, so one is lost even to an equal one.
 *
 * <p>The rows that are at hand together are compared series by series. Points that lie further
 * apart are compared whole, by hashes.
 */
final class ReplacedPoints {
  private static final int NAME_SHOWN = 100;
  private static final long STALE_BITS = Double.doubleToRawLongBits(PointWriter.STALE);
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final ByteWriter values;
  private final ValueReader reader = new ValueReader();

  // All by the number of the data point, since a histogram has many series.
  private final BitSet deltas = new BitSet();
  private final BitSet reported = new BitSet();
  private long[] seriesHashes = {};
  private long[] valueHashes = {};

  /** By metric, where its last value of the current labels and time lies. */
  private Map<String, Integer> kept = new HashMap<>();

  /** Offsets are those of {@link Values} in this writer. */
  ReplacedPoints(ByteWriter values) {
    this.values = values;
  }

  /** Takes in a value of a delta. One that has only zeros adds nothing to a sum. */
  void noteDelta(int point, int offset) {
    if (!deltas.get(point) && numberAt(offset).doubleValue() != 0) {
      deltas.set(point);
    }
  }

  /** The values that follow have the same labels and time. */
  void beginMoment() {
    kept = new HashMap<>();
  }

  /** A metric's points must come last first. */
  void add(String metric, int offset, int point, PointWriter points) {
    Integer later = kept.putIfAbsent(metric, offset);
    if (later != null
        && !isStale(offset)
        && (deltas.get(point) || !numberAt(offset).equals(numberAt(later)))) {
      report(point, "metric " + metric.substring(0, Math.min(metric.length(), NAME_SHOWN)), points);
    }
  }

  /** Takes in a value for {@link #compareRemembered}, with a hash of its labels and time. */
  void remember(long moment, String metric, int offset, int point) {
    if (point >= seriesHashes.length) {
      seriesHashes = Arrays.copyOf(seriesHashes, point + point / 2 + 1);
      valueHashes = Arrays.copyOf(valueHashes, seriesHashes.length);
    }
    long series = HASHER.hashLongLongToLong(moment, HASHER.hashCharsToLong(metric));
    seriesHashes[point] += series;
    if (!isStale(offset)) {
      Number number = numberAt(offset);
      long bits = Double.doubleToLongBits(number.doubleValue());
      valueHashes[point] += HASHER.hashLongLongLongToLong(series, bits, number.longValue());
    }
  }

  boolean remembersAny() {
    return seriesHashes.length > 0;
  }

  void compareRemembered(PointWriter points) {
    long[] sorted = Arrays.stream(seriesHashes).sorted().toArray();
    int[] last = new int[sorted.length];
    for (int point = seriesHashes.length - 1; point > DataPoints.ADDED; point--) {
      int place = Arrays.binarySearch(sorted, seriesHashes[point]);
      if (last[place] == 0) {
        last[place] = point;
      } else if (valueHashes[point] != 0
          && (deltas.get(point) || valueHashes[point] != valueHashes[last[place]])) {
        report(point, "data point " + point, points);
      }
    }
  }

  private void report(int point, String subject, PointWriter points) {
    if (!reported.get(point)) {
      reported.set(point);
      points.reject(
          subject,
          "a later point of the request gets the same name, labels and time, and replaces it");
    }
  }

  private boolean isStale(int offset) {
    reader.reset(values.array(), offset);
    return reader.next() == Values.DOUBLE && reader.number() == STALE_BITS;
  }

  /** An integer equals the float of the same number, which a gauge of a count may be. */
  private Number numberAt(int offset) {
    reader.reset(values.array(), offset);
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
