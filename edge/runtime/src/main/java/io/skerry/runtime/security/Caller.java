package io.skerry.runtime.security;

import org.jspecify.annotations.Nullable;

/**
 * Whom a token stands for.
 *
 * @param name how listings, metrics and limits refer to the token. It is no secret
 * @param db the only value of the label {@code db} that the token may touch; null for any
 */
public record Caller(String name, @Nullable String db) {
  /** Everyone, where no token is needed. */
  public static final Caller ANONYMOUS = new Caller("anonymous", null);

  public Caller confinedTo(String onlyDb) {
    return new Caller(name, onlyDb);
  }

  /** Whether the other is this caller, or this caller confined further. */
  public boolean includes(Caller other) {
    return name.equals(other.name) && (db == null || db.equals(other.db));
  }
}
