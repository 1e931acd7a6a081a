package io.skerry.ingest;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Rows;
import java.util.Set;

/**
 * A request's rows that have none of the partition labels. They all go to one region, so only that
 * region's rows are looked at.
 *
 * @param labelNames those of the first such row
 */
public record Unpartitioned(int rows, Set<String> labelNames) {
  private static final Unpartitioned NONE = new Unpartitioned(0, Set.of());

  static Unpartitioned among(RoutedRows rows, Partitioner partitioner) {
    if (!partitioner.lacksPartitionLabels(Slice.EMPTY)) {
      return NONE;
    }
    int region = partitioner.regionOf(Slice.EMPTY);
    for (int run = 0; run < rows.runs(); run++) {
      if (rows.regions()[run] == region) {
        return among(rows.bodies(), rows.offsets()[run], rows.offsets()[run + 1], partitioner);
      }
    }
    return NONE;
  }

  private static Unpartitioned among(byte[] bodies, int from, int to, Partitioner partitioner) {
    int count = 0;
    Set<String> labelNames = Set.of();
    for (int body = from; body < to; body += Rows.length(bodies, body)) {
      Slice key = new Slice(bodies, Rows.keyOffset(body), Rows.keyLength(bodies, body));
      if (partitioner.lacksPartitionLabels(key) && count++ == 0) {
        labelNames = Keys.decode(key).keySet();
      }
    }
    return new Unpartitioned(count, labelNames);
  }
}
