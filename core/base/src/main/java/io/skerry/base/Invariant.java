package io.skerry.base;

/**
 * Checks that stay on in production: a node that has lost track stops rather than answers.
 *
 * <p>On a worker a failed check ends only its job, since bad input or a damaged file can fail one.
 * So check before any change. A worker that fails amid a change to what others share throws {@link
 * HalfChanged}.
 */
public final class Invariant {
  /** It ends the node from any thread. A restart rebuilds the state from the log. */
  @SuppressWarnings("ExtendsError")
  public static final class HalfChanged extends Error {
    private static final long serialVersionUID = 1;

    public HalfChanged(String what, Throwable cause) {
      super(what + " is half changed", cause);
    }
  }

  private Invariant() {}

  public static void check(boolean holds, String what) {
    if (!holds) {
      throw new IllegalStateException("invariant broken: " + what);
    }
  }
}
