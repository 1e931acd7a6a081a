package io.skerry.controller.placement;

import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Region;
import io.skerry.controller.process.Ticks;
import io.skerry.controller.state.Change;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Moves that only even things out, and so go a few at a time. */
public final class MoveQueue {
  /** A planned move. */
  public record Step(Region region, Member from, Member to) {}

  private static final int MAX_MOVES_PER_NODE = 2;
  private static final int MAX_MOVES = 64;

  /** Bounds the work of one turn when the queue is long. */
  private static final int LOOK_AHEAD = 1024;

  private final Ticks ticks;
  private final Moves moves;
  private final Set<Step> waiting = new LinkedHashSet<>();

  private int startsPerTick;
  private int startsLeft;
  private long startsTick = -1;

  public MoveQueue(Ticks ticks, Moves moves) {
    this.ticks = ticks;
    this.moves = moves;
  }

  /** Queues moves, and sets the pace of all that wait. */
  public void addAll(List<Step> steps, int perSecond) {
    waiting.addAll(steps);
    startsPerTick = Math.ceilDiv(perSecond, Ticks.PER_SECOND);
  }

  public MoveRation ration() {
    return moves.ration();
  }

  public boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Forgets the moves that have not begun, but for those that relieve a straggler. */
  public void keepOnlyRelief() {
    waiting.removeIf(step -> !step.from().share.isReduced());
  }

  /** Starts as many moves as the limits allow, and forgets those that events have overtaken. */
  public void pump() {
    if (startsTick != ticks.now()) {
      startsTick = ticks.now();
      startsLeft = startsPerTick;
    }
    Iterator<Step> steps = waiting.iterator();
    for (int seen = 0; seen < LOOK_AHEAD && steps.hasNext() && mayStart(); seen++) {
      Step step = steps.next();
      if (!step.region().atRest()
          || !step.from().equals(step.region().holder)
          || !step.to().usable()
          || step.to().avoidUntil > ticks.now()) {
        steps.remove();
      } else if (step.from().movesOut < MAX_MOVES_PER_NODE
          && step.to().movesIn < MAX_MOVES_PER_NODE) {
        steps.remove();
        startsLeft--;
        moves.start(step.region(), step.to(), Change.Reason.BALANCE, 0);
      }
    }
  }

  private boolean mayStart() {
    return startsLeft > 0 && moves.count() < MAX_MOVES;
  }
}
