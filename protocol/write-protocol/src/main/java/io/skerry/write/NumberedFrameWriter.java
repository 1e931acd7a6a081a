package io.skerry.write;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.NumberedRows;
import io.skerry.rows.PackedTexts;
import org.jspecify.annotations.Nullable;

/**
 * Builds the parts of a {@link WriteMessage.Numbered} frame. Reusable.
 *
 * <pre>
 * part    = region:varint gap:varint rows:varint spelled:varint numbering:varint known:varint
 *           sample:sized (definitions:sized | 0x01 0xFF packed:sized) row*
 * request = part:varint {@link NumberRequest}
 * </pre>
 *
 * <p>The rows are {@link NumberedRows}. Numbers below {@code known} are those that the leader has
 * told under the id {@code numbering}, and the later ones stand for the part's definitions. A gap
 * is the frame's cut less that of the part which this one follows, or 0 for none. {@code spelled}
 * is the size that the rows would have with their keys, and the sample has some of those keys. From
 * format level 7 the definitions may be {@link PackedTexts}.
 */
public final class NumberedFrameWriter {
  /** A leader learns which keys are hot from one key in so many spelled bytes. */
  public static final int BYTES_PER_SAMPLE = 32 << 10;

  /** Stands in for definitions that are packed. No text with its length is this one byte. */
  static final Slice PACKED = Slice.of(new byte[] {(byte) 0xFF});

  private static final int KEPT_BYTES = 2 << 20;

  /** Six numbers, and the slack of the last. */
  private static final int HEAD_BYTES_MAX = 5 * 5 + 10 + Long.BYTES;

  /** The two lengths of a part that has no sample and no definitions. */
  private static final int NO_TEXTS_BYTES = 2;

  /** A part's texts until its end. Writers that take turns part by part can share them. */
  public static final class Texts {
    private final ByteWriter sample = new ByteWriter();
    private ByteWriter definitions = new ByteWriter();
  }

  private final Texts texts;
  private ByteWriter parts = new ByteWriter();
  private ByteWriter requests = new ByteWriter();
  private int partCount;
  private int rowsOffset;
  private int bytesUntilSample = BYTES_PER_SAMPLE;
  private int samples;

  /** Whether the part in hand may have a sample or definitions. */
  private boolean hasTexts;

  /** Null unless the part in hand has its definitions packed. */
  private @Nullable PackedTexts packed;

  public NumberedFrameWriter() {
    this(new Texts());
  }

  public NumberedFrameWriter(Texts texts) {
    this.texts = texts;
  }

  public void reset() {
    if (parts.array().length > KEPT_BYTES) {
      parts = new ByteWriter();
      requests = new ByteWriter();
    }
    parts.reset();
    requests.reset();
    partCount = 0;
  }

  /** The part's samples, definitions and rows follow in any order, and then {@link #endPart}. */
  public void beginPart(
      int region, long gap, int rows, int spelledBytes, int numbering, int known) {
    partCount++;
    byte[] out = parts.reserve(HEAD_BYTES_MAX + NO_TEXTS_BYTES);
    int at = NumberedRows.putVarInt(out, parts.size(), region);
    at = Bytes.putVarLong(out, at, gap);
    at = NumberedRows.putVarInt(out, at, rows);
    at = NumberedRows.putVarInt(out, at, spelledBytes);
    at = NumberedRows.putVarInt(out, at, numbering);
    at = NumberedRows.putVarInt(out, at, known);
    out[at] = 0;
    out[at + 1] = 0;
    parts.setSize(at + NO_TEXTS_BYTES);
    rowsOffset = parts.size();
    bytesUntilSample -= spelledBytes;
  }

  public boolean wantsSample() {
    return bytesUntilSample < 0;
  }

  /** Which of a part's rows should give the next sample. The choices are spread evenly. */
  public int rowToSample(int rows) {
    return (int) ((Integer.toUnsignedLong(samples * 0x9E3779B9) * rows) >>> Integer.SIZE);
  }

  public void addSample(Slice key) {
    hasTexts = true;
    texts.sample.writeSized(key);
    bytesUntilSample += BYTES_PER_SAMPLE;
    samples++;
  }

  /** Takes the part's texts that get a number, each after its length. */
  public ByteWriter definitions() {
    hasTexts = true;
    return texts.definitions;
  }

  /** Has the part in hand pack what it will {@link #define}. */
  public void packDefinitions() {
    packed = new PackedTexts();
    definitions().write(PACKED);
  }

  /** Takes the part's next text that gets a number. */
  public void define(Slice text) {
    if (packed == null) {
      definitions().writeSized(text);
    } else {
      packed.append(text);
    }
  }

  /** Asks for the numbers of the part's first definitions. */
  public void ask(NumberRequest request) {
    requests.writeVarInt(partCount - 1);
    request.writeTo(requests);
  }

  /** Takes the part's rows, after what it holds. */
  public ByteWriter rows() {
    return parts;
  }

  /** Most parts have no texts. For the others, it moves the rows to make room. */
  public void endPart() {
    if (hasTexts) {
      hasTexts = false;
      insertTexts();
    }
  }

  private void insertTexts() {
    ByteWriter sample = texts.sample;
    ByteWriter definitions = texts.definitions;
    int rowBytes = parts.size() - rowsOffset;
    int shift = sizedBytes(sample) + sizedBytes(definitions) - NO_TEXTS_BYTES;
    shift += packed == null ? 0 : Bytes.varLongSize(packed.size()) + packed.size();
    byte[] array = parts.reserve(shift);
    System.arraycopy(array, rowsOffset, array, rowsOffset + shift, rowBytes);
    parts.setSize(rowsOffset - NO_TEXTS_BYTES);
    parts.writeSized(sample);
    parts.writeSized(definitions);
    if (packed != null) {
      parts.writeSized(packed.all());
      packed = null;
    }
    parts.setSize(parts.size() + rowBytes);
    sample.reset();
    definitions.reset();
    texts.definitions = definitions.array().length > KEPT_BYTES ? new ByteWriter() : definitions;
  }

  public long heapBytes() {
    return (long) parts.array().length + requests.array().length;
  }

  private static int sizedBytes(ByteWriter texts) {
    return Bytes.varLongSize(texts.size()) + texts.size();
  }

  /** Valid until the next {@link #reset}. */
  public Slice parts() {
    return parts.slice();
  }

  /** Valid until the next {@link #reset}. */
  public Slice requests() {
    return requests.slice();
  }
}
