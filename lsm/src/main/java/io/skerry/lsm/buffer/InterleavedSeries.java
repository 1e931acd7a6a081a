package io.skerry.lsm.buffer;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.coding.StableOrder;

/**
 * Puts back in order of writing a series whose points came in rows of different schemas, as when a
 * correction has only some of the fields.
 */
final class InterleavedSeries {
  private final Column points = new Column();
  private final IntList numbers = new IntList();
  private final StableOrder sorter = new StableOrder();

  /** Takes one stream's share: the value {@code skip} fields past each row's cursor. */
  void add(StreamRows rows, int skip) {
    rows.readPoints(skip, points);
    for (int row = 0; row < rows.count(); row++) {
      numbers.add(rows.number(row));
    }
  }

  /** Appends all that was added, and starts afresh. */
  void drainTo(Column into) {
    int[] order =
        sorter.sort(points.size(), (a, b) -> Integer.compare(numbers.get(a), numbers.get(b)));
    for (int index = 0; index < points.size(); index++) {
      into.addFrom(points, order[index]);
    }
    points.clear();
    numbers.clear();
  }
}
