package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.migration.WriteOrder;
import io.skerry.lsm.scan.KeyTable;
import io.skerry.lsm.scan.SourceScan;
import io.skerry.lsm.scan.Stretch;
import io.skerry.rows.NumberedTexts;
import io.skerry.rows.ValueReader;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.Reservation;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A scan of a buffer. A piece is a whole series: one field of each of the key's streams that has
 * the metric, which is nearly always a single stream.
 */
final class BufferScan implements SourceScan {
  private static final int NO_MEMBER = -1;
  private static final int HASH_BITS_TO_SPARE = 6;

  /**
   * A member is a key number, a stream, a field, the series' next member, and the piece that is
   * expected to be read after its own.
   */
  private static final int MEMBER_STRIDE = 5;

  private static final int STREAM = 1;
  private static final int FIELD = 2;
  private static final int NEXT = 3;
  private static final int FOLLOWER = 4;

  /** A selected stream of the batch is a key number, a stream, and the schema's one before it. */
  private static final int SELECTED_STRIDE = 3;

  private static final int EARLIER = 2;

  private final BufferContents contents;
  private final Selection selection;
  private final long minNanos;
  private final long maxNanos;
  private final boolean labelsOnly;
  private final SelectedFields selectedFields;
  private int[] keys;
  private final SelectedStreams streams;
  private final StreamWalks walks;
  private final FoundRows found;
  private final LongRows longRows;
  private final ScanGuard guard;
  private final Reservation batchMemory;
  private final ByteWriter name = new ByteWriter();

  private final ByteWriter spelled = new ByteWriter();
  private int spelledKey = -1;
  private final IntList selected = new IntList();
  private final IntList schemasOfBatch = new IntList();

  /** For each schema, one more than the position of its last stream in {@link #selected}. */
  private final int[] lastSelectedOfSchema;

  private SortedFields fields;
  private int firstKey;
  private int batchKeys;
  private int[] firstMemberOfKey = new int[0];

  /** The current metric's range of places in {@link #fields}, and the members of its series. */
  private int metricStart;

  private int metricEnd;
  private final IntList members = new IntList();

  private int lastExpected = NO_MEMBER;

  /** The member in each lane of {@link #walks}, the next to be read, and how many there are. */
  private final int[] walked;

  private int nextLane;
  private int walkedLanes;
  private long walkedInstantNanos;
  private int walkedRowsMax;

  private boolean triedDecoding;

  /** Set if the scan is for most fields of a single stream. */
  private @Nullable DecodedRows decoded;

  static Optional<SourceScan> open(BufferContents contents, Selection selection, ScanGuard guard) {
    var fields = new SelectedFields(contents.schemas, selection, guard);
    var streams = new SelectedStreams(contents, fields);
    int[] keys = contents.labels.select(contents, selection, streams, guard);
    return keys.length == 0
        ? Optional.empty()
        : Optional.of(new BufferScan(contents, selection, fields, streams, keys, guard));
  }

  private BufferScan(
      BufferContents contents,
      Selection selection,
      SelectedFields selectedFields,
      SelectedStreams streams,
      int[] keys,
      ScanGuard guard) {
    this.contents = contents;
    this.selection = selection;
    this.guard = guard;
    this.minNanos = selection.minNanos();
    this.maxNanos = selection.maxNanos();
    this.selectedFields = selectedFields;
    this.streams = streams;
    this.keys = keys;
    boolean latest = selection.need() == Selection.Need.LATEST_NUMBER;
    walks = new StreamWalks(contents, keys.length, latest, guard);
    walked = new int[walks.laneCount()];
    labelsOnly = selection.need() == Selection.Need.LABELS;
    found = new FoundRows(guard);
    longRows = new LongRows(contents.rows.pages(), found, guard);
    batchMemory = new Reservation(guard);
    guard.reserve((long) Integer.BYTES * contents.schemas.count());
    lastSelectedOfSchema = new int[contents.schemas.count()];
    fields = new SortedFields(contents.schemas, 0);
  }

  @Override
  public KeyTable table() {
    return contents.table;
  }

  @Override
  public int @Nullable [] numbersIn(KeyTable table) {
    return table.identity().equals(contents.table.identity()) && contents.keyLimit <= table.count()
        ? keys
        : null;
  }

  @Override
  public boolean mayHaveCopies() {
    return contents.texts.mayHaveCopies();
  }

