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

/**
 * Lets a few reads proceed at once, while the others wait in a {@link FairQueue}.
 *
 * <p>A burst waits, however large it is. Only a queue that goes on growing is overload. It is then
 * cut to what the lane serves in half a second, at the expense of whoever has the most in it. Each
 * rank is judged by itself, so dashboards never get a rule refused.
 */
final class Lane {
  /** So many reads of one rank may always wait. */
  static final int BURST = 50;

  /** For how long more reads must arrive than are served. */
  static final Duration GROWTH = Duration.ofSeconds(2);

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
      if (waiting.size(client.rank()) > BURST
          && traffic.overloadedAt(arrivedNanos)
          && saturated.getAsBoolean()) {
        while (waiting.size(client.rank()) > Math.max(BURST, traffic.servedLastSecond / 2)) {
          refuseOne(client.rank());
        }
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

    /**
     * Told of each read that joins a long queue. Time goes by the reads' arrivals at the gateway,
     * so a burst that an earlier lane has spread out is still a burst, even if a few reads follow
     * it.
     */
    boolean overloadedAt(long arrivedNanos) {
      if (!growing) {
        growing = true;
        growingSinceNanos = arrivedNanos;
        latecomers = 0;
      }
      if (latecomers <= BURST && arrivedNanos - growingSinceNanos >= GROWTH.toNanos()) {
        latecomers++;
      }
      return latecomers > BURST;
    }

    void endSecond() {
      growing &= arrived > served;
      servedLastSecond = served;
      arrived = 0;
      served = 0;
    }
  }

  private final BooleanSupplier saturated;
  private final String refusal;
  private final FairQueue<Place> waiting = new FairQueue<>();
  private final Map<Rank, Traffic> traffics = new EnumMap<>(Rank.class);
  private int width;
  private int proceeding;
  private boolean admitting;

  /**
   * Starts empty.
   *
   * @param saturated whether load is what holds the lane up, and not a fault that reads wait out
   * @param refusal tells a client why its read is refused
   */
  Lane(int width, BooleanSupplier saturated, String refusal) {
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

  boolean isIdle() {
    return proceeding == 0 && waiting.isEmpty();
  }

  void everySecond() {
    traffics.values().forEach(Traffic::endSecond);
    waiting.items().forEach(place -> place.listener.onWaiting());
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
    while (proceeding < width && !waiting.isEmpty()) {
      Place next = waiting.removeNext();
      next.state = State.PROCEEDING;
      proceeding++;
      trafficOf(next.client.rank()).served++;
      next.onTurn.run();
    }
    admitting = false;
  }
}
