package io.skerry.query.node;

import io.skerry.base.Invariant;
import io.skerry.base.env.Loop;
import io.skerry.promql.model.QueryException;
import io.skerry.query.protocol.FairQueue;
import io.skerry.query.protocol.ReadClient;
import io.skerry.query.protocol.ReadClient.Rank;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Shares the query threads. Long scans take turns in one lane. The other is for short scans, of
 * which each is finished before others begin, and for glances, which go ahead of those. So a scan
 * waits for a larger one for one slice at most, and both lanes together leave cores for writes.
 *
 * <p>The threads of those two lanes give way to writes, and on busy cores wait long for their
 * turns. So an <em>urgent</em> scan, such as a site's rule, has a third lane until it proves long.
 *
 * <p>A scan of many regions has the long lane from its start, however little each of them holds.
 *
 * <p>In each lane the clients take turns by their ranks, which count for more than a scan's size.
 *
 * <p>A slice gives up its place if it proves long before it can end. One that waits for the object
 * store never keeps its place, so that scans of buffers and cached files go on while the store
 * hangs.
 */
final class SliceScheduler {
  static final long FIRST_SLICE_NANOS = 1_000_000;
  static final long SHORT_SLICE_NANOS = 4_000_000;
  static final long LONG_SLICE_NANOS = 16_000_000;

  /**
   * Each end of a slice wakes the loop and a thread, so one goes on for this long while no other
   * wants its place. Then its finished regions are let go, and it may get helpers.
   */
  static final long UNWANTED_SLICE_NANOS = 32_000_000;

  /** So that one slice whose thread is kept from its core does not stop all short scans. */
  private static final int SHORT_LANE_WIDTH_MIN = 2;

  /**
   * Rules of the fleet can fill the long lane for many seconds, so panels get one turn in three.
   */
  private static final int LONG_TURNS_PER_ROUND = 3;

  /** Unless so many rules wait there. Then they are falling behind, and need the whole lane. */
  private static final int BACKLOG_OF_RULES = 6;

  /** So that a storm of glances does not stop short scans. */
  private static final int GLANCES_IN_A_ROW = 4;

  /** Each slice outside the lanes has a thread, and only these limits bound their number. */
  private static final int OUTGROWN_SLICES_MAX = 32;

  private static final int FETCHING_SLICES_MAX = 512;

  /** Scans that the gateway can simply ask for again leave the rest to those that it cannot. */
  private static final int FETCHING_REPEATABLE_MAX = FETCHING_SLICES_MAX / 2;

  /** How large a scan is known to be. Each starts as a glance. */
  enum Size {
    GLANCE,
    SHORT,
    LONG
  }

  /** The lane of a scan that is not long. */
  enum Kind {
    URGENT,
    USUAL,
    WIDE
  }

  /** Starts a slice, which must call {@link Place#end} on the loop when it is over. */
  @FunctionalInterface
  interface Job {
    void start(Place place);
  }

  /** A running slice's place in a lane. */
  final class Place {
    private final Lane lane;
    private boolean givenUp;
    private boolean outgrown;
    private volatile boolean fetching;
    private boolean ended;

    private Place(Lane lane) {
      this.lane = lane;
    }

    /**
     * Called once on the slice's thread, before it waits for the store. Unless it throws, {@link
     * #giveUp} is to follow.
     */
    void beginFetching(boolean repeatable) {
      fetching = true;
      if (fetchingSlices.incrementAndGet()
          > (repeatable ? FETCHING_REPEATABLE_MAX : FETCHING_SLICES_MAX)) {
        throw new QueryException(
            QueryException.Kind.UNAVAILABLE, "too many scans are waiting for the object store");
      }
    }

    Loop.Pool pool() {
      return lane.pool;
    }

    /** Whether another slice waits for it, or it is only borrowed. For any thread. */
    boolean isWanted() {
      return lane.hasWaiting || lane == idleLane;
    }

    void onOutgrown() {
      if (!givenUp && outgrownSlices < OUTGROWN_SLICES_MAX) {
        outgrown = true;
        outgrownSlices++;
        giveUp();
      }
    }

