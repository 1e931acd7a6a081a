package io.skerry.logclient;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;

/** A cursor over packed acknowledgements, each a region and a cut's number as varints. */
public final class ReceiptRecords {
  private final ByteReader in = new ByteReader(Slice.EMPTY);
  private int region;
  private long cut;

  public static void write(ByteWriter out, int region, long cut) {
    out.writeVarInt(region);
    out.writeVarLong(cut);
  }

  public void reset(Slice records) {
    in.reset(records.array(), records.offset(), records.length());
  }

  public boolean next() {
    if (!in.hasRemaining()) {
      return false;
    }
    region = in.readVarInt();
    cut = in.readVarLong();
    return true;
  }

  public int region() {
    return region;
  }

  public long cut() {
    return cut;
  }
}
