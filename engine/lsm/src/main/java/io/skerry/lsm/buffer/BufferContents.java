package io.skerry.lsm.buffer;

import io.skerry.lsm.file.FileImage;
import io.skerry.lsm.file.PackedKeys;
import io.skerry.lsm.scan.Source;
import io.skerry.lsm.scan.SourceScan;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.LabelKeys;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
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
  final String[][] metricsOfSchema;
  final int schemaCount;
  final LabelIndex labels;
  private final long minNanos;
  private final long maxNanos;

  BufferContents(
      RowLog rows,
      int rowLimit,
      int rowCount,
      StreamIndex streams,
      String[][] metricsOfSchema,
      int schemaCount,
      LabelIndex labels,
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
    this.metricsOfSchema = metricsOfSchema;
    this.schemaCount = schemaCount;
    this.labels = labels;
    this.minNanos = minNanos;
    this.maxNanos = maxNanos;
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
  public void metrics(Consumer<String> names) {
    Arrays.stream(metricsOfSchema, 0, schemaCount).flatMap(Arrays::stream).forEach(names);
  }

  @Override
  public void labelNames(Consumer<String> names) {
    ByteKeyTable seen = new ByteKeyTable();
    for (int key = 0; key < keyCount; key++) {
      int end = keyStart(key) + keyLength(key);
      for (int label = keyStart(key); label < end; label = LabelKeys.labelEnd(keyBytes, label)) {
        reportIfNew(LabelKeys.spanAt(keyBytes, label), seen, names);
      }
    }
  }

  @Override
  public void labelValues(byte[] name, Consumer<String> values) {
    ByteKeyTable seen = new ByteKeyTable();
    for (int key = 0; key < keyCount; key++) {
      long value = LabelKeys.find(keyBytes, keyStart(key), keyLength(key), name);
      if (value != LabelKeys.ABSENT) {
        reportIfNew(value, seen, values);
      }
    }
  }

  private void reportIfNew(long span, ByteKeyTable seen, Consumer<String> to) {
    int known = seen.size();
    if (seen.intern(keyBytes, LabelKeys.start(span), LabelKeys.end(span)) == known) {
      to.accept(LabelKeys.text(keyBytes, span));
    }
  }

  /** Sorts and codes the rows. */
  public FileImage toFile() {
    return new BufferFlush(this).write();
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
