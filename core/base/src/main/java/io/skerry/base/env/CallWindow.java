package io.skerry.base.env;

import io.skerry.base.Invariant;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides how many calls a process has out at the object store, and which goes next.
 *
 * <p>The window shrinks when the store refuses a call for its load, or keeps it waiting longer than
 * distance explains. A slow call that a quick one has overtaken says nothing about the store, and
 * takes no place, so one region's hung uploads stop no others. See journal/one-window.md.
 *
 * <p>It has no clock, and is not thread-safe.
 */
public final class CallWindow {
  /** What an idle process may send at once. */
  public static final int USUAL = 16;

  private static final int MAX = 256;
  private static final long SECOND = 1_000_000_000L;

  /**
   * A delay under the first is never taken for a queue, and one over the second always is, unless
   * it proves a {@link StubbornDelay}.
   */
  private static final long QUICK_NANOS = SECOND;

  private static final long SLOW_NANOS = 5 * SECOND;

  /** For so long after it has shrunk, the window grows by one a round trip, and does not double. */
  private static final long WARY_NANOS = 5 * SECOND;

  /** One turn in so many goes to whoever has waited longest, so that no need starves. */
  private static final int TURNS_PER_OLDEST = 8;

  private static final int REFUSALS_EXCUSED_PER_SECOND = 8;

  /** One attempt, from when it asks for its turn. It ends once, in one of four ways. */
  public final class Call {
    private final StoreNeed need;
    private final Runnable onTurn;
    private long number;
    private long beganNanos;
    private double sizeAtStart;
    private boolean measuresDistance;

    private Call(StoreNeed need, Runnable onTurn) {
      this.need = need;
      this.onTurn = onTurn;
    }

    /** {@code delayNanos} is the longest that the store kept it waiting. */
    public void onAnswered(long delayNanos, long nowNanos) {
      answeredNanos = nowNanos;
      if (!isOvertaken()) {
        latestDelayNanos = delayNanos;
        if (measuresDistance) {
          distanceNanos = Math.min(delayNanos, distanceNanos + (delayNanos - distanceNanos) / 2);
        }
      }
      if (!isOvertaken() && stubborn.onEnded(delayNanos, number, nowNanos)) {
        distanceNanos = delayNanos;
        shrunkNanos = nowNanos - WARY_NANOS;
      }
      if (delayNanos > tolerableNanos()) {
        if (delayNanos > SLOW_NANOS && !isOvertaken()) {
          stubborn.suspect(delayNanos, turns, nowNanos);
        }
        shrinkFor(delayNanos, nowNanos);
        return;
      }
      latestQuick = Math.max(latestQuick, number);
      grow(delayNanos, nowNanos);
      leave(nowNanos);
    }

    public void onTimedOut(long delayNanos, long nowNanos) {
      if (!isOvertaken()) {
        stubborn.onTimedOut();
      }
      shrinkFor(delayNanos, nowNanos);
    }

    private void shrinkFor(long delayNanos, long nowNanos) {
      if (!isOvertaken()) {
        shrinkTo(sizeAtStart * Math.min(0.5, (double) tolerableNanos() / delayNanos), nowNanos);
      }
      leave(nowNanos);
    }

    /**
     * The store has asked for fewer calls. It may throttle one prefix alone, so a few requests that
     * it refuses {@code again} are no news.
     */
    public void onRefused(boolean again, long nowNanos) {
      answeredNanos = nowNanos;
      if (!again || !excuseRefusal(nowNanos)) {
        shrinkTo(sizeAtStart / 2, nowNanos);
      }
      leave(nowNanos);
    }

    /** Ends it with no news of the store's load, even before its turn. May be called again. */
    public void leave(long nowNanos) {
      if (running.remove(this)) {
        admit(nowNanos);
      } else {
        stopWaiting(this);
      }
    }

    /**
     * Whether its silence is likely that of a queue, in which a second copy would only wait too:
     * the store has lately been behind, or is still answering the calls before it.
     */
    public boolean seemsQueued(long nowNanos) {
      return isWary(nowNanos)
          || (!isOvertaken()
              && answeredNanos - beganNanos > 0
              && nowNanos - answeredNanos < QUICK_NANOS);
    }

    private boolean isOvertaken() {
      return number < latestQuick;
    }

    private boolean takesPlace(long nowNanos) {
      return !isOvertaken() || nowNanos - beganNanos < tolerableNanos();
    }
  }

