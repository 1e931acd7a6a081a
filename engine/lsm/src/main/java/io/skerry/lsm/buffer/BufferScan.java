package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.migration.WriteOrder;
import io.skerry.lsm.scan.KeyTable;
import io.skerry.lsm.scan.KeysInSet;
import io.skerry.lsm.scan.SourceScan;
import io.skerry.lsm.scan.Stretch;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.Reservation;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A scan of a buffer. A piece is a whole series: one field of each of the key's streams that has
 * the metric, which is nearly always a single stream.
 */
final class BufferScan implements SourceScan {
  private static final int NO_MEMBER = -1;

  /** A member is a place in {@link #selected}, a field, and the series' next member. */
  private static final int MEMBER_STRIDE = 3;

  private static final int FIELD = 1;
  private static final int NEXT = 2;

  /**
   * A selected stream of the batch is a key number, a stream, the schema's one before it, and the
   * two halves of its {@linkplain GroupScan#latest latest row}.
   */
  private static final int SELECTED_STRIDE = 5;

  private static final int STREAM = 1;
  private static final int EARLIER = 2;
  private static final int LATEST = 3;

  private final BufferContents contents;
  private final Selection selection;
  private final long minNanos;
  private final long maxNanos;
  private final SelectedFields selectedFields;
  private int[] keys;
  private final SelectedStreams streams;
  private final GroupScans groups;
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
    groups = new GroupScans(contents, minNanos, maxNanos, guard);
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
    var inSet = new KeysInSet(contents.texts, set, guard);
    keys = IntList.filtered(keys.length, number -> keys[number], key -> members == inSet.test(key));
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
    wantStreams(from, to);
    int fieldCount = 0;
    for (int at = 0; at < selected.size(); at += SELECTED_STRIDE) {
      int stream = selected.get(at + STREAM);
      long latest = groupOf(at).latest(slotOf(at), minNanos, maxNanos);
      if (latest != GroupScan.NO_ROW) {
        int schema = contents.schemaOf(stream);
        if (lastSelectedOfSchema[schema] == 0) {
          fieldCount += selectedFields.count(schema);
          schemasOfBatch.add(schema);
        }
        selected.set(at + EARLIER, lastSelectedOfSchema[schema]);
        selected.set(at + LATEST, (int) (latest >>> Integer.SIZE));
        selected.set(at + LATEST + 1, (int) latest);
        lastSelectedOfSchema[schema] = at + 1;
      }
    }
    reserveBatch(to - from, selected.size() / SELECTED_STRIDE, fieldCount);
    firstKey = from;
    batchKeys = to - from;
    sortFields(fieldCount);
  }

  private void wantStreams(int from, int to) {
    groups.clear();
    reserveBatch(to - from, to - from, 0);
    selected.clearFor(SELECTED_STRIDE * (to - from));
    for (int number = from; number < to; number++) {
      int key = keys[number];
      for (int stream = streams.first(key); stream >= 0; stream = streams.next(key, stream)) {
        int streamCount = selected.size() / SELECTED_STRIDE + 1;
        if (streamCount > to - from) {
          reserveBatch(to - from, streamCount, 0);
        }
        groups.want(stream);
        selected.add(number);
        selected.add(stream);
        for (int rest = EARLIER; rest < SELECTED_STRIDE; rest++) {
          selected.add(0);
        }
      }
    }
  }

  /** These three take a place in {@link #selected}. */
  private GroupScan groupOf(int at) {
    return groups.of(selected.get(at + STREAM));
  }

  private int slotOf(int at) {
    return Streams.slot(contents.records, selected.get(at + STREAM));
  }

  private long latestOf(int at) {
    if (groups.mayReopen(selected.get(at + STREAM))) {
      return groupOf(at).latest(slotOf(at), minNanos, maxNanos);
    }
    return (long) selected.get(at + LATEST) << Integer.SIZE | selected.get(at + LATEST + 1);
  }

  /** A metric has at most one member for each stream. */
  private void reserveBatch(int keyCount, long streamCount, int fieldCount) {
    long ints = streamCount * (SELECTED_STRIDE + MEMBER_STRIDE) + schemasOfBatch.size();
    batchMemory.growTo(
        IntList.heapBytesToHold(ints)
            + (long) Integer.BYTES * keyCount
            + (long) SortedFields.HEAP_PER_FIELD * fieldCount);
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
    for (int place = metricStart; place < metricEnd; place++) {
      int at = lastSelectedOfSchema[fields.schema(place)] - 1;
      for (; at >= 0; at = selected.get(at + EARLIER) - 1) {
        int number = selected.get(at);
        int member = members.size();
        members.add(at);
        members.add(fields.field(place));
        members.add(firstMemberOfKey[number - firstKey]);
        firstMemberOfKey[number - firstKey] = member;
      }
    }
    for (int member = members.size() - MEMBER_STRIDE; member >= 0; member -= MEMBER_STRIDE) {
      int number = selected.get(members.get(member));
      if (firstMemberOfKey[number - firstKey] == member) {
        sink.accept(number, member, latestNanos(member));
        firstMemberOfKey[number - firstKey] = NO_MEMBER;
      }
    }
  }

  private long latestNanos(int firstMember) {
    long nanos = Long.MIN_VALUE;
    for (int member = firstMember; member != NO_MEMBER; member = members.get(member + NEXT)) {
      int at = members.get(member);
      nanos = Math.max(nanos, groupOf(at).nanosOf(latestOf(at)));
    }
    return nanos;
  }

  @Override
  public int spelling(int number) {
    int spelling = UNNAMED;
    int member = firstMemberOfKey[number - firstKey];
    for (; member != NO_MEMBER; member = members.get(member + NEXT)) {
      int stream = selected.get(members.get(member) + STREAM);
      spelling = Math.max(spelling, contents.spellingOf(stream, members.get(member + FIELD)));
    }
    return spelling;
  }

  @Override
  public void offerLatest(LatestSink sink) {
    Column point = new Column(false);
    point.extend(1);
    for (int place = metricStart; place < metricEnd; place++) {
      int at = lastSelectedOfSchema[fields.schema(place)] - 1;
      for (; at >= 0; at = selected.get(at + EARLIER) - 1) {
        long latest = latestOf(at);
        SortedRows rows = groupOf(at).partOf(latest);
        int row = (int) latest;
        long nanos = rows.nanos(row);
        if (sink.wants(selected.get(at), nanos)) {
          rows.readValue(row, fields.field(place), point, 0);
          sink.offer(selected.get(at), nanos, rows.order(row), point.tags()[0], point.numbers()[0]);
        }
      }
    }
  }

  @Override
  public boolean read(long handle, int weightMax, Column into) {
    return read((int) handle, minNanos, maxNanos, weightMax, into);
  }

  @Override
  public void readFrom(long handle, long instantNanos, Column into) {
    int at = members.get((int) handle);
    long latest = groupOf(at).latest(slotOf(at), minNanos, Math.min(maxNanos, instantNanos));
    long fromNanos = latest == GroupScan.NO_ROW ? minNanos : groupOf(at).nanosOf(latest);
    read((int) handle, fromNanos, maxNanos, Integer.MAX_VALUE, into);
  }

  private boolean read(int member, long fromNanos, long toNanos, int weightMax, Column into) {
    int at = members.get(member);
    int field = members.get(member + FIELD);
    return members.get(member + NEXT) == NO_MEMBER
        ? groupOf(at).read(slotOf(at), field, fromNanos, toNanos, weightMax, into)
        : rowsOf(member).read(fromNanos, toNanos, weightMax, into);
  }

  @Override
  public List<Stretch> split(long handle, int points) {
    int member = (int) handle;
    int at = members.get(member);
    if (members.get(member + NEXT) != NO_MEMBER || groupOf(at).rowCount(slotOf(at)) > points) {
      return rowsOf(member).split(minNanos, maxNanos, points);
    }
    Stretch.Reader reader = groupOf(at).readerOf(slotOf(at), members.get(member + FIELD));
    return List.of(new Stretch(minNanos, latestNanos(member), reader));
  }

  private SeriesRows rowsOf(int firstMember) {
    var series = new SeriesRows(guard);
    for (int member = firstMember; member != NO_MEMBER; member = members.get(member + NEXT)) {
      int at = members.get(member);
      groupOf(at).addRuns(slotOf(at), members.get(member + FIELD), series);
    }
    return series;
  }

  @Override
  public boolean ordersWrites() {
    return true;
  }

  @Override
  public WriteOrder writeOrder(long handle) {
    return rowsOf((int) handle);
  }
}
