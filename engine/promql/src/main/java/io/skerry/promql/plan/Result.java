package io.skerry.promql.plan;

import io.skerry.promql.model.Grid;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.Row;
import io.skerry.promql.vector.RowSet;
import io.skerry.series.Labels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** A query's answer. */
public sealed interface Result {
  record Scalar(long millis, double value) implements Result {}

  record Text(long millis, String value) implements Result {}

  /** Each series has exactly one point. */
  record Vector(List<Series> series) implements Result {}

  record Matrix(List<Series> series) implements Result {}

  /** One series of an answer, with at least one point. */
  record Series(Labels labels, long[] millis, double[] values) {
    public long heapBytes() {
      return 96 + labels.heapBytes() + 16L * values.length;
    }

    public Row toRow(Grid times, QueryBudget budget) {
      Row row = Row.empty(labels, false, times.count(), budget);
      for (int at = 0; at < millis.length; at++) {
        row.values()[(int) ((millis[at] - times.startMillis()) / times.stepMillis())] = values[at];
      }
      return row;
    }

    /** Puts together the answers for ranges that follow one another. */
    public static List<Series> concat(List<List<Series>> answers, QueryBudget budget) {
      List<Series> whole = new ArrayList<>();
      answers.stream()
          .flatMap(List::stream)
          .collect(Collectors.groupingBy(Series::labels))
          .forEach(
              (labels, parts) -> {
                budget.reserve(16L * parts.stream().mapToInt(part -> part.values.length).sum());
                whole.add(
                    new Series(
                        labels,
                        parts.stream().flatMapToLong(part -> Arrays.stream(part.millis)).toArray(),
                        parts.stream()
                            .flatMapToDouble(part -> Arrays.stream(part.values))
                            .toArray()));
              });
      return whole;
    }

    /** Joins the neighbours among sorted series that are pieces of one, and share no step. */
    public static List<Series> joinPieces(List<Series> sorted) {
      List<Series> whole = new ArrayList<>();
      for (Series next : sorted) {
        boolean isPiece = !whole.isEmpty() && whole.getLast().labels.equals(next.labels);
        whole.add(isPiece ? whole.removeLast().joinedWith(next) : next);
      }
      return whole;
    }

    private Series joinedWith(Series other) {
      long[] times =
          LongStream.concat(LongStream.of(millis), LongStream.of(other.millis))
              .distinct()
              .sorted()
              .toArray();
      if (times.length < millis.length + other.millis.length) {
        throw QueryException.execution(Row.SAME_LABELS);
      }
      double[] all = new double[times.length];
      for (Series piece : List.of(this, other)) {
        for (int at = 0; at < piece.millis.length; at++) {
          all[Arrays.binarySearch(times, piece.millis[at])] = piece.values[at];
        }
      }
      return new Series(labels, times, all);
    }

    /** Finishes rows: removes the names that are due to go, and leaves out absent values. */
    public static List<Series> of(List<Row> rows, Grid times, QueryBudget budget) {
      List<Series> finished = new ArrayList<>();
      long[] everyStep = new long[times.count()];
      Arrays.setAll(everyStep, times::at);
      long[] millis = new long[times.count()];
      for (Row row : RowSet.dropNames(rows, budget)) {
        double[] values = row.values();
        int count = 0;
        for (int step = 0; step < values.length; step++) {
          if (Row.present(values[step])) {
            millis[count] = times.at(step);
            values[count++] = values[step];
          }
        }
        if (count > 0) {
          finished.add(
              count == values.length
                  ? new Series(row.labels(), everyStep, values)
                  : new Series(
                      row.labels(), Arrays.copyOf(millis, count), Arrays.copyOf(values, count)));
          budget.reserve(count == values.length ? 64 : 96 + 16L * count);
        }
      }
      return finished;
    }
  }
}
