package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.scan.SourceScan;
import io.skerry.lsm.scan.Stretch;
import io.skerry.series.Reservation;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A scan of a buffer. A piece is a whole series: one field of each of the key's streams that has
 * the metric, which is nearly always a single stream.
 */
final class BufferScan implements SourceScan {
  private static final int NO_MEMBER = -1;

  /** A member is a key number, a stream, a field, and the series' next member. */
  private static final int MEMBER_STRIDE = 4;

  private static final int STREAM = 1;
  private static final int FIELD = 2;
  private static final int NEXT = 3;

  /** A selected stream of the batch is a key number, a stream, and the schema's one before it. */
  private static final int SELECTED_STRIDE = 3;

  private static final int EARLIER = 2;

  private final BufferContents contents;
  private final long minNanos;
  private final long maxNanos;
  private final boolean labelsOnly;
  private final SelectedFields selectedFields;
  private final int[] keys;
  private final int[] heads = new int[Streams.CHAINS];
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
  private int[] firstMemberOfKey = new int[0];

  /** The current metric's range of places in {@link #fields}, and the members of its series. */
  private int metricStart;

  private int metricEnd;
  private final IntList members = new IntList();

  private boolean triedDecoding;

  /** Set if the scan is for most fields of a single stream. */
  private @Nullable DecodedRows decoded;

  static Optional<SourceScan> open(BufferContents contents, Selection selection, ScanGuard guard) {
    var fields = new SelectedFields(contents.schemas, selection, guard);
    int[] keys =
        contents.labels.select(contents, selection, key -> hasField(contents, key, fields), guard);
    return keys.length == 0
        ? Optional.empty()
        : Optional.of(new BufferScan(contents, selection, fields, keys, guard));
  }

  private static boolean hasField(BufferContents contents, int key, SelectedFields fields) {
    int stream = contents.firstStream(key);
    while (stream >= 0 && fields.count(Streams.schema(contents.records, stream)) == 0) {
      stream = contents.nextStream(stream);
    }
    return stream >= 0;
  }

  private BufferScan(
      BufferContents contents,
      Selection selection,
      SelectedFields selectedFields,
      int[] keys,
      ScanGuard guard) {
    this.contents = contents;
    this.guard = guard;
    this.minNanos = selection.minNanos();
    this.maxNanos = selection.maxNanos();
    this.selectedFields = selectedFields;
    this.keys = keys;
    labelsOnly = selection.need() == Selection.Need.LABELS;
    found = new FoundRows(guard);
    longRows = new LongRows(contents.rows.pages(), found, guard);
    batchMemory = new Reservation(guard);
    guard.reserve((long) Integer.BYTES * contents.schemas.count());
    lastSelectedOfSchema = new int[contents.schemas.count()];
    fields = new SortedFields(contents.schemas, 0);
  }

  @Override
  public boolean hasCopies() {
    return contents.texts.mayHaveCopies() && SourceScan.super.hasCopies();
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
    selected.clear();
    int fieldCount = 0;
    for (int number = from; number < to; number++) {
      int stream = contents.firstStream(keys[number]);
      for (; stream >= 0; stream = contents.nextStream(stream)) {
        int schema = Streams.schema(contents.records, stream);
        if (selectedFields.count(schema) > 0 && mayOverlap(stream)) {
          fieldCount += lastSelectedOfSchema[schema] == 0 ? selectedFields.count(schema) : 0;
          reserveBatch(to - from, fieldCount);
          select(number, stream, schema);
        }
      }
    }
    firstKey = from;
    if (selected.size() > 0 && firstMemberOfKey.length < to - from) {
      firstMemberOfKey = new int[to - from];
      Arrays.fill(firstMemberOfKey, NO_MEMBER);
    }
    sortFields(fieldCount);
  }

