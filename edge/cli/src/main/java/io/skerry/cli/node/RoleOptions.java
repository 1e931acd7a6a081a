package io.skerry.cli.node;

import io.skerry.base.cluster.Node;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Tokens;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** The options that belong to one role, and how they build its node. */
public interface RoleOptions {
  /**
   * A node's logic, with the endpoints that it adds to {@code /metrics} and {@code /ready}.
   *
   * @param afterReload runs on the node's loop at the start, and whenever the tokens may have
   *     changed
   */
  record Built(Node node, List<Route> routes, Runnable afterReload) {
    public Built(Node node, List<Route> routes) {
      this(node, routes, () -> {});
    }
  }

  Role role();

  /** The heap that these settings call for. */
  long heapBytes(boolean small);

  /** The heap in which all its budgets can be full at once. It gets that if there is room. */
  default long fullHeapBytes() {
    return heapBytes(false);
  }

  /** Is told of the memory that its default heap leaves free in the container or machine. */
  default void seeFreeMemory(long bytes) {}

  /** How far its heap may grow past {@link #fullHeapBytes}, into that memory. */
  default long growthBytes() {
    return 0;
  }

  /** How much of a heap counts for the budgets that are shares of it. */
  default long sharedBytes(long heapBytes) {
    return heapBytes;
  }

  default long bodyBudgetBytes(long heapBytes) {
    return sharedBytes(heapBytes) / 8;
  }

  /** Room for what outlives collections in a busy node. */
  default long usualLiveBytes() {
    return heapBytes(false) / 8;
  }

  /** Makes do with a share of its heap. Returns false if its memory has been set otherwise. */
  default boolean shrinkDefaults(double share) {
    return true;
  }

  /** Fits its default budgets into the heap that it gets. Returns whether all can then be full. */
  default boolean fitBudgets(long heapBytes) {
    return true;
  }

  /** Throws {@link io.skerry.runtime.StartupException} if a value cannot work. */
  default void validate() {}

  default int httpThreads() {
    return 1;
  }

  /** For how long after SIGTERM the node serves on, while {@code /ready} says that it stops. */
  default Duration stopDelay() {
    return Duration.ZERO;
  }

  /** Called on the node's loop. */
  Built build(NodeContext context, Supplier<Tokens> tokens);
}
