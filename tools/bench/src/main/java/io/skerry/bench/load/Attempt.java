package io.skerry.bench.load;

/** What one sending of a write tells its sender. */
public enum Attempt {
  ACKNOWLEDGED,
  /** Nothing was stored. */
  REFUSED,
  IN_DOUBT,
  /** The store will never take all of it, but may have taken some. */
  REJECTED;

  public static Attempt ofStatus(int status) {
    return switch (status) {
      case 200, 204 -> ACKNOWLEDGED;
      case 503 -> REFUSED;
      default -> status >= 500 ? IN_DOUBT : REJECTED;
    };
  }

  public boolean mayYetSucceed() {
    return this == REFUSED || this == IN_DOUBT;
  }

  public boolean leavesDoubt() {
    return this == IN_DOUBT || this == REJECTED;
  }
}
