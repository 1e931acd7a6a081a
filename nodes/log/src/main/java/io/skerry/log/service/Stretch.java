package io.skerry.log.service;

import io.skerry.logclient.CommitPoint;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive records of one run of a batch that are all for one topic.
 *
 * @param receipts where their receipts go, if any are asked for
 */
record Stretch(Clients.OpenBatch batch, Clients.@Nullable Outbox receipts, long cut, int bytes) {
  /** Has the next answers to its client and its gateway say where it was committed. */
  void tell(CommitPoint point) {
    batch.at(point);
    if (receipts != null) {
      receipts.at(point);
    }
  }
}
