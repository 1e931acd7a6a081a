package io.skerry.api.read;

import io.skerry.base.bytes.ByteReader;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.ReplicaFilters;
import io.skerry.query.protocol.SeriesStreamReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.List;

/**
 * Streams raw points, or a query's result, as VictoriaMetrics' JSON lines, as CSV or as Parquet.
 */
final class ExportEndpoint {
  /** What is exported. */
  interface Source {
    /** Those of all its series, and perhaps more. */
    Collection<String> labelNames() throws IOException;

    void send(SeriesStreamReader.Listener writer, boolean timestampsFirst) throws IOException;
  }

  private record RawPoints(Request request, List<ReadTask.Filter> filters, JsonResponse out)
      implements Source {
    @Override
    public Collection<String> labelNames() throws IOException {
      return LabelColumns.namesIn(filters, request);
    }

    @Override
    public void send(SeriesStreamReader.Listener writer, boolean timestampsFirst)
        throws IOException {
      stream(request, new ReadTask.StreamPoints(filters, timestampsFirst), writer, out);
    }
  }

  private static final String TIME_FORMAT = "time_format";

  private final QueryEndpoints queries;
  private final ParquetTurns parquetTurns;

  ExportEndpoint(QueryEndpoints queries, long queryMemoryBytes) {
    this.queries = queries;
    parquetTurns = new ParquetTurns(queryMemoryBytes, Runtime.getRuntime().availableProcessors());
  }

  void serve(Request request, JsonResponse out) throws IOException {
    var rarePolls = new RarePolls(request);
    write(request, out);
    // A scan tells of them only as it ends.
    if (rarePolls.wereMet() && !request.hasWarned(Evaluation.RARE_POLLS)) {
      if (!out.hasBegun()) {
        request.warnInHeader(List.of(Evaluation.RARE_POLLS));
      } else if (!out.warnAtEnd(Evaluation.RARE_POLLS)) {
        rarePolls.failUnlessAccepted();
      }
    }
  }

  private void write(Request request, JsonResponse out) throws IOException {
    Parameters parameters = request.parameters();
    boolean nanos = PointSelection.inNanos(parameters);
    String format = parameters.choice("format", "json", "csv", "parquet");
    parameters.refuseUnless("limit", "0");
    parameters.refuseUnless("max_rows_per_line", "0");
    boolean exact = parameters.choice("exact", "false", "true").equals("true");
    boolean isQuery = parameters.text("query").isPresent();
    boolean inColumns = parameters.choice(LabelColumns.PARAMETER, "false", "true").equals("true");
    boolean readable = parameters.choice(TIME_FORMAT, "unix", "rfc3339").equals("rfc3339");
    ZoneId zone = parameters.zone().orElse(ZoneOffset.UTC);
    if (readable && !format.equals("csv")) {
      throw Parameters.invalid(
          TIME_FORMAT, "only CSV has times as text. Parquet's are typed, and JSON's are numbers");
    } else if (inColumns && format.equals("json")) {
      throw Parameters.invalid(LabelColumns.PARAMETER, "it needs the format csv or parquet");
    } else if (format.equals("json") && !isQuery) {
      lines(request, new ExportLines(out, nanos, exact), exact, out);
      return;
    } else if (format.equals("json")) {
      result(request, true, out).send(new ExportLines(out, nanos, exact), false);
      return;
    }
    parameters.refuseUnless("exact", "false");
    Source source = isQuery ? result(request, false, out) : rawPoints(request, out);
    LabelColumns columns = inColumns ? new LabelColumns(source.labelNames()) : null;
    if (format.equals("csv")) {
      out.setContentType(CsvRows.CONTENT_TYPE);
      streamRows(source, new CsvRows(out, nanos, columns, readable ? zone : null));
      return;
    }
    out.setContentType(ParquetRows.CONTENT_TYPE);
    parquetTurns.run(
        request.limits(),
        request.budget(),
        () -> {
          try (QueryBudget memory = request.budget().newPart()) {
            streamRows(source, new ParquetRows(out, nanos, columns, memory));
          }
        });
  }

