package io.skerry.query.node;

import io.skerry.base.Invariant;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Shares the query pool. Short scans have a wide lane to themselves, and each is finished before
 * others begin. Long scans take turns in a narrow lane, which leaves cores for writes. So a short
 * scan never waits for a long one.
 *
 * <p>A slice that waits for the object store gives up its place in its lane.
 */
final class SliceScheduler {
  static final long FIRST_SLICE_NANOS = 1_000_000;
  static final long LATER_SLICE_NANOS = 4_000_000;

  private static final int SHORT_LANE_WIDTH = 16;

  /** Each has a thread, so with both lanes they must fit the pool. */
  private static final int WAITING_SLICES_MAX = 32;

  /** Starts a slice, which must call {@link Place#end} on the loop when it is over. */
  @FunctionalInterface
  interface Job {
    void start(Place place);
  }

  /** A running slice's place in a lane. */
  final class Place {
    private final Lane lane;
    private boolean givenUp;
    private boolean ended;

    private Place(Lane lane) {
      this.lane = lane;
    }

    /** Lets another slice start, since this one waits for the store. */
    void giveUp() {
      if (!givenUp && !ended && waitingSlices < WAITING_SLICES_MAX) {
        givenUp = true;
        waitingSlices++;
        lane.free();
      }
    }

    void end() {
      Invariant.check(!ended, "a slice ends once");
      ended = true;
      if (givenUp) {
        waitingSlices--;
      } else {
        lane.free();
      }
    }
  }

  private final class Lane {
    private final Deque<Job> waiting = new ArrayDeque<>();
    private int free;
    private boolean starting;

    Lane(int width) {
      free = width;
    }

    void free() {
      free++;
      startWaiting();
    }

    void startWaiting() {
      if (starting) {
        return;
      }
      starting = true;
      while (free > 0 && !waiting.isEmpty()) {
        free--;
        waiting.remove().start(new Place(this));
      }
      starting = false;
    }
  }

  private final Lane shortLane = new Lane(SHORT_LANE_WIDTH);
  private final Lane longLane;
  private int waitingSlices;

  SliceScheduler(int parallelism) {
    longLane = new Lane(parallelism);
  }

  void submitFirst(Job job) {
    shortLane.waiting.addLast(job);
    shortLane.startWaiting();
  }

  /** Goes ahead of scans that have not begun, so that few short scans hold memory at once. */
  void submitShort(Job job) {
    shortLane.waiting.addFirst(job);
    shortLane.startWaiting();
  }

  void submitLong(Job job) {
    longLane.waiting.addLast(job);
    longLane.startWaiting();
  }
}
