package io.skerry.ingest.request;

/** A body from which nothing may be stored. */
public final class BodyException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean tooLarge;

  private BodyException(String message, boolean tooLarge) {
    super(message, null, false, false);
    this.tooLarge = tooLarge;
  }

  public static BodyException undecodable(String cause) {
    return new BodyException(cause, false);
  }

  public static BodyException overLimit(String what, int limit, String unit) {
    return new BodyException(what + " is over the limit of " + limit + " " + unit, true);
  }

  /** Whether the body is over a limit, rather than broken. */
  public boolean tooLarge() {
    return tooLarge;
  }
}
