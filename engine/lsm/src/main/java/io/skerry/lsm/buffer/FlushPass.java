package io.skerry.lsm.buffer;

import io.skerry.lsm.file.ColumnWriter;
import java.util.Arrays;

/**
 * The metrics that one pass of a flush writes: a range of those in the buffer, which are numbered
 * in the order of their names. An unfinished column takes some hundred bytes even for one point, so
 * a buffer with very many metrics takes several passes.
 */
final class FlushPass {
  static final int METRICS_MAX = 16 << 10;

  private final int firstMetric;
  private final ColumnWriter[] columns;

  /** For each column, the rank of the last key that was seen to have it, plus one. */
  private final int[] lastKeys;

  FlushPass(int firstMetric, int metricsEnd) {
    this.firstMetric = firstMetric;
    columns = new ColumnWriter[Math.min(METRICS_MAX, metricsEnd - firstMetric)];
    Arrays.setAll(columns, _ -> new ColumnWriter());
    lastKeys = new int[columns.length];
  }

  int firstMetric() {
    return firstMetric;
  }

  int size() {
    return columns.length;
  }

  boolean has(int metric) {
    return metric >= firstMetric && metric < firstMetric + columns.length;
  }

  ColumnWriter column(int metric) {
    return columns[metric - firstMetric];
  }

  /** Notes that a key has a metric of this pass, and says whether that was known. */
  boolean isRepeat(int metric, int keyRank) {
    boolean repeat = lastKeys[metric - firstMetric] == keyRank + 1;
    lastKeys[metric - firstMetric] = keyRank + 1;
    return repeat;
  }
}
