package io.skerry.gateway;

/** Whoever waits for a write. Called on the loop. */
@FunctionalInterface
public interface WriteListener {
  /** Called exactly once, and never inside the call that began the write. */
  void onResult(WriteResult result);

  /** The write is sent, but some of it is slow. Its rows no longer count, so let go of them. */
  default void onOverdue() {}

  /** Whether the sender has given up. Its write is then refused, unless it is already admitted. */
  default boolean hasLeft() {
    return false;
  }

  /** A number that is the same for all of one sender's writes. */
  default int sender() {
    return 0;
  }
}
