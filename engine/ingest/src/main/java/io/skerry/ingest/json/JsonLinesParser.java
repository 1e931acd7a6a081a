package io.skerry.ingest.json;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.body.Input;
import io.skerry.ingest.body.JsonDialect;
import io.skerry.ingest.body.Words;
import io.skerry.ingest.output.Output;
import io.skerry.ingest.output.PointWriter;
import io.skerry.ingest.output.PointWriter.Flaw;
import io.skerry.ingest.output.RevisedKeys;
import io.skerry.ingest.request.BodyException;
import io.skerry.ingest.request.Limits;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.Precision;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Rows;
import io.skerry.rows.ValueReader;
import io.skerry.rows.Values;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The JSON lines that Skerry and VictoriaMetrics export: {@code {"metric":{…},"values":[…],
 * "timestamps":[…]}}. A malformed line is left out whole. With {@code "replica_label"} a line says
 * which of its labels is an HA pair's replica, or with an empty text that none is. With {@code
 * "revision"} it names its revision.
 */
public final class JsonLinesParser {
  /** The library takes microseconds to word each error, and a wrong file may have millions. */
  private static final int MALFORMED_LINES_MAX = 10_000;

  private static final String NO_BUCKET = "a value is no bucket";
  private static final String ONLY_BY_COMMAND =
      "rollups need 'skerry import', with the first line of their export";
  private static final String NO_REVISION =
      "revision is not a whole number from 1 to " + RevisionMarks.HIGHEST;
  private static final Set<String> NEEDED = Set.of("metric", "values", "timestamps");

  private final PointWriter points;
  private final JsonSchemas schemas;
  private final String clustersReplicaLabel;
  private final Precision precision;
  private final int requestsRevision;
  private final @Nullable BucketRows buckets;
  private final Map<String, String> labels = new HashMap<>();
  private final ByteWriter values = new ByteWriter();
  private final ByteWriter timestamps = new ByteWriter();
  private final JsonDialect dialect = new JsonDialect();
  private final ValueReader reader = new ValueReader();
  private @Nullable String replicaLabel;
  private String spelling = "";
  private int revision;
  private int valueCount;
  private boolean wholeIsInteger;
  private boolean mayBeSeconds;

  /** Made-up times often count milliseconds from 0, and so pass through those readings. */
  private boolean allMayBeMinutesOrHours;

  private boolean hasBuckets;

  private JsonLinesParser(
      PointWriter points,
      Precision precision,
      String clustersReplicaLabel,
      int requestsRevision,
      @Nullable BucketRows buckets) {
    this.requestsRevision = requestsRevision;
    this.buckets = buckets;
    this.clustersReplicaLabel = clustersReplicaLabel;
    this.points = points;
    this.precision = precision;
    schemas = new JsonSchemas(points.effort());
  }

  /** With a reader of buckets, the lines may be a restore's. */
  public static Parsed parse(
      Input input, Output output, Precision precision, int revision, @Nullable BucketRows buckets) {
    output.allowCauses(Limits.NAMED_JSON_LINES);
    // Each line may name its own replica label, so the marks are made here.
    String replicaLabel = output.replicaLabel();
    output.setReplicaLabel("");
    try {
      var points = new PointWriter(output, input.requestLabels());
      new JsonLinesParser(points, precision, replicaLabel, revision, buckets).readLines(input);
    } finally {
      output.setReplicaLabel(replicaLabel);
    }
    return output.build();
  }

  private void readLines(Input input) {
    input.checkIsText();
    byte[] text = input.array();
    int line = 1;
    int malformedLines = 0;
    for (int start = 0, end; start < input.end(); start = end + 1, line++) {
      for (end = start; text[end] != '\n'; ) {
        end++;
      }
      points.effort().step();
      new BareInfinities().respell(text, start, end);
      try (JsonParser json = dialect.open(text, start, end - start)) {
        while (json.nextToken() != null) {
          readSeries(json, new Slice(text, start, end - start));
          addPoints();
        }
      } catch (JacksonException malformed) {
        if (++malformedLines > MALFORMED_LINES_MAX) {
          throw BodyException.undecodable(
              "over "
                  + MALFORMED_LINES_MAX
                  + " lines are not JSON; each series must be on one line");
        }
        points.reject(
            "line " + line,
            Words.isUtf8(text, start, end)
                ? "it is not a series as JSON on one line: " + malformed.getOriginalMessage()
                : Output.NOT_UTF8);
      } catch (Flaw flaw) {
        points.reject("line " + line, flaw.getMessage());
      }
    }
  }

