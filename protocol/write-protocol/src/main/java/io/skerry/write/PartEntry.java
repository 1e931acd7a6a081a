package io.skerry.write;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.format.Since;

/**
 * A reusable view of a part as the log holds it.
 *
 * <pre>
 * entry = version:u8 slot:varint generation:varint cut:varint head:varint place definitions rows
 * place = numbering:u32 first:varint?
 * </pre>
 *
 * <p>The rows are {@link io.skerry.rows.NumberedRows}. The low bit of {@code head} says that the
 * region's numbers start again from 0 with this entry, and the rest is the length of the {@link
 * io.skerry.rows.Definitions} that it adds. Only an entry of version 3 has a {@link Place}. One of
 * version 1 has a batch after its third number.
 */
public final class PartEntry {
  /**
   * What makes an entry readable after an earlier one is lost.
   *
   * @param numbering tells its numbers from those before and after, and from another history's; not
   *     0
   * @param first the number of its first definition, which is left out if it has none
   */
  @Since(3)
  public record Place(int numbering, int first) {}

  private static final int VERSION = 3;
  private static final int UNPLACED_VERSION = 2;
  private static final int BATCH_VERSION = 1;

  private final ByteReader in = new ByteReader(Slice.EMPTY);
  private boolean numbered;
  private int slot;
  private long generation;
  private long cut;
  private int head;
  private int numbering;
  private int firstNumber;
  private int definitionsOffset;

  public static void write(
      ByteWriter out,
      WriteMessage.Frame frame,
      boolean restartsNumbers,
      Place place,
      ByteWriter definitions,
      ByteWriter rows) {
    out.writeByte(VERSION);
    out.writeVarInt(frame.slot());
    out.writeVarLong(frame.generation());
    out.writeVarLong(frame.cut());
    out.writeVarInt(definitions.size() << 1 | (restartsNumbers ? 1 : 0));
    out.writeInt(place.numbering);
    if (definitions.size() > 0) {
      out.writeVarInt(place.first);
    }
    out.write(definitions.array(), 0, definitions.size());
    out.write(rows.array(), 0, rows.size());
  }

  public void reset(Slice entry) {
    in.reset(entry.array(), entry.offset(), entry.length());
    int version = in.readByte();
    numbered = version == VERSION || version == UNPLACED_VERSION;
    if (!numbered && version != BATCH_VERSION) {
      throw new MalformedException(
          "found a log entry of version %d where this release reads up to %d"
              .formatted(version, VERSION));
    }
    slot = in.readVarInt();
    generation = in.readVarLong();
    cut = in.readVarLong();
    head = numbered ? in.readVarInt() : 0;
    numbering = version == VERSION ? Bytes.getInt(in.array(), in.skip(Integer.BYTES)) : 0;
    firstNumber = version == VERSION && defines() ? in.readVarInt() : 0;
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

  /** That of its {@link Place}; 0 if it has none. */
  public int numbering() {
    return numbering;
  }

  /** Only for an entry that has a {@link Place} and {@link #defines} something. */
  public int firstNumber() {
    return firstNumber;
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
