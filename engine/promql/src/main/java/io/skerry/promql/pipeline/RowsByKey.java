package io.skerry.promql.pipeline;

import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.Row;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Values that wait for other series with the same label key. */
final class RowsByKey {
  private final ByteKeyTable keys = new ByteKeyTable();

  /** By key number. The arrays are reused after {@link #clear}. */
  private final List<double[]> values = new ArrayList<>();

  /** Adds a series, joining it with an earlier one of that key. */
  void add(SeriesKey key, double[] stepValues, QueryBudget budget) {
    int known = keys.size();
    int number = keys.intern(key.bytes(), key.offset(), key.offset() + key.length());
    if (number < known) {
      Row.join(stepValues, values.get(number), Row.SAME_LABELS);
      return;
    }
    if (number == values.size()) {
      budget.reserve(48 + 2L * key.length());
      values.add(budget.doubles(stepValues.length));
    }
    System.arraycopy(stepValues, 0, values.get(number), 0, stepValues.length);
  }

  /** Gives up each series, with {@code key} pointed at its labels. */
  void drain(SeriesKey key, Consumer<double[]> action) {
    for (int number = 0; number < keys.size(); number++) {
      key.set("", keys.arena(), keys.start(number), keys.end(number) - keys.start(number));
      action.accept(values.get(number));
    }
    clear();
  }

  double @Nullable [] find(SeriesKey key) {
    int number = keys.find(key.bytes(), key.offset(), key.offset() + key.length());
    return number < 0 ? null : values.get(number);
  }

  void clear() {
    keys.clear();
  }
}
