package io.skerry.ingest.output;

import io.skerry.ingest.request.BodyException;
import io.skerry.ingest.request.Limits;
import io.skerry.rows.PackedTexts;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Rows;

/**
 * A request's rows for one region become one log entry, which must fit in a message. OTLP's keys
 * are packed if need be, since each bucket repeats its resource and no sender can foresee that.
 */
final class RegionShares {
  private RegionShares() {}

  /**
   * Throws {@link BodyException} if a share is too large. A split only divides one, so the regions
   * that the cluster began with are enough.
   */
  static void check(RoutedRows rows, Partitioner partitioner, Effort effort) {
    long[] shares = new long[partitioner.regions()];
    for (int row = 0; row < rows.count(); row++) {
      shares[partitioner.regionOf(rows.partition(row))] += rows.spelledBytes(row);
    }
    for (int region = 0; region < shares.length; region++) {
      if (shares[region] > Limits.ROWS_BYTES && rows.packsKeys()) {
        checkPacked(rows, partitioner, region, effort);
      } else if (shares[region] > Limits.ROWS_BYTES) {
        throw tooLarge("each row's labels and names spelled out");
      }
    }
  }

  private static void checkPacked(
      RoutedRows rows, Partitioner partitioner, int region, Effort effort) {
    var keys = new PackedTexts();
    int otherBytes = 0;
    for (int row = 0; row < rows.count(); row++) {
      effort.step();
      if (partitioner.regionOf(rows.partition(row)) == region) {
        keys.append(rows.key(row));
        otherBytes +=
            Rows.HEADER_BYTES + rows.schema(row).bytes().length() + rows.valuesLength(row);
      }
      if (keys.size() + otherBytes > Limits.ROWS_BYTES) {
        throw tooLarge("each repeated label counted once");
      }
    }
  }

  private static BodyException tooLarge(String counting) {
    return BodyException.overLimit(
        "one region's share of the request, with " + counting + ",", Limits.ROWS_BYTES, "bytes");
  }
}
