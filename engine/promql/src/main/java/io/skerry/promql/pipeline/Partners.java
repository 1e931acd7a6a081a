package io.skerry.promql.pipeline;

import io.skerry.promql.model.Grouping;
import io.skerry.promql.model.Matching;
import io.skerry.promql.model.Operator;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.Row;
import io.skerry.promql.model.TypeLabels;
import io.skerry.series.Labels;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One side of a binary operator, by signature. The other side's series are then paired with them
 * one at a time, so only this side is held.
 */
public final class Partners {
  /**
   * A link in the chain of those with one signature.
   *
   * @param copied the labels that a result takes from it
   * @param several whether it stands for several with one array, which no series can be paired with
   */
  private record Partner(
      Labels copied, boolean dropName, double[] values, boolean several, @Nullable Partner next) {}

  private final Operator operator;
  private final boolean returnBool;
  private final Matching matching;
  private final QueryBudget budget;
  private final GroupFinder signatures;
  private final List<Partner> bySignature = new ArrayList<>();
  private final GroupFinder copiedNumbers;
  private final List<Labels> copied = new ArrayList<>();
  private final TakenSteps taken;
  private final SeriesKey scratch = new SeriesKey();
  private long work;

  /** The budget pays for the tables, and not for the values. */
  public Partners(Operator operator, boolean returnBool, Matching matching, QueryBudget budget) {
    this.operator = operator;
    this.returnBool = returnBool;
    this.matching = matching;
    this.budget = budget;
    signatures = new GroupFinder(matching.grouping(), budget);
    copiedNumbers = new GroupFinder(new Grouping(false, matching.included()), budget);
    taken = new TakenSteps(budget);
  }

  /** Keeps the row's values, and never changes them. */
  @SuppressWarnings("ReferenceEquality")
  public void add(Row row) {
    SeriesKey key = keyOf(row);
    int signature = signatures.groupOf(key);
    int number = copiedNumbers.groupOf(key);
    if (number == copied.size()) {
      copied.add(copiedNumbers.labels(number));
    }
    if (signature == bySignature.size()) {
      bySignature.add(new Partner(copied.get(number), row.dropName(), row.values(), false, null));
    } else if (operator.isSetOperator()) {
      bySignature.set(signature, union(bySignature.get(signature), row.values()));
    } else {
      Partner head = bySignature.get(signature);
      // So a chain is no longer than the arrays that have been paid for.
      boolean several = head.values == row.values();
      bySignature.set(
          signature,
          new Partner(
              copied.get(number),
              row.dropName(),
              row.values(),
              several,
              several ? head.next : head));
    }
  }

  /** A measure of the pairing done so far, in points. */
  public long work() {
    return work;
  }

  /**
   * A set operator asks only whether any partner is present, so the chain's head stands for all.
   */
  private Partner union(Partner head, double[] more) {
    Partner union = head;
    if (head.next == null) {
      budget.reserve(8L * more.length);
      union = new Partner(Labels.EMPTY, false, head.values.clone(), false, head);
    }
    for (int step = 0; step < more.length; step++) {
      if (Row.present(more[step])) {
        union.values[step] = 1;
      }
    }
    return union;
  }

  /**
   * Yields a row's results, of which the last reuses its array. For {@code or}, they are what the
   * row adds to the partners.
   *
   * @param results pays for the other arrays
   */
  public void pair(Row row, QueryBudget results, Consumer<Row> sink) {
    int signature = signatures.lookUp(keyOf(row));
    Partner first = signature < 0 ? null : bySignature.get(signature);
    double[] values = row.values();
    if (operator.isSetOperator()) {
      for (int step = 0; step < values.length; step++) {
        if ((first != null && Row.present(first.values[step])) != (operator == Operator.AND)) {
          values[step] = Row.ABSENT;
        }
      }
      sink.accept(row);
      return;
    }
    if (first != null && (first.several || first.next != null)) {
      refuseDuplicates(values, first, signature);
    }
    for (Partner partner = first; partner != null; partner = partner.next) {
      work += values.length;
      if (shareAStep(values, partner.values)) {
        double[] out = partner.next == null ? values : results.doubles(values.length);
        combine(values, partner.values, signature, out);
        boolean copiesName = matching.included().contains(Labels.METRIC_NAME);
        sink.accept(
            new Row(
                labelsOf(row.labels(), partner),
                copiesName ? partner.dropName : row.dropName(),
                out));
      }
    }
  }

  private static boolean shareAStep(double[] values, double[] others) {
    for (int step = 0; step < values.length; step++) {
      if (Row.present(values[step]) && Row.present(others[step])) {
        return true;
      }
    }
    return false;
  }

  private void refuseDuplicates(double[] values, Partner first, int signature) {
    for (int step = 0; step < values.length; step++) {
      int count = 0;
      for (Partner each = first; each != null && Row.present(values[step]); each = each.next) {
        count += !Row.present(each.values[step]) ? 0 : each.several ? 2 : 1;
      }
      if (count > 1) {
        throw QueryException.execution(
            ("found duplicate series for the match group %s on the %s hand-side of the operation;"
                    + " many-to-many matching not allowed: matching labels must be unique on one"
                    + " side")
                .formatted(signatures.labels(signature), matching.isSwapped() ? "left" : "right"));
      }
    }
  }

  private void combine(double[] values, double[] partner, int signature, double[] out) {
    double[] lefts = matching.isSwapped() ? partner : values;
    double[] rights = matching.isSwapped() ? values : partner;
    for (int step = 0; step < out.length; step++) {
      if (!Row.present(lefts[step]) || !Row.present(rights[step])) {
        out[step] = Row.ABSENT;
      } else if (isOneToOne() && !taken.take(signature, step, out.length)) {
        throw QueryException.execution(
            "multiple matches for labels: many-to-one matching must be explicit"
                + " (group_left/group_right)");
      } else {
        out[step] = operator.applyOrFilter(lefts[step], rights[step], returnBool, lefts[step]);
      }
    }
  }

  private Labels labelsOf(Labels own, Partner partner) {
    Grouping grouping = matching.grouping();
    Labels labels =
        isOneToOne()
            ? own.retain(name -> grouping.names().contains(name) != grouping.without())
            : own;
    if (!operator.isComparison() || returnBool) {
      labels = TypeLabels.unnamed(labels);
    }
    for (String name : matching.included()) {
      labels = labels.with(name, partner.copied.get(name));
    }
    return labels;
  }

  private boolean isOneToOne() {
    return matching.cardinality() == Matching.Cardinality.ONE_TO_ONE;
  }

  private SeriesKey keyOf(Row row) {
    budget.check();
    byte[] key = row.labels().key();
    return scratch.set(row.labels().metric(), key, 0, key.length);
  }
}