  @Override
  public void keep(ByteKeyTable set, boolean members) {
    guard.reserve((long) Integer.BYTES * keys.length);
    NumberedTexts texts = contents.texts;
    // Most keys are cleared by their hash, and not spelled out.
    int mask = (Integer.highestOneBit(set.size()) << HASH_BITS_TO_SPARE) - 1;
    guard.reserve(mask / Byte.SIZE);
    BitSet hashes = new BitSet();
    for (int member = 0; member < set.size(); member++) {
      hashes.set(
          texts.hashOf(
                  new Slice(set.arena(), set.start(member), set.end(member) - set.start(member)))
              & mask);
    }
    keys =
        IntList.filtered(
            keys.length,
            number -> keys[number],
            key -> members == (hashes.get(texts.hashOf(key) & mask) && isIn(set, key)));
  }

  private boolean isIn(ByteKeyTable set, int key) {
    Slice text = contents.texts.text(key, name);
    return set.find(text.array(), text.offset(), text.end()) >= 0;
  }

  @Override
  public int[] marked() {
    IntPredicate isMarked = contents.texts.markedKeys();
    IntList numbers = new IntList();
    for (int number = mayHaveCopies() ? 0 : keys.length; number < keys.length; number++) {
      if (isMarked.test(keys[number])) {
        numbers.add(number);
      }
    }
    return numbers.toArray();
  }

  @Override
  public SourceScan handOver(int[] numbers) {
    int[] given = Arrays.stream(numbers).map(number -> keys[number]).toArray();
    keys = IntList.without(keys, numbers);
    return new BufferScan(contents, selection, selectedFields, streams, given, guard);
  }

  @Override
  public void sortKeys() {
    if (keys.length > 1) {
      contents.order.sort(keys, guard);
    }
  }

  @Override
  public void startBatch(int from, int to) {
    for (int index = 0; index < schemasOfBatch.size(); index++) {
      lastSelectedOfSchema[schemasOfBatch.get(index)] = 0;
    }
    schemasOfBatch.clear();
    int fieldCount = 0;
    reserveBatch(to - from, to - from, fieldCount);
    selected.clearFor(SELECTED_STRIDE * (to - from));
    for (int number = from; number < to; number++) {
      int key = keys[number];
      for (int stream = streams.first(key); stream >= 0; stream = streams.next(key, stream)) {
        if (mayOverlap(stream)) {
          int schema = contents.schemaOf(stream);
          int streamCount = selected.size() / SELECTED_STRIDE + 1;
          if (lastSelectedOfSchema[schema] == 0 || streamCount > to - from) {
            fieldCount += lastSelectedOfSchema[schema] == 0 ? selectedFields.count(schema) : 0;
            reserveBatch(to - from, Math.max(streamCount, to - from), fieldCount);
          }
          select(number, stream, schema);
        }
      }
    }
    firstKey = from;
    batchKeys = to - from;
    sortFields(fieldCount);
  }

  /** A metric has at most one member for each stream. */
  private void reserveBatch(int keyCount, long streamCount, int fieldCount) {
    long ints = streamCount * (SELECTED_STRIDE + MEMBER_STRIDE) + schemasOfBatch.size();
    batchMemory.growTo(
        IntList.heapBytesToHold(ints)
            + (long) Integer.BYTES * keyCount
            + (long) SortedFields.HEAP_PER_FIELD * fieldCount);
  }

  private void select(int number, int stream, int schema) {
    int earlier = lastSelectedOfSchema[schema];
    if (earlier == 0) {
      schemasOfBatch.add(schema);
    }
    lastSelectedOfSchema[schema] = selected.size() + 1;
    selected.add(number);
    selected.add(stream);
    selected.add(earlier);
  }

  private void sortFields(int fieldCount) {
    fields = new SortedFields(contents.schemas, fieldCount);
    for (int index = 0; index < schemasOfBatch.size(); index++) {
      int schema = schemasOfBatch.get(index);
      selectedFields.forEach(schema, (field, suffixAt) -> fields.add(schema, field, suffixAt));
    }
    fields.sort();
    metricEnd = 0;
  }

  /**
   * A scan for labels reads no points, so it must look now at a stream that runs past the range.
   */
  private boolean mayOverlap(int stream) {
    long latest = Streams.maxNanos(contents.records, stream);
    if (labelsOnly && latest > maxNanos) {
      found.clear();
      walk(stream, 0, minNanos, maxNanos, 0);
      return found.count() > 0;
    }
    return latest >= minNanos;
  }

  @Override
  public int keyCount() {
    return keys.length;
  }

  @Override
  public void key(int number, String metric, SeriesKey into) {
    if (spelledKey != keys[number]) {
      spelledKey = keys[number];
      spelled.reset();
      contents.texts.appendText(spelledKey, spelled);
    }
    into.set(metric, spelled.array(), 0, spelled.size());
  }

