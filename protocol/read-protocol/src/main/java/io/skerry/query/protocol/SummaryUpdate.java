package io.skerry.query.protocol;

import io.skerry.base.format.Since;

/**
 * The labels of some texts of a region's table, for a gateway's copy of its summary.
 *
 * @param from the number of the first of those texts
 * @param to how far a copy reaches once it has them
 * @param sequence the copy then has every key of the entries up to this one; -1 if more is to come
 * @param describedAfterNanos the table has the key of every point after this time
 * @param hashes as {@link io.skerry.series.LabelSummary} keeps them
 */
@Since(4)
@SuppressWarnings("ArrayRecordComponent")
public record SummaryUpdate(
    int from, Position to, long sequence, long describedAfterNanos, int[] hashes) {

  /** A copy has the first {@code count} texts of this table, as this epoch's leader has it. */
  public record Position(int region, long epoch, long table, int count) {
    public boolean isInTableOf(Position other) {
      return epoch == other.epoch && table == other.table;
    }
  }
}
