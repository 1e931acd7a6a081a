package io.skerry.cli.node;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.cli.options.ByteSize;
import io.skerry.cli.options.TimeSpan;
import io.skerry.ingest.request.Limits;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.security.Tokens;
import io.skerry.storage.StorageNode;
import io.skerry.storage.census.SeriesCensus;
import io.skerry.storage.services.MemoryBudget;
import io.skerry.storage.services.StorageSettings;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A storage node's settings. */
public final class StorageOptions implements RoleOptions {
  private static final int SCANS_MAX = 12;
  private static final long SMALL_SPARE_BYTES = 192L << 20;
  private static final StorageSettings DEFAULTS = StorageSettings.defaults();
  private static final ByteSize MIN_WRITE_BUFFER = new ByteSize(1 << 20);

  @Option(
      names = "--write-buffer",
      paramLabel = "SIZE",
      description = "A storage node's memory for unflushed writes (default: ${DEFAULT-VALUE}).")
  ByteSize writeBuffer = new ByteSize(DEFAULTS.writeBufferBytes());

  @Option(
      names = "--cache",
      converter = ByteSize.OrZero.class,
      paramLabel = "SIZE",
      description = "A storage node's disk for cached files (default: ${DEFAULT-VALUE}).")
  ByteSize cache = new ByteSize(DEFAULTS.lsm().diskCacheBytes());

  @Option(
      names = "--spill",
      converter = ByteSize.OrZero.class,
      paramLabel = "SIZE",
      description =
          "A storage node's disk for flushed files that wait for the object store (default:"
              + " ${DEFAULT-VALUE}).")
  ByteSize spill = new ByteSize(DEFAULTS.spillBytes());

  @Option(
      names = "--flush-age",
      paramLabel = "TIME",
      description = "The longest that a write stays only in the log (default: ${DEFAULT-VALUE}).")
  TimeSpan flushAge = new TimeSpan(DEFAULTS.flushAge());

  @Option(
      names = "--deletion-delay",
      paramLabel = "TIME",
      description = "How long a replaced file is kept for readers (default: ${DEFAULT-VALUE}).")
  TimeSpan deletionDelay = new TimeSpan(DEFAULTS.deletionDelay());

  @Option(
      names = "--scan-memory",
      paramLabel = "SIZE",
      description = "A storage node's memory for queries (default: a quarter of its spare heap).")
  @Nullable ByteSize scanMemory;

  @Option(
      names = "--result-cache",
      converter = ByteSize.OrZero.class,
      paramLabel = "SIZE",
      description =
          "A storage node's memory for cached results, or 0 (default: an eighth of its spare"
              + " heap).")
  @Nullable ByteSize resultCache;

  @Option(
      names = "--query-parallelism",
      paramLabel = "N",
      description =
          "Long scans that a storage node runs at once (default: two thirds of the cores, up to 12;"
              + " under `up`, all nodes share half). Scans of history get twice as many threads"
              + " while cores are idle.")
  @Nullable Integer queryParallelism;

  /** Divides the default for long scans among the nodes that share this machine's cores. */
  public void shareMachineAmong(int nodes) {
    if (queryParallelism == null) {
      queryParallelism = scansEach(Runtime.getRuntime().availableProcessors(), nodes);
    }
  }

  /** For a node with a machine of its own. Its loop and short scans keep a core at least. */
  static int scansAlone(int cores) {
    return Math.clamp(Math.min(cores - 1, Math.ceilDiv(2 * cores, 3)), 1, SCANS_MAX);
  }

  /** Rounds up, or the nodes together could be left with as little as a quarter of the cores. */
  static int scansEach(int cores, int nodes) {
    return Math.clamp(Math.ceilDiv(cores / 2, nodes), 1, SCANS_MAX);
  }

  @Override
  public Role role() {
    return Role.STORAGE;
  }

  @Override
  public long heapBytes(boolean small) {
    return MemoryBudget.heapFor(writeBuffer.bytes())
        + (small ? SMALL_SPARE_BYTES + requestBytes() : 1L << 30)
        + givenBytes();
  }

  /**
   * What a small buffer's heap lacks for the largest request, which is admitted whatever the
   * buffer. On its way to the log and to a file it is held up to eight times.
   */
  private long requestBytes() {
    return Math.max(0, 8L * Limits.ROWS_BYTES - writeBuffer.bytes() * 3 / 2);
  }

  @Override
  public long usualLiveBytes() {
    return writeBuffer.bytes() * 11 / 16;
  }

  /** The memory for reads that options have set, which is not part of the spare heap. */
  private long givenBytes() {
    return (scanMemory == null ? 0 : scanMemory.bytes())
        + (resultCache == null ? 0 : resultCache.bytes());
  }

  @Override
  public boolean shrinkDefaults(double share) {
    boolean isDefault = heapBytes(false) == new StorageOptions().heapBytes(false);
    if (isDefault) {
      writeBuffer = new ByteSize((long) (share * writeBuffer.bytes()));
    }
    return isDefault;
  }

  @Override
  public void validate() {
    if (queryParallelism != null && queryParallelism < 1) {
      throw new StartupException("--query-parallelism must be at least 1");
    }
    if (writeBuffer.bytes() < MIN_WRITE_BUFFER.bytes()) {
      throw new StartupException("--write-buffer must be at least " + MIN_WRITE_BUFFER);
    }
  }

  @Override
  public Built build(NodeContext context, Supplier<Tokens> tokens) {
    StorageSettings settings = settings(Runtime.getRuntime().maxMemory());
    StorageNode node = new StorageNode(context, settings);
    new SeriesCensus(context, node.regionSource(), settings.writeBufferBytes() / 4);
    return new Built(node, List.of());
  }

  /** Shares out a heap of this size. */
  StorageSettings settings(long wholeHeapBytes) {
    long heapBytes = wholeHeapBytes - givenBytes();
    if (writeBuffer.bytes() > heapBytes / 4 * 3) {
      String scans = scanMemory == null ? "" : " with --scan-memory " + scanMemory;
      String results = resultCache == null ? "" : " with --result-cache " + resultCache;
      throw new StartupException(
          "--write-buffer " + writeBuffer + scans + results + " needs a larger --heap");
    }
    long spareBytes =
        Math.max(heapBytes - MemoryBudget.heapFor(writeBuffer.bytes()), heapBytes / 4);
    if (requestBytes() > 0 && wholeHeapBytes <= heapBytes(true)) {
      spareBytes = Math.min(spareBytes, SMALL_SPARE_BYTES);
    }
    long scanBytes = scanMemory != null ? scanMemory.bytes() : spareBytes / 4;
    return DEFAULTS
        .withWriteBufferBytes(writeBuffer.bytes())
        .withSpillBytes(spill.bytes())
        .withLsm(
            DEFAULTS
                .lsm()
                .withDiskCacheBytes(cache.bytes())
                .withMemoryCacheBytes(spareBytes / 4)
                .withMergeHeapBytes(spareBytes / 6))
        .withReads(
            DEFAULTS
                .reads()
                .withMemoryBytes(scanBytes)
                .withResultCacheBytes(resultCache != null ? resultCache.bytes() : spareBytes / 8)
                .withParallelism(
                    queryParallelism != null
                        ? queryParallelism
                        : scansAlone(Runtime.getRuntime().availableProcessors())))
        .withFlushAge(flushAge.duration())
        .withDeletionDelay(deletionDelay.duration());
  }
}
