package io.skerry.write;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.HashedRows;
import io.skerry.rows.Numbering;

/**
 * Builds the parts of a {@link WriteMessage.Numbered} frame. Reusable.
 *
 * <pre>
 * part = region:varint gap:varint rows:varint spelled:varint age:varint known:varint
 *        sample:sized definitions:sized row*
 * </pre>
 *
 * <p>The rows are {@link io.skerry.rows.NumberedRows}, in a numbering that the gateway began {@code
 * age} cuts ago and that had {@code known} texts before this part's definitions. {@code spelled} is
 * the size that they would have with their keys, and the sample has some of those keys.
 */
public final class NumberedFrameWriter {
  /** A leader learns which keys are hot from one key in so many spelled bytes. */
  public static final int BYTES_PER_SAMPLE = 32 << 10;

  private static final int KEPT_BYTES = 2 << 20;

  private ByteWriter parts = new ByteWriter();
  private ByteWriter definitions = new ByteWriter();
  private ByteWriter numbered = new ByteWriter();
  private final ByteWriter sample = new ByteWriter();
  private int bytesUntilSample = BYTES_PER_SAMPLE;

  public void reset() {
    if (parts.array().length > KEPT_BYTES) {
      parts = new ByteWriter();
      definitions = new ByteWriter();
      numbered = new ByteWriter();
    }
    parts.reset();
  }

  /** {@link #addRows} must follow. */
  public void beginPart(int region, long gap, int rows, int spelledBytes, int age) {
    FrameWriter.writeHead(parts, region, gap, rows);
    parts.writeVarInt(spelledBytes);
    parts.writeVarInt(age);
    bytesUntilSample -= spelledBytes;
  }

  public void addRows(HashedRows rows, int from, int to, Numbering numbering) {
    parts.writeVarInt(numbering.count());
    sample.reset();
    for (int row = from; bytesUntilSample < 0; bytesUntilSample += BYTES_PER_SAMPLE) {
      row = from + Math.floorMod(row - bytesUntilSample * 31, to - from);
      sample.writeSized(rows.key(row));
    }
    definitions.reset();
    numbered.reset();
    numbering.write(rows, from, to, definitions, numbered);
    parts.writeSized(sample);
    parts.writeSized(definitions);
    parts.write(numbered.array(), 0, numbered.size());
  }

  /** Valid until the next {@link #reset}. */
  public Slice parts() {
    return parts.slice();
  }
}
