package io.skerry.write;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;

/**
 * A cursor over packed parts. Each is a varint of the region and the {@code first} flag, then a
 * sized {@link PartEntry}, which goes into the log as it is.
 */
public final class PartRecords {
  private final ByteReader in = new ByteReader(Slice.EMPTY);
  private int regionAndFirst;
  private int entryOffset;

  public static void write(
      ByteWriter out,
      int region,
      boolean first,
      int slot,
      long generation,
      long sequence,
      byte[] batch,
      int batchOffset,
      int batchLength) {
    out.writeVarInt(region << 1 | (first ? 1 : 0));
    out.writeVarInt(
        1
            + Bytes.varLongSize(slot)
            + Bytes.varLongSize(generation)
            + Bytes.varLongSize(sequence)
            + batchLength);
    out.writeByte(PartEntry.VERSION);
    out.writeVarInt(slot);
    out.writeVarLong(generation);
    out.writeVarLong(sequence);
    out.write(batch, batchOffset, batchLength);
  }

  public void reset(Slice parts) {
    in.reset(parts.array(), parts.offset(), parts.length());
  }

  public boolean next() {
    if (!in.hasRemaining()) {
      return false;
    }
    regionAndFirst = in.readVarInt();
    entryOffset = in.skip(in.readVarInt());
    return true;
  }

  public int region() {
    return regionAndFirst >>> 1;
  }

  /** Whether every earlier part of this gateway and region is acknowledged or abandoned. */
  public boolean first() {
    return (regionAndFirst & 1) != 0;
  }

  /** The part as it is logged, without a copy. */
  public Slice entry() {
    return new Slice(in.array(), entryOffset, in.position() - entryOffset);
  }
}
