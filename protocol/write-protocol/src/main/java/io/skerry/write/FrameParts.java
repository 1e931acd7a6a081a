package io.skerry.write;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.Slice;
import java.util.Arrays;

/** The parts of a frame that has been taken apart, whichever form their rows have. Reusable. */
public abstract sealed class FrameParts permits FrameReader, NumberedFrameReader {
  final ByteReader in = new ByteReader(Slice.EMPTY);
  private int[] regions = new int[16];
  private long[] previousCuts = new long[16];
  private int[] firstRows = new int[17];
  private int[] bytes = new int[16];
  private int parts;

  /** Lets go of the frame. */
  public void clear() {
    reset(Slice.EMPTY);
    parts = 0;
  }

  public final int parts() {
    return parts;
  }

  public final int region(int part) {
    return regions[part];
  }

  /** The cut of the region's part that this one follows; 0 if the gateway holds none. */
  public final long previousCut(int part) {
    return previousCuts[part];
  }

  /** The size of the part's rows with their keys spelled out. */
  public final int bytes(int part) {
    return bytes[part];
  }

  public final int firstRow(int part) {
    return firstRows[part];
  }

  public final int endRow(int part) {
    return firstRows[part + 1];
  }

  final void reset(Slice source) {
    in.reset(source.array(), source.offset(), source.length());
  }

  /** Reads what {@link FrameWriter#writeHead} wrote. */
  final void beginPart(long cut) {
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

  final void endPart(int spelledBytes, int endRow) {
    bytes[parts] = spelledBytes;
    firstRows[++parts] = endRow;
  }
}
