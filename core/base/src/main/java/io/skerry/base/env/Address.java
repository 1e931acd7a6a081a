package io.skerry.base.env;

import org.jspecify.annotations.Nullable;

/** Where a node listens for other nodes. Successive processes may share one. */
public record Address(String host, int port) {
  /** Every message asks, and a record's own methods go through handles until they are optimized. */
  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Address that && port == that.port && host.equals(that.host));
  }

  @Override
  public int hashCode() {
    return 31 * host.hashCode() + port;
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
