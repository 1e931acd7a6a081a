package io.skerry.gateway;

import org.jspecify.annotations.Nullable;

/** Whoever waits for a write. Called on the loop. */
@FunctionalInterface
public interface WriteListener {
  /**
   * Called exactly once, unless {@link #prepareStored} stands in for it, and never inside the call
   * that began the write.
   */
  void onResult(WriteResult result);

  /**
   * The write is stored, but its sender may not hear so yet. A listener that any thread can tell
   * returns the task that does so, and then gets no result. That spares the answer a wait for the
   * loop.
   */
  default @Nullable Runnable prepareStored() {
    return null;
  }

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
