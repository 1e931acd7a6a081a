package io.skerry.base.format;

/** A node and the format level do not fit. The message tells an operator what to do. */
public final class LevelException extends Exception {
  private static final long serialVersionUID = 1;

  public LevelException(String message) {
    super(message);
  }
}
