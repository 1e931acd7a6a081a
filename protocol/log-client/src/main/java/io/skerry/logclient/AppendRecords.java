package io.skerry.logclient;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;

/** A cursor over packed appends: region, epoch, sequence and length as varints, then the entry. */
public final class AppendRecords {
  /**
   * A writer sets this bit of an entry's first byte to call it <i>routine</i>. The log tells
   * readers of each region's last entry that is not.
   */
  public static final int ROUTINE = 0x80;

  private final ByteReader in = new ByteReader(Slice.EMPTY);
  private int region;
  private long epoch;
  private long sequence;
  private int entryOffset;

  public static void write(ByteWriter out, int region, long epoch, long sequence, Slice entry) {
    out.writeVarInt(region);
    out.writeVarLong(epoch);
    out.writeVarLong(sequence);
    out.writeSized(entry);
  }

  public void reset(Slice records) {
    in.reset(records.array(), records.offset(), records.length());
  }

  public boolean next() {
    if (!in.hasRemaining()) {
      return false;
    }
    region = in.readVarInt();
    epoch = in.readVarLong();
    sequence = in.readVarLong();
    entryOffset = in.skip(in.readVarInt());
    return true;
  }

  /** For the log's leader, since every replica would stop at a record that it cannot judge. */
  public boolean nextChecked() {
    boolean found = next();
    if (found && (sequence < 1 || region < 0)) {
      throw new MalformedException("regions start at 0 and sequences at 1");
    }
    return found;
  }

  /** The offset after the record. */
  public int end() {
    return in.position();
  }

  public Slice entry() {
    return new Slice(in.array(), entryOffset, entryLength());
  }

  public boolean routine() {
    return entryLength() > 0 && (array()[entryOffset] & ROUTINE) != 0;
  }

  public int region() {
    return region;
  }

  public long epoch() {
    return epoch;
  }

  public long sequence() {
    return sequence;
  }

  /** The array that the offsets point into. */
  public byte[] array() {
    return in.array();
  }

  public int entryOffset() {
    return entryOffset;
  }

  public int entryLength() {
    return in.position() - entryOffset;
  }
}