  private void readSeries(JsonParser json, Slice line) throws Flaw {
    labels.clear();
    values.reset();
    timestamps.reset();
    valueCount = 0;
    expect(
        json.isExpectedStartObjectToken(), "expected an object with metric, values and timestamps");
    int parts = 0;
    int valuesOffset = 0;
    wholeIsInteger = false;
    mayBeSeconds = false;
    allMayBeMinutesOrHours = true;
    hasBuckets = false;
    replicaLabel = null;
    revision = requestsRevision;
    spelling = "";
    boolean milliseconds = false;
    for (String name; (name = json.nextName()) != null; ) {
      json.nextToken();
      parts += NEEDED.contains(name) ? 1 : 0;
      switch (name) {
        case "metric" -> readLabels(json);
        case "integers" -> {
          expect(json.currentToken().isBoolean(), "integers is not true or false");
          wholeIsInteger = json.getBooleanValue();
          if (wholeIsInteger && valueCount > 0) {
            readValuesAgain(line.slice(valuesOffset, line.length() - valuesOffset));
          }
        }
        case "milliseconds" -> {
          expect(json.currentToken().isBoolean(), "milliseconds is not true or false");
          milliseconds = json.getBooleanValue();
        }
        case "replica_label" -> {
          expect(json.hasToken(JsonToken.VALUE_STRING), "replica_label is not a string");
          replicaLabel = json.getString();
        }
        case "spelling" -> {
          expect(json.hasToken(JsonToken.VALUE_STRING), "spelling is not a string");
          spelling = json.getString();
        }
        case "revision" -> readRevision(json);
        case "buckets" -> {
          expect(buckets != null && json.hasToken(JsonToken.VALUE_TRUE), ONLY_BY_COMMAND);
          hasBuckets = true;
        }
        case "rollups" -> throw new Flaw(ONLY_BY_COMMAND);
        case "values" -> {
          valuesOffset = (int) json.currentTokenLocation().getByteOffset();
          readValues(json);
        }
        case "timestamps" -> readTimestamps(json);
        default -> throw new Flaw("'" + name + "' is none of metric, values and timestamps");
      }
    }
    expect(parts == 3, "it needs each of metric, values and timestamps");
    expect(
        milliseconds
            ? precision.nanos() == Precision.MILLISECONDS.nanos()
            : precision != Precision.PRESUMED_MILLISECONDS || !mayBeSeconds,
        milliseconds
            ? "it says that it has milliseconds, but the precision is another"
            : "a timestamp looks like seconds; give the precision as s, or as ms if it is in 1970");
    int timestampCount = timestamps.size() / Long.BYTES;
    expect(
        milliseconds
            || precision != Precision.PRESUMED_MILLISECONDS
            || timestampCount == 0
            || !allMayBeMinutesOrHours,
        "the timestamps look like minutes or hours; give the precision as m or h, or as ms if they"
            + " are in 1970");
    if (valueCount != timestampCount) {
      throw new Flaw("it has " + valueCount + " values and " + timestampCount + " timestamps");
    }
    // A pair's bucket comes with its notes, and once for each kind of reader, all at one time.
    if (!hasBuckets) {
      RepeatedTimes.check(timestamps, values);
    }
  }

  private void readRevision(JsonParser json) throws Flaw {
    revision = json.isExpectedNumberIntToken() ? RevisionMarks.parse(json.getString()) : -1;
    expect(revision > RevisionMarks.PLAIN, NO_REVISION);
    if (requestsRevision != RevisionMarks.PLAIN && revision != requestsRevision) {
      throw new Flaw("it has revision " + revision + ", but the request has " + requestsRevision);
    }
  }

  private void readLabels(JsonParser json) throws Flaw {
    expect(json.isExpectedStartObjectToken(), "metric is not an object");
    for (String name; (name = json.nextName()) != null; ) {
      expect(json.nextToken() == JsonToken.VALUE_STRING, "a label's value is not a string");
      labels.put(name, json.getString());
      expect(labels.size() <= PointWriter.STORED_LABELS + 1, PointWriter.TOO_MANY_STORED_LABELS);
    }
  }

  private void readValues(JsonParser json) throws Flaw {
    expect(json.isExpectedStartArrayToken(), "values is not an array");
    int bareNans = 0;
    for (; json.nextToken() != JsonToken.END_ARRAY; valueCount++) {
      if (json.isNaN() && Double.isNaN(json.getDoubleValue())) {
        bareNans++;
      } else {
        JsonValues.putBareNans(bareNans, values);
        bareNans = 0;
        JsonValues.read(json, wholeIsInteger, values);
      }
    }
    JsonValues.putBareNans(bareNans, values);
  }

  /** For a line that says only after its values that they are integers. */
  private void readValuesAgain(Slice rest) throws Flaw {
    values.reset();
    valueCount = 0;
    try (JsonParser json = dialect.open(rest.array(), rest.offset(), rest.length())) {
      json.nextToken();
      readValues(json);
    }
  }

