package io.skerry.logclient;

/**
 * How far a client knows one region to be committed. A log that is below it has been rolled back.
 */
public record Sighting(int region, long epoch, long nextSequence, long checkpointVersion) {
  static Sighting of(int region, RegionState state) {
    return new Sighting(region, state.epoch(), state.nextSequence(), state.checkpoint().version());
  }

  /** Epochs are never mixed, since a forced recovery raises the epoch and may lower the rest. */
  public Sighting furthest(Sighting other) {
    if (epoch != other.epoch) {
      return epoch > other.epoch ? this : other;
    }
    return new Sighting(
        region,
        epoch,
        Math.max(nextSequence, other.nextSequence),
        Math.max(checkpointVersion, other.checkpointVersion));
  }

  public boolean isAheadOf(RegionState state) {
    return epoch > state.epoch()
        || nextSequence > state.nextSequence()
        || checkpointVersion > state.checkpoint().version();
  }
}
