package io.skerry.write;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;

/**
 * A reusable view of a part as the log holds it.
 *
 * <pre>
 * entry = version:u8 slot:varint generation:varint cut:varint head:varint definitions rows
 * </pre>
 *
 * <p>The rows are {@link io.skerry.rows.NumberedRows}. The low bit of {@code head} says that the
 * region's numbers start again from 0 with this entry, and the rest is the length of the {@link
 * io.skerry.rows.Definitions} that it adds. An entry of version 1 has a batch after its third
 * number.
 */
public final class PartEntry {
  private static final int VERSION = 2;
  private static final int BATCH_VERSION = 1;

  private final ByteReader in = new ByteReader(Slice.EMPTY);
  private boolean numbered;
  private int slot;
  private long generation;
  private long cut;
  private int head;
  private int definitionsOffset;

  public static void write(
      ByteWriter out,
      WriteMessage.Frame frame,
      boolean restartsNumbers,
      ByteWriter definitions,
      ByteWriter rows) {
    out.writeByte(VERSION);
    out.writeVarInt(frame.slot());
    out.writeVarLong(frame.generation());
    out.writeVarLong(frame.cut());
    out.writeVarInt(definitions.size() << 1 | (restartsNumbers ? 1 : 0));
    out.write(definitions.array(), 0, definitions.size());
    out.write(rows.array(), 0, rows.size());
  }

  public void reset(Slice entry) {
    in.reset(entry.array(), entry.offset(), entry.length());
    int version = in.readByte();
    numbered = version == VERSION;
    if (!numbered && version != BATCH_VERSION) {
      throw new MalformedException(
          "found a log entry of version %d where this release reads up to %d"
              .formatted(version, VERSION));
    }
    slot = in.readVarInt();
    generation = in.readVarLong();
    cut = in.readVarLong();
    head = numbered ? in.readVarInt() : 0;
    definitionsOffset = in.skip(head >>> 1);
  }

  public int slot() {
    return slot;
  }

  public long generation() {
    return generation;
  }

  /** The part's number, which rises among those of its gateway generation and region. */
  public long cut() {
    return cut;
  }

  /** False for an entry of 0.3.0 or earlier, whose {@link #rows} are a batch. */
  public boolean numbered() {
    return numbered;
  }

  public boolean restartsNumbers() {
    return (head & 1) != 0;
  }

  public boolean defines() {
    return head > 1;
  }

  public Slice definitions() {
    return new Slice(in.array(), definitionsOffset, head >>> 1);
  }

  public Slice rows() {
    return new Slice(in.array(), in.position(), in.remaining());
  }
}
