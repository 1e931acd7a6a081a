package io.skerry.base.cluster;

/** One role's whole logic. It is built and called on its loop, and starts when it is built. */
public interface Node {
  /** Whether the node has caught up, so that it is safe to restart the next one. */
  boolean ready();

  /**
   * Hands this node's work to others ahead of an orderly stop, then calls {@code done}. The caller
   * bounds the wait: stopping at any moment is safe.
   */
  void prepareToStop(Runnable done);
}
