package io.skerry.query.protocol;

import io.skerry.promql.model.QueryBudget;
import io.skerry.series.Labels;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets the series of an answer share each metric name, which {@link Labels#heapBytes} leaves out,
 * and charges it once.
 */
public final class MetricNames {
  private static final int ENTRY_BYTES = 96;

  private final QueryBudget budget;
  private final Map<String, String> names = new HashMap<>();
  private String last = "";

  public MetricNames(QueryBudget budget) {
    this.budget = budget;
  }

  public String share(String name) {
    if (!name.equals(last)) {
      last = names.computeIfAbsent(name, this::charged);
    }
    return last;
  }

  private String charged(String name) {
    budget.reserve(ENTRY_BYTES + (long) Character.BYTES * name.length());
    return name;
  }
}
