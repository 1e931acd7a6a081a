package io.skerry.write;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.HashedRows;
import io.skerry.rows.Rows;
import java.util.Arrays;

/** Takes apart what a {@link FrameWriter} built. Reusable. */
public final class FrameReader {
  private final ByteReader in = new ByteReader(Slice.EMPTY);
  private final HashedRows rows;
  private int[] regions = new int[16];
  private long[] previousCuts = new long[16];
  private int[] firstRows = new int[17];
  private int[] bytes = new int[16];
  private int parts;

  /** The seed is that of the rows' hashes. */
  public FrameReader(long seed) {
    rows = new HashedRows(seed);
  }

  /** Throws {@link MalformedException} if the framing is broken. */
  @SuppressWarnings("ReferenceEquality")
  public void read(WriteMessage.Frame frame) {
    clear();
    Invariant.check(
        frame.schemas().array() == frame.parts().array(), "a message's slices share its array");
    for (reset(frame.schemas()); in.hasRemaining(); ) {
      int length = in.readVarInt();
      rows.addSchema(in.array(), in.skip(length), length);
    }
    for (reset(frame.parts()); in.hasRemaining(); ) {
      readPart(frame.cut());
    }
  }

  /** Lets go of the frame. */
  public void clear() {
    rows.clear();
    reset(Slice.EMPTY);
    parts = 0;
  }

  public HashedRows rows() {
    return rows;
  }

  public int parts() {
    return parts;
  }

  public int region(int part) {
    return regions[part];
  }

  /** The cut of the region's part that this one follows; 0 if the gateway holds none. */
  public long previousCut(int part) {
    return previousCuts[part];
  }

  /** The size of the part's rows in the frame. */
  public int bytes(int part) {
    return bytes[part];
  }

  public int firstRow(int part) {
    return firstRows[part];
  }

  public int endRow(int part) {
    return firstRows[part + 1];
  }

  private void reset(Slice bytes) {
    in.reset(bytes.array(), bytes.offset(), bytes.length());
  }

  private void readPart(long cut) {
    if (parts == regions.length) {
      regions = Arrays.copyOf(regions, 2 * parts);
      previousCuts = Arrays.copyOf(previousCuts, 2 * parts);
      bytes = Arrays.copyOf(bytes, 2 * parts);
      firstRows = Arrays.copyOf(firstRows, 2 * parts + 1);
    }
    regions[parts] = in.readVarInt();
    long gap = in.readVarLong();
    previousCuts[parts] = gap == 0 ? 0 : cut - gap;
    int start = in.position();
    for (int left = in.readCount(); left > 0; left--) {
      int schema = in.readVarInt();
      int body = in.skip(Rows.HEADER_BYTES);
      in.skip(Rows.length(in.array(), body) - Rows.HEADER_BYTES);
      rows.addRow(schema, body);
    }
    bytes[parts] = in.position() - start;
    firstRows[++parts] = rows.count();
  }
}
