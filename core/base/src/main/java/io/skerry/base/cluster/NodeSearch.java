package io.skerry.base.cluster;

import java.io.IOException;
import java.util.List;

/**
 * One process's repeated listings of a role's nodes. Every node makes them while a topic or the
 * controller is missing, just when the store has least to spare. So they fetch only new starts, and
 * grow rarer while they find none, the more so in a large cluster.
 */
public final class NodeSearch {
  private static final long FIRST_REST_NANOS = 125_000_000;
  private static final long LONGEST_REST_NANOS = 64 * FIRST_REST_NANOS;

  private final NodeContext context;
  private final Role role;
  private volatile List<Incarnation> known;
  private long restNanos;
  private long listedNanos;

  public NodeSearch(NodeContext context, Role role, List<Incarnation> known) {
    this.context = context;
    this.role = role;
    this.known = known;
    listedNanos = context.loop().nowNanos();
  }

  /** The newest start of each node, as last listed. */
  public List<Incarnation> known() {
    return known;
  }

  public boolean isDue() {
    return context.loop().nowNanos() - listedNanos >= restNanos;
  }

  /** Blocks, on any thread. The result is for {@link #onListed}. */
  public List<Incarnation> list() throws IOException {
    return NodeDirectory.newest(context.store(), role, known);
  }

  public void onListed(List<Incarnation> found) {
    long nowNanos = context.loop().nowNanos();
    boolean afresh = !found.equals(known) || nowNanos - listedNanos > 4 * LONGEST_REST_NANOS;
    long longestNanos = Math.min(LONGEST_REST_NANOS, context.cluster().topics() * FIRST_REST_NANOS);
    restNanos =
        afresh ? FIRST_REST_NANOS : Math.clamp(2 * restNanos, FIRST_REST_NANOS, longestNanos);
    listedNanos = nowNanos;
    known = found;
  }
}
