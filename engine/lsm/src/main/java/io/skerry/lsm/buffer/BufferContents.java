package io.skerry.lsm.buffer;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.file.FileImage;
import io.skerry.lsm.file.FileMerge;
import io.skerry.lsm.file.PackedKeys;
import io.skerry.lsm.scan.Overwritten;
import io.skerry.lsm.scan.Source;
import io.skerry.lsm.scan.SourceScan;
import io.skerry.series.ChangedTimes;
import io.skerry.series.LabelSink;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.lang.invoke.VarHandle;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A {@link RowTable} at one moment. The arrays are shared with the writer, and the counts and the
 * row limit say how much of them belongs to that moment.
 */
public final class BufferContents implements Source {
  final RowLog rows;
  final int rowLimit;
  final int rowCount;
  final byte[] keyBytes;
  final int keyCount;
  final int[] firstStreamOfKey;

  private final int[] nextStreamOfKey;
  final long[] records;
  final int streamCount;
  final Schemas schemas;
  final LabelIndex labels;
  private final Object identity;
  private final long minNanos;
  private final long maxNanos;

  BufferContents(
      RowLog rows,
      int rowLimit,
      int rowCount,
      StreamIndex streams,
      Schemas schemas,
      LabelIndex labels,
      Object identity,
      long minNanos,
      long maxNanos) {
    this.rows = rows;
    this.rowLimit = rowLimit;
    this.rowCount = rowCount;
    keyBytes = streams.keyBytes();
    keyCount = streams.firstStreamOfKey().size();
    firstStreamOfKey = streams.firstStreamOfKey().array();
    nextStreamOfKey = streams.nextStreamOfKey();
    records = streams.records();
    streamCount = streams.streamCount();
    this.schemas = schemas;
    this.labels = labels;
    this.identity = identity;
    this.minNanos = minNanos;
    this.maxNanos = maxNanos;
  }

  public void addTimesTo(ChangedTimes times) {
    if (rowCount > 0) {
      times.add(minNanos, maxNanos);
    }
  }

  /** Whether some row may be in an inclusive range. */
  public boolean overlaps(long fromNanos, long toNanos) {
    return rowCount > 0 && maxNanos >= fromNanos && minNanos <= toNanos;
  }

  @Override
  public Optional<SourceScan> scan(Selection selection, ScanGuard guard) {
    return BufferScan.open(this, selection, guard);
  }

  @Override
  public void metrics(ScanGuard guard, LabelSink names) {
    ByteWriter scratch = new ByteWriter();
    for (int number = 0; number < schemas.count(); number++) {
      int schema = number;
      guard.check();
      schemas.forEachField(
          schema, (_, suffixAt) -> names.accept(schemas.name(schema, suffixAt, scratch)));
    }
  }

  @Override
  public void labelNames(ScanGuard guard, LabelSink names) {
    for (int key = 0; key < keyCount; key++) {
      names.acceptNames(keyBytes, keyStart(key), keyLength(key));
    }
  }

  @Override
  public void labelValues(byte[] name, ScanGuard guard, LabelSink values) {
    for (int key = 0; key < keyCount; key++) {
      values.acceptValue(keyBytes, keyStart(key), keyLength(key), name);
    }
  }

  /** The same for every moment of one table. It refers to none of the table's memory. */
  public Object identity() {
    return identity;
  }

  /** Reports the series of the streams from {@code first} on, and returns the count of streams. */
  public int seriesFromStream(int first, Consumer<SeriesKey> found) {
    ByteWriter scratch = new ByteWriter();
    SeriesKey key = new SeriesKey();
    for (int stream = first; stream < streamCount; stream++) {
      int schema = Streams.schema(records, stream);
      int start = Streams.keyStart(records, stream);
      int length = Streams.keyLength(records, stream);
      schemas.forEachField(
          schema,
          (_, suffixAt) -> {
            Slice name = schemas.name(schema, suffixAt, scratch);
            String metric =
                new String(name.array(), name.offset(), name.length(), StandardCharsets.UTF_8);
            found.accept(key.set(metric, keyBytes, start, length));
          });
    }
    return streamCount;
  }

  /** Sorts and codes the rows. */
  public FileImage toFile() {
    FileImage image = new BufferFlush(this).write();
    Overwritten overwritten = Overwritten.in(List.of(() -> this)).getFirst();
    return overwritten.isEmpty() ? image : FileMerge.without(image, overwritten);
  }

  /** The key's stream after this one, or -1. Streams newer than this moment are passed over. */
  int nextStream(int stream) {
    int next = stream;
    do {
      next = nextStreamOfKey[next];
      VarHandle.acquireFence();
    } while (next >= streamCount);
    return next == StreamIndex.NO_NEXT ? -1 : next;
  }

  int keyStart(int key) {
    return Streams.keyStart(records, firstStreamOfKey[key]);
  }

  int keyLength(int key) {
    return Streams.keyLength(records, firstStreamOfKey[key]);
  }

  PackedKeys keys() {
    int[] starts = new int[keyCount + 1];
    for (int key = 0; key < keyCount; key++) {
      starts[key + 1] = starts[key] + keyLength(key);
    }
    return new PackedKeys(keyBytes, starts);
  }
}
