package io.skerry.log.state;

/** A place in a topic's log. The log with the greater last position is the better one. */
public record Position(long term, long index) implements Comparable<Position> {
  public static final Position START = new Position(0, 0);

  @Override
  public int compareTo(Position other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public boolean isBefore(Position other) {
    return compareTo(other) < 0;
  }
}
