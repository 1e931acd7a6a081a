package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.check.ExportReader;
import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.LocalCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Writes numbered rows of a known size to chosen regions of a cluster that is partitioned by the
 * label {@code shard}, and checks them. A string field makes a row large, since the log holds each
 * label set only once.
 */
final class RegionWriter {
  /** A row takes a little more than this in the log. */
  static final int ROW_BYTES = 1000;

  private static final String PADDING = " pad=\"" + "x".repeat(ROW_BYTES) + "\"";

  private static final long START_MILLIS = 1_700_000_000_000L;

  private final LocalCluster cluster;
  private final List<Integer> shards;
  private final AtomicLongArray rows;

  RegionWriter(LocalCluster cluster, int regions) throws IOException {
    this.cluster = cluster;
    Map<Integer, Integer> found = new TreeMap<>();
    for (int shard = 0; found.size() < regions; shard++) {
      String series = StoreClient.escape("load_n{shard=\"" + shard + "\"}");
      found.putIfAbsent(
          cluster.client().get("/admin/locate?series=" + series).path("region").asInt(), shard);
    }
    shards = new ArrayList<>(found.values());
    rows = new AtomicLongArray(regions);
  }

  /** Returns a request with the next rows of each region in a range. */
  String next(int firstRegion, int endRegion, int rowsEach) {
    StringBuilder lines = new StringBuilder();
    for (int region = firstRegion; region < endRegion; region++) {
      long first = rows.getAndAdd(region, rowsEach);
      for (long row = first; row < first + rowsEach; row++) {
        lines.append("load,shard=").append(shards.get(region)).append(PADDING);
        lines.append(",n=").append(row).append("i ").append(START_MILLIS + row).append("000000\n");
      }
    }
    return lines.toString();
  }

  /** Sends a request, which must be stored at the first try. */
  void write(String lines) throws IOException, InterruptedException {
    HttpResponse<String> response = cluster.write(lines);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(204);
  }

  long bytesOf(int region) {
    return rows.get(region) * ROW_BYTES;
  }

  /** Checks that every row that {@link #next} has given out reads back once, and no other. */
  void checkAll() throws IOException {
    for (int region = 0; region < shards.size(); region++) {
      BitSet seen = new BitSet();
      try (ExportReader export = cluster.export("load_n{shard=\"" + shards.get(region) + "\"}")) {
        while (export.next()) {
          for (int i = 0; i < export.size(); i++) {
            int row = Math.toIntExact(export.timestamp(i) - START_MILLIS);
            if (seen.get(row) || row >= rows.get(region) || export.value(i) != (double) row) {
              throw new AssertionError("row " + row + " of region " + region + " is wrong");
            }
            seen.set(row);
          }
        }
      }
      assertThat((long) seen.cardinality())
          .as("rows of region " + region)
          .isEqualTo(rows.get(region));
    }
  }
}
