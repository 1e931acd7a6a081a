package io.skerry.promql.model;

/** A query failed, for a reason that its author can be told. */
public final class QueryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Why, which decides the HTTP status and whether asking again can help. */
  public enum Kind {
    /** The request is malformed, or uses something that Skerry lacks. */
    BAD_REQUEST,
    /** The query cannot be evaluated on this data, or needs more than one query may have. */
    EXECUTION,
    TIMEOUT,
    CANCELLED,
    /** Some data cannot be read now, or the node is too busy. */
    UNAVAILABLE
  }

  private final Kind kind;

  public QueryException(Kind kind, String message) {
    super(message, null, false, false);
    this.kind = kind;
  }

  public static QueryException badRequest(String message) {
    return new QueryException(Kind.BAD_REQUEST, message);
  }

  public static QueryException execution(String message) {
    return new QueryException(Kind.EXECUTION, message);
  }

  public Kind kind() {
    return kind;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
