package io.skerry.storage.intake;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.base.format.Feature;
import io.skerry.lsm.SeriesTable;
import io.skerry.rows.HashedRows;
import io.skerry.rows.Keys;
import io.skerry.rows.Numbering;
import io.skerry.rows.PackedTexts;
import io.skerry.storage.services.MemoryBudget;
import io.skerry.storage.services.Services;
import io.skerry.write.NumberAnswer;
import io.skerry.write.NumberRequest;
import io.skerry.write.NumberedFrameReader;
import io.skerry.write.PartEntry;
import io.skerry.write.PartEntry.Start;
import io.skerry.write.TablePrefix;
import io.skerry.write.WriteMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The numbers that a leader's log entries use for keys and schemas.
 *
 * <p>They are those of the region's table, which outlive flushes. But a new leader takes writes
 * before it knows that table, and until then its numbers are <i>provisional</i>. If there is no
 * table to go on with, they stay so until its first flush. Gateways are told only the table's.
 */
final class KeyDictionaryWriter {
  private static final Logger LOG = LoggerFactory.getLogger(KeyDictionaryWriter.class);

  /** So many of a leader's first entries name the table, and then each whose count is 2^n. */
  private static final int ENTRIES_NAMING_TABLE = 16;

  private static final int MAX_REPEATED_BYTES = 64 << 10;

  private final Services services;
  private final MemoryBudget memory;

  /** Null if the next entry starts the numbers again. */
  private @Nullable Numbering own;

  /** Null unless such a gateway has written with the {@link #own} numbers. */
  private @Nullable OldGatewayNumbers oldGateways;

  private long heapBytes;
  private long definedBytes;

  /** What entries call these numbers. */
  private int id;

  private boolean ofTable;

  /** How the next entry begins them, if it does. */
  private Start start = Start.AFRESH;

  /** See {@link PartEntry.TablePlace}. */
  private int tableStart;

  private int checksum;

  /** While the earlier epochs' table may yet be continued: every definition logged so far. */
  private @Nullable ByteWriter provisionalTexts;

  /** How many entries have gone on from the earlier epochs' table; -1 if it is not that one. */
  private long continuedFor = -1;

  /** The table's last texts, whose numbers no entry has stated yet. */
  private Slice unstated = Slice.EMPTY;

  private int firstUnstated;

  /** What the last entry defined, for the next to repeat. */
  private Slice unrepeated = Slice.EMPTY;

  private int firstUnrepeated;

  /** Whether texts have got numbers since the last part's entry. */
  private boolean definedAhead;

  /** See {@link #takeCopies}. */
  private List<Slice> copies = List.of();

  KeyDictionaryWriter(Services services, boolean inherits) {
    this.services = services;
    memory = services.memory();
    provisionalTexts = inherits ? new ByteWriter(0) : null;
  }

  /** What a flush would free. */
  long provisionalBytes() {
    return ofTable ? 0 : heapBytes;
  }

  /** What a new table would free. */
  long tableBytes() {
    return ofTable ? heapBytes : 0;
  }

  /** The size of all texts to which parts have made it give a number. */
  long definedBytes() {
    return definedBytes;
  }

  boolean ofTable() {
    return ofTable;
  }

  boolean awaitTable() {
    return provisionalTexts != null;
  }

  /** Whether the next entry begins a numbering, which needs an id. */
  boolean begin() {
    return start == Start.AFRESH || start == Start.FROM_TABLE;
  }

  /** Has the next entry say that a buffer ends here. */
  void onFlush() {
    start = begin() ? start : Start.BUFFER;
  }

