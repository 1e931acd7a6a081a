package io.skerry.base.cluster;

import io.skerry.base.env.Address;

/**
 * Who a node is and where it listens.
 *
 * @param id unique in the cluster, and the same across restarts
 * @param zone nodes that may fail together share one; empty if not given
 */
public record NodeInfo(Role role, String id, Address address, String zone) {}
