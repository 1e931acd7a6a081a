package io.skerry.query.node;

/** A count of things that the scans of one node share. Used on the loop. */
final class Allowance {
  private int free;

  Allowance(int count) {
    free = count;
  }

  /** Takes as many as are free beyond those that it must leave, and returns that number. */
  int takeUpTo(int wanted, int leaving) {
    int taken = Math.max(0, Math.min(wanted, free - leaving));
    free -= taken;
    return taken;
  }

  void giveBack(int count) {
    free += count;
  }
}
