package io.skerry.promql.vector;

import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.Row;
import io.skerry.promql.model.TypeLabels;
import io.skerry.series.Labels;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Gathers rows, joining those with equal labels so long as no step has two values. */
public final class RowSet implements AutoCloseable {
  private record Identity(Labels labels, boolean dropName) {}

  private final Map<Identity, Row> rows = new LinkedHashMap<>();
  private final String conflictMessage;

  private final QueryBudget budget;

  /** Pays for labels that are held twice, until the rows that they were copied from are let go. */
  private final QueryBudget copies;

  RowSet(String conflictMessage, QueryBudget budget) {
    this.budget = budget;
    copies = budget.newPart();
    this.conflictMessage = conflictMessage;
  }

  /** The rows after a change to their labels, less those that have no value. */
  public static List<Row> relabel(List<Row> input, UnaryOperator<Row> change, QueryBudget budget) {
    try (var set = new RowSet(Row.SAME_LABELS, budget)) {
      for (Row row : input) {
        budget.check();
        set.add(change.apply(row), row);
      }
      return set.rows();
    }
  }

  /** The rows without the names that are due to go, as a query and a subquery end. */
  public static List<Row> dropNames(List<Row> rows, QueryBudget budget) {
    UnaryOperator<Row> drop =
        row -> row.dropName() ? row.withLabels(TypeLabels.unnamed(row.labels()), false) : row;
    return namesCannotCollide(rows)
        ? rows.stream().map(drop).toList()
        : relabel(rows, drop, budget);
  }

  /** Rows start out distinct, and stay so if they all lose, or all keep, one and the same name. */
  private static boolean namesCannotCollide(List<Row> rows) {
    return rows.stream()
        .allMatch(
            row ->
                row.dropName() == rows.getFirst().dropName()
                    && !(row.dropName() && TypeLabels.areIn(row.labels()))
                    && row.labels().metric().equals(rows.getFirst().labels().metric()));
  }

  /** Adds a row in place of the one that it was made from, and pays for its new labels. */
  @SuppressWarnings("ReferenceEquality") // A key that is shared takes no memory.
  void add(Row row, Row source) {
    if (!Row.anyPresent(row.values())) {
      return;
    }
    if (row.labels().key() != source.labels().key()) {
      long replacedBytes = Math.min(row.labels().heapBytes(), source.labels().heapBytes());
      copies.reserve(replacedBytes);
      budget.reserve(row.labels().heapBytes() - replacedBytes);
    }
    Row earlier = rows.putIfAbsent(new Identity(row.labels(), row.dropName()), row);
    if (earlier != null) {
      Row.join(row.values(), earlier.values(), conflictMessage);
    }
  }

  List<Row> rows() {
    return new ArrayList<>(rows.values());
  }

  @Override
  public void close() {
    copies.close();
  }
}
