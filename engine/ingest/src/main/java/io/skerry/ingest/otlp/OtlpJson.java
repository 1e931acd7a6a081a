package io.skerry.ingest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.opentelemetry.proto.collector.metrics.v1.ExportMetricsServiceRequest;
import io.opentelemetry.proto.common.v1.AnyValue;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.ingest.body.Input;
import io.skerry.ingest.body.JsonDialect;
import io.skerry.ingest.body.Words;
import io.skerry.ingest.output.Output;
import io.skerry.ingest.output.PointWriter;
import io.skerry.ingest.output.PointWriter.Flaw;
import io.skerry.ingest.request.BodyException;
import java.math.BigDecimal;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Rewrites OTLP's JSON as its protobuf, token by token. The protobuf library would first build a
 * tree of the whole body, and then its messages, at many times the body's size.
 */
public final class OtlpJson {
  /** A message's fields, by both of the names that JSON may give each. */
  private record Fields(Map<String, Field> byName) {}

  private record Field(FieldDescriptor descriptor, Fields fields) {}

  private static final Fields REQUEST =
      fieldsOf(ExportMetricsServiceRequest.getDescriptor(), new HashMap<>());

  private static final FieldDescriptor INT_VALUE =
      AnyValue.getDescriptor().findFieldByNumber(AnyValue.INT_VALUE_FIELD_NUMBER);
  private static final FieldDescriptor STRING_VALUE =
      AnyValue.getDescriptor().findFieldByNumber(AnyValue.STRING_VALUE_FIELD_NUMBER);
  private static final Slice NOT_UTF8 = Slice.of(new byte[] {(byte) 0xFF});

  /** A message's length is written after it, so it always takes this many bytes. */
  private static final int LENGTH_BYTES = 4;

  private static final int NUMBER_LENGTH_MAX = 400;
  private static final int DIGITS_OF_A_LONG = 18;
  private static final int CAUSE_LENGTH = 300;

  private final JsonParser json;
  private final ByteWriter out = new ByteWriter();
  private boolean skippedAField;

  private OtlpJson(JsonParser json) {
    this.json = json;
  }

  public static Slice toProtobuf(Input input) {
    input.checkIsText();
    if (!Words.isUtf8(input.array(), 0, input.end())) {
      throw BodyException.undecodable(Output.NOT_UTF8);
    }
    try (JsonParser json = new JsonDialect().open(input.array(), 0, input.end())) {
      return new OtlpJson(json).request();
    } catch (JacksonException broken) {
      throw notOtlp(broken.getOriginalMessage());
    } catch (Flaw flaw) {
      throw notOtlp(String.valueOf(flaw.getMessage()));
    }
  }

  private static BodyException notOtlp(String cause) {
    return BodyException.undecodable(
        "the body is not OTLP metrics as application/json: "
            + cause.substring(0, Math.min(cause.length(), CAUSE_LENGTH)));
  }

  private static Fields fieldsOf(Descriptor type, Map<Descriptor, Fields> known) {
    Fields fields = known.get(type);
    if (fields == null) {
      fields = new Fields(new HashMap<>());
      known.put(type, fields);
      for (FieldDescriptor each : type.getFields()) {
        boolean nested = each.getType() == FieldDescriptor.Type.MESSAGE;
        Field field =
            new Field(each, nested ? fieldsOf(each.getMessageType(), known) : new Fields(Map.of()));
        fields.byName.put(each.getJsonName(), field);
        fields.byName.put(each.getName(), field);
      }
    }
    return fields;
  }

  private Slice request() throws Flaw {
    json.nextToken();
    message(REQUEST);
    if (json.nextToken() != null) {
      throw BodyException.undecodable("the body holds several OTLP requests; send each alone");
    } else if (skippedAField && out.size() == 0) {
      // Unknown fields are to be skipped, but a body of nothing else is not metrics at all.
      throw new Flaw("it has no resourceMetrics");
    }
    return out.slice();
  }

  private void message(Fields fields) throws Flaw {
    expect(json.isExpectedStartObjectToken(), "an object");
    for (String name; (name = json.nextName()) != null; ) {
      Field field = fields.byName.get(name);
      if (json.nextToken() == JsonToken.VALUE_NULL || field == null) {
        skippedAField |= field == null;
        json.skipChildren();
      } else if (field.descriptor.isRepeated()) {
        expect(json.isExpectedStartArrayToken(), "an array");
        while (json.nextToken() != JsonToken.END_ARRAY) {
          value(field);
        }
      } else {
        value(field);
      }
    }
  }

