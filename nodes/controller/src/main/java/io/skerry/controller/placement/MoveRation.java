package io.skerry.controller.placement;

import io.skerry.controller.process.Ticks;

/**
 * Limits the balancer while operators are moving regions. Each of their moves unsettles two nodes,
 * so without a limit it would answer every one with a move of its own.
 */
public final class MoveRation {
  /** Half of the promised one in five. The rest is for the evening out when the operators stop. */
  private static final int ASKED_PER_MOVE = 10;

  private static final int QUIET_TICKS = 10 * Ticks.PER_SECOND;

  /** The most moves that can be saved up, or owed. */
  private static final int MAX_BALANCE = 64;

  private final Ticks ticks;

  /** In moves asked for. */
  private int credit;

  private long limitedUntil;

  MoveRation(Ticks ticks) {
    this.ticks = ticks;
  }

  void onOperatorMove() {
    credit = limited() ? credit : 0;
    limitedUntil = ticks.now() + QUIET_TICKS;
    add(1);
  }

  /** How many moves the balancer may plan now. */
  public int available() {
    return limited() ? Math.max(0, credit / ASKED_PER_MOVE) : Integer.MAX_VALUE;
  }

  /** Urgent moves may overdraw the ration, and later ones then wait. */
  public void spend(int moves) {
    add(-moves * ASKED_PER_MOVE);
  }

  private boolean limited() {
    return ticks.now() < limitedUntil;
  }

  private void add(int asked) {
    credit =
        Math.clamp(credit + asked, -MAX_BALANCE * ASKED_PER_MOVE, MAX_BALANCE * ASKED_PER_MOVE);
  }
}
