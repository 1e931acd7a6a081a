package io.skerry.api.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.api.params.Database;
import io.skerry.api.params.ExtraLabel;
import io.skerry.api.read.StoredPoints;
import io.skerry.query.protocol.ReadTask;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.series.Condition;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * InfluxDB's form of a delete: a bucket, a range of time and a predicate. It takes only what every
 * version of InfluxDB would. Where the stored series leave that open, it is refused.
 *
 * @param place the conditions that the parameters set
 * @param namesakes the same for each other db that the bucket may mean
 * @param policyNamed whether the request says which retention policy it means
 */
record InfluxDelete(
    List<Condition> place,
    List<List<Condition>> namesakes,
    boolean policyNamed,
    InfluxPredicate predicate,
    long startNanos,
    long stopNanos) {
  private static final Set<String> MEMBERS = Set.of("start", "stop", "predicate");
  private static final int CANDIDATES_SHOWN = 100;
  private static final int SERIES_SHOWN = 10;

  static InfluxDelete of(HttpExchange exchange) {
    RemovalParameters.takeOnly(
        exchange,
        "bucket",
        "db",
        "rp",
        "org",
        "orgID",
        "extra_label",
        "request_id",
        "dry_run",
        "timeout");
    Database database = Database.of(exchange);
    if (database.name().isEmpty()) {
      throw new HttpException(400, "the parameter bucket is missing");
    }
    JsonNode body = body(exchange);
    long start = nanos(body, "start");
    long stop = nanos(body, "stop");
    if (stop < start) {
      throw new HttpException(400, "stop is before start");
    }
    JsonNode text = body.path("predicate");
    if (!text.isString() && !text.isMissingNode() && !text.isNull()) {
      throw new HttpException(400, "predicate must be a string");
    } else if (!UTF_8.newEncoder().canEncode(text.stringValue(""))) {
      throw new HttpException(400, "predicate is not valid UTF-8: it has half a surrogate pair");
    }

    List<Condition> extra =
        ExtraLabel.of(exchange).stream().map(label -> equal(label.name(), label.value())).toList();
    List<Condition> place = placeOf(database, extra);
    Map<String, String> given = new HashMap<>();
    for (Condition label : place) {
      String earlier = given.put(label.label(), label.value());
      if (earlier != null && !earlier.equals(label.value())) {
        throw new HttpException(
            400,
            "the parameters give the label %s as both %s and %s"
                .formatted(label.label(), Labels.quote(earlier), Labels.quote(label.value())));
      }
    }
    given.values().removeIf(String::isEmpty);
    var predicate = InfluxPredicate.parse(text.stringValue("").strip(), given);
    boolean policyNamed =
        Stream.concat(place.stream(), predicate.tags().stream())
            .anyMatch(condition -> condition.label().equals("rp"));

    List<List<Condition>> namesakes =
        Database.otherReadings(exchange).stream().map(other -> placeOf(other, extra)).toList();
    return new InfluxDelete(place, namesakes, policyNamed, predicate, start, stop);
  }

  private static List<Condition> placeOf(Database database, List<Condition> extra) {
    List<Condition> place = with(extra, equal("db", database.name()));
    return database.policy().isEmpty() ? place : with(place, equal("rp", database.policyLabel()));
  }

  /**
   * Some points that may be meant, and may not.
   *
   * @param label by which the refusal lists those that are stored
   */
  private record Doubt(List<ReadTask.Filter> filters, String label, String refusal) {}

  private List<Doubt> doubts() {
    List<ReadTask.Filter> ambiguous = filters(place, predicate.ambiguous());
    // A bucket without a policy is every policy to InfluxDB 1, but only its own to InfluxDB 2.
    var inPolicy = new Condition(Matcher.Type.NOT_EQUAL, "rp", "");
    return List.of(
        new Doubt(
            namesakes.stream().flatMap(other -> mayBeMeant(other).stream()).toList(),
            "db",
            "the bucket may also mean a db with a slash in its name, and points of these match: %s."
                + " In place of bucket, give db=DB and rp=RP for each that you mean"),
        new Doubt(
            policyNamed ? List.of() : narrow(mayBeMeant(place), inPolicy),
            "rp",
            "the bucket names no retention policy, and points of these match: %s. Delete from each"
                + " with bucket=DB/RP or with db=DB and rp=RP, where the default one is autogen"),
        new Doubt(
            filters(place, predicate.keptApart()),
            Labels.METRIC_NAME,
            "lines have given one metric name in two ways, so both it and these may be meant: %s."
                + " Select the series by name with skerry delete --match"),
        new Doubt(
            ambiguous,
            Labels.METRIC_NAME,
            "a metric is named measurement_field, so these may be of another measurement or field:"
                + " %s. Give both _measurement and _field for each that you mean, or select them by"
                + " name with skerry delete --match"));
  }

  private List<ReadTask.Filter> mayBeMeant(List<Condition> where) {
    return Stream.of(predicate.certain(), predicate.ambiguous())
        .flatMap(series -> filters(where, series).stream())
        .toList();
  }

  /** What would have the request refused, if the cluster stored any of it. */
  List<ReadTask.Filter> doubtful() {
    return doubts().stream().flatMap(doubt -> doubt.filters.stream()).toList();
  }

  /**
   * The points to delete, or no filter if there can be none. The filters leave out whatever would
   * have had the request refused, so a series that begins after this look is safe too.
   */
  List<ReadTask.Filter> resolve(StoredPoints points) throws IOException {
    for (Doubt doubt : doubts()) {
      if (!doubt.filters.isEmpty()) {
        refuseIfAny(
            points.values(doubt.filters, doubt.label, CANDIDATES_SHOWN + 1),
            CANDIDATES_SHOWN,
            doubt.refusal);
      }
    }
    List<ReadTask.Filter> certain = filters(place, predicate.certain());
    if (!policyNamed) {
      certain = narrow(certain, equal("rp", ""));
    }
    String measurement = predicate.measurement();
    if (measurement != null && predicate.hasOtherSpellings()) {
      refuseIfAny(
          points.spelledOtherwise(certain, measurement, SERIES_SHOWN + 1),
          SERIES_SHOWN,
          "a metric is named measurement_field, and these came from lines of another measurement,"
              + " or by an import, a restore or a protocol that has none: %s. Leave them out by"
              + " their tags, or select the series by name with skerry delete --match");
    }
    return certain;
  }

  private static void refuseIfAny(Set<String> found, int shown, String cause) {
    if (!found.isEmpty()) {
      String candidates =
          String.join(", ", found.stream().limit(shown).toList())
              + (found.size() > shown ? " and more" : "");
      throw new HttpException(400, "nothing was deleted: " + cause.formatted(candidates));
    }
  }

  private List<ReadTask.Filter> filters(List<Condition> where, Optional<List<Condition>> series) {
    return series.stream()
        .map(own -> filter(Stream.concat(where.stream(), own.stream()).toList()))
        .toList();
  }

  private List<ReadTask.Filter> narrow(List<ReadTask.Filter> filters, Condition more) {
    return filters.stream().map(filter -> filter(with(filter.conditions(), more))).toList();
  }

  private ReadTask.Filter filter(List<Condition> conditions) {
    return new ReadTask.Filter(conditions, startNanos, stopNanos, Selection.Need.ALL_POINTS);
  }

  private static List<Condition> with(List<Condition> conditions, Condition more) {
    return Stream.concat(conditions.stream(), Stream.of(more)).toList();
  }

  private static Condition equal(String label, String value) {
    return new Condition(Matcher.Type.EQUAL, label, value);
  }

  /** A misspelt predicate must not pass for a missing one, which deletes the whole bucket. */
  private static JsonNode body(HttpExchange exchange) {
    HttpExchange.Body bytes = exchange.body();
    JsonNode body;
    try {
      body =
          // A shared mapper would keep the name of every member that it has met.
          new JsonMapper()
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
}