  private void value(Field field) throws Flaw {
    boolean huge = isHugeAttribute(field);
    FieldDescriptor descriptor = huge ? STRING_VALUE : field.descriptor;
    out.writeVarInt(descriptor.getNumber() << 3 | descriptor.getLiteType().getWireType());
    if (descriptor.getType() == FieldDescriptor.Type.MESSAGE) {
      nested(field.fields);
      return;
    }
    expect(json.currentToken().isScalarValue(), "a single value");
    try {
      switch (descriptor.getType()) {
        case STRING -> out.writeSized(huge ? digits() : text());
        case BYTES -> out.writeSized(Slice.of(bytes()));
        case DOUBLE -> out.writeLong(Double.doubleToRawLongBits(number()));
        case FIXED64, SFIXED64 -> out.writeLong(integer(descriptor));
        case BOOL -> out.writeVarInt(truth() ? 1 : 0);
        case ENUM -> out.writeVarLong(enumeration(descriptor));
        default -> out.writeVarLong(integer(descriptor));
      }
    } catch (IllegalArgumentException | ArithmeticException unreadable) {
      expect(false, "a value of the type " + descriptor.getType());
    }
  }

  /** JavaScript sends every whole number as an integer, however large. */
  private boolean isHugeAttribute(Field field) throws Flaw {
    if (!field.descriptor.equals(INT_VALUE) || !json.currentToken().isNumeric()) {
      return false;
    }
    double size = Math.abs(Double.parseDouble(json.getString()));
    return size >= 0x1p63
        && Double.isFinite(size)
        && decimal().toBigInteger().bitLength() >= Long.SIZE;
  }

  /** A float would round numbers that differ to the same label. */
  private Slice digits() throws Flaw {
    return Slice.of(decimal().stripTrailingZeros().toPlainString().getBytes(UTF_8));
  }

  /** Half a surrogate pair becomes bytes that are not UTF-8, which cost only what uses them. */
  private Slice text() {
    try {
      return Slice.of(PointWriter.utf8(json.getString()));
    } catch (Flaw halfAPair) {
      return NOT_UTF8;
    }
  }

  private void nested(Fields fields) throws Flaw {
    int at = out.size();
    out.writeInt(0);
    message(fields);
    int length = out.size() - at - LENGTH_BYTES;
    for (int index = 0; index < LENGTH_BYTES; index++, length >>>= 7) {
      out.array()[at + index] = (byte) (index < LENGTH_BYTES - 1 ? length | 0x80 : length);
    }
  }

  /** Either alphabet of Base64. The hexadecimal ids of exemplars, which are dropped, pass too. */
  private byte[] bytes() {
    return Base64.getDecoder()
        .decode(json.getString().replace('-', '+').replace('_', '/').getBytes(UTF_8));
  }

  private boolean truth() throws Flaw {
    expect(json.getString().equals("true") || json.getString().equals("false"), "true or false");
    return json.getString().equals("true");
  }

  private double number() throws Flaw {
    if (json.currentToken().isNumeric()) {
      expect(Double.isFinite(json.getDoubleValue()) || json.isNaN(), "a number of a float's size");
      return signed(json.getDoubleValue());
    }
    String text = json.getString();
    if (text.equals("NaN") || text.equals("Infinity") || text.equals("-Infinity")) {
      return Double.parseDouble(text);
    }
    double number = decimal().doubleValue();
    expect(Double.isFinite(number), "a number of a float's size");
    return signed(number);
  }

  /** Neither an integer nor a decimal has the sign of {@code -0}. */
  private double signed(double number) {
    return number == 0 && json.getString().startsWith("-") ? -0.0 : number;
  }

  private long enumeration(FieldDescriptor descriptor) throws Flaw {
    EnumValueDescriptor named = descriptor.getEnumType().findValueByName(json.getString());
    return named != null ? named.getNumber() : integer(descriptor);
  }

  /** Integers come with or without quotes, and may be spelled as any number that is whole. */
  private long integer(FieldDescriptor descriptor) throws Flaw {
    String text = json.getString();
    if (text.indexOf('.') >= 0 || text.indexOf('e') >= 0 || text.indexOf('E') >= 0) {
      BigDecimal number = decimal().stripTrailingZeros();
      expect(number.scale() <= 0 && number.scale() > -2 * DIGITS_OF_A_LONG, "a whole number");
      text = number.toBigInteger().toString();
    }
    return switch (descriptor.getType()) {
      case FIXED64, UINT64, UINT32 -> Long.parseUnsignedLong(text);
      default -> Long.parseLong(text);
    };
  }

  private BigDecimal decimal() throws Flaw {
    expect(json.getStringLength() <= NUMBER_LENGTH_MAX, "a shorter number");
    return new BigDecimal(json.getString());
  }

  private void expect(boolean holds, String what) throws Flaw {
    if (!holds) {
      throw new Flaw(
          "expected %s at '%s'".formatted(what, json.streamReadContext().pathAsPointer()));
    }
  }
}
