package io.skerry.sim.promises;

/** A broken promise, named by the checker that found it. */
public final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Violation(Object checker, String what) {
    super(checker.getClass().getSimpleName() + ": " + what);
  }
}
