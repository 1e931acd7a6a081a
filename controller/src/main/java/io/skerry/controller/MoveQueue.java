package io.skerry.controller;

import io.skerry.controller.BalancePlan.Step;
import io.skerry.controller.state.Change;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Moves that only even things out, and so go a few at a time. */
final class MoveQueue {
  private static final int MAX_MOVES_PER_NODE = 2;
  private static final int MAX_MOVES = 64;

  /** Bounds the work of one turn when the queue is long. */
  private static final int LOOK_AHEAD = 1024;

  private final Ticks ticks;
  private final Moves moves;
  private final Set<Step> waiting = new LinkedHashSet<>();

  MoveQueue(Ticks ticks, Moves moves) {
    this.ticks = ticks;
    this.moves = moves;
  }

  void addAll(List<Step> steps) {
    waiting.addAll(steps);
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Starts as many moves as the limits allow, and forgets those that events have overtaken. */
  void pump() {
    Iterator<Step> steps = waiting.iterator();
    for (int seen = 0; seen < LOOK_AHEAD && steps.hasNext() && moves.count() < MAX_MOVES; seen++) {
      Step step = steps.next();
      if (!step.region().atRest()
          || !step.from().equals(step.region().holder)
          || !step.to().usable()
          || step.to().avoidUntil > ticks.now()) {
        steps.remove();
      } else if (step.from().movesOut < MAX_MOVES_PER_NODE
          && step.to().movesIn < MAX_MOVES_PER_NODE) {
        steps.remove();
        moves.start(step.region(), step.to(), Change.Reason.BALANCE, 0);
      }
    }
  }
}
