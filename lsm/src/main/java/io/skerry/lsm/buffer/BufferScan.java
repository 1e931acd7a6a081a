package io.skerry.lsm.buffer;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.scan.SourceScan;
import io.skerry.rows.ValueReader;
import io.skerry.rows.Values;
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

/**
 * A scan of a buffer. A piece is a whole series: one field of each of the key's streams that has
 * the metric, which is nearly always a single stream.
 */
final class BufferScan implements SourceScan {
  private static final int NO_MEMBER = -1;

  /** A member is a key number, a stream, a field, and the series' next member. */
  private static final int MEMBER_STRIDE = 4;

  /** A metric's field in one schema, and that schema's selected (key number, stream) pairs. */
  private record Field(int index, IntList streams) {}

  private final BufferContents contents;
  private final long minNanos;
  private final long maxNanos;
  private final IntList keys;
  private final Map<String, List<Field>> fieldsOfMetric = new HashMap<>();
  private final IntList members = new IntList();
  private final int[] firstMemberOfKey;
  private final ValueReader values = new ValueReader();

  /** The rows to read: an address in the high half and a field in the low. */
  private long[] found = new long[8];

  private int foundCount;

  static Optional<SourceScan> open(BufferContents contents, Selection selection, ScanGuard guard) {
    IntList keys = contents.labels.select(contents, selection, guard);
    if (keys.size() == 0) {
      return Optional.empty();
    }
    BufferScan scan = new BufferScan(contents, selection, keys);
    return scan.fieldsOfMetric.isEmpty() ? Optional.empty() : Optional.of(scan);
  }

  private BufferScan(BufferContents contents, Selection selection, IntList keys) {
    this.contents = contents;
    this.minNanos = selection.minNanos();
    this.maxNanos = selection.maxNanos();
    this.keys = keys;
    firstMemberOfKey = new int[keys.size()];
    Arrays.fill(firstMemberOfKey, NO_MEMBER);
    IntList unselected = new IntList();
    IntList[] streamsOfSchema = new IntList[contents.schemaCount];
    for (int number = 0; number < keys.size(); number++) {
      int stream = contents.firstStreamOfKey[keys.get(number)];
      for (; stream < contents.streamCount; stream = contents.nextStreamOfKey[stream]) {
        int schema = Streams.schema(contents.records, stream);
        if (streamsOfSchema[schema] == null) {
          IntList streams = new IntList();
          streamsOfSchema[schema] = selectFields(schema, selection, streams) ? streams : unselected;
        }
        if (streamsOfSchema[schema] != unselected
            && Streams.maxNanos(contents.records, stream) >= minNanos
            && Streams.minNanos(contents.records, stream) <= maxNanos) {
          streamsOfSchema[schema].add(number);
          streamsOfSchema[schema].add(stream);
        }
      }
    }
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
        boolean alone = members.get(member + 3) == NO_MEMBER;
        long latest = Streams.maxNanos(contents.records, members.get(member + 1));
        sink.accept(number, member, alone ? latest : Long.MAX_VALUE);
      }
    }
  }

  @Override
  public void read(long handle, Column into) {
    read((int) handle, false, into);
  }

  private void read(int firstMember, boolean latestOnly, Column into) {
    foundCount = 0;
    boolean alone = members.get(firstMember + 3) == NO_MEMBER;
    for (int member = firstMember; member != NO_MEMBER; member = members.get(member + 3)) {
      walk(members.get(member + 1), members.get(member + 2), latestOnly && alone);
    }
    if (!alone) {
      Arrays.sort(found, 0, foundCount);
    }
    byte[][] pages = contents.rows.pages();
    int first = into.extend(foundCount);
    for (int index = 0; index < foundCount; index++) {
      long row = found[alone ? foundCount - 1 - index : index];
      int address = (int) (row >>> Integer.SIZE);
      byte[] page = pages[RowLog.page(address)];
      into.times()[first + index] = RowLog.timestamp(page, RowLog.offset(address));
      seekField(page, RowLog.offset(address), (int) row);
      into.setValue(first + index, values, page);
    }
  }

  @Override
  public void readLatest(long handle, Column into) {
    read((int) handle, true, into);
  }

  /** Notes a stream's rows in the time range, newest write first. */
  private void walk(int stream, int field, boolean latestOnly) {
    int address = Streams.head(contents.records, stream);
    byte[][] pages = contents.rows.pages();
    while (address != RowLog.NO_ROW) {
      byte[] page = pages[RowLog.page(address)];
      int offset = RowLog.offset(address);
      long nanos = RowLog.timestamp(page, offset);
      if (nanos < minNanos) {
        if (RowLog.isPeak(page, offset)) {
          return;
        }
      } else if (nanos <= maxNanos && address < contents.rowLimit) {
        if (foundCount == found.length) {
          found = Arrays.copyOf(found, 2 * foundCount);
        }
        found[foundCount++] = (long) address << Integer.SIZE | field;
        if (latestOnly && RowLog.isPeak(page, offset)) {
          seekField(page, offset, field);
          if (values.next() != Values.STRING) {
            return;
          }
        }
      }
      address = RowLog.previous(page, offset);
    }
  }

  private void seekField(byte[] page, int offset, int field) {
    values.reset(page, offset + RowLog.HEADER_BYTES);
    for (int skipped = 0; skipped < field; skipped++) {
      values.next();
    }
  }
}