  /** Reserves for one more stream. A metric has at most one member for each stream. */
  private void reserveBatch(int keyCount, int fieldCount) {
    long streams = selected.size() / SELECTED_STRIDE + 1L;
    long ints = streams * (SELECTED_STRIDE + MEMBER_STRIDE) + schemasOfBatch.size();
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
      walk(stream, 0, true, 0);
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
    members.clear();
    for (int place = metricStart; place < metricEnd; place++) {
      int at = lastSelectedOfSchema[fields.schema(place)] - 1;
      for (; at >= 0; at = selected.get(at + EARLIER) - 1) {
        int number = selected.get(at);
        int member = members.size();
        members.add(number);
        members.add(selected.get(at + STREAM));
        members.add(fields.field(place));
        members.add(firstMemberOfKey[number - firstKey]);
        firstMemberOfKey[number - firstKey] = member;
      }
    }
    for (int member = members.size() - MEMBER_STRIDE; member >= 0; member -= MEMBER_STRIDE) {
      int number = members.get(member);
      if (firstMemberOfKey[number - firstKey] == member) {
        firstMemberOfKey[number - firstKey] = NO_MEMBER;
        boolean alone = members.get(member + NEXT) == NO_MEMBER;
        long latest = Streams.maxNanos(contents.records, members.get(member + STREAM));
        sink.accept(number, member, alone ? latest : Long.MAX_VALUE);
      }
    }
  }

  @Override
  public boolean read(long handle, int weightMax, Column into) {
    if (!triedDecoding) {
      triedDecoding = true;
      decoded = decodeOnlyStream();
    }
    return decoded != null
        ? decoded.appendTo(into, members.get((int) handle + FIELD), weightMax)
        : read((int) handle, false, weightMax, into);
  }

  private @Nullable DecodedRows decodeOnlyStream() {
    if (keys.length > 1 || fields.size() < 2) {
      return null;
    }
    int stream = contents.firstStream(keys[0]);
    int width = contents.schemas.fieldCount(Streams.schema(contents.records, stream));
    if (contents.nextStream(stream) >= 0 || 2 * fields.size() < width) {
      return null;
    }
    found.clear();
    walk(stream, 0, false, DecodedRows.rowsMax(width));
    if (found.count() > DecodedRows.rowsMax(width)) {
      return null;
    }
    guard.reserve(DecodedRows.heapBytes(found.count(), width));
    return DecodedRows.of(found, contents.rows.pages(), width);
  }

  private boolean read(int firstMember, boolean latestOnly, int weightMax, Column into) {
    found.clear();
    boolean alone = members.get(firstMember + NEXT) == NO_MEMBER;
    for (int member = firstMember; member != NO_MEMBER; member = members.get(member + NEXT)) {
      walk(
          members.get(member + STREAM),
          members.get(member + FIELD),
          latestOnly && alone,
          weightMax);
    }
    if (!alone) {
      found.sort();
    }
    return found.count() <= weightMax && found.appendTo(into, contents.rows.pages(), weightMax);
  }

  @Override
  public void readLatest(long handle, Column into) {
    read((int) handle, true, Integer.MAX_VALUE, into);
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
          walk(stream, field, fromNanos, toNanos, false, Integer.MAX_VALUE);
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
      findHeads(members.get(member + STREAM));
      for (int head : heads) {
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

  /** Notes a stream's rows in the time range, newest write first, until there are too many. */
  private void walk(int stream, int field, boolean latestOnly, int rowsMax) {
    walk(stream, field, minNanos, maxNanos, latestOnly, rowsMax);
  }

  private void walk(
      int stream, int field, long fromNanos, long toNanos, boolean latestOnly, int rowsMax) {
    findHeads(stream);
    byte[][] pages = contents.rows.pages();
    for (int step = 0; heads[step % Streams.CHAINS] != RowLog.NO_ROW; step++) {
      int address = heads[step % Streams.CHAINS];
      byte[] page = pages[RowLog.page(address)];
      int offset = RowLog.offset(address);
      heads[step % Streams.CHAINS] = RowLog.previous(page, offset);
      long nanos = RowLog.timestamp(page, offset);
      if (nanos >= fromNanos && nanos <= toNanos) {
        found.add(address, field);
        if (found.count() > rowsMax) {
          return;
        }
      }
      if ((nanos < fromNanos || (latestOnly && nanos <= toNanos)) && RowLog.isPeak(page, offset)) {
        return;
      }
    }
  }

  /** Finds each chain's newest row in the snapshot, and sorts them newest first. */
  private void findHeads(int stream) {
    for (int chain = 0; chain < Streams.CHAINS; chain++) {
      int address = Streams.head(contents.records, stream, chain);
      while (address >= contents.rowLimit) {
        byte[] page = contents.rows.pages()[RowLog.page(address)];
        address = RowLog.previous(page, RowLog.offset(address));
      }
      int place = chain;
      for (; place > 0 && heads[place - 1] < address; place--) {
        heads[place] = heads[place - 1];
      }
      heads[place] = address;
    }
  }
}
