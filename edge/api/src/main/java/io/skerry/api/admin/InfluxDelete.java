package io.skerry.api.admin;

import io.skerry.api.params.ExtraLabel;
import io.skerry.query.protocol.ReadTask;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import java.math.BigInteger;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads InfluxDB's form of a delete: a bucket, a range of time and a predicate. */
final class InfluxDelete {
  private static final String QUOTED = "\"(?:[^\"\\\\]++|\\\\.)*+\"|'(?:[^'\\\\]++|\\\\.)*+'";
  private static final String WORD = QUOTED + "|[^\\s=!\"'()<>~/]++";
  private static final Pattern COMPARISON =
      Pattern.compile(
          "\\G\\s*(" + WORD + ")\\s*(!?=)\\s*(" + WORD + ")\\s*+(?:(?i:and)\\s++(?=\\S)|$)");
  private static final Set<String> MEMBERS = Set.of("start", "stop", "predicate");
  private static final int PREDICATE_LENGTH_MAX = 8192;

  private InfluxDelete() {}

  static ReadTask.Filter filter(HttpExchange exchange) {
    String bucket = exchange.parameter("bucket");
    if (bucket == null || bucket.isEmpty()) {
      throw new HttpException(400, "the parameter bucket is missing");
    }
    JsonNode body = body(exchange);
    long start = nanos(body, "start");
    long stop = nanos(body, "stop");
    if (stop < start) {
      throw new HttpException(400, "stop is before start");
    }
    JsonNode predicate = body.path("predicate");
    if (!predicate.isString() && !predicate.isMissingNode() && !predicate.isNull()) {
      throw new HttpException(400, "predicate must be a string");
    }
    List<Matcher> matchers = matchers(predicate.stringValue("").strip());
    matchers.add(Matcher.equal("db", bucket));
    ExtraLabel.of(exchange)
        .forEach(label -> matchers.add(Matcher.equal(label.name(), label.value())));
    return ReadTask.Filter.of(new Selection(matchers, start, stop, Selection.Need.ALL_POINTS));
  }

  /** A misspelt predicate must not pass for a missing one, which deletes the whole bucket. */
  private static JsonNode body(HttpExchange exchange) {
    HttpExchange.Body bytes = exchange.body();
    JsonNode body;
    try {
      body =
          JsonMapper.shared()
              .reader()
              .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
              .readTree(bytes.array(), bytes.offset(), bytes.length());
    } catch (JacksonException bad) {
      throw new HttpException(400, "the body is not JSON: " + bad.getOriginalMessage());
    }
    for (String name : body.propertyNames()) {
      if (!MEMBERS.contains(name)) {
        throw new HttpException(
            400, "the body has " + Labels.quote(name) + "; it takes start, stop and predicate");
      }
    }
    return body;
  }

  private static long nanos(JsonNode body, String name) {
    try {
      Instant time = OffsetDateTime.parse(body.path(name).stringValue("")).toInstant();
      return BigInteger.valueOf(time.getEpochSecond())
          .multiply(BigInteger.valueOf(1_000_000_000))
          .add(BigInteger.valueOf(time.getNano()))
          .min(BigInteger.valueOf(Long.MAX_VALUE))
          .max(BigInteger.valueOf(Long.MIN_VALUE))
          .longValue();
    } catch (DateTimeParseException _) {
      throw new HttpException(
          400, name + " must be an RFC 3339 time, such as 2026-01-31T00:00:00Z");
    }
  }

  /** Comparisons joined by AND. A series is named {@code measurement_field}. */
  static List<Matcher> matchers(String predicate) {
    if (predicate.length() > PREDICATE_LENGTH_MAX) {
      throw new HttpException(400, "predicate is over " + PREDICATE_LENGTH_MAX + " characters");
    }
    List<Matcher> matchers = new ArrayList<>();
    List<String> measurements = new ArrayList<>();
    List<String> fields = new ArrayList<>();
    int end = 0;
    for (var found = COMPARISON.matcher(predicate); end < predicate.length(); end = found.end()) {
      if (!found.find()) {
        throw new HttpException(
            400,
            "predicate takes only name=\"value\" joined by AND, unlike "
                + Labels.quote(predicate.substring(end)));
      }
      String name = unquote(found.group(1));
      String value = unquote(found.group(3));
      boolean equal = found.group(2).equals("=");
      if (!Set.of("_measurement", "_field", "_time", "_value").contains(name)) {
        matchers.add(new Matcher(equal ? Matcher.Type.EQUAL : Matcher.Type.NOT_EQUAL, name, value));
      } else if (equal && (name.equals("_measurement") || name.equals("_field"))) {
        (name.equals("_field") ? fields : measurements).add(literal(value));
      } else {
        throw new HttpException(400, "predicate cannot have " + name + found.group(2));
      }
    }
    if (measurements.size() > 1 || fields.size() > 1) {
      throw new HttpException(400, "predicate can have one _measurement and one _field");
    } else if (!measurements.isEmpty() || !fields.isEmpty()) {
      String metric = firstOrAny(measurements) + "_" + firstOrAny(fields);
      matchers.add(new Matcher(Matcher.Type.REGEX, Labels.METRIC_NAME, metric));
    }
    return matchers;
  }

  private static String firstOrAny(List<String> patterns) {
    return patterns.isEmpty() ? ".+" : patterns.getFirst();
  }

  private static String unquote(String word) {
    return word.startsWith("\"") || word.startsWith("'")
        ? word.substring(1, word.length() - 1).replaceAll("\\\\([\\\\\"'])", "$1")
        : word;
  }

  private static String literal(String text) {
    return text.replaceAll("[\\\\.+*?()|\\[\\]{}^$]", "\\\\$0");
  }
}