  @Override
  public @Nullable Slice nextMetric() {
    metricStart = metricEnd;
    if (metricStart == fields.size()) {
      return null;
    }
    metricEnd = fields.metricEnd(metricStart);
    return fields.name(metricStart, name);
  }

  @Override
  public void listPieces(PieceSink sink) {
    if (firstMemberOfKey.length < batchKeys) {
      firstMemberOfKey = new int[batchKeys];
      Arrays.fill(firstMemberOfKey, NO_MEMBER);
    }
    members.clearFor(selected.size() / SELECTED_STRIDE * MEMBER_STRIDE);
    lastExpected = NO_MEMBER;
    walkedLanes = 0;
    for (int place = metricStart; place < metricEnd; place++) {
      int at = lastSelectedOfSchema[fields.schema(place)] - 1;
      for (; at >= 0; at = selected.get(at + EARLIER) - 1) {
        int number = selected.get(at);
        int member = members.size();
        members.add(number);
        members.add(selected.get(at + STREAM));
        members.add(fields.field(place));
        members.add(firstMemberOfKey[number - firstKey]);
        members.add(NO_MEMBER);
        firstMemberOfKey[number - firstKey] = member;
      }
    }
    for (int member = members.size() - MEMBER_STRIDE; member >= 0; member -= MEMBER_STRIDE) {
      int number = members.get(member);
      if (firstMemberOfKey[number - firstKey] == member) {
        boolean alone = members.get(member + NEXT) == NO_MEMBER;
        long latest = Streams.maxNanos(contents.records, members.get(member + STREAM));
        sink.accept(number, member, alone ? latest : Long.MAX_VALUE);
        firstMemberOfKey[number - firstKey] = NO_MEMBER;
      }
    }
  }

  @Override
  public int spelling(int number) {
    int spelling = UNNAMED;
    int member = firstMemberOfKey[number - firstKey];
    for (; member != NO_MEMBER; member = members.get(member + NEXT)) {
      int own = contents.spellingOf(members.get(member + STREAM), members.get(member + FIELD));
      spelling = Math.max(spelling, own);
    }
    return spelling;
  }

  @Override
  public void offerLatest(LatestSink sink) {
    walkedLanes = 0;
    for (int place = metricStart; place < metricEnd; place++) {
      int at = lastSelectedOfSchema[fields.schema(place)] - 1;
      while (at >= 0) {
        at = offerLatest(at, fields.field(place), sink);
      }
    }
  }

  /** Walks some of a schema's {@link #selected} streams side by side, and returns the next. */
  private int offerLatest(int first, int field, LatestSink sink) {
    walks.start(minNanos, maxNanos, Long.MAX_VALUE);
    int lanes = 0;
    int at = first;
    for (; at >= 0 && walks.hasRoom(); at = selected.get(at + EARLIER) - 1) {
      int stream = selected.get(at + STREAM);
      long latest = Math.min(maxNanos, Streams.maxNanos(contents.records, stream));
      if (sink.wants(selected.get(at), latest)) {
        walked[lanes++] = at;
        walks.add(stream, field);
      }
    }
    int finished = walks.walk(Integer.MAX_VALUE);
    byte[][] pages = contents.rows.pages();
    ValueReader value = new ValueReader();
    for (int lane = 0; lane < finished; lane++) {
      int row = walks.latestRow(lane);
      if (row != RowLog.NO_ROW) {
        byte[] page = pages[RowLog.page(row)];
        int tag = value.read(page, RowLog.offset(row) + RowLog.HEADER_BYTES, field);
        long nanos = RowLog.timestamp(page, RowLog.offset(row));
        sink.offer(selected.get(walked[lane]), nanos, row, tag, value.number());
      }
    }
    return finished < lanes ? walked[finished] : at;
  }

  @Override
  public boolean expect(long handle) {
    if (members.get((int) handle + NEXT) == NO_MEMBER) {
      if (lastExpected != NO_MEMBER) {
        members.set(lastExpected + FOLLOWER, (int) handle);
      }
      lastExpected = (int) handle;
    }
    return true;
  }

  @Override
  public boolean read(long handle, int weightMax, Column into) {
    if (!triedDecoding) {
      triedDecoding = true;
      decoded = decodeOnlyStream();
    }
    return decoded != null
        ? decoded.appendTo(into, members.get((int) handle + FIELD), weightMax)
        : read((int) handle, Long.MIN_VALUE, weightMax, into);
  }

