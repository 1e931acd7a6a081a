package io.skerry.storage.region;

import io.skerry.lsm.Tombstones;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletes.Delete;
import io.skerry.storage.services.Services;

/**
 * The deletes that a region's manifest must have before a follower may show it. They are noted as
 * they come, since the settings forget which regions a delete reached, and then the delete itself.
 */
public final class OwedDeletes {
  private final int region;
  private final Services services;
  private long seenThrough;
  private long owedThrough;

  OwedDeletes(int region, Services services) {
    this.region = region;
    this.services = services;
    seenThrough = services.removals().deletes().lastId();
    services.deletesLacking(region, Tombstones.NONE).forEach(delete -> owedThrough = delete.id());
  }

  /** Takes in the deletes that the node has learned of since the last call. */
  public void update() {
    Deletes deletes = services.removals().deletes();
    for (Delete delete : deletes.after(seenThrough)) {
      // Finished deletes from before the first in the list may have come and gone unseen.
      boolean afterGap =
          delete.id() == deletes.list().getFirst().id() && delete.id() <= deletes.appliedThrough();
      if (afterGap || services.reaches(delete, region)) {
        owedThrough = delete.id();
      }
      seenThrough = delete.id();
    }
  }

  public boolean areAllIn(Tombstones tombstones) {
    return !anyAfter(tombstones.appliedThrough());
  }

  boolean anyAfter(long id) {
    return owedThrough > id;
  }
}
