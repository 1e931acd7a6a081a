package io.skerry.ingest;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Rows;
import java.util.Set;

/**
 * A request's rows that have none of the partition labels. They all have one partition, so only its
 * rows are looked at.
 *
 * @param labelNames those of the first such row
 */
public record Unpartitioned(int rows, Set<String> labelNames) {
  private static final Unpartitioned NONE = new Unpartitioned(0, Set.of());

  static Unpartitioned among(RoutedRows rows, Partitioner partitioner) {
    if (!partitioner.lacksPartitionLabels(Slice.EMPTY)) {
      return NONE;
    }
    int partition = partitioner.partitionOf(Slice.EMPTY.array(), 0, 0);
    int count = 0;
    Set<String> labelNames = Set.of();
    for (int row = 0; row < rows.count(); row++) {
      if (rows.partitions()[row] == partition) {
        int body = rows.offsets()[row];
        Slice key =
            new Slice(rows.bodies(), Rows.keyOffset(body), Rows.keyLength(rows.bodies(), body));
        if (partitioner.lacksPartitionLabels(key) && count++ == 0) {
          labelNames = Keys.decode(key).keySet();
        }
      }
    }
    return new Unpartitioned(count, labelNames);
  }
}
