package io.skerry.promql.model;

import org.jspecify.annotations.Nullable;

/** The binary operators, with their grammar and their meaning for a pair of numbers. */
public enum Operator {
  OR("or", 1),
  AND("and", 2),
  UNLESS("unless", 2),
  EQUAL("==", 3),
  NOT_EQUAL("!=", 3),
  LESS("<", 3),
  LESS_OR_EQUAL("<=", 3),
  GREATER(">", 3),
  GREATER_OR_EQUAL(">=", 3),
  ADD("+", 4),
  SUBTRACT("-", 4),
  MULTIPLY("*", 5),
  DIVIDE("/", 5),
  MODULO("%", 5),
  ATAN2("atan2", 5),
  POWER("^", 6);

  private final String symbol;
  private final int precedence;

  Operator(String symbol, int precedence) {
    this.symbol = symbol;
    this.precedence = precedence;
  }

  public static @Nullable Operator withSymbol(String symbol) {
    for (Operator operator : values()) {
      if (operator.symbol.equalsIgnoreCase(symbol)) {
        return operator;
      }
    }
    return null;
  }

  public String symbol() {
    return symbol;
  }

  public int precedence() {
    return precedence;
  }

  public boolean isSetOperator() {
    return precedence < EQUAL.precedence;
  }

  public boolean isComparison() {
    return precedence == EQUAL.precedence;
  }

  /** The result for two numbers; 1 or 0 for a comparison. */
  public double apply(double left, double right) {
    return switch (this) {
      case ADD -> left + right;
      case SUBTRACT -> left - right;
      case MULTIPLY -> left * right;
      case DIVIDE -> left / right;
      case MODULO -> left % right;
      case ATAN2 -> Math.atan2(left, right);
      // IEEE 754 defines these powers of one; Math.pow makes them NaN.
      case POWER ->
          left == 1 || (left == -1 && Double.isInfinite(right)) ? 1 : Math.pow(left, right);
      case EQUAL -> left == right ? 1 : 0;
      case NOT_EQUAL -> left != right ? 1 : 0;
      case LESS -> left < right ? 1 : 0;
      case LESS_OR_EQUAL -> left <= right ? 1 : 0;
      case GREATER -> left > right ? 1 : 0;
      case GREATER_OR_EQUAL -> left >= right ? 1 : 0;
      case OR, AND, UNLESS -> throw new IllegalStateException(symbol + " works on sets");
    };
  }

  /** As {@link #apply}, but a comparison without {@code bool} yields {@code kept} or nothing. */
  public double applyOrFilter(double left, double right, boolean returnBool, double kept) {
    double result = apply(left, right);
    return !isComparison() || returnBool ? result : result == 1 ? kept : Row.ABSENT;
  }
}
