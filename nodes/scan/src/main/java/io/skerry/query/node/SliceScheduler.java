package io.skerry.query.node;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Shares the query pool. A scan's first slice is short and goes ahead of all later slices, of which
 * only a few run at once, in turn. So a small query never waits for a large one, and large ones
 * leave cores for writes.
 */
final class SliceScheduler {
  static final long FIRST_SLICE_NANOS = 1_000_000;
  static final long LATER_SLICE_NANOS = 4_000_000;
  private static final int FIRST_SLICES_MAX = 16;

  /** Starts a job, and runs the argument on the loop when it has ended. */
  @FunctionalInterface
  interface Job {
    void start(Runnable onEnd);
  }

  private static final class Lane {
    private final Deque<Job> waiting = new ArrayDeque<>();
    private int free;
    private boolean starting;

    Lane(int width) {
      free = width;
    }

    void add(Job job) {
      waiting.add(job);
      startWaiting();
    }

    private void onEnd() {
      free++;
      startWaiting();
    }

    private void startWaiting() {
      if (starting) {
        return;
      }
      starting = true;
      while (free > 0 && !waiting.isEmpty()) {
        free--;
        waiting.remove().start(this::onEnd);
      }
      starting = false;
    }
  }

  private final Lane first = new Lane(FIRST_SLICES_MAX);
  private final Lane later;

  SliceScheduler(int parallelism) {
    later = new Lane(parallelism);
  }

  void submit(boolean firstSlice, Job job) {
    (firstSlice ? first : later).add(job);
  }
}