  /**
   * Goes on with the numbers of a table that has all entries of the earlier epochs, if there is
   * one. Applying this epoch's entries adds their texts to it in the order that is followed here.
   *
   * @param stated how many of its texts need not be logged again
   */
  void continueFrom(@Nullable SeriesTable table, int stated) {
    ByteReader texts = new ByteReader(Objects.requireNonNull(provisionalTexts).slice());
    provisionalTexts = null;
    if (table == null) {
      return;
    }
    Numbering continued = Numbering.continuing(table.texts());
    HashedRows hashed = new HashedRows(services.hasher());
    ByteWriter added = new ByteWriter();
    ByteWriter joined = new ByteWriter();
    for (int number = stated; number < table.count(); number++) {
      joined.writeSized(table.texts().text(number, added));
    }
    while (texts.hasRemaining()) {
      Slice text = texts.readSized();
      hashed.clear();
      hashed.addSchema(text.array(), text.offset(), text.length());
      added.reset();
      var _ = continued.number(hashed, 0, added);
      joined.write(added.slice());
    }

    if (continued.count() > services.settings().tableTexts()) {
      // No gateway could be told the last numbers. The next flush starts a new table.
      return;
    }
    tableStart = table.startedBy();
    checksum = continued.checksum();
    unstated = joined.slice();
    firstUnstated = stated;
    continuedFor = 0;

    memory.addNumbers(-heapBytes);
    own = continued;
    oldGateways = null;
    ofTable = true;
    unrepeated = Slice.EMPTY;
    start = Start.FROM_TABLE;
    measure();
  }

  /** Whether {@link #stateNumbers} must come before the next {@link #write}. */
  boolean hasUnstated() {
    return unstated.length() > 0;
  }

  /**
   * The entries that begin the table's numbers with this id, and say which ones provisional texts
   * got. Those follow from all earlier entries, but a forced recovery may lack some of them.
   */
  List<Slice> stateNumbers(int nextId) {
    id = nextId;
    start = Start.NOTHING;
    List<Slice> entries = new ArrayList<>();
    int count = Objects.requireNonNull(own).count();
    entries.add(PartEntry.withoutPart(place(Start.FROM_TABLE, count), Slice.EMPTY));
    entries.addAll(entriesDefining(firstUnstated, unstated));
    unstated = Slice.EMPTY;
    measure();
    return entries;
  }

  /** Entries of about a page each, with no rows. */
  private List<Slice> entriesDefining(int first, Slice definitions) {
    List<Slice> entries = new ArrayList<>();
    ByteWriter some = new ByteWriter();
    int number = first;
    for (ByteReader texts = new ByteReader(definitions); texts.hasRemaining(); some.reset()) {
      int from = number;
      for (; texts.hasRemaining() && some.size() < memory.pageBytes(); number++) {
        some.writeSized(texts.readSized());
      }
      entries.add(
          ofTable
              ? PartEntry.withoutPart(place(Start.NOTHING, from), some.slice())
              : PartEntry.withoutPart(new PartEntry.Place(id, from), some.slice()));
    }
    return entries;
  }

  /**
   * The entries to follow the one just written. They have its definitions again, if those are too
   * large to keep for the next part's entry.
   */
  List<Slice> takeCopies() {
    List<Slice> taken = copies;
    copies = List.of();
    return taken;
  }

  private PartEntry.TablePlace place(Start begins, int first) {
    return new PartEntry.TablePlace(begins, id, first, tableStart, checksum);
  }

  /** If only the first entry named the table, none could be read without that one. */
  private Start nextStart() {
    if (continuedFor < 0 || start != Start.NOTHING) {
      return start;
    }
    continuedFor++;
    return continuedFor < ENTRIES_NAMING_TABLE || Long.bitCount(continuedFor) == 1
        ? Start.FROM_TABLE
        : start;
  }

  /** Whether it holds texts that the table may have by now. */
  boolean awaitApply() {
    return ofTable && !begin() && own != null && own.isMostlyPassing();
  }

  /** Lets go of the texts that are applied, if the table has reached these numbers. */
  void onApplied(@Nullable SeriesTable table, int numbering) {
    if (own != null && table != null && numbering == id) {
      own.leaveTo(table.texts());
      measure();
    }
  }

  /** The entry that starts the table again, with numbers of this id. */
  Slice startTable(int nextId) {
    end();
    own = new Numbering();
    ofTable = true;
    start = Start.NOTHING;
    id = nextId;
    tableStart = id;
    return PartEntry.startingTable(id);
  }

  /** See {@link RegionWritePath#warm}. */
  static long warm(@Nullable KeyDictionaryWriter[] byPart) {
    long sum = 0;
    for (KeyDictionaryWriter numbers : byPart) {
      sum += numbers == null ? 0 : numbers.heapBytes + numbers.continuedFor;
    }
    for (KeyDictionaryWriter numbers : byPart) {
      sum += numbers == null || numbers.own == null ? 0 : numbers.own.count();
    }
    return sum;
  }

