package io.skerry.series;

/** Turns series into values for their groups, as {@link SeriesCursor#nextFloats} gives them. */
public interface FloatsTaker {
  /** Whether it has had enough for one call. */
  boolean isFull();

  /** Takes a series' points, of which there is one at least. Says whether it needs its group. */
  boolean take(Floats points);

  /** That of the series that it has just taken. */
  void onGroup(int group);
}
