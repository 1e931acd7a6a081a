package io.skerry.storage.files;

/** A split's part in a region's checkpoints, one of which ends the region's writes. */
public interface Seal {
  /**
   * Whether the children may have writes by now, so that the region must not be written or read.
   */
  boolean stopped();

  /** Whether a manifest that reaches this entry is the one to be sealed. */
  boolean isDue(long flushedSequence);

  /** Takes no more writes, and calls back once those that were logged are committed. */
  void stopWrites(Runnable whenCommitted);

  /** The sealed checkpoint is committed. */
  void onSealed();
}
