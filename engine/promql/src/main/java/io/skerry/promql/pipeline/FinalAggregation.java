package io.skerry.promql.pipeline;

import io.skerry.promql.model.Aggregator;
import io.skerry.promql.model.Numbers;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.Row;
import io.skerry.promql.model.TypeLabels;
import io.skerry.series.Labels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Completes an aggregation on the gateway, from nodes' partials or from whole rows. */
public final class FinalAggregation {
  private final Pipeline.Aggregation aggregation;
  private final int steps;
  private final QueryBudget budget;
  private final Groups groups;
  private final Map<Labels, Integer> numbers = new LinkedHashMap<>();
  private final BitSet dropsName = new BitSet();

  public FinalAggregation(Pipeline.Aggregation aggregation, int steps, QueryBudget budget) {
    this.aggregation = aggregation;
    this.steps = steps;
    this.budget = budget;
    groups = Groups.of(aggregation, steps, budget);
  }

  public void add(Row row) {
    int group = find(row.labels(), row.dropName());
    switch (groups) {
      case Picks picks -> picks.add(group, row);
      case Groups.Folding folding -> folding.add(group, row.values());
    }
  }

  /** Adds a node's state of a group. The series that a node has picked come as rows instead. */
  public void merge(Partial partial, boolean dropName) {
    int group = find(partial.labels(), dropName);
    if (groups instanceof Groups.Members members) {
      members.keep(group, partial.values());
    } else {
      ((Groups.Folding) groups).merge(group, partial.values());
    }
  }

  /**
   * The result, in order of the groups' labels.
   *
   * @param valueLabel the label that {@code count_values} writes
   */
  public List<Row> finish(String valueLabel) {
    Map<Labels, Row> counted = new TreeMap<>();
    List<Row> rows = new ArrayList<>();
    numbers.entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .forEachOrdered(
            entry -> {
              Labels labels = entry.getKey();
              int group = entry.getValue();
              if (groups instanceof Picks picks) {
                rows.addAll(picks.picked(group));
              } else if (aggregation.aggregator() == Aggregator.COUNT_VALUES) {
                countValues(labels, group, valueLabel, counted);
              } else {
                Row row = Row.empty(labels, dropsName.get(group), steps, budget);
                Arrays.setAll(row.values(), step -> ((Groups.Folding) groups).result(group, step));
                rows.add(row);
              }
            });
    rows.addAll(counted.values());
    return rows;
  }

  private void countValues(Labels labels, int group, String valueLabel, Map<Labels, Row> counted) {
    Map<Double, Row> byValue = new HashMap<>();
    // The label is written before series are grouped, so a "without" can drop it again.
    boolean written = !aggregation.grouping().without() || aggregation.grouping().keeps(valueLabel);
    boolean dropName = dropsName.get(group) && !valueLabel.equals(Labels.METRIC_NAME);
    Function<Double, Row> rowOf =
        value ->
            counted.computeIfAbsent(
                written ? labels.with(valueLabel, Numbers.format(value)) : labels,
                key -> Row.empty(key, dropName, steps, budget));
    for (int step = 0; step < steps; step++) {
      for (double value : ((Groups.Members) groups).presentAt(group, step)) {
        double[] counts = byValue.computeIfAbsent(written ? value : 0, rowOf).values();
        counts[step] = Row.present(counts[step]) ? counts[step] + 1 : 1;
      }
    }
  }

  private int find(Labels labels, boolean dropName) {
    budget.check();
    Labels key = aggregation.grouping().of(dropName ? TypeLabels.without(labels) : labels);
    Integer group = numbers.get(key);
    if (group == null) {
      budget.reserve(128 + key.heapBytes());
      group = numbers.size();
      numbers.put(key, group);
    }
    if (dropName) {
      dropsName.set(group);
    }
    return group;
  }
}
