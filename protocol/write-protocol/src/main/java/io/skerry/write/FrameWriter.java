package io.skerry.write;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Rows;
import io.skerry.rows.Schema;

/**
 * Builds the content of a {@link WriteMessage.Frame}, as gateways of 0.6.0 send it.
 *
 * <pre>
 * schemas = (length:varint schema)*
 * parts   = (region:varint gap:varint rows:varint (schema:varint body)*)*
 * </pre>
 *
 * <p>A gap is the frame's cut less that of the part which this one follows, or 0 for none.
 */
public final class FrameWriter {
  private final ByteWriter schemas = new ByteWriter();
  private final ByteWriter parts = new ByteWriter();
  private int schemaCount;

  /** Returns the number by which the frame's rows name the schema. */
  public int addSchema(Schema schema) {
    schemas.writeSized(schema.bytes());
    return schemaCount++;
  }

  /** Exactly this many rows must follow. */
  public void beginPart(int region, long gap, int rows) {
    writeHead(parts, region, gap, rows);
  }

  static void writeHead(ByteWriter out, int region, long gap, int rows) {
    out.writeVarInt(region);
    out.writeVarLong(gap);
    out.writeVarInt(rows);
  }

  public void addRow(int schema, byte[] source, int body) {
    parts.writeVarInt(schema);
    parts.write(source, body, Rows.length(source, body));
  }

  public Slice schemas() {
    return schemas.slice();
  }

  public Slice parts() {
    return parts.slice();
  }
}