  long touchTexts(NumberedFrameReader parts, int part, int step) {
    return own == null ? 0 : parts.touchTexts(part, own, step);
  }

  /** Whether a part stands alone, or uses only numbers that this numbering has told. */
  boolean canWrite(Arrival arrival, int part) {
    NumberedFrameReader frame = arrival.parts();
    if (frame.knownTexts(part) == 0) {
      return true;
    } else if (!arrival.frame().usesTables()) {
      return oldGateways != null && oldGateways.knows(arrival, part);
    }
    return mayTell()
        && frame.numbering(part) == id
        && frame.knownTexts(part) <= Objects.requireNonNull(own).count();
  }

  /** Whether the numbers are the table's, and have an id. */
  boolean mayTell() {
    return ofTable && !begin();
  }

  /**
   * Answers the request of the part that was just written. Its definitions may never be committed,
   * but then no later leader's table has the prefix that the gateway is told.
   *
   * @param checksPrefix whether the gateway may have its numbers from an earlier leader
   */
  NumberAnswer answer(int region, NumberRequest request, boolean checksPrefix, Slice numbers) {
    Invariant.check(mayTell(), "provisional numbers are not told");
    Numbering table = Objects.requireNonNull(own);
    Invariant.check(
        table.count() <= services.settings().tableTexts(), "a number that is told fits its field");
    TablePrefix known = request.known();
    boolean continues =
        checksPrefix
            && known.table() == tableStart
            && table.beginsWith(known.count(), known.checksum());
    return new NumberAnswer(
        region,
        id,
        new TablePrefix(tableStart, table.count(), table.checksum()),
        continues ? request : new NumberRequest(TablePrefix.NONE, request.tags()),
        numbers.slice(0, Integer.BYTES * request.texts()));
  }

  /**
   * Whether all of a part's texts must pass {@link #defineAhead} before its {@link #write}. In its
   * own entry they would be copied whole many times, and no budget is charged for those copies.
   */
  boolean mustDefineAhead(NumberedFrameReader parts, int part) {
    return parts.isPacked(part)
        ? parts.bytes(part) > memory.definitionsPerRegionBytes()
        : parts.textBytes(part) > memory.definitionsPerEntryBytes()
            && parts.usesTables()
            && services.context().formats().has(Feature.PACKED_KEYS);
  }

  /**
   * The entries that number the new ones among some of a part's texts, each twice, a page at a time
   * and packed. They add no point, so the part's own entry is small and still has all of its rows.
   */
  List<Slice> defineAhead(NumberedFrameReader parts, int part, int from, int to, int nextId) {
    if (!ofTable) {
      // A manifest may have to spell provisional texts out, and so many would end them anyway.
      end();
    }
    Numbering numbering = open(nextId);
    List<Slice> entries = new ArrayList<>();
    ByteWriter page = new ByteWriter();
    for (int text = from; text < to; page.reset()) {
      int first = unrepeated.length() > 0 ? firstUnrepeated : numbering.count();
      page.write(unrepeated);
      unrepeated = Slice.EMPTY;
      int repeatedBytes = page.size();
      while (text < to && page.size() < memory.pageBytes()) {
        parts.define(part, text++, numbering, page);
      }
      definedBytes += page.size() - repeatedBytes;
      if (page.size() > 0) {
        Slice packed = PackedTexts.pack(page.slice());
        entries.add(PartEntry.withPacked(place(nextStart(), first), packed));
        entries.add(PartEntry.withPacked(place(Start.NOTHING, first), packed));
        start = Start.NOTHING;
      }
    }
    definedAhead = true;
    measure();
    return entries;
  }

  /** Ends numbers that a part has filled ahead of an entry which it then did not get. */
  void endIfLeftFull() {
    if (definedAhead && own != null && isFull(own)) {
      end();
    }
  }

  private boolean isFull(Numbering numbering) {
    return numbering.isFull(
        services.settings().tableTexts(),
        ofTable ? memory.tableTextBytes() : memory.definitionsPerRegionBytes());
  }

  /** The numbering of the next entry, which takes this id if it {@link #begin}s. */
  private Numbering open(int nextId) {
    if (own == null) {
      own = new Numbering();
      ofTable = provisionalTexts == null;
    }
    id = begin() ? nextId : id;
    tableStart = start == Start.AFRESH ? id : tableStart;
    return own;
  }

