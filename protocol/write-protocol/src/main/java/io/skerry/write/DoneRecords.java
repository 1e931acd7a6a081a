package io.skerry.write;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;

/**
 * A cursor over packed acknowledgements, each a region and a part's sequence as varints. One covers
 * that part and every earlier part of the region that the gateway still holds: they are durable and
 * readable.
 */
public final class DoneRecords {
  private final ByteReader in = new ByteReader(Slice.EMPTY);
  private int region;
  private long sequence;

  public static void write(ByteWriter out, int region, long sequence) {
    out.writeVarInt(region);
    out.writeVarLong(sequence);
  }

  public void reset(Slice done) {
    in.reset(done.array(), done.offset(), done.length());
  }

  public boolean next() {
    if (!in.hasRemaining()) {
      return false;
    }
    region = in.readVarInt();
    sequence = in.readVarLong();
    return true;
  }

  public int region() {
    return region;
  }

  public long sequence() {
    return sequence;
  }
}