  private Source result(Request request, boolean wholeSeries, JsonResponse out) throws IOException {
    Parameters parameters = request.parameters();
    parameters.refuseUnless("match[]", "");
    parameters.refuseUnless("match", "");
    parameters.refuseUnless(ExportedRollups.PARAMETER, "");
    return new QueryExport(request, queries, wholeSeries, out);
  }

  private static Source rawPoints(Request request, JsonResponse out) throws IOException {
    List<ReadTask.Filter> filters = filters(request);
    var _ = ExportedRollups.areCarried(request, filters, false);
    return new RawPoints(request, filters, out);
  }

  private static List<ReadTask.Filter> filters(Request request) {
    return request.replicas().together(PointSelection.of(request.parameters()));
  }

  /** Series that are older than the replica label are read apart from copies, which look alike. */
  private static void lines(Request request, ExportLines lines, boolean exact, JsonResponse out)
      throws IOException {
    ReplicaFilters replicas = request.replicas();
    List<ReadTask.Filter> filters = filters(request);

    var all = new ReadTask.StreamPoints(filters, false, false, exact, false);
    lines.explain(replicas.label(), false);
    boolean withRollups = ExportedRollups.areCarried(request, filters, exact);
    if (withRollups) {
      ExportedRollups.announce(request, filters.getFirst(), out);
      stream(request, linesOf(filters, exact, true), lines, out);
      ExportedRollups.conclude(out);
      return;
    } else if (!replicas.isNamedBy(filters)) {
      stream(request, linesOf(filters, exact, false), lines, out);
      return;
    }
    var older = linesOf(replicas.whereOrdinary(true, filters), exact, false);
    boolean hasOlder = SeriesStoredTwice.findsAny(replicas.ofOrdinaryLabels(filters), request);
    List<ReadTask.Filter> rest = hasOlder ? replicas.whereOrdinary(false, filters) : filters;
    var copies = linesOf(rest, exact, false);
    if (exact || !hasOlder || !SeriesStoredTwice.mayBeIn(all, request)) {
      if (hasOlder) {
        stream(request, older, lines, out);
      }
      lines.explain(exact ? replicas.label() : "", true);
      stream(request, copies, lines, out);
      return;
    }
    var joined = new JoinedLines(lines, request.budget());
    try {
      stream(request, older, joined, out);
    } catch (QueryException failure) {
      throw request.budget().takeOutgrown()
          ? QueryException.execution(
              "the series from before %s became the replica label are too large to join with their copies: give exact=true, or export the times before and after that change apart"
                  .formatted(replicas.label()))
          : failure;
    }
    joined.startCopies();
    stream(request, copies, joined, out);
    joined.finish(out);
  }

  /**
   * An import gets a line for each revision. It gets a pair's copies too, since their joined series
   * could not be judged for skew again.
   */
  private static ReadTask linesOf(
      List<ReadTask.Filter> filters, boolean exact, boolean withRollups) {
    return new ReadTask.StreamPoints(
        exact ? ReplicaFilters.forImport(filters) : filters, false, false, exact, withRollups);
  }

  private static void streamRows(Source source, ExportRows rows) throws IOException {
    try {
      source.send(rows, true);
    } catch (UncheckedIOException clientLeft) {
      throw new IOException(clientLeft);
    }
    rows.finish();
  }

  private static void stream(
      Request request, ReadTask task, SeriesStreamReader.Listener listener, JsonResponse out)
      throws IOException {
    var reader = new SeriesStreamReader(listener);
    request.stream(
        task,
        chunk -> {
          for (var in = new ByteReader(chunk); in.hasRemaining(); ) {
            reader.readEntry(in);
            out.sendIfFull();
          }
          return true;
        });
  }
}
