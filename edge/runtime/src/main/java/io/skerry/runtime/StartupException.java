package io.skerry.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Something that the operator can mend: a mistake in the settings, unless it is {@link #passing}.
 * Its message is one whole line, shown with no trace.
 */
public final class StartupException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean mayPass;

  public StartupException(String message) {
    this(message, null, false);
  }

  public StartupException(String message, Throwable cause) {
    this(message, cause, false);
  }

  private StartupException(String message, @Nullable Throwable cause, boolean mayPass) {
    super(message, cause);
    this.mayPass = mayPass;
  }

  /**
   * An obstacle that may go by itself, such as a port in use, so that a restart is worth trying.
   */
  public static StartupException passing(String message) {
    return new StartupException(message, null, true);
  }

  public boolean mayPass() {
    return mayPass;
  }
}