    /** Lets another slice start, though this one has not ended. */
    void giveUp() {
      if (!givenUp) {
        givenUp = true;
        lane.free();
      }
    }

    void end() {
      Invariant.check(!ended, "a slice ends once");
      ended = true;
      if (outgrown) {
        outgrownSlices--;
      }
      if (fetching) {
        fetchingSlices.decrementAndGet();
      }
      giveUp();
    }
  }

  private final class Lane {
    private final FairQueue<Job> glances = new FairQueue<>();
    private final FairQueue<Job> waiting = new FairQueue<>();
    private int turnsInRound;
    private int glancesInARow;
    private final Loop.Pool pool;
    private int free;
    private boolean starting;
    private volatile boolean hasWaiting;

    Lane(int width, Loop.Pool pool) {
      this.pool = pool;
      free = width;
    }

    void free() {
      free++;
      startWaiting();
    }

    /** Mostly nothing waits, and the queues cost as much as the rest of a small scan's start. */
    boolean tryStart(Job job) {
      if (free == 0 || !glances.isEmpty() || !waiting.isEmpty()) {
        return false;
      }
      free--;
      job.start(new Place(this));
      return true;
    }

    void startWaiting() {
      if (starting) {
        return;
      }
      starting = true;
      while (free > 0 && !(glances.isEmpty() && waiting.isEmpty())) {
        free--;
        (isTurnOfGlance() ? glances : waiting).removeNext(turnsPerRound()).start(new Place(this));
      }
      starting = false;
      hasWaiting = !(glances.isEmpty() && waiting.isEmpty());
    }

    private int turnsPerRound() {
      return pool == Loop.Pool.LONG_QUERY && waiting.size(Rank.RULE) < BACKLOG_OF_RULES
          ? LONG_TURNS_PER_ROUND
          : FairQueue.TURNS_PER_ROUND;
    }

    private boolean isTurnOfGlance() {
      if (glances.isEmpty() || waiting.isEmpty()) {
        glancesInARow = 0;
        return waiting.isEmpty();
      }
      boolean hasUrgent = glances.hasAnyFrom(Rank.RULE);
      if (hasUrgent != waiting.hasAnyFrom(Rank.RULE)) {
        turnsInRound = (turnsInRound + 1) % turnsPerRound();
        return hasUrgent == (turnsInRound != 0);
      }
      glancesInARow = (glancesInARow + 1) % (GLANCES_IN_A_ROW + 1);
      return glancesInARow != 0;
    }
  }

  private final Lane urgentLane;
  private final Lane shortLane;
  private final Lane longLane;

  /** Nothing queues here. */
  private final Lane idleLane;

  private final AtomicInteger fetchingSlices = new AtomicInteger();
  private int outgrownSlices;

  SliceScheduler(int parallelism) {
    urgentLane = new Lane(parallelism, Loop.Pool.URGENT_QUERY);
    shortLane = new Lane(Math.max(SHORT_LANE_WIDTH_MIN, parallelism), Loop.Pool.QUERY);
    longLane = new Lane(parallelism, Loop.Pool.LONG_QUERY);
    idleLane = new Lane(parallelism, Loop.Pool.LONG_QUERY);
  }

  /** Starts a long slice on a core that is otherwise idle, unless too many run there already. */
  boolean tryBorrowCore(Job job) {
    return longLane.tryStart(job) || idleLane.tryStart(job);
  }

  /** In the short lane a scan that has begun goes first, so that few hold memory at once. */
  void submit(ReadClient client, Job job, Size size, Kind kind, boolean begun) {
    Lane lane =
        size == Size.LONG || kind == Kind.WIDE
            ? longLane
            : kind == Kind.URGENT ? urgentLane : shortLane;
    if (lane.tryStart(job)) {
      return;
    }
    FairQueue<Job> queue = size == Size.GLANCE ? lane.glances : lane.waiting;
    if (begun && size != Size.LONG && kind != Kind.WIDE) {
      queue.addFirst(client, job);
    } else {
      queue.addLast(client, job);
    }
    lane.startWaiting();
  }
}
