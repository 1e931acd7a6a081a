package io.skerry.ingest.output;

import io.skerry.ingest.request.BodyException;
import io.skerry.ingest.request.Limits;
import io.skerry.rows.PackedTexts;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Rows;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A request's rows for one region become one log entry, which must fit in a message. OTLP's keys
 * are packed if need be, since each bucket repeats its resource and no sender can foresee that.
 */
final class RegionShares {
  /** Of rows that may be packed. A gateway and a leader spell each key out, in one turn. */
  static final int SPELLED_BYTES_MAX = 256 << 20;

  private RegionShares() {}

  /** The same as {@link #check}, for rows whose keys are sent packed. */
  static void checkPacked(RoutedRows rows, Partitioner partitioner, Effort effort) {
    Map<Integer, PackedTexts> keys = new HashMap<>();
    int[] shares = new int[partitioner.regions()];
    for (int row = 0; row < rows.count(); row++) {
      effort.step();
      int region = partitioner.regionOf(rows.partition(row));
      PackedTexts packed = keys.computeIfAbsent(region, _ -> new PackedTexts());
      packed.append(rows.key(row));
      shares[region] +=
          Rows.HEADER_BYTES + rows.schema(row).bytes().length() + rows.valuesLength(row);
      if (shares[region] + packed.size() > Limits.ROWS_BYTES) {
        throw BodyException.overLimit(
            "one region's share of the request, with each repeated label counted once,",
            Limits.ROWS_BYTES,
            "bytes");
      }
    }
  }

  /**
   * Throws {@link BodyException} if a share is too large. A split only divides one, so the regions
   * that the cluster began with are enough.
   */
  static void check(RoutedRows rows, Partitioner partitioner) {
    if (IntStream.range(0, rows.count()).mapToLong(rows::spelledBytes).sum() <= Limits.ROWS_BYTES) {
      return;
    }
    int[] shares = new int[partitioner.regions()];
    for (int row = 0; row < rows.count(); row++) {
      int region = partitioner.regionOf(rows.partition(row));
      shares[region] += rows.spelledBytes(row);
      if (shares[region] > Limits.ROWS_BYTES) {
        throw BodyException.overLimit(
            "one region's share of the request, with each row's labels and names spelled out,",
            Limits.ROWS_BYTES,
            "bytes");
      }
    }
  }
}
