package io.skerry.lsm.scan;

import io.skerry.lsm.coding.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A bounded number of one series' points in one source, which can be read many times. The inclusive
 * bounds cover the points, and are within the scan's time range.
 */
public record Stretch(long minNanos, long maxNanos, Reader reader) {
  /** For a reader that takes no parts. */
  static final int POINTS_MAX = 1 << 24;

  /** What it has of an inclusive range. */
  Optional<Stretch> within(long fromNanos, long toNanos) {
    return fromNanos <= maxNanos && minNanos <= toNanos
        ? Optional.of(
            new Stretch(Math.max(fromNanos, minNanos), Math.min(toNanos, maxNanos), reader))
        : Optional.empty();
  }

  /** Like {@link SourceScan#read}, for an inclusive range within the stretch's own. */
  @FunctionalInterface
  public interface Reader {
    boolean read(long fromNanos, long toNanos, int weightMax, Column into);
  }

  /** What several stretches have within a range, in the same order. */
  public static List<Stretch> within(List<Stretch> stretches, long fromNanos, long toNanos) {
    List<Stretch> parts = new ArrayList<>(stretches.size());
    for (Stretch stretch : stretches) {
      stretch.within(fromNanos, toNanos).ifPresent(parts::add);
    }
    return parts;
  }
}
