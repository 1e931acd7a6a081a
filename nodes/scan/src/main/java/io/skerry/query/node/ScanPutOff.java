package io.skerry.query.node;

import org.jspecify.annotations.Nullable;

/** Abandons an attempt at a short scan that has sent nothing. The scan begins again later. */
final class ScanPutOff extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Where it is to wait; null if it needs files from the object store instead. */
  final transient @Nullable ScanQueue queue;

  ScanPutOff(@Nullable ScanQueue queue) {
    super(null, null, false, false);
    this.queue = queue;
  }
}
