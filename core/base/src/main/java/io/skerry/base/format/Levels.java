package io.skerry.base.format;

/** The format levels at which a release can run, both ends included. */
public record Levels(int oldest, int newest) {
  /**
   * Raise {@code newest} in a release that adds a stored format. {@code oldest} is the previous
   * release's newest. Data of earlier levels is still read, after {@code LevelStore.raiseStopped}.
   */
  public static final Levels OF_THIS_RELEASE = new Levels(4, 5);
}
