package io.skerry.controller.balance;

import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Region;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What the nodes' regions will need of their write buffers once a round of moves is done. Write
 * rate alone does not tell, since a quiet region with many series holds much. Figures are shares of
 * the mean, so that they can be weighed against shares of the load.
 */
final class MemoryPlan {
  /** A node over this share of the mean is crowded. */
  static final double CROWDED = 1.2;

  /** Memory is left out of account until some node needs this part of its buffer. */
  private static final int NEGLIGIBLE_ONE_IN = 128;

  /**
   * Under this part of its buffer a node flushes nothing for room, so relief would gain nothing.
   */
  private static final int AMPLE_ONE_IN = 4;

  /** A node under this share, such as a new one, is given its part of the regions all the same. */
  private static final double BARE = 0.5;

  private final Map<Member, Double> shares = new LinkedHashMap<>();
  private final double sharePerByte;

  MemoryPlan(Collection<Member> nodes) {
    double mean =
        nodes.stream().mapToDouble(node -> node.storage.memoryBytes()).sum()
            / nodes.stream().mapToDouble(node -> node.share.fraction()).sum();
    boolean matters =
        nodes.stream()
            .anyMatch(
                node ->
                    NEGLIGIBLE_ONE_IN * node.storage.memoryBytes() > node.storage.bufferLimit());
    sharePerByte = matters ? 1 / mean : 0;
    for (Member node : nodes) {
      // As with load, what it must not be given counts as taken.
      double barred = matters ? 1 - node.share.fraction() : 0;
      shares.put(node, sharePerByte * (double) node.storage.memoryBytes() + barred);
    }
  }

  double share(Member node) {
    return shares.getOrDefault(node, 0.0);
  }

  double share(Region region) {
    return sharePerByte * (double) region.memoryBytes;
  }

  /** The most crowded first. */
  List<Member> crowded() {
    List<Member> nodes = new ArrayList<>(shares.keySet());
    nodes.removeIf(node -> share(node) <= CROWDED);
    if (shares.values().stream().allMatch(share -> share > BARE)) {
      nodes.removeIf(
          node -> AMPLE_ONE_IN * node.storage.memoryBytes() <= node.storage.bufferLimit());
    }
    nodes.sort(Comparator.<Member>comparingDouble(this::share).reversed());
    return nodes;
  }

  void move(Region region, Member from, Member to) {
    shares.merge(from, -share(region), Double::sum);
    shares.merge(to, share(region), Double::sum);
  }
}
