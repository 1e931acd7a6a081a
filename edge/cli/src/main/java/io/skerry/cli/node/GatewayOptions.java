package io.skerry.cli.node;

import io.skerry.api.admin.AdminApi;
import io.skerry.api.admin.LastBackup;
import io.skerry.api.admin.LimitsApi;
import io.skerry.api.admin.OtlpApi;
import io.skerry.api.admin.StoreApi;
import io.skerry.api.admin.UpgradeApi;
import io.skerry.api.console.ConsoleApi;
import io.skerry.api.read.ReadApi;
import io.skerry.api.read.RulesApi;
import io.skerry.api.write.WriteApi;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.Role;
import io.skerry.cli.options.ByteSize;
import io.skerry.cli.options.TimeSpan;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.GatewaySettings;
import io.skerry.gateway.limits.Limiter;
import io.skerry.query.ReadSettings;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Caller;
import io.skerry.runtime.security.Tokens;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A gateway's settings. */
public final class GatewayOptions implements RoleOptions {
  private static final GatewaySettings DEFAULTS = GatewaySettings.defaults();
  private static final long MIB = 1 << 20;

  /** Default budgets shrink no further. This is their share in a heap of 512 MiB. */
  private static final double SHARE_MIN = 1.0 / 12;

  /** Room for the largest body, and for small ones beside it. */
  private static final long BODY_BUDGET_BYTES_MIN = 40 * MIB;

  /** With this, keys' numbers have room for about 130M label sets. */
  private static final long GROWTH_BYTES_MAX = 4096 * MIB;

  @Option(
      names = "--gateway-buffer",
      paramLabel = "SIZE",
      description = "A gateway's memory for unanswered writes (default: 512MiB).")
  @Nullable ByteSize buffer;

  @Option(
      names = "--coalesce",
      paramLabel = "TIME",
      description = "How long a busy gateway gathers writes (default: ${DEFAULT-VALUE}).")
  TimeSpan coalesce = new TimeSpan(DEFAULTS.coalesce());

  @Option(
      names = "--http-threads",
      paramLabel = "N",
      description = "A gateway's threads for parsing (default: half the cores, up to 8).")
  @Nullable Integer httpThreads;

  @Option(
      names = "--query-memory",
      paramLabel = "SIZE",
      description = "A gateway's memory for queries (default: up to a quarter of its heap).")
  @Nullable ByteSize queryMemory;

  @Option(
      names = "--stop-delay",
      converter = TimeSpan.OrZero.class,
      paramLabel = "TIME",
      description =
          "How long a gateway serves on after SIGTERM, so that a load balancer sees /ready fail"
              + " first (default: 10s).")
  @Nullable TimeSpan stopDelay;

  @Option(
      names = "--rules-url",
      paramLabel = "URL",
      description = "The vmalert or Prometheus that answers /api/v1/rules and /api/v1/alerts.")
  @Nullable URI rulesUrl;

  /** Not an option of the role. The command sets it, for backups to note. */
  String storeLocation = "";

  /** What a small heap leaves of the default budgets. */
  private double share = 1;

  /** The heap that they have shrunk for. */
  private long shortHeapBytes = Long.MAX_VALUE;

  private long growthBytes;

  @Override
  public Role role() {
    return Role.GATEWAY;
  }

  @Override
  public long heapBytes(boolean small) {
    return 2 * wantedBufferBytes()
        + ((small ? 256L : 1024L) << 20)
        + (queryMemory == null ? 0 : queryMemory.bytes());
  }

  /** journal/bugs/gateway_budgets_exceed_heap.md lists the budgets. */
  @Override
  public long fullHeapBytes() {
    return budgetsBytes() + reservedBytes(2048 * MIB);
  }

  private long budgetsBytes() {
    long least = heapBytes(false);
    long queries = queryMemory != null ? queryMemory.bytes() : least / 4;
    return 5 * wantedBufferBytes() / 2 + 5 * queries / 4 + 3 * least / 16;
  }

  /** For the young generation, as much for parsers and connections, and for one large request. */
  private static long reservedBytes(long heapBytes) {
    return 2 * Math.min(heapBytes / 4, 256 * MIB) + Math.min(heapBytes / 8, 256 * MIB);
  }

  /** Only keys' numbers need more. They leave most of it to whatever shares the machine. */
  @Override
  public void seeFreeMemory(long bytes) {
    growthBytes = Math.clamp(bytes / 4 / MIB * MIB, 0, GROWTH_BYTES_MAX);
  }

  @Override
  public long growthBytes() {
    return growthBytes;
  }

  /** How much of a heap is there for keys' numbers alone. Under {@code up} none is. */
  private long growthIn(long heapBytes) {
    return Math.clamp(heapBytes - fullHeapBytes(), 0, growthBytes);
  }

  /** The shares come to half of it, so they grow only once the heap has room for all budgets. */
  @Override
  public long sharedBytes(long heapBytes) {
    long least = (long) (share * heapBytes(false));
    long surplus = heapBytes - growthIn(heapBytes) - fullHeapBytes();
    return Math.min(heapBytes, least + 2 * Math.max(0, surplus));
  }

