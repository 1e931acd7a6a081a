package io.skerry.storage.services;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.logclient.Log;
import io.skerry.lsm.FileStore;
import io.skerry.write.PartEntry;

/**
 * What all of a node's regions share.
 *
 * @param scratchEntry for anyone on the loop, until they call out
 */
public record Services(
    NodeContext context,
    StorageSettings settings,
    Log log,
    FileStore files,
    MemoryBudget memory,
    StorageMetrics metrics,
    PartEntry scratchEntry,
    Removals removals,
    Lineage lineage) {
  public Loop loop() {
    return context.loop();
  }
}
