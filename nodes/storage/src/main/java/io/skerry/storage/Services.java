package io.skerry.storage;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.logclient.Log;
import io.skerry.lsm.FileStore;
import io.skerry.rows.BatchUnpacker;
import io.skerry.write.PartEntry;

/**
 * What all of a node's regions share.
 *
 * @param scratchEntry for anyone on the loop, until they call out
 */
record Services(
    NodeContext context,
    StorageSettings settings,
    Log log,
    FileStore files,
    MemoryBudget memory,
    StorageMetrics metrics,
    PartEntry scratchEntry,
    BatchUnpacker unpacker) {
  Loop loop() {
    return context.loop();
  }

  /** Points before this time have expired. */
  long retainFromNanos() {
    return settings
        .retention()
        .map(period -> loop().wallMillis() - period.toMillis())
        .filter(millis -> millis > Long.MIN_VALUE / 1_000_000)
        .map(millis -> millis * 1_000_000)
        .orElse(Long.MIN_VALUE);
  }
}
