package io.skerry.log.raft;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.Network;
import io.skerry.log.LogSettings;
import io.skerry.log.store.LogStore;
import java.util.Collection;

/**
 * What the replicas on one node share.
 *
 * @param replicas a view of those that run at present
 * @param fenced counts what a leader here has refused for its epoch
 * @param onChange told when a replica's role or members have changed
 */
public record Host(
    NodeContext context,
    LogSettings settings,
    LogStore store,
    Directory directory,
    Collection<Replica> replicas,
    Network.Channel<PeerMessage.Envelope> peers,
    LinkRates links,
    Clients clients,
    Metrics.Counter fenced,
    Metrics.Counter elections,
    Runnable onChange) {}