  @Override
  public long bodyBudgetBytes(long heapBytes) {
    return Math.max(sharedBytes(heapBytes) / 8, Math.min(heapBytes / 8, BODY_BUDGET_BYTES_MIN));
  }

  long queryBytes(long heapBytes) {
    return queryMemory != null ? queryMemory.bytes() : sharedBytes(heapBytes) / 4;
  }

  /**
   * The budgets whose unused memory keys' numbers may have: their own, and those of queries,
   * unanswered writes, the parsers' queues and writes that wait for a count of series. A backlog
   * must not drop numbers while there is room, since that makes each row four times as dear.
   */
  long lentToNumbersBytes(long heapBytes) {
    long growth = growthIn(heapBytes);
    return growth + Math.min(2 * bufferBytes() + queryBytes(heapBytes), (heapBytes - growth) / 2);
  }

  long bufferBytes() {
    return buffer != null ? buffer.bytes() : (long) (share * wantedBufferBytes());
  }

  private long wantedBufferBytes() {
    return buffer != null ? buffer.bytes() : DEFAULTS.memoryBytes();
  }

  /** One request has room of its own, so it may be larger than a shrunk buffer would allow. */
  long nominalBufferBytes() {
    return buffer != null ? buffer.bytes() : Math.min(wantedBufferBytes(), shortHeapBytes / 4);
  }

  @Override
  public boolean shrinkDefaults(double unused) {
    return heapBytes(false) == new GatewayOptions().heapBytes(false);
  }

  @Override
  public boolean fitBudgets(long heapBytes) {
    if (heapBytes >= fullHeapBytes()) {
      return true;
    }
    long setBytes =
        (buffer != null ? 5 * wantedBufferBytes() / 2 : 0)
            + (queryMemory == null ? 0 : 5 * queryMemory.bytes() / 4);
    double fitting =
        (double) (heapBytes - reservedBytes(heapBytes) - setBytes) / (budgetsBytes() - setBytes);
    // Where the operator's own sizes cannot fit, starving the other budgets would not help.
    if (fitting >= SHARE_MIN || setBytes == 0) {
      share = Math.max(fitting, SHARE_MIN);
      shortHeapBytes = heapBytes;
    }
    return fitting >= SHARE_MIN;
  }

  @Override
  public void validate() {
    if (httpThreads != null && httpThreads < 1) {
      throw new StartupException("--http-threads must be at least 1");
    }
    if (rulesUrl != null && !rulesUrl.toString().matches("https?://[^/?#@]+(/[^?#]*)?")) {
      throw new StartupException(
          "--rules-url must be like http://HOST:8880, with no password and no parameters");
    }
  }

  @Override
  public int httpThreads() {
    return httpThreads != null
        ? httpThreads
        : Math.clamp(
            Math.min(Runtime.getRuntime().availableProcessors() / 2, shortHeapBytes / (128 * MIB)),
            1,
            8);
  }

  @Override
  public Duration stopDelay() {
    return stopDelay != null ? stopDelay.duration() : Duration.ofSeconds(10);
  }

  @Override
  public Built build(NodeContext context, Supplier<Tokens> tokens) {
    GatewaySettings settings =
        DEFAULTS.withMemoryBytes(bufferBytes()).withCoalesce(coalesce.duration());
    GatewayNode gateway = new GatewayNode(context, settings);
    List<Route> routes = new ArrayList<>();

    Limiter limiter = new Limiter(context, gateway, names(tokens.get().writers()));
    WriteApi writeApi = new WriteApi(context, gateway, limiter, nominalBufferBytes());
    routes.addAll(writeApi.routes());
    routes.addAll(new LimitsApi(context, gateway.controlLink(), limiter, tokens).routes());
    routes.add(new LastBackup(context).route());
    routes.addAll(new StoreApi(context.store(), storeLocation).routes());
    ReadSettings reads =
        ReadSettings.defaults().withMemoryBytes(queryBytes(Runtime.getRuntime().maxMemory()));
    ReadApi readApi = new ReadApi(context, gateway.controlLink(), gateway.log(), reads);
    readApi.giveWayTo(writeApi::refusesLiveWrites);
    routes.addAll(readApi.routes());
    long lentBytes = lentToNumbersBytes(Runtime.getRuntime().maxMemory());
    gateway.fitNumbersInto(
        () -> lentBytes - readApi.usedBytes() - writeApi.queuedBytes() - limiter.heldBytes());
    routes.addAll(new RulesApi(rulesUrl).routes());
    routes.addAll(new AdminApi(context, gateway.controlLink(), readApi, limiter).routes());
    routes.addAll(new OtlpApi(context, gateway.controlLink()).routes());
    routes.addAll(new UpgradeApi(context, gateway.controlLink()).routes());
    routes.addAll(ConsoleApi.routes());
    return new Built(
        gateway,
        routes,
        () -> {
          limiter.expect(names(tokens.get().writers()));
          readApi.expect(names(tokens.get().readers()));
        });
  }

  private static List<String> names(List<Caller> callers) {
    return callers.stream().map(Caller::name).toList();
  }
}
