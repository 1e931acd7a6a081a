package io.skerry.lsm.migration;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.Keys;
import java.time.Instant;

/**
 * Logged rows that a buffer has set aside, since their keys cannot be read as labels. Up to 0.9.0 a
 * JSON line with a label that was too long could make one. It is of no series, and no file can hold
 * it.
 */
public record MalformedRows(int count, long minNanos, long maxNanos, Slice firstKey) {
  /** With one more row. */
  public MalformedRows and(long nanos) {
    return new MalformedRows(
        count + 1, Math.min(minNanos, nanos), Math.max(maxNanos, nanos), firstKey);
  }

  /** For an operator. */
  public String describe() {
    return "set aside %d rows with malformed labels, at times from %s to %s, such as %s"
        .formatted(
            count,
            Instant.EPOCH.plusNanos(minNanos),
            Instant.EPOCH.plusNanos(maxNanos),
            Keys.describeMalformed(firstKey));
  }
}
