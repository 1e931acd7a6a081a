package io.skerry.lsm.buffer;

import io.skerry.lsm.coding.Column;

/** Some of a group's rows, numbered by slot, and within a slot oldest write first. */
sealed interface SortedRows permits RowBlock, SortedTail {
  /** A slot's first row. */
  int start(int slot);

  /** The row after a slot's last that is in a snapshot with so many rows. */
  int end(int slot, int lastOrder);

  /** Whether the times of a slot's rows are known to ascend strictly. */
  boolean ascends(int slot);

  /** No row is later. */
  long maxNanos();

  long nanos(int row);

  /** See {@link RowTail}. */
  int order(int row);

  /** Sets the value of one of a column's points. */
  void readValue(int row, int field, Column into, int index);
}
