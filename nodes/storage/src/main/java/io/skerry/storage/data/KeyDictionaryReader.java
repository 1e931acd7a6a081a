package io.skerry.storage.data;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.SeriesTable;
import io.skerry.rows.Aliases;
import io.skerry.rows.DeltaRows;
import io.skerry.rows.Digests;
import io.skerry.rows.NumberedTexts;
import io.skerry.storage.manifest.StoredTable;
import io.skerry.write.PartEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A region's table, and what the numbers of its next entry stand for there. They are the table's
 * own, or <i>provisional</i> ones of a leader that does not know those. Only a table that the log
 * has started is stored. Any other ends with its buffers.
 *
 * <p>All numbers are known, unless a forced recovery has given up an entry that may have defined
 * some, or started them again. A row is read only if its numbers are certain. Provisional texts
 * join a table in order, so after a loss none may join it: nothing would say where.
 */
final class KeyDictionaryReader {
  /** No key or schema of under 128 bytes begins with this byte. */
  private static final byte NO_TEXT = (byte) 0xFF;

  /** In a manifest, an id and whether there are holes come first, in the guise of a text. */
  private static final int HEAD_BYTES = 3 + Integer.BYTES;

  private final Digests hasher;
  private @Nullable SeriesTable table;

  /** Those of the provisional numbers, if any are defined. */
  private @Nullable Aliases aliases;

  /** Whether the numbers are the table's own. */
  private boolean ofTable;

  /** That of the entries' {@link PartEntry.Place}; 0 if they have none. */
  private int id;

  private boolean holes;
  private boolean adrift;

  /** Whether the stored table may lack texts, so that it cannot tell the next one's number. */
  private boolean tableHoles;

  /** A table with holes, while entries cannot use it. A later one may say that it does. */
  private @Nullable SeriesTable setAside;

  private int stated;

  /** How many texts the last entry added to the table. No other entry has them. */
  private int unrepeated;

  KeyDictionaryReader(Digests hasher) {
    this.hasher = hasher;
  }

  /** Whether it cannot tell what any number of the next entry means, unless that entry says. */
  boolean adrift() {
    return adrift;
  }

  boolean whole() {
    return !holes && !adrift;
  }

  @Nullable SeriesTable table() {
    return table;
  }

  /** The one that the log has started, even while it is set aside. */
  @Nullable SeriesTable storedTable() {
    return isStored() ? table : setAside;
  }

  /**
   * How many texts of the {@link #wholeTable} came neither from the latest provisional entries, nor
   * from the last entry before those.
   */
  int stated() {
    return ofTable ? texts().count() - unrepeated : stated;
  }

  /** The table, if it is a stored one and its next number is certain. */
  @Nullable SeriesTable wholeTable() {
    return isStored() && !tableHoles ? table : null;
  }

  /** What entries call the table's numbers; 0 if they do not use them. */
  int tableNumbering() {
    return ofTable ? id : 0;
  }

  /** The table's number for each of those of the entry just learned. */
  IntUnaryOperator tableNumbers() {
    return aliases == null ? IntUnaryOperator.identity() : aliases;
  }

  /** Without the table. */
  long heapBytes() {
    return aliases == null ? 0 : aliases.heapBytes();
  }

  /** Whether none of the numbers so far mean anything in an entry. */
  boolean endBefore(PartEntry part) {
    return part.restartsNumbers()
        || !part.numbered()
        || (part.numbering() != 0 && (part.numbering() != id || part.usesTable() != ofTable));
  }

  /** Whether an entry before which the numbers {@linkplain #endBefore end} needs another table. */
  boolean tableEndsBefore(PartEntry part) {
    if (!part.usesTable()) {
      return tableHoles;
    }
    return table == null || !isStored() || !part.continues(table.count(), table.texts().checksum());
  }

  /** No later entry uses the provisional numbers so far. */
  void endProvisional() {
    adrift = false;
    if (!ofTable) {
      forget();
    }
  }

  /** To be called when no buffer is being written. */
  void releaseUnstoredTable() {
    if (aliases == null && !isStored()) {
      table = null;
    }
  }

  void clear() {
    endTable();
    setAside = null;
  }

