package io.skerry.runtime.http;

/** Thrown from a handler to answer as {@link HttpExchange#fail} does. */
public final class HttpException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;

  public HttpException(int status, String message) {
    super(message, null, false, false);
    this.status = status;
  }

  public int status() {
    return status;
  }
}
