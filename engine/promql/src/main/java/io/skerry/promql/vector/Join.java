package io.skerry.promql.vector;

import io.skerry.promql.model.Grouping;
import io.skerry.promql.model.Operator;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.Row;
import io.skerry.promql.syntax.Expr;
import io.skerry.promql.syntax.Expr.Cardinality;
import io.skerry.series.Labels;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A binary operator between two vectors. It reuses its inputs' arrays. */
public final class Join {
  private final Expr.Binary binary;
  private final Grouping grouping;
  private final Cardinality cardinality;
  private final QueryBudget budget;

  /** Pays for the tables of signatures, which end with the operator. */
  private final QueryBudget tables;

  private Join(Expr.Binary binary, QueryBudget budget, QueryBudget tables) {
    this.tables = tables;
    this.binary = binary;
    this.budget = budget;
    grouping = binary.matching().grouping();
    cardinality = binary.matching().cardinality();
  }

  public static List<Row> evaluate(
      Expr.Binary binary, List<Row> left, List<Row> right, QueryBudget budget) {
    try (QueryBudget tables = budget.newPart()) {
      var join = new Join(binary, budget, tables);
      return switch (binary.operator()) {
        case AND -> join.mask(left, right, true);
        case UNLESS -> join.mask(left, right, false);
        case OR -> {
          List<Row> both = new ArrayList<>(left);
          both.addAll(join.mask(right, left, false));
          yield RowSet.relabel(both, row -> row, budget);
        }
        default ->
            join.cardinality == Cardinality.ONE_TO_MANY
                ? join.pair(right, left)
                : join.pair(left, right);
      };
    }
  }

  /** Keeps each value of {@code rows} only where {@code others} has a match, or has none. */
  private List<Row> mask(List<Row> rows, List<Row> others, boolean keepMatched) {
    Map<Labels, BitSet> matchedSteps = new HashMap<>();
    for (Row other : others) {
      mark(other, matchedSteps.computeIfAbsent(keptSignature(other), _ -> new BitSet()));
    }
    var never = new BitSet();
    List<Row> kept = new ArrayList<>();
    for (Row row : rows) {
      BitSet matched = matchedSteps.getOrDefault(signature(row), never);
      for (int step = 0; step < row.values().length; step++) {
        if (matched.get(step) != keepMatched) {
          row.values()[step] = Row.ABSENT;
        }
      }
      if (Row.anyPresent(row.values())) {
        kept.add(row);
      }
    }
    return kept;
  }

  /** The rows of the "one" side that share a signature: at most one of them at each step. */
  private record Partners(List<Row> rows, BitSet occupied, BitSet taken) {}

  private List<Row> pair(List<Row> many, List<Row> one) {
    var manySteps = new BitSet();
    many.forEach(row -> mark(row, manySteps));
    Map<Labels, Partners> bySignature = new HashMap<>();
    for (Row row : one) {
      Labels signature = keptSignature(row);
      Partners partners =
          bySignature.computeIfAbsent(
              signature, _ -> new Partners(new ArrayList<>(1), new BitSet(), new BitSet()));
      for (int step = 0; step < row.values().length; step++) {
        if (Row.present(row.values()[step])
            && manySteps.get(step)
            && !claim(partners.occupied, step)) {
          throw QueryException.execution(
              ("found duplicate series for the match group %s on the %s hand-side of the operation;"
                      + " many-to-many matching not allowed: matching labels must be unique on one"
                      + " side")
                  .formatted(signature, cardinality == Cardinality.ONE_TO_MANY ? "left" : "right"));
        }
      }
      partners.rows.add(row);
    }
    try (var result =
        new RowSet(
            "multiple matches for labels: grouping labels must ensure unique matches", budget)) {
      for (Row row : many) {
        Partners partners = bySignature.get(signature(row));
        for (int i = 0; partners != null && i < partners.rows.size(); i++) {
          boolean last = i == partners.rows.size() - 1;
          result.add(combine(row, partners.rows.get(i), partners.taken, last), row);
        }
      }
      return result.rows();
    }
  }

  private Row combine(Row row, Row partner, BitSet taken, boolean overwrite) {
    Operator operator = binary.operator();
    boolean swapped = cardinality == Cardinality.ONE_TO_MANY;
    double[] lefts = swapped ? partner.values() : row.values();
    double[] rights = swapped ? row.values() : partner.values();
    double[] out =
        overwrite ? row.values() : Row.empty(row.labels(), false, lefts.length, budget).values();
    for (int step = 0; step < out.length; step++) {
      if (!Row.present(lefts[step]) || !Row.present(rights[step])) {
        out[step] = Row.ABSENT;
      } else if (cardinality == Cardinality.ONE_TO_ONE && !claim(taken, step)) {
        throw QueryException.execution(
            "multiple matches for labels: many-to-one matching must be explicit"
                + " (group_left/group_right)");
      } else {
        out[step] =
            operator.applyOrFilter(lefts[step], rights[step], binary.returnBool(), lefts[step]);
      }
    }
    Labels labels =
        cardinality == Cardinality.ONE_TO_ONE
            ? row.labels().retain(this::survivesPairing)
            : row.labels();
    if (!operator.isComparison() || binary.returnBool()) {
      labels = labels.without(Labels.METRIC_NAME);
    }
    boolean dropName = row.dropName();
    for (String name : binary.matching().included()) {
      labels = labels.with(name, partner.labels().get(name));
      dropName = name.equals(Labels.METRIC_NAME) ? partner.dropName() : dropName;
    }
    return new Row(labels, dropName, out);
  }

  private boolean survivesPairing(String name) {
    return grouping.names().contains(name) != grouping.without();
  }

  private Labels signature(Row row) {
    budget.check();
    return grouping.of(row.labels());
  }

  private Labels keptSignature(Row row) {
    Labels signature = signature(row);
    tables.reserve(200 + signature.heapBytes() + row.values().length / 4);
    return signature;
  }

  /** Sets a bit, or returns false if it was set. */
  private static boolean claim(BitSet steps, int step) {
    boolean free = !steps.get(step);
    steps.set(step);
    return free;
  }

  private static void mark(Row row, BitSet steps) {
    for (int step = 0; step < row.values().length; step++) {
      if (Row.present(row.values()[step])) {
        steps.set(step);
      }
    }
  }
}
