package io.skerry.base;

/** Checks that stay on in production: a node that has lost track stops rather than answers. */
public final class Invariant {
  private Invariant() {}

  public static void check(boolean holds, String what) {
    if (!holds) {
      throw new IllegalStateException("invariant broken: " + what);
    }
  }
}
