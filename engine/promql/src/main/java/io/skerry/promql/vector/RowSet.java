package io.skerry.promql.vector;

import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.Row;
import io.skerry.series.Labels;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Gathers rows, joining those with equal labels so long as no step has two values. */
public final class RowSet {
  private record Identity(Labels labels, boolean dropName) {}

  private final Map<Identity, Row> rows = new LinkedHashMap<>();
  private final String conflictMessage;

  RowSet(String conflictMessage) {
    this.conflictMessage = conflictMessage;
  }

  /** The rows after a change to their labels, less those that have no value. */
  public static List<Row> relabel(List<Row> input, UnaryOperator<Row> change, QueryBudget budget) {
    var set = new RowSet("vector cannot contain metrics with the same labelset");
    for (Row row : input) {
      budget.check();
      set.add(change.apply(row));
    }
    return set.rows();
  }

  void add(Row row) {
    if (!Row.anyPresent(row.values())) {
      return;
    }
    Row earlier = rows.putIfAbsent(new Identity(row.labels(), row.dropName()), row);
    for (int step = 0; earlier != null && step < row.values().length; step++) {
      if (Row.present(row.values()[step])) {
        if (Row.present(earlier.values()[step])) {
          throw QueryException.execution(conflictMessage);
        }
        earlier.values()[step] = row.values()[step];
      }
    }
  }

  List<Row> rows() {
    return new ArrayList<>(rows.values());
  }
}
