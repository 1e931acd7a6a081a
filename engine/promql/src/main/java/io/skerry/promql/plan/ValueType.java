package io.skerry.promql.plan;

import io.skerry.promql.model.QueryException;
import io.skerry.promql.syntax.Expr;
import java.util.Set;

/** PromQL's four types. */
public enum ValueType {
  SCALAR("scalar"),
  STRING("string"),
  INSTANT_VECTOR("instant vector"),
  RANGE_VECTOR("range vector");

  private static final Set<String> SCALAR_FUNCTIONS =
      Set.of(
          "time",
          "pi",
          "scalar",
          "start",
          "end",
          "step",
          "range",
          "min_of",
          "max_of",
          "timezone_offset");

  private final String description;

  ValueType(String description) {
    this.description = description;
  }

  public static ValueType of(Expr expr) {
    return switch (expr) {
      case Expr.NumberLiteral _ -> SCALAR;
      case Expr.StringLiteral _ -> STRING;
      case Expr.Selector _, Expr.Smoothed _, Expr.Aggregate _ -> INSTANT_VECTOR;
      case Expr.RangeSelector _, Expr.Subquery _ -> RANGE_VECTOR;
      case Expr.Call call -> SCALAR_FUNCTIONS.contains(call.function()) ? SCALAR : INSTANT_VECTOR;
      case Expr.Parentheses(Expr inner) -> of(inner);
      case Expr.Plus plus -> of(plus.operand()) == SCALAR ? SCALAR : INSTANT_VECTOR;
      case Expr.Negation negation -> of(negation.operand()) == SCALAR ? SCALAR : INSTANT_VECTOR;
      case Expr.Binary binary ->
          of(binary.left()) == SCALAR && of(binary.right()) == SCALAR ? SCALAR : INSTANT_VECTOR;
    };
  }

  /** The error for finding this expression where this type belongs. */
  QueryException mismatch(Expr found) {
    String where = found instanceof Expr.Call call ? " from " + call.function() + "()" : "";
    return QueryException.badRequest(
        "expected type " + description + ", got " + of(found).description + where);
  }
}