  /** For an entry that {@linkplain #tableEndsBefore needs another table}. */
  void endTableBefore(PartEntry part) {
    if (setAside != null) {
      var _ = completes(setAside, part);
    }
    endTable();
  }

  /** Takes another copy of the table, if that is the one which the entry goes on from. */
  boolean adopt(SeriesTable other, PartEntry part) {
    if (!completes(other, part)) {
      return false;
    }
    clear();
    table = other;
    return true;
  }

  /** Has the provisional texts join a table, if the entry's checksum shows that no others did. */
  private boolean completes(SeriesTable other, PartEntry part) {
    List<Slice> joining = new ArrayList<>();
    int checksum = other.texts().checksum();
    for (int number = 0; table != null && !isStored() && number < table.count(); number++) {
      Slice text = texts().text(number, new ByteWriter(0));
      if (texts().isKnown(number) && other.texts().tryFind(text) < 0) {
        joining.add(text);
        checksum = NumberedTexts.checksumWith(checksum, text);
      }
    }
    if (!part.continues(other.count() + joining.size(), checksum)) {
      return false;
    }
    joining.forEach(other.texts()::intern);
    other.summarize();
    return true;
  }

  private void endTable() {
    forget();
    setAside = tableHoles ? table : setAside;
    table = null;
    tableHoles = false;
  }

  void onEntryLost() {
    tableHoles = isStored();
    if (tableHoles) {
      load(save());
    }
    holes = true;
    adrift = true;
  }

  /** Takes in the next entry's definitions. It is {@link #adrift} if it cannot place them. */
  void learn(PartEntry part, long sequence) {
    boolean doubtful = place(part, sequence);
    if (!adrift && part.defines()) {
      define(part.firstNumber(), part.definitions());
    }
    adrift |= doubtful && !DeltaRows.areBelow(part.rows(), count());
  }

  /**
   * The same in steps. Each call of the result takes in about so many bytes, and says whether it
   * must be called again.
   */
  BooleanSupplier learnInSlices(PartEntry part, long sequence, int sliceBytes) {
    boolean doubtful = place(part, sequence);
    ByteReader texts = new ByteReader(adrift ? Slice.EMPTY : part.definitions());
    return new BooleanSupplier() {
      private int number = part.firstNumber();

      @Override
      public boolean getAsBoolean() {
        if (!texts.hasRemaining()) {
          adrift |= doubtful && !DeltaRows.areBelow(part.rows(), count());
          return false;
        }
        int first = number;
        int from = texts.position();
        for (; texts.hasRemaining() && texts.position() - from < sliceBytes; number++) {
          texts.skip(texts.readVarInt());
        }
        define(first, new Slice(texts.array(), from, texts.position() - from));
        return true;
      }
    };
  }

  /**
   * Turns to an entry's numbers, or goes {@link #adrift}. Says whether the entry continues numbers
   * that had no text yet, or ones that the manifest lacks.
   */
  private boolean place(PartEntry part, long sequence) {
    if (endBefore(part)) {
      begin(part, sequence);
    } else {
      adrift = part.numbering() == 0 && (adrift || id != 0);
    }
    unrepeated = 0;
    if (adrift) {
      return false;
    }
    if (table == null) {
      table = new SeriesTable(SeriesTable.UNSTORED, hasher);
    }
    return aliases == null && id == 0 && part.numbered() && !part.restartsNumbers();
  }

  private void define(int first, Slice texts) {
    addUnknown(first - count());
    int before = count();
    add(first, texts);
    unrepeated += count() - before;
  }

  private void begin(PartEntry part, long sequence) {
    stated = stated();
    if (tableEndsBefore(part)) {
      endTableBefore(part);
    }
    forget();
    if (part.usesTable() && part.table() == 0) {
      adrift = true;
      return;
    }
    id = part.numbering();
    ofTable = part.usesTable();
    if (ofTable && table == null) {
      table =
          setAside != null && resumes(setAside, part)
              ? setAside
              : new SeriesTable(SeriesTable.idOf(part.table(), sequence), hasher);
      setAside = null;
    }
    holes =
        part.numbered()
            && !part.restartsNumbers()
            && !(ofTable && part.continues(texts().count(), texts().checksum()));
    tableHoles = ofTable && holes;
  }

