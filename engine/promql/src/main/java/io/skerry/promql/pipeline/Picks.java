package io.skerry.promql.pipeline;

import io.skerry.promql.model.Aggregator;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.Row;
import io.skerry.promql.model.Scalars;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The series that {@code topk}, {@code bottomk} or {@code limitk} picks at each step. Ties go to
 * the smaller labels, so the answer does not depend on where series are stored, and picking again
 * from each node's picks gives the picks of the whole.
 */
final class Picks implements Groups {
  private static final int CANDIDATES_MIN = 32;

  private static final class Group {
    List<Row> candidates = new ArrayList<>();
    int pruneAt = CANDIDATES_MIN;

    /** At each step, the score of the worst pick once there are enough. Null before any pruning. */
    double @Nullable [] cutoffs;
  }

  private final Aggregator aggregator;
  private final Scalars wanted;
  private final int steps;
  private final QueryBudget budget;
  private final List<Group> groups = new ArrayList<>();

  Picks(Pipeline.Aggregation aggregation, int steps, QueryBudget budget) {
    aggregator = aggregation.aggregator();
    wanted = aggregation.parameter();
    this.steps = steps;
    this.budget = budget;
  }

  /** False if these values cannot be picked, which spares decoding the series' labels. */
  boolean wants(int number, double[] values) {
    double[] cutoffs = group(number).cutoffs;
    for (int step = 0; step < steps; step++) {
      if (Row.present(values[step])
          && (cutoffs == null || !(score(values[step]) < cutoffs[step]))) {
        return true;
      }
    }
    return false;
  }

  /** Adds a candidate, whose values are overwritten where it is not picked. */
  void add(int number, Row row) {
    budget.reserve(bytes(row));
    Group group = group(number);
    group.candidates.add(row);
    if (group.candidates.size() >= group.pruneAt) {
      prune(group);
    }
  }

  /** The group's picks; best first if there is one step. */
  List<Row> picked(int number) {
    Group group = group(number);
    prune(group);
    return group.candidates;
  }

  private Group group(int number) {
    if (number == groups.size()) {
      groups.add(new Group());
    }
    return groups.get(number);
  }

  private void prune(Group group) {
    double[] cutoffs = group.cutoffs == null ? budget.doubles(steps) : group.cutoffs;
    for (int step = 0; step < steps; step++) {
      budget.check();
      group.candidates.sort(bestFirst(step));
      long remaining = (long) wanted.at(step);
      cutoffs[step] = remaining < 1 ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
      for (Row row : group.candidates) {
        if (remaining < 1) {
          row.values()[step] = Row.ABSENT;
        } else if (--remaining == 0 && Row.present(row.values()[step])) {
          cutoffs[step] = score(row.values()[step]);
        }
      }
    }
    List<Row> kept = new ArrayList<>();
    for (Row row : group.candidates) {
      if (Row.anyPresent(row.values())) {
        kept.add(row);
      } else {
        budget.release(bytes(row));
      }
    }
    group.candidates = kept;
    group.cutoffs = cutoffs;
    group.pruneAt = Math.max(CANDIDATES_MIN, 2 * kept.size());
  }

  /** Higher is better. Adding zero makes the two zeros tie. */
  private double score(double value) {
    return aggregator == Aggregator.LIMITK
        ? 0
        : (aggregator == Aggregator.TOPK ? value : -value) + 0.0;
  }

  /** Numbers by score, then NaN, then absent values. */
  private Comparator<Row> bestFirst(int step) {
    return (left, right) -> {
      boolean leftPresent = Row.present(left.values()[step]);
      boolean rightPresent = Row.present(right.values()[step]);
      if (!leftPresent || !rightPresent) {
        return Boolean.compare(rightPresent, leftPresent);
      }
      int order = Double.compare(-score(left.values()[step]), -score(right.values()[step]));
      return order != 0 ? order : left.labels().compareTo(right.labels());
    };
  }

  private static long bytes(Row row) {
    return 64 + row.labels().heapBytes() + 8L * row.values().length;
  }
}