  private void readTimestamps(JsonParser json) throws Flaw {
    expect(json.isExpectedStartArrayToken(), "timestamps is not an array");
    while (json.nextToken() != JsonToken.END_ARRAY) {
      boolean isWhole = json.isExpectedNumberIntToken();
      expect(isWhole || isPlainDecimal(json), "a timestamp is not a number in plain digits");
      expect(
          isWhole
              ? json.getNumberType() != JsonParser.NumberType.BIG_INTEGER
              : json.getDecimalValue().toBigInteger().bitLength() < Long.SIZE,
          Output.TIME_OUT_OF_RANGE);
      long time = isWhole ? json.getLongValue() : json.getDecimalValue().longValue();
      long unit =
          precision == Precision.AUTO ? Precision.guessNanos(Math.abs(time)) : precision.nanos();
      mayBeSeconds |= Precision.looksLikeSeconds(time);
      allMayBeMinutesOrHours &= Precision.looksLikeMinutesOrHours(time);
      long bound = (Limits.TIMESTAMP - 1) / unit;
      expect(time >= -bound && time <= bound, Output.TIME_OUT_OF_RANGE);
      timestamps.writeLong(isWhole ? time * unit : toNanos(json.getDecimalValue(), unit));
    }
  }

  /** A time with an exponent has nearly always lost digits, as in a spreadsheet. */
  private static boolean isPlainDecimal(JsonParser json) {
    return json.currentToken().isNumeric()
        && json.getString().chars().allMatch(next -> next <= '9');
  }

  private static long toNanos(BigDecimal time, long unit) throws Flaw {
    BigDecimal nanos = time.multiply(BigDecimal.valueOf(unit));
    expect(nanos.stripTrailingZeros().scale() <= 0, "a timestamp is finer than a nanosecond");
    expect(
        nanos.abs().compareTo(BigDecimal.valueOf(Limits.TIMESTAMP)) < 0, Output.TIME_OUT_OF_RANGE);
    return nanos.longValue();
  }

  private void addPoints() throws Flaw {
    String metric = Objects.requireNonNullElse(labels.remove("__name__"), "");
    boolean lineDecides = replicaLabel != null && !points.isAdded(clustersReplicaLabel);
    String marked = lineDecides ? Objects.requireNonNull(replicaLabel) : clustersReplicaLabel;
    // A label such as db confines the request, so no line may take it off.
    expect(
        !lineDecides || !points.isAdded(marked), "replica_label is a label that the request adds");
    expect(
        marked.equals(clustersReplicaLabel) || !ReplicaMarks.SENDER_LABELS.contains(marked),
        "replica_label is a label that tells different senders apart");
    Slice key = points.key(labels, marked);
    boolean isRevised = revision != RevisionMarks.PLAIN;
    key = isRevised ? RevisedKeys.of(key, revision) : key;
    byte[] encoded = values.reserve(Long.BYTES);
    reader.reset(encoded, 0);
    boolean isCopy = ReplicaMarks.seriesOf(key).length() < key.length();
    Flaw refused = null;
    for (int index = 0; index < valueCount; index++) {
      int from = reader.position();
      int tag = reader.next();
      boolean isVoid = tag == Values.DOUBLE && JsonValues.isOverwritten(reader.number());
      long nanos = Bytes.getLong(timestamps.array(), index * Long.BYTES);
      try {
        expect(!isRevised || !isVoid, "an overwritten value cannot have a revision");
        points.checkIsTimely(metric, key, nanos);
        if (hasBuckets) {
          expect(
              !isCopy,
              "its buckets have the replica label, which was an ordinary one in their cluster");
          expect(tag == Values.STRING, NO_BUCKET);
          addBucket(metric, key, nanos);
          continue;
        }
        points.addRow(
            schemas.of(metric, spelling),
            1,
            key,
            nanos,
            new Slice(encoded, from, reader.position() - from));
      } catch (Flaw flaw) {
        refused = flaw;
      }
    }
    if (refused != null) {
      throw refused;
    }
  }

  private void addBucket(String metric, Slice key, long nanos) throws Flaw {
    List<BucketRows.Row> rows;
    try {
      rows = Objects.requireNonNull(buckets).of(metric, key, nanos, reader.string());
    } catch (BucketRows.Refusal refusal) {
      throw new Flaw(String.valueOf(refusal.getMessage()));
    }
    expect(!rows.isEmpty(), NO_BUCKET);
    expect(rows.getFirst().key().length() <= Rows.MAX_KEY_BYTES, Output.KEY_TOO_LARGE);
    for (BucketRows.Row row : rows) {
      points.effort().spell(key.length());
      points.addRow(schemas.of(metric, spelling), 1, row.key(), row.nanos(), row.value());
    }
  }

  static void expect(boolean holds, String otherwise) throws Flaw {
    if (!holds) {
      throw new Flaw(otherwise);
    }
  }
}
