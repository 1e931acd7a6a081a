package io.skerry.systemtests.harness;

/** Chooses a test's size: small by default, and full with {@code -Dskerry.full}. */
public final class Scale {
  private Scale() {}

  public static <T> T pick(T small, T full) {
    return full() ? full : small;
  }

  /** At full size a test is a benchmark, and may hold times to their targets. */
  public static boolean full() {
    return Boolean.getBoolean("skerry.full");
  }
}
