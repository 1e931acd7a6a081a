package io.skerry.runtime;

/** A mistake that the operator can mend. Its message is one whole line, shown with no trace. */
public final class StartupException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public StartupException(String message) {
    super(message);
  }

  public StartupException(String message, Throwable cause) {
    super(message, cause);
  }
}
