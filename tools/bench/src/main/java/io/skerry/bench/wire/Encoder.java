package io.skerry.bench.wire;

import io.skerry.bench.grid.Fleet;

/** Renders batches in one protocol. An encoder belongs to one thread. */
public interface Encoder {
  /** Returns the path and query to post to. */
  String path();

  /** Returns the headers that describe the body, each ending in CRLF. */
  String headers();

  /** Returns a batch's body, which is valid until the next call. */
  Body encode(long batch, boolean corrected);

  /**
   * As {@link #encode}, for the earlier hour of the devices from {@code first} to before {@code
   * end}.
   */
  Body encodeEarlierHour(Fleet fleet, int first, int end);
}
