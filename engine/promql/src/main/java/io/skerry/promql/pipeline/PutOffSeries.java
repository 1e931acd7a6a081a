package io.skerry.promql.pipeline;

import io.skerry.promql.model.QueryBudget;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The series of an {@link AnchorSearch}, each with the latest earlier point found so far. In a
 * fleet's first month that is every meter, so a series takes its key's bytes and no object.
 */
final class PutOffSeries {
  /** Matchers for more series would cost more to build than the indexes could save. */
  private static final int MATCHED_SERIES_MAX = 1024;

  private static final long NO_ANCHOR = Long.MIN_VALUE;

  /** The series of one metric, by their keys' numbers. */
  private static final class Table {
    final ByteKeyTable keys = new ByteKeyTable();
    long[] nanos = {};
    double[] values = {};
    final BitSet rolledUp = new BitSet();

    long heapBytes() {
      return 256 + keys.heapBytes() + 16L * nanos.length;
    }

    int numberOf(SeriesKey key) {
      return keys.find(key.bytes(), key.offset(), key.offset() + key.length());
    }

    long nanosOf(int number) {
      return number < nanos.length ? nanos[number] : NO_ANCHOR;
    }
  }

  record Anchor(long nanos, double value, boolean isRolledUp) {}

  private final Map<String, Table> byMetric = new HashMap<>();
  private final QueryBudget budget;
  private int unanchored;

  PutOffSeries(QueryBudget budget) {
    this.budget = budget;
  }

  /** A key can come twice, if it was written before and after its label became the replica's. */
  void add(SeriesKey key) {
    long before = byMetric.containsKey(key.metric()) ? byMetric.get(key.metric()).heapBytes() : 0;
    Table table = byMetric.computeIfAbsent(key.metric(), _ -> new Table());
    int known = table.keys.size();
    table.keys.intern(key.bytes(), key.offset(), key.offset() + key.length());
    unanchored += table.keys.size() - known;
    if (table.heapBytes() > before) {
      budget.reserve(table.heapBytes() - before);
    }
  }

  boolean isEmpty() {
    return byMetric.isEmpty();
  }

  boolean allHaveAnchors() {
    return unanchored == 0;
  }

  boolean contains(SeriesKey key) {
    Table table = byMetric.get(key.metric());
    return table != null && table.numberOf(key) >= 0;
  }

  /** Whether the series is one of these, and has no anchor after a time. */
  boolean lacksAnchorAfter(SeriesKey key, long nanos) {
    Table table = byMetric.get(key.metric());
    int number = table == null ? -1 : table.numberOf(key);
    return table != null && number >= 0 && table.nanosOf(number) <= nanos;
  }

  /** Keeps the point if the series is one of these, and has no later one. */
  void offer(SeriesKey key, long nanos, double value, boolean isRolledUp) {
    Table table = byMetric.get(key.metric());
    int number = table == null ? -1 : table.numberOf(key);
    if (table == null || number < 0 || nanos <= table.nanosOf(number)) {
      return;
    }
    if (table.nanos.length == 0) {
      budget.reserve(16L * table.keys.size());
      table.nanos = new long[table.keys.size()];
      table.values = new double[table.keys.size()];
      Arrays.fill(table.nanos, NO_ANCHOR);
    }
    unanchored -= table.nanos[number] == NO_ANCHOR ? 1 : 0;
    table.nanos[number] = nanos;
    table.values[number] = value;
    table.rolledUp.set(number, isRolledUp);
  }

  @Nullable Anchor anchorOf(SeriesKey key) {
    Table table = byMetric.get(key.metric());
    int number = table == null ? -1 : table.numberOf(key);
    return table == null || number < 0 || table.nanosOf(number) == NO_ANCHOR
        ? null
        : new Anchor(table.nanos[number], table.values[number], table.rolledUp.get(number));
  }

  /** Lets indexes rule out most other series, by the labels that all the wanted ones have. */
  List<Matcher> matchers(boolean onlyUnanchored) {
    List<Labels> wanted = new ArrayList<>();
    for (Table table : byMetric.values()) {
      ByteKeyTable keys = table.keys;
      for (int number = 0; number < keys.size(); number++) {
        if (wanted.size() > MATCHED_SERIES_MAX) {
          return List.of();
        } else if (!onlyUnanchored || table.nanosOf(number) == NO_ANCHOR) {
          wanted.add(
              Labels.wrap(
                  "", Arrays.copyOfRange(keys.arena(), keys.start(number), keys.end(number))));
        }
      }
    }
    Map<String, Set<String>> values = new TreeMap<>();
    Map<String, Integer> counts = new HashMap<>();
    for (Labels labels : wanted) {
      labels.forEach(
          (name, value) -> {
            values.computeIfAbsent(name, _ -> new TreeSet<>()).add(value);
            counts.merge(name, 1, Integer::sum);
          });
    }
    return values.entrySet().stream()
        .filter(each -> counts.getOrDefault(each.getKey(), 0) == wanted.size())
        .map(each -> Matcher.anyOf(each.getKey(), List.copyOf(each.getValue())))
        .toList();
  }

  void clear() {
    byMetric.values().forEach(table -> budget.release(table.heapBytes()));
    byMetric.clear();
    unanchored = 0;
  }
}
