package io.skerry.write;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.Digests;
import io.skerry.rows.ForeignRows;
import io.skerry.rows.Numbering;
import io.skerry.rows.Rows;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Takes apart what a {@link NumberedFrameWriter} built. Reusable. */
public final class NumberedFrameReader {
  /**
   * Rows that were taken out of a part for their malformed keys, which gateways up to 0.9.0 can
   * send. The rest of the part is other senders', and goes on.
   */
  public record Refusal(int rows, Slice someKey) {}

  // For each part. One more first text ends the last.
  private static final int NUMBERING = 0;
  private static final int KNOWN_TEXTS = 1;
  private static final int FIRST_TEXT = 2;
  private static final int SAMPLE = 3;
  private static final int SAMPLE_BYTES = 4;

  /** Where its request is, plus one, or else 0. */
  private static final int REQUEST = 5;

  private static final int VALUES_BYTES = 6;
  private static final int IS_PACKED = 7;
  private static final int TEXT_BYTES = 8;
  private static final int PART_INTS = 9;

  private final ForeignRows rows;
  private final Map<Integer, Refusal> refusals = new HashMap<>();
  private int[] heads = new int[16 * PART_INTS];
  private long cut;
  private boolean usesTables;
  private final ByteReader in = new ByteReader(Slice.EMPTY);
  private Slice requests = Slice.EMPTY;
  private int[] regions = new int[16];
  private long[] previousCuts = new long[16];
  private int[] firstRows = new int[17];
  private int[] bytes = new int[16];
  private int parts;
  private int mostTextBytes;

  public NumberedFrameReader(Digests hasher) {
    rows = new ForeignRows(hasher);
  }

  /** Throws {@link MalformedException} if the framing is broken, or a number is not defined. */
  public void read(WriteMessage.Frame frame) {
    var _ = read(frame, /* unpacks= */ true);
  }

  /** The same, but gives up at packed definitions, which may be far more work than their size. */
  public boolean readUnlessPacked(WriteMessage.Frame frame) {
    return read(frame, /* unpacks= */ false);
  }

  private boolean read(WriteMessage.Frame frame, boolean unpacks) {
    clear();
    cut = frame.cut();
    usesTables = frame.usesTables();
    for (reset(frame.parts()); in.hasRemaining(); ) {
      if (!readPart(unpacks)) {
        return false;
      }
    }
    requests = frame.requests();
    for (ByteReader next = new ByteReader(requests); next.hasRemaining(); ) {
      int part = next.readVarInt();
      int offset = next.position() - requests.offset();
      if (!frame.usesTables()
          || part < 0
          || part >= parts
          || NumberRequest.read(next).texts() > spelledTexts(part)) {
        throw new MalformedException("a request is for texts that no part spells out");
      }
      heads[part * PART_INTS + REQUEST] = offset + 1;
    }
    return true;
  }

  /** Lets go of the frame. */
  public void clear() {
    reset(Slice.EMPTY);
    requests = Slice.EMPTY;
    parts = 0;
    mostTextBytes = 0;
    rows.clear();
    refusals.clear();
  }

  public int parts() {
    return parts;
  }

  /** See {@link WriteMessage.Frame#usesTables}. */
  public boolean usesTables() {
    return usesTables;
  }

  public int region(int part) {
    return regions[part];
  }

  /** The cut of the region's part that this one follows; 0 if the gateway holds none. */
  public long previousCut(int part) {
    return previousCuts[part];
  }

  /** The size of the part's rows with their keys spelled out. */
  public int bytes(int part) {
    return bytes[part];
  }

  /** The same with no keys. */
  public int bytesWithoutKeys(int part) {
    return Rows.HEADER_BYTES * (endRow(part) - firstRow(part))
        + heads[part * PART_INTS + VALUES_BYTES];
  }

  public int firstRow(int part) {
    return firstRows[part];
  }

  public int endRow(int part) {
    return firstRows[part + 1];
  }

  public ForeignRows rows() {
    return rows;
  }

  /** The {@link NumberAnswer#numbering} whose numbers the part uses. */
  public int numbering(int part) {
    return heads[part * PART_INTS + NUMBERING];
  }

  /** How many of those numbers it may use. With none, the part stands alone. */
  public int knownTexts(int part) {
    return heads[part * PART_INTS + KNOWN_TEXTS];
  }

  /** See {@link ForeignRows#number}. It must be called once, before the part's rows are written. */
  public Slice number(int part, Numbering own, ByteWriter definitions) {
    return spelledTexts(part) == 0
        ? Slice.EMPTY
        : translate(part, own, definitions, IntUnaryOperator.identity());
  }

  /** The same for a part whose known texts do not have the region's numbers. */
  public Slice translate(int part, Numbering own, ByteWriter definitions, IntUnaryOperator known) {
    return rows.number(rangeOf(part), own, definitions, known);
  }

