package io.skerry.write;

import io.skerry.base.bytes.Slice;
import io.skerry.base.codec.Tag;
import io.skerry.base.env.Protocol;
import java.time.Duration;
import java.util.Optional;

/**
 * How a gateway asks regions' leaders which series are new. No stored point depends on these
 * messages, so none is sent again: what is lost goes uncounted.
 */
public sealed interface SeriesMessage {
  Protocol<SeriesMessage> PROTOCOL = Protocol.of(12, SeriesMessage.class);

  /** A series is new if it has had no point for this long. */
  Duration WINDOW = Duration.ofDays(2);

  /** The longest that a leader keeps a {@link Count} waiting while it reads a region's series. */
  Duration PATIENCE = Duration.ofSeconds(1);

  /** How long a gateway waits for the answer. */
  Duration DEADLINE = PATIENCE.plusMillis(500);

  /**
   * Asks how many of the series in some {@link SeriesHashes} are new. It charges nothing.
   *
   * @param oldestMillis the time of the write's oldest row
   * @param token empty from a gateway of 0.9.0
   */
  @Tag(1)
  record Count(long id, Slice rows, Optional<Long> oldestMillis, String token)
      implements SeriesMessage {}

  /**
   * The answer to a {@link Count}.
   *
   * @param exampleRow with {@code exampleField}, a new series if there is one
   * @param uncheckedRows those of regions whose series the node could not tell
   * @param newFields a bit for each field of each row, in order, that is set if its series is new
   * @param unsure whether some that it calls new may be stored after all, since their region could
   *     not be read in time
   * @param pendingSeries those in unchecked rows that may be new, and that it expects to tell soon
   */
  @Tag(2)
  record Counted(
      long id,
      int newSeries,
      int exampleRow,
      int exampleField,
      int uncheckedRows,
      long[] newFields,
      boolean unsure,
      int pendingSeries)
      implements SeriesMessage {}

  /**
   * Says that the rows of a {@link Count} are stored, so that their series are no longer new.
   *
   * @param newFields those of the {@link Counted}. Unless it is empty, a {@link Learned} answers
   */
  @Tag(3)
  record Learn(Slice rows, long id, long[] newFields) implements SeriesMessage {}

  /** How many of a {@link Learn}'s new series no other write has paid for meanwhile. */
  @Tag(6)
  record Learned(long id, int unpaidSeries) implements SeriesMessage {}

  /** Asks whether a stored point is its series' first in a {@link #WINDOW}. */
  @Tag(4)
  record Probe(long id, int region, String metric, Slice key, long nanos, boolean string)
      implements SeriesMessage {}

  /** The answer to a {@link Probe}. */
  @Tag(5)
  record Probed(long id, boolean first) implements SeriesMessage {}
}
