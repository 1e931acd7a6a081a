package io.skerry.lsm.buffer;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * The layout of stream records in a {@code long[]}. A <em>stream</em> is the rows with one key and
 * one schema. All that appending a row needs sits in its 32 bytes.
 *
 * <p>Readers see records while the writer changes them. A head only rises and the time bounds only
 * widen, so a value newer than a reader's snapshot does no harm.
 */
final class Streams {
  static final int STRIDE = 4;

  private static final VarHandle SHARED = MethodHandles.arrayElementVarHandle(long[].class);
  private static final int KEY_AND_SCHEMA = 0;
  private static final int HEAD_AND_KEY_LENGTH = 1;
  private static final int MIN_NANOS = 2;
  private static final int MAX_NANOS = 3;

  private Streams() {}

  static void initialize(long[] records, int stream, int keyStart, int keyLength, int schema) {
    int at = stream * STRIDE;
    records[at + KEY_AND_SCHEMA] = (long) keyStart << Integer.SIZE | schema;
    records[at + HEAD_AND_KEY_LENGTH] = (long) RowLog.NO_ROW << Integer.SIZE | keyLength;
    records[at + MIN_NANOS] = Long.MAX_VALUE;
    records[at + MAX_NANOS] = Long.MIN_VALUE;
  }

  /** Publishes a row that is already in the log. */
  static void addRow(long[] records, int stream, int address, long nanos) {
    int at = stream * STRIDE;
    SHARED.setOpaque(records, at + MIN_NANOS, Math.min(nanos, records[at + MIN_NANOS]));
    SHARED.setOpaque(records, at + MAX_NANOS, Math.max(nanos, records[at + MAX_NANOS]));
    long head = (long) address << Integer.SIZE | keyLength(records, stream);
    SHARED.setRelease(records, at + HEAD_AND_KEY_LENGTH, head);
  }

  static int keyStart(long[] records, int stream) {
    return (int) (records[stream * STRIDE + KEY_AND_SCHEMA] >>> Integer.SIZE);
  }

  static int keyLength(long[] records, int stream) {
    return (int) records[stream * STRIDE + HEAD_AND_KEY_LENGTH];
  }

  static int schema(long[] records, int stream) {
    return (int) records[stream * STRIDE + KEY_AND_SCHEMA];
  }

  /** The address of the newest row. */
  static int head(long[] records, int stream) {
    long word = (long) SHARED.getAcquire(records, stream * STRIDE + HEAD_AND_KEY_LENGTH);
    return (int) (word >>> Integer.SIZE);
  }

  static long minNanos(long[] records, int stream) {
    return (long) SHARED.getOpaque(records, stream * STRIDE + MIN_NANOS);
  }

  static long maxNanos(long[] records, int stream) {
    return (long) SHARED.getOpaque(records, stream * STRIDE + MAX_NANOS);
  }
}
