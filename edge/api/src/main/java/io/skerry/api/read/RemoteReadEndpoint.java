package io.skerry.api.read;

import io.skerry.promql.function.RangeCall;
import io.skerry.promql.function.RangeFunction;
import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Scalars;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.pipeline.Pipeline;
import io.skerry.promql.syntax.Parser;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadTask;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.series.Condition;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One of Prometheus' remote reads. The whole answer is gathered before any is sent: it must be
 * sorted, and a storage node that dies meanwhile must not fail the client's rule.
 */
final class RemoteReadEndpoint {
  private final HttpExchange exchange;
  private final MemoryTurns turns;
  private final byte[] body;

  /** Whether the client needs {@link LegacyNames}. */
  private final boolean legacy;

  /** Call it while the exchange still has its body. */
  RemoteReadEndpoint(HttpExchange exchange, MemoryTurns turns) {
    this.exchange = exchange;
    this.turns = turns;
    legacy = String.valueOf(exchange.header("user-agent")).startsWith("Prometheus/2.");
    HttpExchange.Body sent = exchange.body();
    body = Arrays.copyOfRange(sent.array(), sent.offset(), sent.offset() + sent.length());
  }

  void serve(Request request, JsonResponse out) throws IOException {
    RemoteReadRequest asked = RemoteReadRequest.decode(body, legacy);
    var rarePolls = new RarePolls(request);
    List<List<RemoteSeries>> results = turns.run(request, () -> read(asked.queries(), request));
    if (rarePolls.wereMet()
        && asked.queries().stream().anyMatch(RemoteReadRequest.Query::mayCountSamples)) {
      rarePolls.failUnlessAccepted();
    }
    if (asked.chunked()) {
      out.setContentType(RemoteReadResponse.CHUNKS_TYPE);
      new RemoteReadResponse(out).writeChunks(results);
    } else {
      out.setContentType(RemoteReadResponse.SAMPLES_TYPE);
      exchange.setHeader("content-encoding", "snappy");
      new RemoteReadResponse(out).writeSamples(results);
    }
  }

  /** All queries share one task, and so one snapshot of each region. */
  private List<List<RemoteSeries>> read(List<RemoteReadRequest.Query> queries, Request request)
      throws IOException {
    List<ReadTask.Filter> filters = new ArrayList<>();
    List<Pipeline> pipelines = new ArrayList<>();
    List<Integer> counts = new ArrayList<>();
    for (RemoteReadRequest.Query query : queries) {
      request.budget().reserve(Parameters.HEAP_PER_CHARACTER * query.textLength());
      RangeCall range = rangeOf(query);
      List<ReadTask.Filter> own = filtersOf(query, range, request);
      filters.addAll(own);
      own.forEach(_ -> pipelines.add(Pipeline.of(range).yielding(new Pipeline.RawPoints())));
      counts.add(own.size());
    }
    Iterator<List<Partial>> found =
        filters.isEmpty()
            ? Collections.emptyIterator()
            : fetch(new ReadTask.Evaluate(filters, pipelines), request).iterator();
    List<List<RemoteSeries>> results = new ArrayList<>();
    for (int count : counts) {
      List<Partial> ofQuery = new ArrayList<>();
      for (int filter = 0; filter < count; filter++) {
        ofQuery.addAll(found.next());
      }
      results.add(sorted(ofQuery, request));
    }
    return results;
  }

  /** No series passes two. */
  private static List<ReadTask.Filter> filtersOf(
      RemoteReadRequest.Query query, RangeCall range, Request request) throws IOException {
    List<ReadTask.Filter> filters = new ArrayList<>();
    String expressions = String.join(",", query.onEscapedMetric());
    for (String selector : query.selectors()) {
      request.budget().check();
      request.setSubject(
          new Subject(
              expressions.isEmpty() ? selector : selector + "{" + expressions + "}",
              query.endMillis() - query.startMillis()));
      filters.add(
          ReadTask.Filter.of(
              new Selection(
                  Parser.parseFilter(selector),
                  range.minNanos(),
                  range.maxNanos(),
                  Selection.Need.ALL_POINTS)));
    }
    return expressions.isEmpty() || filters.isEmpty()
        ? filters
        : byEscapedMetric(filters, Parser.parseFilter("{" + expressions + "}"), request);
  }

  /** Storage nodes know no escaped names, so those are looked up, and tried here. */
  private static List<ReadTask.Filter> byEscapedMetric(
      List<ReadTask.Filter> filters, List<Matcher> expressions, Request request)
      throws IOException {
    Matcher kept = LegacyNames.METRIC.keeping(Labels.METRIC_NAME);
    List<ReadTask.Filter> ofOthers =
        request.parameters().scope().narrow(and(filters, List.of(kept.negated())));
    List<Matcher> tests =
        expressions.stream().map(each -> each.reporting(_ -> request.budget().check())).toList();
    List<String> names =
        LabelEndpoints.valuesIn(ofOthers, Optional.of(Labels.METRIC_NAME), 0, request).stream()
            .filter(
                name -> {
                  String escaped = LegacyNames.METRIC.escape(name);
                  return tests.stream().allMatch(each -> each.matches(escaped));
                })
            .toList();
    List<Matcher> onPlain = Stream.concat(expressions.stream(), Stream.of(kept)).toList();
    List<ReadTask.Filter> all = new ArrayList<>(and(filters, onPlain));
    if (!names.isEmpty()) {
      Matcher listed = Matcher.anyOf(Labels.METRIC_NAME, names);
      request.budget().reserve(2L * listed.value().length() * filters.size());
      all.addAll(and(filters, List.of(listed)));
    }
    return all;
  }

  private static List<ReadTask.Filter> and(List<ReadTask.Filter> filters, List<Matcher> more) {
    return Scope.with(filters, more.stream().map(Condition::of).toList());
  }

  private static List<List<Partial>> fetch(ReadTask.Evaluate all, Request request)
      throws IOException {
    ReadTask task = request.parameters().scope().narrow(all, request.replicas());
    return Chunks.readPartials(request.fetch(task), all.filters().size(), request.budget());
  }

  private List<RemoteSeries> sorted(List<Partial> found, Request request) {
    List<RemoteSeries> all = new ArrayList<>();
    for (Partial points : SeriesStoredTwice.joined(found, request.replicas().label())) {
      all.add(RemoteSeries.of(points, legacy));
      request.budget().reserve(all.getLast().labels().heapBytes());
    }
    // Clients rely on the order to merge several sources.
    all.sort(Comparator.comparing(RemoteSeries::labels));
    // A name and its escaped form may both be stored, and are one to the client.
    List<RemoteSeries> distinct = new ArrayList<>();
    for (RemoteSeries series : all) {
      if (!distinct.isEmpty() && distinct.getLast().labels().equals(series.labels())) {
        request.budget().reserve(2L * Long.BYTES * (distinct.getLast().size() + series.size()));
        distinct.add(distinct.removeLast().with(series));
      } else {
        distinct.add(series);
      }
    }
    return distinct;
  }

  /**
   * As for a range selector, but with the stale markers, which only an instant selector's function
   * sees, or with the samples of a pair that a rate sees. Unlike an export's, this task takes its
   * turn on the storage nodes.
   */
  private static RangeCall rangeOf(RemoteReadRequest.Query query) {
    Grid end = Grid.instant(query.endMillis());
    return new RangeCall(
        query.ofCounters() ? RangeFunction.RATE : RangeFunction.LATEST,
        end,
        end,
        Math.max(0, query.endMillis() - query.startMillis()) + 1,
        Scalars.UNUSED,
        Scalars.UNUSED);
  }
}
