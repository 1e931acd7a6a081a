package io.skerry.api.admin;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;

/**
 * Shows when the latest backup ended. The store has that time in decimal milliseconds, so that it
 * outlives the gateway that was told. Until there is one, the metric is absent.
 */
public final class LastBackup {
  private static final String KEY = "cluster/backups/ended";
  private static final Duration BETWEEN_READS = Duration.ofMinutes(5);

  private final NodeContext context;

  /** Built on the loop. */
  public LastBackup(NodeContext context) {
    this.context = context;
    show(0);
    read();
  }

  public Route route() {
    return Route.postForm("/admin/store/backup-ended", Access.BACKUP, this::note);
  }

  private void note(HttpExchange exchange) {
    long millis = System.currentTimeMillis();
    UpgradeApi.withStore(
        context.loop(),
        exchange,
        () -> {
          context
              .store()
              .put(KEY, Slice.of(Long.toString(millis).getBytes(StandardCharsets.UTF_8)));
          return millis;
        },
        stored -> {
          show(stored);
          exchange.respond(204);
        });
  }

  private void read() {
    Loop loop = context.loop();
    loop.offload(
        Loop.Pool.IO,
        this::stored,
        found -> {
          found.ifPresent(this::show);
          loop.after(BETWEEN_READS, this::read);
        },
        _ -> loop.after(BETWEEN_READS, this::read));
  }

  private Optional<Long> stored() throws IOException {
    return context
        .store()
        .get(KEY)
        .map(bytes -> Long.valueOf(new String(bytes, StandardCharsets.UTF_8)));
  }

  private void show(long millis) {
    context
        .metrics()
        .gauge("skerry_backup_last_success_timestamp_seconds", "When the latest backup ended, or 0")
        .set((double) millis / 1000);
  }
}
