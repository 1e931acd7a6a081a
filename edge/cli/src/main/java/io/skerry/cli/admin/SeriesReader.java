package io.skerry.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.json.BareInfinities;
import io.skerry.ingest.request.Precision;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads an export's series one at a time, whatever their length. Values stay text, so that the
 * gateway alone decides what they mean.
 */
final class SeriesReader implements Closeable {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  /**
   * A series whose spools hold until the next is read.
   *
   * @param head its line's other members, as a JSON object that is still open
   * @param twiceValued a timestamp for which it has two values, if there is one. The line may be
   *     cut between those, so the gateway cannot be left to refuse it
   */
  record Series(
      String where,
      JsonNode labels,
      Slice head,
      boolean ofBuckets,
      Spool values,
      Spool timestamps,
      @Nullable String twiceValued) {}

  private final String source;
  private final int memoryBytes;
  private final JsonParser json;
  private final Spool values;
  private final Spool timestamps;
  private String where = "";
  private boolean presumesMilliseconds;

  // Of the timestamps of the line at hand.
  private long likeMinutesOrHours;
  private boolean someLookLikeSeconds;

  SeriesReader(String source, InputStream in, int memoryBytes) throws IOException {
    this.source = source;
    this.memoryBytes = memoryBytes;
    try {
      json = JSON.createParser(BareInfinities.respelled(in));
    } catch (JacksonException unreadable) {
      throw new IOException(source + ": " + unreadable.getOriginalMessage(), unreadable);
    }
    values = new Spool(memoryBytes);
    timestamps = new Spool(memoryBytes);
  }

  /** Takes the lines with which an export of rollups begins and ends. */
  interface Announcements {
    Announcements REFUSED =
        (where, _) -> {
          throw new IOException(where + ": no export of rollups may begin here");
        };

    void accept(String where, JsonNode rollups) throws IOException;
  }

  /** Says that the gateway is given no precision, and so judges each line's by its timestamps. */
  void presumeMilliseconds() {
    presumesMilliseconds = true;
  }

  /** The next series, or null at the end. */
  @Nullable Series next() throws IOException {
    return next(Announcements.REFUSED);
  }

  /** The same, where an export of rollups may begin or end before it. */
  @Nullable Series next(Announcements announcements) throws IOException {
    try {
      while (json.nextToken() != null) {
        where = source + ", line " + json.currentTokenLocation().getLineNr();
        expect(json.isExpectedStartObjectToken());
        if (!"rollups".equals(json.nextName())) {
          return readSeries();
        }
        json.nextToken();
        JsonNode rollups = JSON.readTree(json);
        expect(json.nextToken() == JsonToken.END_OBJECT);
        announcements.accept(where, rollups);
      }
      return null;
    } catch (JacksonException malformed) {
      throw new IOException(
          "%s, line %d: %s"
              .formatted(
                  source, json.currentLocation().getLineNr(), malformed.getOriginalMessage()),
          malformed);
    }
  }

  @Override
  public void close() throws IOException {
    try (json;
        values;
        timestamps) {}
  }

  /** From its first member's name on. */
  private Series readSeries() throws IOException {
    ObjectNode head = JSON.createObjectNode();
    int members = 0;
    likeMinutesOrHours = 0;
    someLookLikeSeconds = false;
    for (; json.hasToken(JsonToken.PROPERTY_NAME); json.nextToken(), members++) {
      String name = json.currentName();
      json.nextToken();
      switch (name) {
        case "metric", "replica_label", "revision", "spelling" ->
            head.set(name, JSON.readTree(json));
        case "buckets", "integers", "milliseconds" -> head.put(name, json.getBooleanValue());
        case "values" -> readArray(values);
        case "timestamps" -> readArray(timestamps);
        default -> expect(false);
      }
    }
    expect(head.has("metric") && members == head.size() + 2);
    if (values.count() != timestamps.count()) {
      throw new IOException(
          where
              + ": it has "
              + values.count()
              + " values and "
              + timestamps.count()
              + " timestamps");
    }
    if (presumesMilliseconds
        && !someLookLikeSeconds
        && likeMinutesOrHours > 0
        && likeMinutesOrHours < timestamps.count()) {
      // The gateway would take the whole line, but not a piece that has only such times.
      head.put("milliseconds", true);
    }
    values.startReading();
    timestamps.startReading();
    byte[] text = JSON.writeValueAsBytes(head);
    Slice open = new Slice(text, 0, text.length - 1);
    // A pair's bucket comes with its notes, all at one time.
    boolean ofBuckets = head.has("buckets");
    String twiceValued =
        ofBuckets
            ? null
            : new RepeatedValues(timestamps, values, head.path("integers").asBoolean(false))
                .find(memoryBytes);
    return new Series(where, head.path("metric"), open, ofBuckets, values, timestamps, twiceValued);
  }

  private void readArray(Spool spool) throws IOException {
    expect(json.isExpectedStartArrayToken());
    spool.clear();
    boolean afterNan = false;
    for (json.nextToken(); !json.hasToken(JsonToken.END_ARRAY); spool.endValue()) {
      boolean isNan = isBareNan();
      if (json.isExpectedStartObjectToken()) {
        readTyped(spool.out());
      } else if (!isNan) {
        copyScalar(spool.out());
      }
      if (spool == timestamps && presumesMilliseconds && json.currentToken().isNumeric()) {
        long time = (long) json.getDoubleValue();
        likeMinutesOrHours += Precision.looksLikeMinutesOrHours(time) ? 1 : 0;
        someLookLikeSeconds |= Precision.looksLikeSeconds(time);
      }
      json.nextToken();
      if (isNan) {
        // Its neighbours tell what it is, and the line may be cut between them.
        spool.out().write(Slice.of((afterNan || isBareNan() ? "\"NaN\"" : "NaN").getBytes(UTF_8)));
      }
      afterNan = isNan;
    }
  }

  private boolean isBareNan() {
    return json.isNaN() && Double.isNaN(json.getDoubleValue());
  }

  /** Copies a value that names its type, which is an object of one member. */
  private void readTyped(ByteWriter out) throws IOException {
    String type = json.nextName();
    expect(type != null);
    out.writeByte('{');
    out.write(Slice.of(JSON.writeValueAsBytes(type)));
    out.writeByte(':');
    json.nextToken();
    copyScalar(out);
    expect(json.nextToken() == JsonToken.END_OBJECT);
    out.writeByte('}');
  }

  private void copyScalar(ByteWriter out) throws IOException {
    expect(json.currentToken().isScalarValue());
    out.write(
        Slice.of(
            json.currentToken() == JsonToken.VALUE_STRING
                ? JSON.writeValueAsBytes(json.getString())
                : json.getString().getBytes(UTF_8)));
  }

  private void expect(boolean holds) throws IOException {
    if (!holds) {
      throw new IOException(
          where + ": expected {\"metric\":{…},\"values\":[…],\"timestamps\":[…]}");
    }
  }
}