  private @Nullable DecodedRows decodeOnlyStream() {
    if (keys.length > 1 || fields.size() < 2) {
      return null;
    }
    int stream = contents.firstStream(keys[0]);
    int width = contents.schemas.fieldCount(contents.schemaOf(stream));
    if (contents.nextStream(stream) >= 0 || 2 * fields.size() < width) {
      return null;
    }
    found.clear();
    walk(stream, 0, minNanos, maxNanos, DecodedRows.rowsMax(width));
    if (found.count() > DecodedRows.rowsMax(width)) {
      return null;
    }
    guard.reserve(DecodedRows.heapBytes(found.count(), width));
    return DecodedRows.of(found, contents.rows.pages(), width);
  }

  private boolean read(int firstMember, long instantNanos, int weightMax, Column into) {
    found.clear();
    if (members.get(firstMember + NEXT) == NO_MEMBER) {
      walks.addTo(found, laneOf(firstMember, instantNanos, weightMax));
    } else {
      for (int member = firstMember;
          member != NO_MEMBER && found.count() <= weightMax;
          member = members.get(member + NEXT)) {
        walk(
            members.get(member + STREAM),
            members.get(member + FIELD),
            minNanos,
            maxNanos,
            weightMax - found.count());
      }
      found.sort();
    }
    return found.count() <= weightMax && found.appendTo(into, contents.rows.pages(), weightMax);
  }

  /** Unless the member has been walked, it is walked now, beside those that are expected next. */
  private int laneOf(int member, long instantNanos, int rowsMax) {
    if (instantNanos == walkedInstantNanos && rowsMax == walkedRowsMax) {
      for (; nextLane < walkedLanes; nextLane++) {
        if (walked[nextLane] == member) {
          return nextLane;
        }
      }
    }
    walks.start(minNanos, maxNanos, instantNanos);
    int lanes = 0;
    for (int next = member;
        next != NO_MEMBER && walks.hasRoom();
        next = members.get(next + FOLLOWER)) {
      walked[lanes++] = next;
      walks.add(members.get(next + STREAM), members.get(next + FIELD));
    }
    walkedLanes = walks.walk(rowsMax);
    // So that none is walked ahead twice, if a reader goes back to some for their earlier points.
    for (int lane = 0; lane < walkedLanes; lane++) {
      members.set(walked[lane] + FOLLOWER, NO_MEMBER);
    }
    walkedInstantNanos = instantNanos;
    walkedRowsMax = rowsMax;
    nextLane = 0;
    return 0;
  }

  @Override
  public void readFrom(long handle, long instantNanos, Column into) {
    read((int) handle, instantNanos, Integer.MAX_VALUE, into);
  }

  @Override
  public List<Stretch> split(long handle, int points) {
    int member = (int) handle;
    if (points < contents.rowCount || members.get(member + NEXT) != NO_MEMBER) {
      return longRows.split(headsOf(handle), minNanos, maxNanos, points);
    }
    // It cannot be too long, so only a read need walk it, and only as far back as its range.
    int stream = members.get(member + STREAM);
    int field = members.get(member + FIELD);
    Stretch.Reader reader =
        (fromNanos, toNanos, weightMax, into) -> {
          found.clear();
          walk(stream, field, fromNanos, toNanos, Integer.MAX_VALUE);
          return found.appendTo(into, contents.rows.pages(), weightMax);
        };
    long latest = Math.min(maxNanos, Streams.maxNanos(contents.records, stream));
    return List.of(new Stretch(minNanos, latest, reader));
  }

  /** The newest {@linkplain RowWalk#row row} of each chain of each of a piece's streams. */
  private long[] headsOf(long handle) {
    LongStream.Builder allHeads = LongStream.builder();
    int chains = 0;
    for (int member = (int) handle; member != NO_MEMBER; member = members.get(member + NEXT)) {
      for (int chain = 0; chain < Streams.CHAINS; chain++) {
        int head = contents.head(members.get(member + STREAM), chain);
        if (head != RowLog.NO_ROW) {
          guard.admitPoints(++chains);
          allHeads.add(RowWalk.row(head, members.get(member + FIELD)));
        }
      }
    }
    return allHeads.build().toArray();
  }

  @Override
  public boolean ordersWrites() {
    return true;
  }

  @Override
  public WriteOrder writeOrder(long handle) {
    return new RowOrder(headsOf(handle), contents.rows.pages(), guard);
  }

  /** Adds a stream's rows in a range to {@link #found}, until they are over {@code rowsMax}. */
  private void walk(int stream, int field, long fromNanos, long toNanos, int rowsMax) {
    walkedLanes = 0;
    walks.start(fromNanos, toNanos, Long.MIN_VALUE);
    walks.add(stream, field);
    walks.walk(rowsMax);
    walks.addTo(found, 0);
  }
}
