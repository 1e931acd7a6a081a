package io.skerry.base.cluster;

import io.skerry.base.env.Disk;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.Network;
import io.skerry.base.env.ObjectStore;
import java.util.function.LongSupplier;

/**
 * Everything that one process is given.
 *
 * @param incarnation the token of this start's {@link Incarnation}: random, positive and in no
 *     order
 * @param peers which processes the network takes messages from
 * @param certificateExpiryMillis when its TLS certificate expires, since 1970; 0 if it has none
 */
public record NodeContext(
    NodeInfo self,
    long incarnation,
    ClusterSpec cluster,
    Loop loop,
    Network network,
    IdentityCheck peers,
    Disk disk,
    ObjectStore store,
    FormatLevel formats,
    Metrics metrics,
    LongSupplier certificateExpiryMillis) {
  public NodeContext withStore(ObjectStore other) {
    return new NodeContext(
        self,
        incarnation,
        cluster,
        loop,
        network,
        peers,
        disk,
        other,
        formats,
        metrics,
        certificateExpiryMillis);
  }
}
