package io.skerry.api.write;

import io.skerry.control.wire.GatewayIdentity;
import io.skerry.runtime.http.HttpException;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The times that requests give to their lines without a timestamp. Two threads or gateways can read
 * the same time from their clocks, and one's point would then overwrite the other's. So a gateway
 * has its own nanosecond in each period of 4 µs, and gives it once. Thread-safe.
 *
 * <p>Most readers see milliseconds, so three lines of one series need three of those. Taking them
 * whole would push every other sender's times into the future. So a <i>round</i> of just over a
 * millisecond has one period in each of 245 <i>lanes</i>, and that request takes one lane for three
 * rounds. A series with over {@link #SPACED_MAX} lines takes many lanes of each round instead.
 */
final class ArrivalTimes {
  /** A request is answered only once its times have passed, and this many take a second. */
  static final int SPACED_MAX = 1000;

  private static final int SLOTS = 1024;

  /** Each slot has several nanoseconds, so that it can pass the same times again with another. */
  private static final long PERIOD_NANOS = 4 * SLOTS;

  private static final int LANES = 245;
  private static final long ROUND_NANOS = LANES * PERIOD_NANOS;

  /** The first lanes, and those after them. The rest are left to requests that need one time. */
  private static final int SPACED_LANES = 100;

  private static final int DENSE_LANES = 128;

  /** So one token gets 80 of the first lanes, a second that floods too 16, and a third 4. */
  private static final int HELD_PER_FREE_LANE = 4;

  /** A request whose first time would be further ahead is refused. */
  private static final long AHEAD_NANOS_MAX = 2_000_000_000;

  /** So a token with no place in the queue for the dense lanes gets in before one that floods. */
  private static final long NEWCOMER_AHEAD_NANOS_MAX = 2 * AHEAD_NANOS_MAX;

  /** A clock that is further behind its latest reading than this was set back, and is followed. */
  private static final long SET_BACK_NANOS = 1_000_000_000;

  private final InstantSource clock;

  /** For each lane, the round from which it is free. */
  private final long[] freeRounds = new long[LANES];

  /** The token that took each lane last. */
  private final @Nullable String[] holders = new String[LANES];

  /** The requests whose times in the dense lanes had not passed when the last one came. */
  private final List<Times> denseQueue = new ArrayList<>();

  private long latestReading;
  private long setBacks;

  ArrivalTimes(InstantSource clock) {
    this.clock = clock;
  }

  long nowNanos() {
    return ChronoUnit.NANOS.between(Instant.EPOCH, clock.instant());
  }

  /** Rising times from about now, by their number. Throws a 503 if too many are taken. */
  synchronized Times reserve(GatewayIdentity gateway, String token, int count) {
    followClock();
    long own = (gateway.slot() + SLOTS * (gateway.generation() + setBacks)) % PERIOD_NANOS;
    long now = (latestReading - own) / PERIOD_NANOS;
    int width = count > SPACED_MAX ? DENSE_LANES : 1;
    long first =
        width > 1
            ? firstDense(now)
            : firstFree(now, count == 1 ? _ -> true : spacedLanesFor(token, now));
    boolean isNewcomer = width > 1 && !isInDenseQueue(token, now);
    if ((first - now) * PERIOD_NANOS > (isNewcomer ? NEWCOMER_AHEAD_NANOS_MAX : AHEAD_NANOS_MAX)) {
      throw new HttpException(
          503, "lines without a timestamp come faster than they can get times; send timestamps");
    }
    int lane = (int) (first % LANES);
    var times = new Times(token, first, width, own, first / LANES + Math.ceilDiv(count, width));
    Arrays.fill(freeRounds, lane, lane + width, times.endRound);
    holders[lane] = token;
    if (width > 1) {
      denseQueue.add(times);
    }
    return times;
  }

  private boolean isInDenseQueue(String token, long now) {
    // A request is answered once its last round has begun.
    denseQueue.removeIf(times -> (times.endRound - 1) * LANES <= now);
    return denseQueue.stream().anyMatch(times -> times.token.equals(token));
  }

  /** One request's. */
  final class Times implements IntToLongFunction {
    private final String token;
    private final long first;
    private final int width;
    private final long own;
    private final long endRound;
    private final long setBacksThen = setBacks;
    private final int lane;
    private final long[] earlierRounds;
    private final @Nullable String earlierHolder;

    private Times(String token, long first, int width, long own, long endRound) {
      this.token = token;
      this.first = first;
      this.width = width;
      this.own = own;
      this.endRound = endRound;
      lane = (int) (first % LANES);
      earlierRounds = Arrays.copyOfRange(freeRounds, lane, lane + width);
      earlierHolder = holders[lane];
    }

    @Override
    public long applyAsLong(int turn) {
      return (first + turn % width) * PERIOD_NANOS + (turn / width) * ROUND_NANOS + own;
    }

    /** Frees them unless others follow in their lanes. Call it once, and only if none is stored. */
    void giveBack() {
      synchronized (ArrivalTimes.this) {
        denseQueue.remove(this);
        for (int at = 0; at < width && setBacks == setBacksThen; at++) {
          if (freeRounds[lane + at] == endRound) {
            freeRounds[lane + at] = earlierRounds[at];
            holders[lane + at] = earlierHolder;
          }
        }
      }
    }
  }

  /** A token that holds its share waits in its own lanes, so that the next finds a free one. */
  private IntPredicate spacedLanesFor(String token, long now) {
    int free = 0;
    int held = 0;
    for (int lane = 0; lane < SPACED_LANES; lane++) {
      free += isBusy(lane, now) ? 0 : 1;
      held += isBusy(lane, now) && token.equals(holders[lane]) ? 1 : 0;
    }
    boolean takesAny = held == 0 || held < HELD_PER_FREE_LANE * free;
    return lane ->
        lane < SPACED_LANES && (takesAny || (isBusy(lane, now) && token.equals(holders[lane])));
  }

  /** Whether its next period is taken. */
  private boolean isBusy(int lane, long now) {
    return freeRounds[lane] * LANES + lane >= now + LANES;
  }

  private void followClock() {
    long now = nowNanos();
    if (latestReading - now > SET_BACK_NANOS) {
      setBacks++;
      latestReading = now;
      Arrays.fill(freeRounds, 0);
      denseQueue.clear();
    }
    latestReading = Math.max(latestReading, now);
  }

  /** The first free period, from this one on, in some of the lanes. */
  private long firstFree(long from, IntPredicate lanes) {
    long first = Long.MAX_VALUE;
    for (long period = from; period < Math.min(first, from + LANES); period++) {
      int lane = (int) (period % LANES);
      if (lanes.test(lane)) {
        first = Math.min(first, Math.max(period, freeRounds[lane] * LANES + lane));
      }
    }
    return first;
  }

  private long firstDense(long from) {
    long round = Math.ceilDiv(from - SPACED_LANES, LANES);
    for (int lane = SPACED_LANES; lane < SPACED_LANES + DENSE_LANES; lane++) {
      round = Math.max(round, freeRounds[lane]);
    }
    return round * LANES + SPACED_LANES;
  }
}