  /**
   * Writes the entry of a part that will be logged, with the help of two empty writers. Numbers
   * that {@link #begin} take the given id. Returns those of the texts that the part spells out.
   */
  Slice write(
      Arrival arrival,
      int part,
      int nextId,
      ByteWriter definitions,
      ByteWriter rows,
      ByteWriter entry) {
    Numbering numbering = open(nextId);
    int first = numbering.count();
    WriteMessage.Frame frame = arrival.frame();
    NumberedFrameReader parts = arrival.parts();
    if (parts.refusal(part) instanceof NumberedFrameReader.Refusal(int count, Slice key)) {
      LOG.error(
          "region {}: refused {} rows with malformed labels from the gateway in slot {}, such as"
              + " {}",
          parts.region(part),
          count,
          frame.slot(),
          Keys.describeMalformed(key));
    }
    Slice numbers = Slice.EMPTY;
    if (frame.usesTables()) {
      numbers = parts.number(part, numbering, definitions);
    } else {
      oldGateways = oldGateways == null ? new OldGatewayNumbers() : oldGateways;
      oldGateways.number(arrival, part, numbering, definitions);
    }
    definedBytes += definitions.size();
    boolean defines = definitions.size() > 0;
    boolean repeats = unrepeated.length() > 0;
    if (provisionalTexts != null && defines) {
      provisionalTexts.write(definitions.slice());
      // The next flush then starts a new table, as if the earlier epochs had left none.
      provisionalTexts = memory.mayKeepTexts(provisionalTexts.size()) ? provisionalTexts : null;
    }
    int from = defines || repeats ? repeatLastDefinitions(first, definitions) : first;
    if (ofTable) {
      parts.rows().write(parts.firstRow(part), parts.endRow(part), arrival.deltas());
      PartEntry.write(entry, frame, place(nextStart(), from), definitions, arrival.deltas());
    } else {
      parts.rows().write(parts.firstRow(part), parts.endRow(part), rows);
      PartEntry.write(entry, frame, begin(), new PartEntry.Place(id, from), definitions, rows);
    }
    start = Start.NOTHING;
    boolean grown = defines || definedAhead;
    definedAhead = false;
    if (grown && isFull(numbering)) {
      end();
    } else if (grown || repeats || (translates() && parts.spelledTexts(part) > 0)) {
      measure();
    }
    return numbers;
  }

  /**
   * Puts the previous entry's definitions before this one's, so that its loss would cost no later
   * rows. Returns the number of the first.
   */
  private int repeatLastDefinitions(int first, ByteWriter definitions) {
    Slice last = unrepeated;
    int from = last.length() > 0 ? firstUnrepeated : first;
    int size = definitions.size();
    boolean repeats = size > 0;
    boolean keeps = repeats && size <= Math.min(MAX_REPEATED_BYTES, memory.pageBytes());
    copies = repeats && !keeps ? entriesDefining(first, definitions.slice()) : List.of();
    unrepeated = keeps ? Slice.of(definitions.toArray()) : Slice.EMPTY;
    firstUnrepeated = first;
    if (last.length() > 0) {
      byte[] array = definitions.reserve(last.length());
      System.arraycopy(array, 0, array, last.length(), size);
      System.arraycopy(last.array(), last.offset(), array, 0, last.length());
      definitions.setSize(size + last.length());
    }
    return from;
  }

  boolean translates() {
    return oldGateways != null;
  }

  void forgetTranslations() {
    oldGateways = null;
    measure();
  }

  void end() {
    provisionalTexts = null;
    unstated = Slice.EMPTY;
    unrepeated = Slice.EMPTY;
    continuedFor = -1;
    start = Start.AFRESH;
    own = null;
    forgetTranslations();
    ofTable = false;
  }

  private void measure() {
    long bytes = own == null ? 0 : own.heapBytes();
    bytes += unstated.length() + unrepeated.length();
    bytes += provisionalTexts == null ? 0 : provisionalTexts.array().length;
    bytes += oldGateways == null ? 0 : oldGateways.heapBytes();
    memory.addNumbers(ofTable ? 0 : bytes - heapBytes);
    heapBytes = bytes;
  }
}
