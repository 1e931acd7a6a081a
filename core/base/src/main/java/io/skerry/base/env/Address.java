package io.skerry.base.env;

/** Where a node listens for other nodes. Successive processes may share one. */
public record Address(String host, int port) {
  @Override
  public String toString() {
    return host + ":" + port;
  }
}
