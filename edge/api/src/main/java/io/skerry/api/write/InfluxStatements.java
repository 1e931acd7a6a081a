package io.skerry.api.write;

import io.skerry.runtime.http.HttpException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The little InfluxQL that agents send. Every other statement, and every clause, is refused. */
final class InfluxStatements {
  enum Statement {
    CREATE_DATABASE
  }

  private static final int EXCERPT_LENGTH = 80;
  private static final Pattern SEPARATORS = Pattern.compile("[\\s;]*+");
  private static final Pattern STATEMENT =
      Pattern.compile(
          "create\\s++database\\s++(?:\"(?:[^\"\\\\]|\\\\.)++\"|[^\\s;\"]++)\\s*+(?=;|\\z)",
          Pattern.CASE_INSENSITIVE);

  private InfluxStatements() {}

  static List<Statement> parse(String query) {
    List<Statement> statements = new ArrayList<>();
    Matcher text = SEPARATORS.matcher(query);
    int position = text.lookingAt() ? text.end() : 0;
    do {
      if (!text.usePattern(STATEMENT).region(position, query.length()).lookingAt()) {
        throw new HttpException(
            400,
            "of InfluxQL only CREATE DATABASE without WITH is supported, unlike '%s'."
                    .formatted(
                        query.substring(
                            position, Math.min(query.length(), position + EXCERPT_LENGTH)))
                + " Nothing was run. Queries go to /api/v1/query, in PromQL");
      }
      statements.add(Statement.CREATE_DATABASE);
      position = text.end();
      position =
          text.usePattern(SEPARATORS).region(position, query.length()).lookingAt()
              ? text.end()
              : position;
    } while (position < query.length());
    return statements;
  }
}
