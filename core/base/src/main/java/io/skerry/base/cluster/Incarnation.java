package io.skerry.base.cluster;

/**
 * One start of a node. A name is no identity: two processes can be given the same one, and so can
 * the nodes of a copy of the cluster.
 *
 * @param number counts the node's starts, so the higher of two has replaced the lower
 * @param token random, which tells apart two starts that got one number from copies of a store
 */
public record Incarnation(NodeInfo node, long number, long token) {
  /** Whether this one has taken the place of another incarnation of the same node. */
  public boolean supersedes(Incarnation other) {
    return number >= other.number && token != other.token;
  }
}