  private static boolean resumes(SeriesTable earlier, PartEntry part) {
    return !part.restartsNumbers()
        && earlier.startedBy() == part.table()
        && (earlier.count() <= part.firstNumber()
            || (part.defines()
                && earlier.texts().tryFind(new ByteReader(part.definitions()).readSized())
                    == part.firstNumber()));
  }

  /** Those rows of the entry just learned whose numbers are known. */
  Slice readable(Slice rows) {
    return holes
        ? DeltaRows.filter(
            rows, number -> number < count() && texts().isKnown(tableNumbers().applyAsInt(number)))
        : rows;
  }

  /** What a manifest is to say of the table. */
  Optional<StoredTable.State> tableState() {
    return Optional.ofNullable(storedTable())
        .map(
            stored ->
                new StoredTable.State(
                    stored.id(),
                    stored.count(),
                    stored.texts().checksum(),
                    tableNumbering(),
                    wholeTable() == null));
  }

  /** The provisional numbers, for a manifest. It must not be {@link #adrift}. */
  Slice save() {
    if (aliases == null) {
      return Slice.EMPTY;
    }
    ByteWriter out = new ByteWriter();
    if (id != 0) {
      out.writeByte(HEAD_BYTES - 1);
      out.writeByte(NO_TEXT);
      out.writeByte(holes ? 1 : 0);
      out.writeInt(id);
    }
    ByteWriter scratch = new ByteWriter();
    for (int number = 0; number < aliases.count(); number++) {
      out.writeSized(texts().text(aliases.applyAsInt(number), scratch));
    }
    return Slice.of(out.toArray());
  }

  /** Begins with a manifest's table. */
  void loadTable(SeriesTable loaded, StoredTable.State state) {
    clear();
    table = loaded;
    stated = loaded.count();
    tableHoles = state.holes();
    id = state.numbering();
    ofTable = id != 0;
    holes = ofTable && tableHoles;
  }

  /** Takes in what was {@linkplain #save saved}, after any table of the same manifest. */
  void load(Slice saved) {
    if (saved.length() == 0) {
      return;
    } else if (tableHoles) {
      endTable();
    }
    if (table == null) {
      table = new SeriesTable(SeriesTable.UNSTORED, hasher);
    }
    byte[] bytes = saved.array();
    int at = saved.offset();
    if (saved.length() > HEAD_BYTES && bytes[at] == HEAD_BYTES - 1 && bytes[at + 1] == NO_TEXT) {
      holes = bytes[at + 2] != 0;
      id = Bytes.getInt(bytes, at + 3);
      add(0, saved.slice(HEAD_BYTES, saved.length() - HEAD_BYTES));
    } else {
      add(0, saved);
    }
  }

  private boolean isStored() {
    return table != null && table.id() != SeriesTable.UNSTORED;
  }

  private void forget() {
    aliases = null;
    unrepeated = 0;
    ofTable = false;
    id = 0;
    holes = false;
    adrift = false;
  }

  private NumberedTexts texts() {
    return Objects.requireNonNull(table).texts();
  }

  private int count() {
    return ofTable ? texts().count() : aliases == null ? 0 : aliases.count();
  }

  private void addUnknown(int count) {
    if (count > 0) {
      ByteWriter texts = new ByteWriter();
      for (int text = 0; text < count; text++) {
        texts.writeSized(NumberedTexts.UNKNOWN);
      }
      add(count(), texts.slice());
      holes = true;
      tableHoles |= ofTable;
    }
  }

  private void add(int first, Slice texts) {
    if (ofTable) {
      ByteReader in = new ByteReader(texts);
      for (int number = first; in.hasRemaining(); number++) {
        Invariant.check(
            texts().intern(in.readSized()) == number, "every copy numbers a text as the log does");
      }
    } else {
      aliases = aliases == null ? new Aliases() : aliases;
      ByteReader in = new ByteReader(texts);
      // An entry with a place may repeat definitions.
      for (int number = first; id != 0 && number < aliases.count() && in.hasRemaining(); number++) {
        in.skip(in.readVarInt());
      }
      aliases.define(new Slice(in.array(), in.position(), in.remaining()), texts());
    }
    Objects.requireNonNull(table).summarize();
  }
}
