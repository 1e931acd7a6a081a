package io.skerry.ingest;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.PointWriter.Flaw;
import io.skerry.rows.Rows;
import io.skerry.rows.Schema;
import io.skerry.rows.ValueReader;
import io.skerry.rows.Values;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/**
 * The JSON lines that Skerry and VictoriaMetrics export: {@code {"metric":{…},"values":[…],
 * "timestamps":[…]}}. A malformed line is left out whole.
 */
final class JsonLinesParser {
  /** The dialect: VictoriaMetrics has written NaN and infinities without quotes. */
  static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          .build();

  /** The library takes microseconds to word each error, and a wrong file may have millions. */
  private static final int MALFORMED_LINES_MAX = 10_000;

  private final PointWriter points;
  private final Precision precision;
  private final Map<String, String> labels = new HashMap<>();
  private final ByteWriter values = new ByteWriter();
  private final ByteWriter timestamps = new ByteWriter();
  private final ValueReader reader = new ValueReader();
  private int valueCount;

  JsonLinesParser(PointWriter points, Precision precision) {
    this.points = points;
    this.precision = precision;
  }

  void parse(Input input) {
    input.checkIsText();
    byte[] text = input.array();
    int line = 1;
    int malformedLines = 0;
    for (int start = 0, end; start < input.end(); start = end + 1, line++) {
      for (end = start; text[end] != '\n'; ) {
        end++;
      }
      try (JsonParser json =
          JSON.createParser(ObjectReadContext.empty(), text, start, end - start)) {
        while (json.nextToken() != null) {
          readSeries(json);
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

  private void readSeries(JsonParser json) throws Flaw {
    labels.clear();
    values.reset();
    timestamps.reset();
    valueCount = 0;
    expect(
        json.isExpectedStartObjectToken(), "expected an object with metric, values and timestamps");
    int parts = 0;
    for (String name; (name = json.nextName()) != null; parts++) {
      json.nextToken();
      switch (name) {
        case "metric" -> readLabels(json);
        case "values" -> readValues(json);
        case "timestamps" -> readTimestamps(json);
        default -> throw new Flaw("'" + name + "' is none of metric, values and timestamps");
      }
    }
    expect(parts == 3, "it needs each of metric, values and timestamps");
    int timestampCount = timestamps.size() / Long.BYTES;
    if (valueCount != timestampCount) {
      throw new Flaw("it has " + valueCount + " values and " + timestampCount + " timestamps");
    }
  }

  private void readLabels(JsonParser json) throws Flaw {
    expect(json.isExpectedStartObjectToken(), "metric is not an object");
    for (String name; (name = json.nextName()) != null; ) {
      expect(json.nextToken() == JsonToken.VALUE_STRING, "a label's value is not a string");
      labels.put(name, json.getString());
      expect(labels.size() <= Limits.LABELS + 1, Output.TOO_MANY_LABELS);
    }
  }

  private void readValues(JsonParser json) throws Flaw {
    expect(json.isExpectedStartArrayToken(), "values is not an array");
    for (; json.nextToken() != JsonToken.END_ARRAY; valueCount++) {
      byte[] out = values.reserve(Values.MAX_NUMBER_BYTES);
      int at = values.size();
      switch (json.currentToken()) {
        case VALUE_NUMBER_INT -> values.setSize(putWhole(json, out, at));
        case VALUE_NUMBER_FLOAT -> {
          expect(Double.isFinite(json.getDoubleValue()) || json.isNaN(), FieldParser.TOO_LARGE);
          values.setSize(Values.putDouble(out, at, json.getDoubleValue()));
        }
        // Nearly every null in an export is a stale marker, which as a NaN would spoil sums.
        case VALUE_NULL -> values.setSize(Values.putDouble(out, at, PointWriter.STALE));
        case VALUE_TRUE, VALUE_FALSE ->
            values.setSize(Values.putInteger(out, at, json.getBooleanValue() ? 1 : 0));
        case VALUE_STRING -> putString(json.getString(), out, at);
        default -> throw new Flaw("a value is not a number, a string or null");
      }
    }
  }

  /** An export writes a whole float as it does an integer, so only what no float holds is one. */
  private static int putWhole(JsonParser json, byte[] out, int at) throws Flaw {
    if (json.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
      BigInteger large = json.getBigIntegerValue();
      expect(Double.isFinite(large.doubleValue()), FieldParser.TOO_LARGE);
      return large.signum() > 0 && large.bitLength() == Long.SIZE
          ? Values.putUnsigned(out, at, large.longValue())
          : Values.putDouble(out, at, large.doubleValue());
    }
    long number = json.getLongValue();
    if (number == 0 && json.getStringLength() > 1) {
      return Values.putDouble(out, at, -0.0);
    }
    return number > -Values.MANTISSA_LIMIT && number < Values.MANTISSA_LIMIT
        ? Values.putDecimal(out, at, number, 0)
        : Values.putInteger(out, at, number);
  }

  private void putString(String text, byte[] out, int at) throws Flaw {
    if (text.equals("Infinity") || text.equals("-Infinity")) {
      values.setSize(Values.putDouble(out, at, Double.parseDouble(text)));
      return;
    }
    byte[] utf8 = PointWriter.utf8(text);
    int end = Values.putStringHead(out, at, utf8.length);
    expect(end - at + utf8.length <= Rows.MAX_VALUES_BYTES, FieldParser.VALUES_TOO_LARGE);
    values.setSize(end);
    values.write(Slice.of(utf8));
  }

  private void readTimestamps(JsonParser json) throws Flaw {
    expect(json.isExpectedStartArrayToken(), "timestamps is not an array");
    while (json.nextToken() != JsonToken.END_ARRAY) {
      expect(json.isExpectedNumberIntToken(), "a timestamp is not a whole number");
      expect(json.getNumberType() != JsonParser.NumberType.BIG_INTEGER, Output.TIME_OUT_OF_RANGE);
      long time = json.getLongValue();
      long unit =
          precision == Precision.AUTO ? Precision.guessNanos(Math.abs(time)) : precision.nanos();
      expect(
          precision != Precision.PRESUMED_MILLISECONDS || !Precision.looksLikeSeconds(time),
          "a timestamp looks like seconds; give the precision as s, or as ms if it is in 1970");
      long bound = (Limits.TIMESTAMP - 1) / unit;
      expect(time >= -bound && time <= bound, Output.TIME_OUT_OF_RANGE);
      timestamps.writeLong(time * unit);
    }
  }

  private void addPoints() throws Flaw {
    Schema schema = points.schema(Objects.requireNonNullElse(labels.remove("__name__"), ""));
    Slice key = points.key(labels);
    byte[] encoded = values.reserve(Long.BYTES);
    reader.reset(encoded, 0);
    Flaw refused = null;
    for (int index = 0; index < valueCount; index++) {
      int from = reader.position();
      reader.next();
      long nanos = Bytes.getLong(timestamps.array(), index * Long.BYTES);
      try {
        points.add(schema, key, nanos, encoded, from, reader.position());
      } catch (Flaw flaw) {
        refused = flaw;
      }
    }
    if (refused != null) {
      throw refused;
    }
  }

  private static void expect(boolean holds, String otherwise) throws Flaw {
    if (!holds) {
      throw new Flaw(otherwise);
    }
  }
}
