package io.skerry.log.raft;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.Network;
import io.skerry.log.members.Directory;
import io.skerry.log.store.LogSettings;
import io.skerry.log.store.LogStore;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What the replicas on one node share.
 *
 * @param replicas those that run at present
 * @param onChange told when a replica's role or members have changed
 */
public record Host(
    NodeContext context,
    LogSettings settings,
    LogStore store,
    Directory directory,
    Supplier<Stream<Replica>> replicas,
    Network.Channel<PeerMessage.Envelope> peers,
    LinkRates links,
    Metrics.Counter elections,
    Runnable onChange) {}