  private ForeignRows.Part rangeOf(int part) {
    return new ForeignRows.Part(
        firstRow(part), endRow(part), knownTexts(part), firstText(part), firstText(part + 1));
  }

  /** What the part had besides its {@link #rows}, if anything. */
  public @Nullable Refusal refusal(int part) {
    return refusals.isEmpty() ? null : refusals.get(part);
  }

  /** Whether its definitions came packed, which only a cluster of format level 7 allows. */
  public boolean isPacked(int part) {
    return heads[part * PART_INTS + IS_PACKED] != 0;
  }

  /** The size of the texts that it spells out, unless it {@link #isPacked}. */
  public int textBytes(int part) {
    return heads[part * PART_INTS + TEXT_BYTES];
  }

  /** The most {@link #textBytes} of any part. */
  public int mostTextBytes() {
    return mostTextBytes;
  }

  /** See {@link ForeignRows#define}. The text counts from the part's first. */
  public void define(int part, int text, Numbering own, ByteWriter definitions) {
    rows.define(firstText(part) + text, own, definitions);
  }

  /** See {@link ForeignRows#touch}. */
  public long touchTexts(int part, Numbering own, int step) {
    return rows.touch(firstText(part), firstText(part + 1), own, step);
  }

  /** None for a part with a {@link #refusal}, so that its keys keep coming spelled out. */
  public @Nullable NumberRequest request(int part) {
    int offset = heads[part * PART_INTS + REQUEST] - 1;
    return offset < 0 || refusal(part) != null
        ? null
        : NumberRequest.read(new ByteReader(requests.slice(offset, requests.length() - offset)));
  }

  private int firstText(int part) {
    return heads[part * PART_INTS + FIRST_TEXT];
  }

  public int spelledTexts(int part) {
    return firstText(part + 1) - firstText(part);
  }

  public boolean hasSample(int part) {
    return heads[part * PART_INTS + SAMPLE_BYTES] > 0;
  }

  /** Some of the part's keys, each after its length. */
  public Slice sample(int part) {
    return new Slice(
        in.array(), heads[part * PART_INTS + SAMPLE], heads[part * PART_INTS + SAMPLE_BYTES]);
  }

  private boolean readPart(boolean unpacks) {
    int at = parts() * PART_INTS;
    if (at + 2 * PART_INTS > heads.length) {
      heads = Arrays.copyOf(heads, 2 * heads.length);
    }
    beginPart();
    int count = in.readCount();
    int spelledBytes = in.readVarInt();
    heads[at + NUMBERING] = in.readVarInt();
    heads[at + KNOWN_TEXTS] = in.readVarInt();
    heads[at + REQUEST] = 0;
    heads[at + SAMPLE_BYTES] = in.readVarInt();
    heads[at + SAMPLE] = in.skip(heads[at + SAMPLE_BYTES]);
    int textBytes = in.readCount();
    boolean packed =
        textBytes == 1
            && new Slice(in.array(), in.position(), 1).equals(NumberedFrameWriter.PACKED);
    heads[at + IS_PACKED] = packed ? 1 : 0;
    heads[at + TEXT_BYTES] = textBytes;
    mostTextBytes = Math.max(mostTextBytes, textBytes);
    if (packed && !unpacks) {
      return false;
    } else if (packed) {
      in.skip(textBytes);
      rows.readPackedTexts(in.readSized());
    } else {
      rows.readTexts(in, textBytes);
    }
    heads[at + PART_INTS + FIRST_TEXT] = rows.textCount();
    if (heads[at + KNOWN_TEXTS] < 0) {
      throw new MalformedException("a part knows more texts than a table holds");
    }
    heads[at + VALUES_BYTES] =
        rows.readRows(
            in, count, heads[at + KNOWN_TEXTS] + rows.textCount() - heads[at + FIRST_TEXT]);
    endPart(spelledBytes, rows.count());
    if (spelledTexts(parts - 1) > 0) {
      removeMalformed(parts - 1);
    }
    return true;
  }

  private void removeMalformed(int part) {
    Slice key = rows.removeMalformed(rangeOf(part));
    if (key != null) {
      refusals.put(part, new Refusal(endRow(part) - rows.count(), key));
      firstRows[part + 1] = rows.count();
    }
  }

  private void reset(Slice source) {
    in.reset(source.array(), source.offset(), source.length());
  }

  private void beginPart() {
    if (parts == regions.length) {
      regions = Arrays.copyOf(regions, 2 * parts);
      previousCuts = Arrays.copyOf(previousCuts, 2 * parts);
      bytes = Arrays.copyOf(bytes, 2 * parts);
      firstRows = Arrays.copyOf(firstRows, 2 * parts + 1);
    }
    regions[parts] = in.readVarInt();
    long gap = in.readVarLong();
    previousCuts[parts] = gap == 0 ? 0 : cut - gap;
  }

  private void endPart(int spelledBytes, int endRow) {
    bytes[parts] = spelledBytes;
    firstRows[++parts] = endRow;
  }
}
