package io.skerry.ingest.json;

import static io.skerry.ingest.json.JsonLinesParser.expect;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.output.Output;
import io.skerry.ingest.output.PointWriter;
import io.skerry.ingest.output.PointWriter.Flaw;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Rows;
import io.skerry.rows.Values;
import java.math.BigInteger;
import java.util.regex.Pattern;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * What the values of a JSON line mean. One that would be misread as it stands names its type, as in
 * <code>{"text":"1.5"}</code> and <code>{"integer":2}</code>.
 */
public final class JsonValues {
  private static final int NUMBER_BYTES_MAX = 400;
  private static final Pattern NUMBER =
      Pattern.compile(
          "(?i)\\s*+[+-]?(inf|infinity|nan|(\\d++\\.?\\d*+|\\.\\d++)(e[+-]?\\d++)?)\\s*+");

  private JsonValues() {}

  /** Whether a text spells a number, so that a plain string does not say which of them it is. */
  public static boolean spellsNumber(Slice utf8) {
    return utf8.length() <= NUMBER_BYTES_MAX
        && NUMBER
            .matcher(new String(utf8.array(), utf8.offset(), utf8.length(), ISO_8859_1))
            .matches();
  }

  /** Whether a float is written as <code>{"overwritten":true}</code>. */
  public static boolean isOverwritten(long bits) {
    return bits == ReplicaMarks.VOID_BITS;
  }

  /** Appends the value at the parser, in the form of {@link Values}. */
  static void read(JsonParser json, boolean wholeIsInteger, ByteWriter values) throws Flaw {
    byte[] out = values.reserve(Values.MAX_NUMBER_BYTES);
    int at = values.size();
    switch (json.currentToken()) {
      case VALUE_NUMBER_INT -> values.setSize(putWhole(json, wholeIsInteger, out, at));
      case VALUE_NUMBER_FLOAT -> {
        expect(Double.isFinite(json.getDoubleValue()) || json.isNaN(), Output.NUMBER_TOO_LARGE);
        values.setSize(Values.putDouble(out, at, json.getDoubleValue()));
      }
      // Nearly every null in an export is a stale marker, which as a NaN would spoil sums.
      case VALUE_NULL -> values.setSize(Values.putDouble(out, at, PointWriter.STALE));
      case VALUE_TRUE, VALUE_FALSE ->
          values.setSize(Values.putInteger(out, at, json.getBooleanValue() ? 1 : 0));
      case VALUE_STRING -> readString(json.getString(), values);
      case START_OBJECT -> readTyped(json, values);
      default -> throw new Flaw("a value is not a number, a string or null");
    }
  }

  /**
   * Appends a run of NaNs that had no quotes. vmctl writes both NaNs and stale markers so, and
   * Prometheus never stores two markers in a row.
   */
  static void putBareNans(int count, ByteWriter values) {
    for (int each = 0; each < count; each++) {
      putFloat(count == 1 ? PointWriter.STALE : Double.NaN, values);
    }
  }

  private static void readTyped(JsonParser json, ByteWriter values) throws Flaw {
    String otherwise = "an object among the values must hold one text or one integer";
    String type = json.nextName();
    JsonToken token = type == null ? JsonToken.END_OBJECT : json.nextToken();
    if ("text".equals(type) && token == JsonToken.VALUE_STRING) {
      putText(PointWriter.utf8(json.getString()), values);
    } else if ("overwritten".equals(type) && token == JsonToken.VALUE_TRUE) {
      putFloat(Double.longBitsToDouble(ReplicaMarks.VOID_BITS), values);
    } else {
      expect("integer".equals(type) && token == JsonToken.VALUE_NUMBER_INT, otherwise);
      read(json, true, values);
    }
    expect(json.nextToken() == JsonToken.END_OBJECT, otherwise);
  }

  /** Most exports write a whole float as an integer, so then only what no float holds is one. */
  private static int putWhole(JsonParser json, boolean isInteger, byte[] out, int at) throws Flaw {
    if (json.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
      BigInteger large = json.getBigIntegerValue();
      expect(Double.isFinite(large.doubleValue()), Output.NUMBER_TOO_LARGE);
      return large.signum() > 0 && large.bitLength() == Long.SIZE
          ? Values.putUnsigned(out, at, large.longValue())
          : Values.putDouble(out, at, large.doubleValue());
    }
    long number = json.getLongValue();
    if (isInteger || number <= -Values.MANTISSA_LIMIT || number >= Values.MANTISSA_LIMIT) {
      return Values.putInteger(out, at, number);
    }
    return number == 0 && json.getStringLength() > 1
        ? Values.putDouble(out, at, -0.0)
        : Values.putDecimal(out, at, number, 0);
  }

  private static void readString(String text, ByteWriter values) throws Flaw {
    switch (text) {
      case "Infinity", "+Inf" -> putFloat(Double.POSITIVE_INFINITY, values);
      case "-Infinity", "-Inf" -> putFloat(Double.NEGATIVE_INFINITY, values);
      case "NaN" -> putFloat(Double.NaN, values);
      default -> {
        byte[] utf8 = PointWriter.utf8(text);
        if (spellsNumber(Slice.of(utf8))) {
          throw new Flaw(
              "the value \"%s\" is a number in quotes; take them off, or write {\"text\":\"%1$s\"}"
                  .formatted(text));
        }
        putText(utf8, values);
      }
    }
  }

  private static void putFloat(double value, ByteWriter values) {
    values.setSize(Values.putDouble(values.reserve(Values.MAX_NUMBER_BYTES), values.size(), value));
  }

  private static void putText(byte[] utf8, ByteWriter values) throws Flaw {
    int at = values.size();
    int end = Values.putStringHead(values.reserve(Values.MAX_NUMBER_BYTES), at, utf8.length);
    expect(end - at + utf8.length <= Rows.MAX_VALUES_BYTES, Output.VALUES_TOO_LARGE);
    values.setSize(end);
    values.write(Slice.of(utf8));
  }
}
