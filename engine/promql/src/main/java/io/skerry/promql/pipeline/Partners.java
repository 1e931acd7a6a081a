package io.skerry.promql.pipeline;

import io.skerry.promql.model.QueryBudget;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One region's series for the right side of a pushed-down binary operator, by label key. */
final class Partners {
  private final ByteKeyTable keys = new ByteKeyTable();

  /** By key number. The arrays are reused for the next region. */
  private final List<double[]> values = new ArrayList<>();

  void add(SeriesKey key, double[] stepValues, QueryBudget budget) {
    int number = keys.intern(key.bytes(), key.offset(), key.offset() + key.length());
    if (number == values.size()) {
      budget.reserve(48 + 2L * key.length());
      values.add(budget.doubles(stepValues.length));
    }
    System.arraycopy(stepValues, 0, values.get(number), 0, stepValues.length);
  }

  double @Nullable [] find(SeriesKey key) {
    int number = keys.find(key.bytes(), key.offset(), key.offset() + key.length());
    return number < 0 ? null : values.get(number);
  }

  void clear() {
    keys.clear();
  }
}
