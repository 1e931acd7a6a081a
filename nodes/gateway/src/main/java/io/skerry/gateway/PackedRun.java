package io.skerry.gateway;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Bytes;
import io.skerry.rows.NumberedRows;

/**
 * A run of numbered rows, ready to be copied into a part. A row's time is written as a step from
 * the row before it, which for a run's first row is not known until the tick. So that row's head is
 * left in a header, and the <i>tail</i> has its values and the other rows.
 */
final class PackedRun {
  static final int HEADER_BYTES = 32;

  private static final int FIRST_NANOS = 0;
  private static final int LAST_NANOS = 8;
  private static final int SCHEMA = 16;
  private static final int KEY = 20;
  private static final int VALUES_BYTES = 24;
  private static final int TAIL_BYTES = 28;

  private PackedRun() {}

  /** Begins a run at an offset, and returns where its first row's values go. */
  static int begin(byte[] out, int run, int schema, int key, int valuesBytes, long nanos) {
    Bytes.putLong(out, run + FIRST_NANOS, nanos);
    Bytes.putInt(out, run + SCHEMA, schema);
    Bytes.putInt(out, run + KEY, key);
    Bytes.putInt(out, run + VALUES_BYTES, valuesBytes);
    return run + HEADER_BYTES;
  }

  /** Has a run reach to {@code end}, with a last row of this time. */
  static void extend(byte[] out, int run, int end, long nanos) {
    Bytes.putLong(out, run + LAST_NANOS, nanos);
    Bytes.putInt(out, run + TAIL_BYTES, end - run - HEADER_BYTES);
  }

  /** Reads the start of a run. See {@link Prefetcher}. */
  static int touch(byte[] packed, int run) {
    return packed[run] + packed[run + HEADER_BYTES];
  }

  /** Writes a run after a row of the given time, and returns the time of its own last row. */
  static long copy(byte[] packed, int run, long lastNanos, ByteWriter out) {
    int tailBytes = Bytes.getInt(packed, run + TAIL_BYTES);
    byte[] array = out.reserve(NumberedRows.HEAD_BYTES_MAX + tailBytes + Bytes.SHORT_COPY);
    int at =
        NumberedRows.putHead(
            array,
            out.size(),
            Bytes.getInt(packed, run + SCHEMA),
            Bytes.getInt(packed, run + KEY),
            Bytes.getInt(packed, run + VALUES_BYTES),
            Bytes.getLong(packed, run + FIRST_NANOS) - lastNanos);
    out.setSize(Bytes.copyWithSlack(packed, run + HEADER_BYTES, array, at, tailBytes));
    return Bytes.getLong(packed, run + LAST_NANOS);
  }
}
