package io.skerry.sim.history;

import java.util.Map;

/**
 * One region's points, as one read showed them: all of them, unless it is part of a {@link
 * FailedRead}.
 *
 * @param points for each cell, the id of the write whose value it held
 */
public record Read(
    int region, boolean fromLeader, long sentNanos, long answeredNanos, Map<Cell, Integer> points) {
  public boolean shows(Batch batch) {
    return points.containsKey(batch.witness());
  }

  @Override
  public String toString() {
    return "the %s read of region %d from %d to %d ms"
        .formatted(
            fromLeader ? "leader" : "follower",
            region,
            sentNanos / 1_000_000,
            answeredNanos / 1_000_000);
  }
}
