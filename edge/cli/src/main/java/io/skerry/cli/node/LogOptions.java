package io.skerry.cli.node;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.cli.options.ByteSize;
import io.skerry.cli.options.TimeSpan;
import io.skerry.log.LogNode;
import io.skerry.log.store.LogSettings;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.security.Tokens;
import java.util.List;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** A log node's settings. */
public final class LogOptions implements RoleOptions {
  private static final LogSettings DEFAULTS = LogSettings.defaults();
  private static final long HEAP_BYTES_PER_TOPIC = 64 << 20;
  private static final ByteSize MIN_TOPIC_BUDGET = new ByteSize(64 << 10);

  @Option(
      names = "--topic-budget",
      paramLabel = "SIZE",
      description = "The disk a topic holds before regions must flush (default: ${DEFAULT-VALUE}).")
  ByteSize topicBudget = new ByteSize(DEFAULTS.topicBudgetBytes());

  @Option(
      names = "--disk-reserve",
      paramLabel = "SIZE",
      description = "Free space that a log node keeps from writes (default: ${DEFAULT-VALUE}).")
  ByteSize diskReserve = new ByteSize(DEFAULTS.diskReserveBytes());

  @Option(
      names = "--sync-interval",
      converter = TimeSpan.OrZero.class,
      paramLabel = "TIME",
      description = "The least mean time between a log node's syncs (default: ${DEFAULT-VALUE}).")
  TimeSpan syncInterval = new TimeSpan(DEFAULTS.syncInterval());

  private int topics;

  /** Says how many the node will hold, where that is known before it starts. */
  public void expectTopics(int count) {
    topics = count;
  }

  @Override
  public Role role() {
    return Role.LOG;
  }

  @Override
  public long heapBytes(boolean small) {
    // Three leaders may each send the largest entry at once, however small the footprint at rest.
    return Math.clamp(topics * HEAP_BYTES_PER_TOPIC, 1L << 30, 4L << 30);
  }

  @Override
  public void validate() {
    if (topicBudget.bytes() < MIN_TOPIC_BUDGET.bytes()) {
      throw new StartupException("--topic-budget must be at least " + MIN_TOPIC_BUDGET);
    }
  }

  @Override
  public Built build(NodeContext context, Supplier<Tokens> tokens) {
    LogSettings settings =
        DEFAULTS
            .withTopicBudgetBytes(topicBudget.bytes())
            .withDiskReserveBytes(diskReserve.bytes())
            .withSyncInterval(syncInterval.duration())
            .withHeapBytes(Runtime.getRuntime().maxMemory());
    return new Built(new LogNode(context, settings), List.of());
  }
}
