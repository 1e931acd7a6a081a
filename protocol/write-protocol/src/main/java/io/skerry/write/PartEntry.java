package io.skerry.write;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.format.Since;
import io.skerry.logclient.AppendRecords;
import io.skerry.rows.DeltaRows;
import java.util.List;

/**
 * A reusable view of a part as the log holds it.
 *
 * <pre>
 * entry = version:u8 slot:varint generation:varint cut:varint head:varint place definitions rows
 * place = numbering:u32 first:varint? table:u32? checksum:u32?
 * </pre>
 *
 * <p>The rows are {@link io.skerry.rows.NumberedRows}, and the definitions are texts that get the
 * next numbers, each after its length. In version 4 the numbers are those of the region's table.
 * The low two bits of {@code head} are its {@link Start}, the next says that the rows are coded as
 * {@link DeltaRows}, and the rest is the length of the definitions. With none, the version has the
 * bit {@link AppendRecords#ROUTINE}.
 *
 * <p>In version 3 the numbers are provisional, and one bit says that they start again from 0.
 * Version 2 has no {@link Place}. Version 1 has a batch after its third number.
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

  /** What begins with an entry. The log has the ordinal. */
  public enum Start {
    NOTHING,
    /** A numbering from 0. If the numbers are the table's, that starts again. */
    AFRESH,
    /** A numbering that goes on from the table which earlier leaders have left. */
    FROM_TABLE,
    /** Only a buffer of the leader's. */
    BUFFER
  }

  /**
   * The place of an entry whose numbers are the table's.
   *
   * @param table the numbering that started the table. Like {@code first}, it is left out unless
   *     the entry has definitions or is {@link Start#FROM_TABLE}
   * @param checksum only for that start: the checksum of the table's texts before this entry
   */
  @Since(4)
  public record TablePlace(Start start, int numbering, int first, int table, int checksum) {}

  private static final List<Start> STARTS = List.of(Start.values());
  private static final int TABLE_VERSION = 4;
  private static final int VERSION = 3;
  private static final int UNPLACED_VERSION = 2;
  private static final int BATCH_VERSION = 1;

  private static final int CODED = 4;

  /** Larger rows stay plain, so that applying them needs no second copy on the heap. */
  private static final int MAX_CODED_BYTES = 4 << 20;

  private static final int KEPT_BYTES = 512 << 10;

  private final ByteReader in = new ByteReader(Slice.EMPTY);
  private final DeltaRows decoder = new DeltaRows();
  private ByteWriter decoded = new ByteWriter();
  private boolean coded;
  private boolean numbered;
  private int slot;
  private long generation;
  private long cut;
  private boolean usesTable;
  private Start start = Start.NOTHING;
  private int table;
  private int definitionsLength;
  private int checksum;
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
    writeSender(out, VERSION, frame.slot(), frame.generation(), frame.cut());
    out.writeVarInt(definitions.size() << 1 | (restartsNumbers ? 1 : 0));
    out.writeInt(place.numbering);
    if (definitions.size() > 0) {
      out.writeVarInt(place.first);
    }
    out.write(definitions.array(), 0, definitions.size());
    out.write(rows.array(), 0, rows.size());
  }

  public static void write(
      ByteWriter out,
      WriteMessage.Frame frame,
      TablePlace place,
      ByteWriter definitions,
      ByteWriter rows) {
    int routine = definitions.size() == 0 ? AppendRecords.ROUTINE : 0;
    writeSender(out, TABLE_VERSION | routine, frame.slot(), frame.generation(), frame.cut());
    int head = out.size();
    writePlace(out, place, definitions.size());
    out.write(definitions.array(), 0, definitions.size());
    if (rows.size() <= MAX_CODED_BYTES && DeltaRows.encode(rows.slice(), out)) {
      out.array()[head] |= CODED;
    } else {
      out.write(rows.array(), 0, rows.size());
    }
  }

  /** An entry that is no part, and only starts the table again. */
  public static Slice startingTable(int numbering) {
    ByteWriter out = new ByteWriter();
    writeSender(out, TABLE_VERSION, 0, 0, 0);
    writePlace(out, new TablePlace(Start.AFRESH, numbering, 0, numbering, 0), 0);
    return out.slice();
  }

  private static void writeSender(
      ByteWriter out, int version, int slot, long generation, long cut) {
    out.writeByte(version);
    out.writeVarInt(slot);
    out.writeVarLong(generation);
    out.writeVarLong(cut);
  }

  private static void writePlace(ByteWriter out, TablePlace place, int definitionsLength) {
    boolean fromTable = place.start == Start.FROM_TABLE;
    out.writeVarInt(definitionsLength << 3 | STARTS.indexOf(place.start));
    out.writeInt(place.numbering);
    if (definitionsLength > 0 || fromTable) {
      out.writeVarInt(place.first);
      out.writeInt(place.table);
    }
    if (fromTable) {
      out.writeInt(place.checksum);
    }
  }

  public void reset(Slice entry) {
    in.reset(entry.array(), entry.offset(), entry.length());
    int version = in.readByte() & (AppendRecords.ROUTINE - 1);
    usesTable = version == TABLE_VERSION;
    boolean placed = usesTable || version == VERSION;
    numbered = placed || version == UNPLACED_VERSION;
    if (!numbered && version != BATCH_VERSION) {
      throw new MalformedException(
          "found a log entry of version %d where this release reads up to %d"
              .formatted(version, TABLE_VERSION));
    }
    slot = in.readVarInt();
    generation = in.readVarLong();
    cut = in.readVarLong();
    int head = numbered ? in.readVarInt() : 0;
    start = STARTS.get(head & (usesTable ? 3 : 1));
    definitionsLength = head >>> (usesTable ? 3 : 1);
    coded = usesTable && (head & CODED) != 0;
    boolean fromTable = start == Start.FROM_TABLE;
    numbering = placed ? Bytes.getInt(in.array(), in.skip(Integer.BYTES)) : 0;
    firstNumber = (placed && defines()) || fromTable ? in.readVarInt() : 0;
    table =
        (usesTable && defines()) || fromTable
            ? Bytes.getInt(in.array(), in.skip(Integer.BYTES))
            : 0;
    checksum = fromTable ? Bytes.getInt(in.array(), in.skip(Integer.BYTES)) : 0;
    definitionsOffset = in.skip(definitionsLength);
  }

  /** False for one that is only {@linkplain #startingTable starting the table}. */
  public boolean isPart() {
    return cut != 0 || in.hasRemaining();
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
    return start == Start.AFRESH;
  }

  /** Whether the leader froze its buffer before this entry, and kept its numbers. */
  public boolean followsFlush() {
    return start == Start.BUFFER;
  }

  /**
   * The numbering that started the table which it {@linkplain #usesTable uses}; 0 if it does not
   * say.
   */
  public int table() {
    return restartsNumbers() ? numbering : table;
  }

  /** Whether its numbers are those of the region's table, and not provisional. */
  public boolean usesTable() {
    return usesTable;
  }

  /** Whether it begins a numbering from a table of so many texts, with this checksum. */
  public boolean continues(int count, int tableChecksum) {
    return start == Start.FROM_TABLE && firstNumber == count && checksum == tableChecksum;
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
    return definitionsLength > 0;
  }

  public Slice definitions() {
    return new Slice(in.array(), definitionsOffset, definitionsLength);
  }

  /** Valid until the next call. */
  public Slice rows() {
    Slice rows = new Slice(in.array(), in.position(), in.remaining());
    if (coded) {
      decoded.reset();
      decoder.decode(rows, decoded);
      rows = decoded.slice();
      if (decoded.array().length > KEPT_BYTES) {
        decoded = new ByteWriter();
      }
    }
    return rows;
  }
}
