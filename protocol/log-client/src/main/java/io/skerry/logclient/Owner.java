package io.skerry.logclient;

import io.skerry.base.bytes.Bytes;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import java.nio.charset.StandardCharsets;

/** The process that holds a region's epoch. */
public record Owner(String node, long incarnation, Address address) {
  /** The owner of a region that was never claimed. */
  public static final Owner NONE = new Owner("", 0, new Address("", 0));

  public static Owner of(NodeContext context) {
    return new Owner(context.self().id(), context.incarnation(), context.self().address());
  }

  /** Tells its claim of an epoch from that of any other process, in another history. Never 0. */
  public long claimOf(long epoch) {
    byte[] name = (node + "/" + incarnation + "/" + epoch).getBytes(StandardCharsets.UTF_8);
    return 1 + Integer.toUnsignedLong(Bytes.crc32c(name, 0, name.length));
  }
}
