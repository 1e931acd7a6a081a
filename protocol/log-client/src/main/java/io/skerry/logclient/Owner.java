package io.skerry.logclient;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;

/** The process that holds a region's epoch. */
public record Owner(String node, long incarnation, Address address) {
  /** The owner of a region that was never claimed. */
  public static final Owner NONE = new Owner("", 0, new Address("", 0));

  public static Owner of(NodeContext context) {
    return new Owner(context.self().id(), context.incarnation(), context.self().address());
  }
}
