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
import io.skerry.series.Selection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;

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
    List<List<RemoteSeries>> results = turns.run(request, () -> read(asked.queries(), request));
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
    for (RemoteReadRequest.Query query : queries) {
      for (String selector : query.selectors()) {
        request.setSubject(new Subject(selector, query.endMillis() - query.startMillis()));
        ReadTask.Evaluate one = rawPoints(query, selector);
        filters.addAll(one.filters());
        pipelines.addAll(one.pipelines());
      }
    }
    Iterator<List<Partial>> found =
        filters.isEmpty()
            ? Collections.emptyIterator()
            : fetch(new ReadTask.Evaluate(filters, pipelines), request).iterator();
    List<List<RemoteSeries>> results = new ArrayList<>();
    for (RemoteReadRequest.Query query : queries) {
      List<Partial> ofQuery = new ArrayList<>();
      query.selectors().forEach(_ -> ofQuery.addAll(found.next()));
      results.add(sorted(ofQuery, request));
    }
    return results;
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
  private static ReadTask.Evaluate rawPoints(RemoteReadRequest.Query query, String selector) {
    Grid end = Grid.instant(query.endMillis());
    long rangeMillis = query.endMillis() - query.startMillis() + 1;
    var range =
        new RangeCall(
            query.ofCounters() ? RangeFunction.RATE : RangeFunction.LATEST,
            end,
            end,
            rangeMillis,
            Scalars.UNUSED,
            Scalars.UNUSED);
    var selection =
        new Selection(
            Parser.parseFilter(selector),
            range.minNanos(),
            range.maxNanos(),
            Selection.Need.ALL_POINTS);
    return new ReadTask.Evaluate(
        List.of(ReadTask.Filter.of(selection)),
        List.of(Pipeline.of(range).yielding(new Pipeline.RawPoints())));
  }
}
