package io.skerry.gateway;

/**
 * What a gateway's loop has no use for yet, so that parsing it is waste.
 *
 * @param queuedRows the rows that wait for nothing but their turn in a tick
 */
public record Saturation(Unwanted unwanted, long queuedRows) {
  public static final Saturation NONE = new Saturation(Unwanted.NONE, 0);

  /** With this many parsed rows ahead, the next tick is full and has a backlog to hurry for. */
  public static final long ENOUGH_ROWS = 2L * Admission.FULL_TICK_ROWS;

  /** Which large writes would only wait for room, or be refused. */
  public enum Unwanted {
    NONE,
    BACK_FILL,
    ALL
  }
}
