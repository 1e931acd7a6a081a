package io.skerry.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;

/** Builds a batch from objects, for tests and tools. */
public final class BatchBuilder {
  private final ByteWriter out = new ByteWriter();
  private final Map<Schema, Integer> schemaNumbers = new HashMap<>();

  public BatchBuilder() {
    out.writeByte(Rows.BATCH_VERSION);
  }

  /** Adds a row of one point. */
  public BatchBuilder point(
      String metric, Map<String, String> labels, long timestampNanos, Object value) {
    return row(Schema.of(metric), Keys.encode(labels), timestampNanos, value);
  }

  /**
   * Adds a row.
   *
   * @param values for each name a Double, a Long or Integer, a String, a BigDecimal (a decimal at
   *     exactly its scale) or a BigInteger (an unsigned integer)
   */
  public BatchBuilder row(Schema schema, Slice key, long timestampNanos, Object... values) {
    if (values.length != schema.size()) {
      throw new IllegalArgumentException("a row needs one value for each name");
    }
    Integer known = schemaNumbers.putIfAbsent(schema, schemaNumbers.size());
    if (known == null) {
      out.writeVarInt(schemaNumbers.size() - 1);
      out.writeSized(schema.bytes());
    } else {
      out.writeVarInt(known);
    }
    int body = out.size();
    out.reserve(Rows.HEADER_BYTES);
    out.setSize(Rows.keyOffset(body));
    out.write(key);
    int valuesOffset = out.size();
    for (Object value : values) {
      write(value);
    }
    int valuesLength = out.size() - valuesOffset;
    if (key.length() > Rows.MAX_KEY_BYTES || valuesLength > Rows.MAX_VALUES_BYTES) {
      throw new IllegalArgumentException("the row is too large");
    }
    Rows.putHeader(out.array(), body, key.length(), valuesLength, timestampNanos);
    return this;
  }

  public Slice build() {
    return Slice.of(out.toArray());
  }

  private void write(Object value) {
    byte[] array = out.reserve(Values.MAX_NUMBER_BYTES);
    int at = out.size();
    switch (value) {
      case Double number -> out.setSize(Values.putDouble(array, at, number));
      case Long number -> out.setSize(Values.putInteger(array, at, number));
      case Integer number -> out.setSize(Values.putInteger(array, at, number));
      case BigInteger number -> out.setSize(Values.putUnsigned(array, at, number.longValue()));
      case BigDecimal number ->
          out.setSize(
              Values.putDecimal(
                  array, at, number.unscaledValue().longValueExact(), number.scale()));
      case String text -> {
        Slice bytes = Slice.of(text.getBytes(UTF_8));
        out.setSize(Values.putStringHead(array, at, bytes.length()));
        out.write(bytes);
      }
      default -> throw new IllegalArgumentException("no value can hold a " + value.getClass());
    }
  }
}
