package io.skerry.systemtests.harness;

/** Chooses a test's size: small by default, and full with {@code -Dskerry.full}. */
public final class Scale {
  private Scale() {}

  public static <T> T pick(T small, T full) {
    return Boolean.getBoolean("skerry.full") ? full : small;
  }
}
