package io.skerry.write;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.format.Feature;
import io.skerry.base.format.Since;
import io.skerry.logclient.AppendRecords;
import io.skerry.rows.DeltaRowsWriter;
import io.skerry.rows.PackedTexts;

/**
 * A reusable view of a part as the log holds it.
 *
 * <pre>
 * entry = version:u8 slot:varint generation:varint cut:varint length:varint? place definitions rows
 * place = numbering:u32 first:varint? table:u32? checksum:u32?
 * </pre>
 *
 * <p>The rows are {@link io.skerry.rows.DeltaRows}, and the definitions are texts that get the next
 * numbers of the region's table, each after its length. Bits 5 and 6 of {@code version} are the
 * entry's {@link Start}. {@code length} is that of the definitions. With none it is left out, and
 * the version has the bit {@link AppendRecords#ROUTINE}.
 *
 * <p>In version 3 the rows are {@link io.skerry.rows.NumberedRows}, and their numbers provisional.
 * {@code length} is always there, above a bit that says that they start again from 0, as they do at
 * each flush below format level 4. Its definitions join the table in order. It has a {@link Place}
 * where version 4 has a {@link TablePlace}, and version 2 has neither. Version 1 has a batch after
 * its third number.
 *
 * <p>Version 5, from format level 7, is version 4 with its definitions as {@link PackedTexts}.
 *
 * <p>From format level 6, bit 4 of {@code version} says that the entry is {@link #isRanked}.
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
    /**
     * A numbering that goes on from the table which earlier leaders have left. Its later entries
     * may say so again.
     */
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

  private static final Start[] STARTS = Start.values();
  private static final int PACKED_VERSION = 5;
  private static final int TABLE_VERSION = 4;
  private static final int VERSION = 3;
  private static final int UNPLACED_VERSION = 2;
  private static final int BATCH_VERSION = 1;

  private static final int VERSION_BITS = 5;
  private static final int RANKED = 0x10;

  private final ByteReader in = new ByteReader(Slice.EMPTY);
  private boolean numbered;
  private boolean ranked;
  private int slot;
  private long generation;
  private long cut;
  private boolean usesTable;
  private boolean packed;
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
      DeltaRowsWriter rows) {
    writeSender(
        out, versionOf(place, definitions.size()), frame.slot(), frame.generation(), frame.cut());
    writePlace(out, place, definitions.size());
    out.write(definitions.array(), 0, definitions.size());
    rows.finish(out);
  }

  /** An entry that is no part, and only starts the table again. */
  public static Slice startingTable(int numbering) {
    return withoutPart(new TablePlace(Start.AFRESH, numbering, 0, numbering, 0), Slice.EMPTY);
  }

  /** An entry that is no part, and only has a place in the table, and perhaps definitions. */
  public static Slice withoutPart(TablePlace place, Slice definitions) {
    ByteWriter out = new ByteWriter();
    // It is not routine, so it gives the length of its definitions even if it has none.
    writeSender(out, versionOf(place, 0) & ~AppendRecords.ROUTINE, 0, 0, 0);
    if (definitions.length() == 0) {
      out.writeVarInt(0);
    }
    writePlace(out, place, definitions.length());
    out.write(definitions);
    return out.slice();
  }

  /** The same with at least one definition, as {@link PackedTexts}. */
  public static Slice withPacked(TablePlace place, Slice definitions) {
    Slice entry = withoutPart(place, definitions);
    entry.array()[entry.offset()] += (byte) (PACKED_VERSION - TABLE_VERSION);
    return entry;
  }

  /** Whether an entry is far more work than its size says. */
  public static boolean isPacked(Slice entry) {
    return (entry.array()[entry.offset()] & (RANKED - 1)) == PACKED_VERSION;
  }

  /** One that is no part, with provisional numbers and at least one definition. */
  public static Slice withoutPart(Place place, Slice definitions) {
    ByteWriter out = new ByteWriter();
    writeSender(out, VERSION, 0, 0, 0);
    out.writeVarInt(definitions.length() << 1);
    out.writeInt(place.numbering);
    out.writeVarInt(place.first);
    out.write(definitions);
    return out.slice();
  }

  @SuppressWarnings("EnumOrdinal")
  private static int versionOf(TablePlace place, int definitionsLength) {
    int routine = definitionsLength == 0 ? AppendRecords.ROUTINE : 0;
    return routine | place.start.ordinal() << VERSION_BITS | TABLE_VERSION;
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
    if (definitionsLength > 0) {
      out.writeVarInt(definitionsLength);
    }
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
    int first = in.readByte();
    int version = first & (RANKED - 1);
    ranked = (first & RANKED) != 0;
    packed = version == PACKED_VERSION;
    usesTable = packed || version == TABLE_VERSION;
    boolean placed = usesTable || version == VERSION;
    numbered = placed || version == UNPLACED_VERSION;
    if (!numbered && version != BATCH_VERSION) {
      throw new MalformedException(
          "found a log entry of version %d where this release reads up to %d"
              .formatted(version, PACKED_VERSION));
    }
    slot = in.readVarInt();
    generation = in.readVarLong();
    cut = in.readVarLong();
    int length = numbered && (first & AppendRecords.ROUTINE) == 0 ? in.readVarInt() : 0;
    start = STARTS[usesTable ? (first >>> VERSION_BITS) & 3 : length & 1];
    definitionsLength = usesTable ? length : length >>> 1;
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

  /** Changes an entry's bytes, so that it {@link #isRanked}. */
  public static void markRanked(Slice entry) {
    entry.array()[entry.offset()] |= RANKED;
  }

  /**
   * Whether its leader knew of {@link Feature#FIXED_RANK}. A region's writes have that meaning from
   * its first such entry on, so every copy of the region changes at the same place.
   */
  public boolean isRanked() {
    return ranked;
  }

  /** False for one that is {@link #withoutPart}. */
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
    Slice stored = new Slice(in.array(), definitionsOffset, definitionsLength);
    return packed ? PackedTexts.unpack(stored) : stored;
  }

  /** As {@link io.skerry.rows.DeltaRows}, in any version that is {@link #numbered}. */
  public Slice rows() {
    Slice rows = new Slice(in.array(), in.position(), in.remaining());
    return numbered && !usesTable ? DeltaRowsWriter.of(rows) : rows;
  }
}
