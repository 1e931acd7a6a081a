package io.skerry.ingest.output;

import io.skerry.ingest.request.BodyException;
import io.skerry.ingest.request.Limits;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import java.util.stream.IntStream;

/**
 * A request's rows for one region become one log entry, which must fit in a message. Only OTLP's
 * may be divided instead, since its senders cannot foresee their size.
 */
final class RegionShares {
  private RegionShares() {}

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
