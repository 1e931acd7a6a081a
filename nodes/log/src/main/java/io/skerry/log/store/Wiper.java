package io.skerry.log.store;

/**
 * Rids the disk of entries whose points were deleted. Checkpoints cover them all, but they share
 * files with live entries, and a reused segment ends in them. So it begins a fresh segment, and is
 * done once every earlier file has been deleted. Used on the loop.
 */
public final class Wiper {
  private final Catalog catalog;
  private final Trimmer trimmer;
  private final Aside aside;
  private final Runnable roll;
  private long wipedThrough;
  private long wipingThrough;

  /** The newest generation that the wipe under way must see gone. */
  private long generation;

  Wiper(Catalog catalog, Trimmer trimmer, Aside aside, Runnable roll) {
    this.aside = aside;
    this.catalog = catalog;
    this.trimmer = trimmer;
    this.roll = roll;
  }

  /**
   * Takes a step, and returns the latest delete that the disk holds nothing of.
   *
   * @param throughId every replica here must have applied the checkpoints of these deletes
   * @param hasten whether to ask regions to flush, which they otherwise do in their own time
   */
  public long proceed(long throughId, boolean hasten) {
    if (wipingThrough > wipedThrough && !catalog.holdsAnyThrough(generation) && aside.discard()) {
      wipedThrough = wipingThrough;
    }
    if (wipingThrough == wipedThrough && throughId > wipedThrough) {
      wipingThrough = throughId;
      generation = catalog.generation();
      catalog.reuseNoneThrough(generation);
      roll.run();
    } else if (wipingThrough > wipedThrough && catalog.onlyImageKeepsAnyThrough(generation)) {
      roll.run();
    }
    if (hasten && wipingThrough > wipedThrough) {
      trimmer.makeOverdue(generation);
    }
    return wipedThrough;
  }
}
