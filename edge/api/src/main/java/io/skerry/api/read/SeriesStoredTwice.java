package io.skerry.api.read;

import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.Row;
import io.skerry.promql.pipeline.Partial;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.ReplicaFilters;
import io.skerry.series.Labels;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A series that was written with a label both before and after that became the replica label is
 * stored twice, perhaps in two regions. A matcher on the label gives both under the same labels, so
 * only the gateway can keep a query from counting both.
 */
final class SeriesStoredTwice {
  private SeriesStoredTwice() {}

  /** Whether a task selects by the replica label, and finds it stored in both ways. Blocks. */
  static boolean mayBeIn(ReadTask task, Request request) throws IOException {
    ReplicaFilters replicas = request.replicas();
    return replicas.isNamedBy(task.filters())
        && findsAny(replicas.ofOrdinaryLabels(task.filters()), request)
        && findsAny(replicas.ofMarks(task.filters()), request);
  }

  static boolean findsAny(List<ReadTask.Filter> filters, Request request) throws IOException {
    var listing = new ReadTask.ListLabels(filters, Optional.of(Labels.METRIC_NAME), 1);
    return !Chunks.readTexts(request.fetchAsItIs(listing), request.budget()).isEmpty();
  }

  /** A bare selector's output, with each such series once. It fails if a time has two values. */
  static List<Partial> joined(List<Partial> output, String label) {
    Map<Labels, Partial> byLabels = new LinkedHashMap<>();
    for (Partial series : output) {
      byLabels.merge(series.labels(), series, (one, other) -> join(one, other, label));
    }
    return new ArrayList<>(byLabels.values());
  }

  private static Partial join(Partial one, Partial other, String label) {
    String conflict =
        "%s was written both before and after %s became the replica label, and would count twice just after that change. Query the times before and after it apart"
            .formatted(one.labels(), label);
    long[] nanos =
        LongStream.concat(LongStream.of(one.nanos()), LongStream.of(other.nanos()))
            .sorted()
            .toArray();
    if (nanos.length == 0) {
      Row.join(other.values(), one.values(), conflict);
      return one;
    } else if (IntStream.range(1, nanos.length).anyMatch(at -> nanos[at] == nanos[at - 1])) {
      throw QueryException.execution(conflict);
    }
    double[] values = new double[nanos.length];
    for (Partial points : List.of(one, other)) {
      for (int at = 0; at < points.nanos().length; at++) {
        values[Arrays.binarySearch(nanos, points.nanos()[at])] = points.values()[at];
      }
    }
    return new Partial(one.labels(), nanos, values);
  }
}
