package io.skerry.base.cluster;

import io.skerry.base.env.Disk;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.Network;
import io.skerry.base.env.ObjectStore;

/**
 * Everything that one process is given.
 *
 * @param incarnation a random positive number drawn at each start; incarnations have no order
 */
public record NodeContext(
    NodeInfo self,
    long incarnation,
    ClusterSpec cluster,
    Loop loop,
    Network network,
    Disk disk,
    ObjectStore store,
    Metrics metrics) {}
