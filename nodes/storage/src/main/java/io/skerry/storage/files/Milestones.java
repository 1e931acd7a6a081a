package io.skerry.storage.files;

import io.skerry.storage.data.Stage;

/** A region's stage, and the steps of its checkpoints that move it to the next one. */
public interface Milestones {
  Stage stage();

  /**
   * A manifest is in the store. Runs {@code commit}, which has the log name it, once that is safe.
   */
  void onStored(boolean sealed, Runnable commit);

  /** Whether a seal at this entry would keep the children waiting for their data only briefly. */
  boolean leavesLittleAfter(long sequence);

  /** The checkpoint is committed, and the region's data has it. */
  void onCommitted();

  /** Has the entries up to a sequence flushed, once they are applied. */
  void flushThrough(long sequence);
}
