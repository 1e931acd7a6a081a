package io.skerry.logclient;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;

/** A cursor over packed appends: region, epoch, sequence and length as varints, then the entry. */
public final class AppendRecords {
  /**
   * A writer sets this bit of an entry's first byte to call it <i>routine</i>. The log tells
   * readers of each region's last entry that is not.
   */
  public static final int ROUTINE = 0x80;

  /** Of a varint's value. */
  private static final int BITS_PER_BYTE = 7;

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
    if (in.remaining() >= Long.BYTES && readShortHead(Bytes.getLong(in.array(), in.position()))) {
      return true;
    }
    region = in.readVarInt();
    epoch = in.readVarLong();
    sequence = in.readVarLong();
    entryOffset = in.skip(in.readVarInt());
    return true;
  }

  /**
   * Reads the four varints if they lie in this word, with no branch on their lengths. Each record
   * is passed about ten times on its way through the log.
   */
  private boolean readShortHead(long word) {
    // The top bits of the varints' last bytes, from the first varint on, from the second, and so
    // on.
    long first = ~word & 0x8080_8080_8080_8080L;
    long second = first & (first - 1);
    long third = second & (second - 1);
    long fourth = third & (third - 1);
    int regionEnd = BITS_PER_BYTE * bytesThrough(first);
    int epochEnd = BITS_PER_BYTE * bytesThrough(second);
    int sequenceEnd = BITS_PER_BYTE * bytesThrough(third);
    int headBytes = bytesThrough(fourth);
    int end = BITS_PER_BYTE * headBytes;
    if (fourth == 0 || regionEnd >= Integer.SIZE || end - sequenceEnd >= Integer.SIZE) {
      return false;
    }
    long bits = withoutTopBits(word);
    region = (int) (bits & ~(-1L << regionEnd));
    epoch = (bits & ~(-1L << epochEnd)) >>> regionEnd;
    sequence = (bits & ~(-1L << sequenceEnd)) >>> epochEnd;
    int length = (int) ((bits & ~(-1L << end)) >>> sequenceEnd);
    entryOffset = in.skip(headBytes + length) + headBytes;
    return true;
  }

  private static int bytesThrough(long topBits) {
    return (Long.numberOfTrailingZeros(topBits) + 1) >>> 3;
  }

  /** As {@link Long#compress} would give it, which is slow on most ARM processors. */
  private static long withoutTopBits(long word) {
    long pairs = (word & 0x007F_007F_007F_007FL) | (word & 0x7F00_7F00_7F00_7F00L) >>> 1;
    long fours = (pairs & 0x0000_3FFF_0000_3FFFL) | (pairs & 0x3FFF_0000_3FFF_0000L) >>> 2;
    return (fours & 0x0FFF_FFFFL) | (fours & 0x0FFF_FFFF_0000_0000L) >>> 4;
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
