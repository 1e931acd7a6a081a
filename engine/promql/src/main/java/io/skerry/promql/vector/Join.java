package io.skerry.promql.vector;

import io.skerry.promql.model.Operator;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.Row;
import io.skerry.promql.pipeline.Partners;
import io.skerry.promql.syntax.Expr;
import java.util.List;

/** A binary operator between two vectors, on the gateway. It reuses its inputs' arrays. */
public final class Join {
  private Join() {}

  public static List<Row> evaluate(
      Expr.Binary binary, List<Row> left, List<Row> right, QueryBudget budget) {
    boolean union = binary.operator() == Operator.OR;
    boolean swapped = union || binary.matching().isSwapped();
    try (QueryBudget tables = budget.newPart();
        var result = new RowSet(union ? Row.SAME_LABELS : Row.SAME_RESULT, budget)) {
      var partners =
          new Partners(binary.operator(), binary.returnBool(), binary.matching(), tables);
      (swapped ? left : right).forEach(partners::add);
      if (union) {
        right.forEach(row -> partners.pair(row, budget, _ -> {}));
        left.forEach(row -> result.add(row, row));
        right.forEach(row -> result.add(row, row));
      } else {
        for (Row row : swapped ? right : left) {
          partners.pair(row, budget, paired -> result.add(paired, row));
        }
      }
      return result.rows();
    }
  }
}
