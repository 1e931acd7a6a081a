package io.skerry.logclient;

/**
 * What a topic has committed about one region. The log holds its entries from {@code
 * checkpoint.sequence() + 1} to {@code nextSequence - 1}.
 */
public record RegionState(long epoch, Owner owner, long nextSequence, Checkpoint checkpoint) {
  public static final RegionState INITIAL = new RegionState(0, Owner.NONE, 1, Checkpoint.NONE);

  /** Whether anyone has claimed it. A {@link Baseline} raises the epoch without an owner. */
  public boolean owned() {
    return !owner.equals(Owner.NONE);
  }

  /** Whether the region is sealed and wholly in files, so that its manifest is its last. */
  public boolean finished() {
    return checkpoint.sealed() && checkpoint.sequence() == nextSequence - 1;
  }
}
