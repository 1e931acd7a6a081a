package io.skerry.query.fanout;

import io.skerry.base.Invariant;
import io.skerry.query.protocol.FairQueue;
import io.skerry.query.protocol.ReadClient;
import io.skerry.query.protocol.ReadClient.Rank;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a few reads proceed at once, while the others wait in a {@link FairQueue}.
 *
 * <p>A burst waits, however large it is. Only a queue that goes on growing is overload. It is then
 * cut to what the lane soon serves, at the expense of whoever has the most in it. Each rank is
 * judged by itself, so dashboards never get a rule refused.
 *
 * <p>An ordinary day's queue grows too, for the seconds of a cold start or a stall, and is then
 * soon served. So a queue that is not yet a crowd may grow for longer.
 *
 * <p>A slow lane is overloaded with few reads. While several dashboards' reads have waited for
 * long, a further one would hardly be answered in time, so each arrival brings a refusal.
 */
final class Lane {
  /** A queue of so many reads of one rank is no sign of overload. */
  private static final int BURST = 50;

  /** Boards come in lumps, so a queue has stopped growing only after so many seconds. */
  private static final int CALM_SECONDS = 3;

  private static final int WAITING_MIN = 10;

  /** For how long more reads must arrive than are served. */
  private static final Duration GROWTH = Duration.ofSeconds(15);

  /** A queue of this many is a storm, and may grow only briefly. */
  private static final int CROWD = 400;

  private static final Duration GROWTH_OF_CROWD = Duration.ofSeconds(2);

  /** Half of the time for which Grafana waits. */
  private static final Duration LATE = Duration.ofSeconds(15);

  /** Fewer may just be heavy. */
  private static final int LATE_READS = 4;

  /** Hears of a {@link Place} until its turn. */
  interface Listener {
    /** Comes as it begins to wait, and then every second. */
    void onWaiting();

    void onRefused(String reason);
  }

  private enum State {
    NEW,
    WAITING,
    PROCEEDING,
    LEFT
  }

  /** One read's stay in the lane. */
  final class Place {
    private final ReadClient client;
    private final long arrivedNanos;
    private final Listener listener;
    private final Runnable onTurn;
    private State state = State.NEW;
    private boolean isSpare;

    /** {@code arrivedNanos} is when the read came to the gateway, maybe long before this lane. */
    Place(ReadClient client, long arrivedNanos, Listener listener, Runnable onTurn) {
      this.client = client;
      this.arrivedNanos = arrivedNanos;
      this.listener = listener;
      this.onTurn = onTurn;
    }

    /** Its turn, or its refusal, may come before this returns. */
    void join() {
      Invariant.check(state == State.NEW, "a place joins its lane once");
      state = State.WAITING;
      Traffic traffic = trafficOf(client.rank());
      traffic.growing &= waiting.size(client.rank()) > 0;
      waiting.addLast(client, this);
      traffic.arrived++;
      admit();
      if (waiting.size(client.rank()) > BURST) {
        traffic.onLongQueue(arrivedNanos, waiting.size(client.rank()));
      }
      if (traffic.overloaded() && saturated.getAsBoolean()) {
        while (waiting.size(client.rank()) > traffic.waitingMax()) {
          refuseOne(client.rank());
        }
      } else if (state == State.WAITING
          && !client.rank().isUrgent()
          && traffic.late >= LATE_READS
          && waiting.size(client.rank()) > WAITING_MIN
          && saturated.getAsBoolean()) {
        refuseOne(client.rank());
      }
      if (state == State.WAITING) {
        listener.onWaiting();
      }
    }

    boolean isWaiting() {
      return state == State.WAITING;
    }

    boolean hasLeft() {
      return state == State.LEFT;
    }

    /** May be called again. */
    void leave() {
      State before = state;
      state = State.LEFT;
      if (before == State.WAITING) {
        waiting.remove(client, this);
        trafficOf(client.rank()).served++;
      } else if (before == State.PROCEEDING) {
        proceeding--;
        sparesTaken -= isSpare ? 1 : 0;
        admit();
      }
    }
  }

