package io.skerry.controller.settings;

import io.skerry.base.cluster.Setting;
import io.skerry.base.env.Loop;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminReply.Failed;
import io.skerry.control.admin.AdminRequest;
import io.skerry.series.retention.Deletes;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Orders deletes with <i>fills</i>, in which a gateway of 0.5.0 writes the samples that it
 * acknowledged earlier for an HA pair's standby. A fill is permitted only if its gateway knows of
 * every delete, and no delete is recorded while a permit is open. The settings say whether any may
 * be, so that the next controller waits them out too.
 */
final class FillPermits {
  /** Random for each stretch of time in which there are permits, and 0 between them. */
  private static final Setting<Long> STRETCH = Setting.of("fills", Long.class, 0L);

  /** The longest life of a write. A fill's counts from before its gateway asked for the permit. */
  private static final long LIFE_NANOS = Duration.ofSeconds(30).toNanos();

  static final Failed NOT_NOW = new Failed(Failed.Kind.UNAVAILABLE, "a delete comes first");

  private final Loop loop;
  private final SettingsKeeper settings;

  /** When each open permit was asked for. */
  private final Map<Long, Long> open = new HashMap<>();

  private long stretch;
  private long latestNanos;
  private boolean inherited;

  FillPermits(Loop loop, SettingsKeeper settings) {
    this.loop = loop;
    this.settings = settings;
  }

  /** Whether some fill may still land. */
  boolean anyOpen() {
    if (!inherit()) {
      return true;
    }
    open.values().removeIf(this::hasLapsed);
    return !open.isEmpty();
  }

  /**
   * Call it only while no delete waits to be recorded. The answer comes after a look at the store,
   * which a deposed controller fails.
   */
  void begin(AdminRequest.BeginFill fill, Consumer<AdminReply> onDone) {
    if (!inherit()) {
      onDone.accept(NOT_NOW);
      return;
    }
    // A new value makes a new version, so an earlier write of 0 that is in doubt cannot follow it.
    stretch = stretch == 0 ? loop.random().nextLong() | 1 : stretch;
    long value = stretch;
    open(fill.id());
    settings.store(
        stored -> stored.with(STRETCH, value),
        reply -> {
          boolean permitted =
              reply instanceof AdminReply.Done
                  && settings.current().get(Deletes.SETTING).lastId() == fill.lastDelete();
          if (!permitted) {
            end(fill.id());
          }
          onDone.accept(permitted ? reply : NOT_NOW);
        });
  }

  void end(long id) {
    open.remove(id);
  }

  void tick() {
    if (inherit() && stretch != 0 && hasLapsed(latestNanos)) {
      stretch = 0;
      open.clear();
      settings.store(stored -> stored.with(STRETCH, 0L), _ -> {});
    }
  }

  /** Takes over what earlier controllers permitted. False until they can permit no more. */
  private boolean inherit() {
    if (!inherited && settings.claimed()) {
      inherited = true;
      stretch = settings.current().get(STRETCH);
      if (stretch != 0) {
        open(stretch);
      }
    }
    return inherited;
  }

  private void open(long id) {
    latestNanos = loop.nowNanos();
    open.put(id, latestNanos);
  }

  private boolean hasLapsed(long sinceNanos) {
    return loop.nowNanos() - sinceNanos >= LIFE_NANOS;
  }
}
