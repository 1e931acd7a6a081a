package io.skerry.query.node;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryBudget;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.LabelSink;
import io.skerry.series.Reservation;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Writes the distinct label names or values that one worker finds. */
sealed interface LabelTexts extends LabelSink {
  /** With a limit other than zero, it writes only that many of the lowest. */
  static LabelTexts of(int limit, QueryBudget budget, ByteWriter out) {
    return limit == 0
        ? new All(new ByteKeyTable(), new Reservation(budget), out)
        : new Lowest(limit, new TreeSet<>(Slice::compare), budget, out);
  }

  default void finish() {}

  record All(ByteKeyTable found, Reservation memory, ByteWriter out) implements LabelTexts {
    @Override
    public boolean accept(byte[] bytes, int from, int to) {
      int known = found.size();
      // The output grows by doubling too, to as much as all of one region's texts.
      memory.growTo(found.heapBytesToAdd(to - from) + 3L * out.size());
      if (found.intern(bytes, from, to) == known) {
        out.writeSized(new Slice(bytes, from, to - from));
      }
      return true;
    }
  }

  record Lowest(int limit, NavigableSet<Slice> found, QueryBudget budget, ByteWriter out)
      implements LabelTexts {
    private static final int HEAP_PER_TEXT = 96;

    @Override
    public boolean accept(byte[] bytes, int from, int to) {
      Slice text = new Slice(bytes, from, to - from);
      if (found.size() == limit && Slice.compare(text, found.last()) >= 0) {
        return false;
      }
      if (!found.contains(text)) {
        budget.reserve(HEAP_PER_TEXT + text.length());
        found.add(Slice.of(text.toArray()));
      }
      if (found.size() > limit) {
        budget.release(HEAP_PER_TEXT + found.removeLast().length());
      }
      return true;
    }

    @Override
    public void finish() {
      found.forEach(out::writeSized);
    }
  }
}