  private final SequencedSet<Call> waiting = new LinkedHashSet<>();
  private final List<SequencedSet<Call>> waitingByNeed =
      Arrays.stream(StoreNeed.values())
          .<SequencedSet<Call>>map(_ -> new LinkedHashSet<>())
          .toList();
  private final Set<Call> running = new LinkedHashSet<>();
  private final StubbornDelay stubborn;
  private double size = USUAL;
  private long turns;
  private long latestQuick;
  private long latestDelayNanos;

  /** The delay of a call that does not queue behind this process's others. */
  private long distanceNanos;

  private long turnNanos;
  private long answeredNanos;
  private long shrunkNanos;
  private long excusingNanos;
  private int excused;

  public CallWindow(long nowNanos) {
    stubborn = new StubbornDelay(nowNanos);
    turnNanos = nowNanos;
    excusingNanos = nowNanos;
    answeredNanos = nowNanos;
    shrunkNanos = nowNanos - WARY_NANOS;
  }

  /** Queues a call. Its turn comes in a later {@link #admit}, or as another call ends. */
  public Call ask(StoreNeed need, Runnable onTurn) {
    Call call = new Call(need, onTurn);
    waiting.add(call);
    waitingByNeed.get(need.ordinal()).add(call);
    return call;
  }

  /** Starts what may start. Call it after {@link #ask}, and a few times a second while any wait. */
  public void admit(long nowNanos) {
    for (Call call = next(nowNanos); call != null; call = next(nowNanos)) {
      Invariant.check(call.number == 0, "a call has one turn");
      stopWaiting(call);
      call.number = ++turns;
      call.beganNanos = nowNanos;
      call.sizeAtStart = size;
      call.measuresDistance = running.isEmpty() || size() == 1;
      running.add(call);
      turnNanos = nowNanos;
      call.onTurn.run();
    }
  }

  public int size() {
    return (int) size;
  }

  /** Whether the store has lately been behind. */
  private boolean isWary(long nowNanos) {
    return nowNanos - shrunkNanos < WARY_NANOS;
  }

  /** When the store last answered any call. */
  public long answeredNanos() {
    return answeredNanos;
  }

  private @Nullable Call next(long nowNanos) {
    if (waiting.isEmpty()) {
      return null;
    }
    Call urgent =
        waitingByNeed.stream()
            .filter(calls -> !calls.isEmpty())
            .findFirst()
            .orElseThrow()
            .getFirst();
    int places = 0;
    boolean outranksAll = true;
    for (Call call : running) {
      if (call.takesPlace(nowNanos)) {
        places++;
        outranksAll &= urgent.need.compareTo(call.need) < 0;
      }
    }
    // Only one more call can show whether those that fill the window hang by themselves.
    boolean stuck = nowNanos - turnNanos >= Math.max(QUICK_NANOS, latestDelayNanos / 3);
    // Other processes have more urgent calls for a store that is behind.
    int room =
        urgent.need == StoreNeed.SPARE && isWary(nowNanos) ? Math.max(1, size() / 4) : size();
    if (places < room || stuck) {
      return (turns + 1) % TURNS_PER_OLDEST == 0 ? waiting.getFirst() : urgent;
    }
    return outranksAll ? urgent : null;
  }

  private void stopWaiting(Call call) {
    waiting.remove(call);
    waitingByNeed.get(call.need.ordinal()).remove(call);
  }

  private long tolerableNanos() {
    return Math.max(
        stubborn.tolerableNanos(), Math.clamp(distanceNanos * 3 / 2, QUICK_NANOS, SLOW_NANOS));
  }

  /** A size that is not in use is not known to be safe, so it drifts back to the usual one. */
  private void grow(long delayNanos, long nowNanos) {
    if (size > USUAL && 2 * running.size() < size) {
      size = Math.max(USUAL, size - 0.25);
    } else {
      boolean careful = isWary(nowNanos) || 2 * delayNanos > tolerableNanos() + distanceNanos;
      size = Math.min(MAX, size + (careful ? 1 / size : 1));
    }
  }

  private boolean excuseRefusal(long nowNanos) {
    if (nowNanos - excusingNanos >= SECOND) {
      excusingNanos = nowNanos;
      excused = 0;
    }
    return ++excused <= REFUSALS_EXCUSED_PER_SECOND;
  }

  private void shrinkTo(double calls, long nowNanos) {
    size = Math.clamp(calls, 1, size);
    shrunkNanos = nowNanos;
  }
}
