package io.skerry.log.state;

import java.util.List;

/**
 * Which history a log is of. Once all its disks have gone back, a topic puts other entries at the
 * same indexes, but under other terms.
 *
 * @param termEnds the last position of each of the log's latest terms, in order
 */
public record Lineage(List<Position> termEnds) {
  public Position last() {
    return termEnds.getLast();
  }

  /** Whether the log has passed through a position. One that is too old to tell is taken as its. */
  public boolean holds(Position position) {
    return hasForgotten(position)
        || termEnds.stream()
            .anyMatch(end -> end.term() == position.term() && end.index() >= position.index());
  }

  /** Whether a position is too old to tell of which history it is. */
  public boolean hasForgotten(Position position) {
    Position oldest = termEnds.getFirst();
    return position.term() < oldest.term() && position.index() < oldest.index();
  }

  /** Whether neither log is the beginning of the other. */
  public boolean divergesFrom(Lineage other) {
    return !holds(other.last()) && !other.holds(last());
  }
}
