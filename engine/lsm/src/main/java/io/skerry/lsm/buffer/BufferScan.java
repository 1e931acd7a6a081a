package io.skerry.lsm.buffer;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.scan.SourceScan;
import io.skerry.lsm.scan.Stretch;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  /** A metric's field in one schema, and that schema's selected (key number, stream) pairs. */
  private record Field(int index, IntList streams) {}

  private final BufferContents contents;
  private final long minNanos;
  private final long maxNanos;
  private final boolean labelsOnly;
  private final IntList keys;
  private final Map<String, List<Field>> fieldsOfMetric = new HashMap<>();
  private final IntList members = new IntList();
  private final int[] firstMemberOfKey;
  private final int[] heads = new int[Streams.CHAINS];
  private final FoundRows found = new FoundRows();
  private final ScanGuard guard;
  private boolean triedDecoding;

  /** Set if the scan is for most fields of a single stream. */
  private @Nullable DecodedRows decoded;

  static Optional<SourceScan> open(BufferContents contents, Selection selection, ScanGuard guard) {
    IntList keys = contents.labels.select(contents, selection, guard);
    if (keys.size() == 0) {
      return Optional.empty();
    }
    BufferScan scan = new BufferScan(contents, selection, keys, guard);
    return scan.fieldsOfMetric.isEmpty() ? Optional.empty() : Optional.of(scan);
  }

  private BufferScan(BufferContents contents, Selection selection, IntList keys, ScanGuard guard) {
    this.contents = contents;
    this.guard = guard;
    this.minNanos = selection.minNanos();
    this.maxNanos = selection.maxNanos();
    this.keys = keys;
    labelsOnly = selection.need() == Selection.Need.LABELS;
    firstMemberOfKey = new int[keys.size()];
    Arrays.fill(firstMemberOfKey, NO_MEMBER);
    IntList unselected = new IntList();
    IntList[] streamsOfSchema = new IntList[contents.schemaCount];
    for (int number = 0; number < keys.size(); number++) {
      int stream = contents.firstStreamOfKey[keys.get(number)];
      for (; stream >= 0; stream = contents.nextStream(stream)) {
        int schema = Streams.schema(contents.records, stream);
        if (streamsOfSchema[schema] == null) {
          IntList streams = new IntList();
          streamsOfSchema[schema] = selectFields(schema, selection, streams) ? streams : unselected;
        }
        if (streamsOfSchema[schema] != unselected && mayOverlap(stream)) {
          streamsOfSchema[schema].add(number);
          streamsOfSchema[schema].add(stream);
        }
      }
    }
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

  private boolean selectFields(int schema, Selection selection, IntList streams) {
    String[] metrics = contents.metricsOfSchema[schema];
    boolean any = false;
    for (int index = 0; index < metrics.length; index++) {
      if (selection.matchesMetric(metrics[index])) {
        fieldsOfMetric
            .computeIfAbsent(metrics[index], _ -> new ArrayList<>(2))
            .add(new Field(index, streams));
        any = true;
      }
    }
    return any;
  }

  @Override
  public int keyCount() {
    return keys.size();
  }

  @Override
  public void key(int number, String metric, SeriesKey into) {
    int key = keys.get(number);
    into.set(metric, contents.keyBytes, contents.keyStart(key), contents.keyLength(key));
  }

  @Override
  public Collection<String> metrics() {
    return fieldsOfMetric.keySet();
  }

  @Override
  public void listPieces(String metric, PieceSink sink) {
    members.clear();
    for (Field field : fieldsOfMetric.getOrDefault(metric, List.of())) {
      for (int index = 0; index < field.streams.size(); index += 2) {
        int number = field.streams.get(index);
        int member = members.size();
        members.add(number);
        members.add(field.streams.get(index + 1));
        members.add(field.index);
        members.add(firstMemberOfKey[number]);
        firstMemberOfKey[number] = member;
      }
    }
    for (int member = 0; member < members.size(); member += MEMBER_STRIDE) {
      int number = members.get(member);
      if (firstMemberOfKey[number] == member) {
        firstMemberOfKey[number] = NO_MEMBER;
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
    if (keys.size() > 1 || fieldsOfMetric.size() < 2) {
      return null;
    }
    int stream = contents.firstStreamOfKey[keys.get(0)];
    int fields = contents.metricsOfSchema[Streams.schema(contents.records, stream)].length;
    if (contents.nextStream(stream) >= 0 || 2 * fieldsOfMetric.size() < fields) {
      return null;
    }
    found.clear();
    walk(stream, 0, false, DecodedRows.rowsMax(fields));
    if (found.count() > DecodedRows.rowsMax(fields)) {
      return null;
    }
    // A decoded value takes about a quarter of what a point of the current series does.
    guard.admitPoints(found.count() * (1 + fields / 4));
    return DecodedRows.of(found, contents.rows.pages(), fields);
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
    IntList series = new IntList();
    for (int member = (int) handle; member != NO_MEMBER; member = members.get(member + NEXT)) {
      series.add(member);
    }
    int[] fields = new int[series.size()];
    int[] allHeads = new int[series.size() * Streams.CHAINS];
    for (int index = 0; index < series.size(); index++) {
      fields[index] = members.get(series.get(index) + FIELD);
      findHeads(members.get(series.get(index) + STREAM));
      System.arraycopy(heads, 0, allHeads, index * Streams.CHAINS, Streams.CHAINS);
    }
    return new LongRows(contents.rows.pages(), fields, found)
        .split(allHeads, minNanos, maxNanos, points);
  }

  /** Notes a stream's rows in the time range, newest write first, until there are too many. */
  private void walk(int stream, int field, boolean latestOnly, int rowsMax) {
    findHeads(stream);
    byte[][] pages = contents.rows.pages();
    for (int step = 0; heads[step % Streams.CHAINS] != RowLog.NO_ROW; step++) {
      int address = heads[step % Streams.CHAINS];
      byte[] page = pages[RowLog.page(address)];
      int offset = RowLog.offset(address);
      heads[step % Streams.CHAINS] = RowLog.previous(page, offset);
      long nanos = RowLog.timestamp(page, offset);
      if (nanos >= minNanos && nanos <= maxNanos) {
        found.add(address, field);
        if (found.count() > rowsMax) {
          return;
        }
      }
      if ((nanos < minNanos || (latestOnly && nanos <= maxNanos)) && RowLog.isPeak(page, offset)) {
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
