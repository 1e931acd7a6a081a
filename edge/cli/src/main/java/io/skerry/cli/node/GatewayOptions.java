package io.skerry.cli.node;

import io.skerry.api.admin.AdminApi;
import io.skerry.api.admin.LimitsApi;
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

  @Option(
      names = "--gateway-buffer",
      paramLabel = "SIZE",
      description = "A gateway's memory for unanswered writes (default: ${DEFAULT-VALUE}).")
  ByteSize buffer = new ByteSize(DEFAULTS.memoryBytes());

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

  @Override
  public Role role() {
    return Role.GATEWAY;
  }

  @Override
  public long heapBytes(boolean small) {
    return 2 * buffer.bytes()
        + ((small ? 256L : 1024L) << 20)
        + (queryMemory == null ? 0 : queryMemory.bytes());
  }

  /** journal/bugs/gateway_budgets_exceed_heap.md lists the budgets. */
  @Override
  public long fullHeapBytes() {
    long least = heapBytes(false);
    long queries = queryMemory != null ? queryMemory.bytes() : least / 4;
    return 5 * buffer.bytes() / 2 + 5 * queries / 4 + 3 * least / 16 + (768L << 20);
  }

  /** The shares come to half of it, so they grow only once the heap has room for all budgets. */
  @Override
  public long sharedBytes(long heapBytes) {
    long least = heapBytes(false);
    return Math.min(heapBytes, least + 2 * Math.max(0, heapBytes - fullHeapBytes()));
  }

  long queryBytes(long heapBytes) {
    return queryMemory != null ? queryMemory.bytes() : sharedBytes(heapBytes) / 4;
  }

  @Override
  public boolean shrinkDefaults(double share) {
    boolean isDefault = heapBytes(false) == new GatewayOptions().heapBytes(false);
    if (isDefault) {
      buffer = new ByteSize((long) (share * buffer.bytes()));
    }
    return isDefault;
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
        : Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);
  }

  @Override
  public Duration stopDelay() {
    return stopDelay != null ? stopDelay.duration() : Duration.ofSeconds(10);
  }

  @Override
  public Built build(NodeContext context, Supplier<Tokens> tokens) {
    GatewaySettings settings =
        DEFAULTS.withMemoryBytes(buffer.bytes()).withCoalesce(coalesce.duration());
    GatewayNode gateway = new GatewayNode(context, settings);
    List<Route> routes = new ArrayList<>();

    Limiter limiter = new Limiter(context, gateway, names(tokens.get().writers()));
    WriteApi writeApi = new WriteApi(context, gateway, limiter);
    routes.addAll(writeApi.routes());
    routes.addAll(new LimitsApi(context.loop(), gateway.controlLink(), limiter, tokens).routes());
    routes.addAll(new StoreApi(context.store(), storeLocation).routes());
    ReadSettings reads =
        ReadSettings.defaults().withMemoryBytes(queryBytes(Runtime.getRuntime().maxMemory()));
    ReadApi readApi = new ReadApi(context, gateway.controlLink(), gateway.log(), reads);
    routes.addAll(readApi.routes());
    // The other half is for arriving requests, parsers and the collector.
    long halfOfHeap = sharedBytes(Runtime.getRuntime().maxMemory()) / 2;
    gateway.fitNumbersInto(() -> halfOfHeap - readApi.usedBytes() - writeApi.queuedBytes());
    routes.addAll(new RulesApi(rulesUrl).routes());
    routes.addAll(new AdminApi(context, gateway.controlLink(), readApi, limiter).routes());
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