  /** The reads of one rank in the current second. Those that were refused have arrived too. */
  private static final class Traffic {
    int arrived;
    int served;
    int servedLastSecond;
    boolean growing;
    long growingSinceNanos;
    int latecomers;
    int calmSeconds;

    /** How many had waited for {@link #LATE} as the last second ended. */
    int late;

    /**
     * Told of each read that joins a long queue. Time goes by the reads' arrivals at the gateway,
     * so a burst that an earlier lane has spread out is still a burst, even if a few reads follow
     * it.
     */
    void onLongQueue(long arrivedNanos, int size) {
      if (!growing) {
        growing = true;
        growingSinceNanos = arrivedNanos;
        latecomers = 0;
        calmSeconds = 0;
      }
      Duration allowed = size > CROWD ? GROWTH_OF_CROWD : GROWTH;
      if (latecomers <= BURST && arrivedNanos - growingSinceNanos >= allowed.toNanos()) {
        latecomers++;
      }
    }

    boolean overloaded() {
      return growing && latecomers > BURST;
    }

    /** Half a second's worth. A slow lane keeps up to two, so that another sender's board fits. */
    int waitingMax() {
      return Math.max(servedLastSecond / 2, Math.clamp(2L * servedLastSecond, WAITING_MIN, BURST));
    }

    void endSecond() {
      calmSeconds = arrived > served ? 0 : calmSeconds + 1;
      growing &= calmSeconds < CALM_SECONDS;
      servedLastSecond = served;
      arrived = 0;
      served = 0;
      late = 0;
    }
  }

  private final BooleanSupplier saturated;
  private final String refusal;
  private final FairQueue<Place> waiting = new FairQueue<>();
  private final Map<Rank, Traffic> traffics = new EnumMap<>(Rank.class);
  private int width;
  private final int spare;
  private int sparesTaken;
  private int proceeding;
  private boolean admitting;

  /**
   * Starts empty.
   *
   * @param spare how many more places there are for rules and reads of high priority
   * @param saturated whether load is what holds the lane up, and not a fault that reads wait out
   * @param refusal tells a client why its read is refused
   */
  Lane(int width, int spare, BooleanSupplier saturated, String refusal) {
    this.spare = spare;
    this.saturated = saturated;
    this.width = width;
    this.refusal = refusal;
    for (Rank rank : Rank.values()) {
      traffics.put(rank, new Traffic());
    }
  }

  void setWidth(int reads) {
    width = reads;
    admit();
  }

  int waiting() {
    return waiting.size();
  }

  int waiting(Rank rank) {
    return waiting.size(rank);
  }

  void everySecond(long nowNanos) {
    traffics.values().forEach(Traffic::endSecond);
    for (Place place : waiting.items()) {
      trafficOf(place.client.rank()).late +=
          nowNanos - place.arrivedNanos >= LATE.toNanos() ? 1 : 0;
      place.listener.onWaiting();
    }
  }

  void refuseOne(Rank rank) {
    Place last = waiting.lastOfBusiest(rank);
    waiting.remove(last.client, last);
    last.state = State.LEFT;
    last.listener.onRefused(refusal);
  }

  private Traffic trafficOf(Rank rank) {
    return Objects.requireNonNull(traffics.get(rank));
  }

  /** A read may end as it begins, and must not start the next from inside that call. */
  private void admit() {
    if (admitting) {
      return;
    }
    admitting = true;
    for (Place next = takeNext(); next != null; next = takeNext()) {
      next.state = State.PROCEEDING;
      proceeding++;
      trafficOf(next.client.rank()).served++;
      next.onTurn.run();
    }
    admitting = false;
  }

  private @Nullable Place takeNext() {
    if (proceeding - sparesTaken < width && !waiting.isEmpty()) {
      return waiting.removeNext();
    }
    for (Rank rank : Rank.values()) {
      if (rank.isUrgent() && waiting.size(rank) > 0 && sparesTaken < spare) {
        Place next = waiting.removeNext(rank);
        next.isSpare = true;
        sparesTaken++;
        return next;
      }
    }
    return null;
  }
}
