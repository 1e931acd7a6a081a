package io.skerry.ingest.lines;

import java.util.function.IntToLongFunction;

/** Where lines without a timestamp get theirs. */
public interface LineClock {
  /** About what they will get. Retention judges them by it. */
  long nowNanos();

  /** So many rising times, numbered from 0, for one request alone. It may throw to refuse that. */
  IntToLongFunction reserve(int count);

  /** One that stands still, for a caller whose requests need not be kept apart. */
  static LineClock at(long nanos) {
    return new LineClock() {
      @Override
      public long nowNanos() {
        return nanos;
      }

      @Override
      public IntToLongFunction reserve(int count) {
        return turn -> nanos + turn;
      }
    };
  }
}
