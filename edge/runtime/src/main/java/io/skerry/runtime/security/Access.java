package io.skerry.runtime.security;

/** What an endpoint needs of a token. */
public enum Access {
  /** No token: liveness probes, and static pages that hold no data. */
  OPEN("any", true),
  /** Any listed token. */
  ANY("any", true),
  WRITE("write", true),
  READ("read", true),
  /** A node's own metrics, which tell of every db. */
  MONITOR("read", false),
  /** Flushes, and reads the object store, which holds every db. It can remove nothing. */
  BACKUP("backup", false),
  DELETE("admin", true),
  ADMIN("admin", false);

  private final String kind;
  private final boolean keepsToDb;

  Access(String kind, boolean keepsToDb) {
    this.kind = kind;
    this.keepsToDb = keepsToDb;
  }

  /** The kind of token, as the tokens file names it. An admin token passes for every kind. */
  public String kind() {
    return kind;
  }

  /** Whether such endpoints confine themselves to {@link Caller#db}. Others refuse its tokens. */
  public boolean keepsToDb() {
    return keepsToDb;
  }
}
