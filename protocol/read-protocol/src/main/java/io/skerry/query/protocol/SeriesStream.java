package io.skerry.query.protocol;

import io.skerry.base.bytes.Slice;

/**
 * The chunks that answer {@link ReadTask.StreamPoints}. A series is sent as an export shows it: its
 * labels, all its values, and then all its timestamps. So nobody on the way has to hold it. For
 * formats with a row for each point it is sent part by part instead, with the timestamps first.
 *
 * <pre>
 * series     = [METRIC name] [SPELLING number] BEGIN key
 *              (values+ timestamps+ | (timestamps values+)+) END
 * values     = NUMBERS kind:u8 count bits:i64* | TEXT string
 * timestamps = MILLI_STEPS count first:i64 step:i32* | TIMESTAMPS count differenceOfDifferences*
 *            | SAME_TIMESTAMPS
 * </pre>
 *
 * <p>A chunk may stop between any two entries, and then ends in {@code MORE}. The next chunk that
 * is passed on must be the one that continues it, which {@link Turns} sees to. {@code METRIC} and
 * {@code SAME_TIMESTAMPS} refer back only within a chunk.
 */
public final class SeriesStream {
  static final int METRIC = 1;
  static final int BEGIN = 2;
  static final int NUMBERS = 3;
  static final int TEXT = 4;
  static final int TIMESTAMPS = 5;
  static final int SAME_TIMESTAMPS = 6;
  static final int END = 7;
  static final int MORE = 8;
  static final int MILLI_STEPS = 9;
  static final int SPELLING = 10;

  static final long NANOS_PER_MILLI = 1_000_000;

  /** Bounds the text that one entry turns into. */
  static final int NUMBERS_MAX = 1024;

  private SeriesStream() {}

  public static boolean endsInsideSeries(Slice chunk) {
    return chunk.length() > 0 && chunk.array()[chunk.end() - 1] == MORE;
  }
}
