package io.skerry.storage.services;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.logclient.Log;
import io.skerry.lsm.FileStore;
import io.skerry.lsm.Tombstones;
import io.skerry.rows.Digests;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletes.Delete;
import io.skerry.write.PartEntry;
import java.util.List;

/**
 * What all of a node's regions share.
 *
 * @param scratchEntry for anyone on the loop, until they call out
 * @param hasher of keys and schemas, for frames and tables alike
 */
public record Services(
    NodeContext context,
    StorageSettings settings,
    Log log,
    FileStore files,
    MemoryBudget memory,
    StorageMetrics metrics,
    PartEntry scratchEntry,
    Digests hasher,
    Removals removals,
    Lineage lineage,
    Turns turns,
    NamesKeptApart namesKeptApart,
    Spiller spiller) {
  public Loop loop() {
    return context.loop();
  }

  /** The unpurged deletes that reach a region and that its manifest does not have, oldest first. */
  public List<Delete> deletesLacking(int region, Tombstones tombstones) {
    Deletes deletes = removals.deletes();
    return deletes.after(Math.max(deletes.purgedThrough(), tombstones.appliedThrough())).stream()
        .filter(delete -> reaches(delete, region))
        .toList();
  }

  public boolean reaches(Delete delete, int region) {
    // A child has only series of the region that the cluster was formatted with.
    return delete.reach().includes(lineage.layout().lineage(region).min().orElseThrow());
  }
}
