package io.skerry.base.bytes;

/** Bytes that are not what their format says: cut short, damaged or of an unknown version. */
public class MalformedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedException(String message) {
    super(message);
  }

  public MalformedException(String message, Throwable cause) {
    super(message, cause);
  }
}
