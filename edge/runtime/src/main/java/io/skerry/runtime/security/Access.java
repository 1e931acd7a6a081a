package io.skerry.runtime.security;

/** The kind of token that an endpoint needs. An admin token passes everywhere. */
public enum Access {
  /** No token: liveness probes, and static pages that hold no data. */
  OPEN,
  /** Any listed token. */
  ANY,
  WRITE,
  READ,
  ADMIN
}
