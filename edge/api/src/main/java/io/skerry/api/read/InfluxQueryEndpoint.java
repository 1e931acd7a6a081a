package io.skerry.api.read;

import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryException;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadTask;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.MessagePacks;
import io.skerry.runtime.security.Access;
import io.skerry.series.Selection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.json.JsonMapper;

/**
 * The little InfluxQL that agents send to {@code /query}. A database is only the label {@code db},
 * so there is nothing to create. Every other statement, and every clause, is refused.
 */
final class InfluxQueryEndpoint {
  private enum Statement {
    CREATE_DATABASE,
    SHOW_DATABASES
  }

  private static final List<String> NARROWING =
      List.of(
          "match",
          "match[]",
          "extra_filters",
          "extra_filters[]",
          "extra_label",
          "start",
          "end",
          "limit");

  private static final int STATEMENTS_MAX = 100;
  private static final int NAME_BYTES = 48;
  private static final int EXCERPT_LENGTH = 80;
  private static final Pattern STATEMENT =
      Pattern.compile(
          "[\\s;]*+(?:(?<show>show\\s++databases)"
              + "|create\\s++database\\s++(?:\"(?:[^\"\\\\]|\\\\.)++\"|[^\\s;\"]++))"
              + "\\s*+(?:;[\\s;]*+|\\z)",
          Pattern.CASE_INSENSITIVE);

  private InfluxQueryEndpoint() {}

  static void serve(Request request, JsonResponse out, HttpExchange exchange) throws IOException {
    List<Statement> statements =
        parse(request.parameters().text("q").orElseThrow(() -> Parameters.missing("q")));
    Set<String> databases =
        statements.contains(Statement.SHOW_DATABASES) ? databases(request, exchange) : Set.of();
    // The answer is whole in memory, with the list once for each statement.
    long listBytes = databases.stream().mapToLong(name -> NAME_BYTES + 6L * name.length()).sum();
    request.budget().reserve(statements.size() * listBytes);
    Object answer = results(statements, databases);
    if (MessagePacks.areWantedBy(exchange)) {
      out.setContentType(MessagePacks.TYPE);
      out.bytes().write(Slice.of(MessagePacks.encode(answer)));
    } else {
      out.bytes().write(Slice.of(JsonMapper.shared().writeValueAsBytes(answer)));
    }
  }

  /** InfluxDB's Java client needs the members in this order. */
  private static Map<String, Object> results(List<Statement> statements, Set<String> databases) {
    Map<String, Object> series = new LinkedHashMap<>();
    series.put("name", "databases");
    series.put("columns", List.of("name"));
    series.put("values", databases.stream().map(List::of).toList());
    List<Object> results = new ArrayList<>();
    for (Statement statement : statements) {
      Map<String, Object> result = new LinkedHashMap<>();
      result.put("statement_id", results.size());
      if (statement == Statement.SHOW_DATABASES) {
        result.put("series", List.of(series));
      }
      results.add(result);
    }
    return Map.of("results", results);
  }

  /** Any token may ask, so the answer must tell nothing of the series within a db. */
  private static Set<String> databases(Request request, HttpExchange exchange) throws IOException {
    NARROWING.forEach(name -> request.parameters().refuseUnless(name, ""));
    if (!exchange.allows(Access.READ)) {
      String own = exchange.caller().db();
      return own == null ? Set.of() : Set.of(own);
    }
    var all = ReadTask.Filter.of(Selection.of().withNeed(Selection.Need.LABELS));
    List<ReadTask.Filter> filters = request.parameters().scope().narrow(List.of(all));
    var task = new ReadTask.ListLabels(filters, Optional.of("db"), 0);
    return Chunks.readTexts(request.fetch(task), request.budget());
  }

  private static List<Statement> parse(String query) {
    List<Statement> statements = new ArrayList<>();
    Matcher next = STATEMENT.matcher(query);
    for (int position = 0; position < query.length(); position = next.end()) {
      if (!next.region(position, query.length()).lookingAt()) {
        String excerpt =
            query.substring(position, Math.min(query.length(), position + EXCERPT_LENGTH));
        throw QueryException.badRequest(
            "of InfluxQL only SHOW DATABASES and CREATE DATABASE without WITH are supported, unlike"
                + " '"
                + excerpt
                + "'. Nothing was run. Queries go to /api/v1/query, in PromQL");
      } else if (statements.size() == STATEMENTS_MAX) {
        throw Parameters.invalid("q", "the limit is " + STATEMENTS_MAX + " statements");
      }
      statements.add(
          next.group("show") == null ? Statement.CREATE_DATABASE : Statement.SHOW_DATABASES);
    }
    return statements;
  }
}
