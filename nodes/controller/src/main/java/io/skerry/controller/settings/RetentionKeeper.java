package io.skerry.controller.settings;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.Metrics;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.process.Surroundings;
import io.skerry.controller.process.Ticks;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Leftovers;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.RetentionGaps;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Advances the retention clock, and makes the changes of retention that operators ask for. */
public final class RetentionKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(RetentionKeeper.class);
  private static final int RULES_MAX = 64;
  private static final String OVERTAKEN =
      "retention was changed again before this change was made; send it again if it is still"
          + " wanted";

  /** A longer gap between two ticks is a pause or a jump, and counts as no more than this. */
  private static final long TICK_NANOS_MAX = 2 * Ticks.PERIOD.toNanos();

  private static final int WARNING_TICKS = 600 * Ticks.PER_SECOND;

  private record Call(long id, AdminRequest.ChangeRetention request, Consumer<AdminReply> onDone) {}

  private final Surroundings around;
  private final Roster roster;
  private final SettingsKeeper settings;
  private final DeleteKeeper deletes;
  private final Metrics.Gauge heldBackGauge;
  private final Map<String, Long> wallOfNode = new HashMap<>();
  private Retention retention = Retention.KEEP_ALL;
  private long version;
  private long lastTickNanos;

  /** How long this controller has run since the stored clock last advanced. */
  private long elapsedNanos;

  private long nextAttemptAt;
  private long nextWarningAt;
  private boolean advancing;

  /** The change that waits for its {@link Leftovers} to go. The clock stands still meanwhile. */
  private @Nullable Call clearing;

  public RetentionKeeper(
      Surroundings around, Roster roster, SettingsKeeper settings, DeleteKeeper deletes) {
    this.deletes = deletes;
    this.around = around;
    this.roster = roster;
    this.settings = settings;
    lastTickNanos = around.loop().nowNanos();
    heldBackGauge =
        around
            .metrics()
            .gauge(
                "skerry_controller_retention_held_back_seconds",
                "A lag of the retention clock that only an operator can accept");
  }

  public void onHeartbeat(ControlMessage.Heartbeat heartbeat) {
    wallOfNode.put(heartbeat.node().id(), heartbeat.wallMillis());
  }

  public void tick() {
    long now = around.loop().nowNanos();
    elapsedNanos += Math.clamp(now - lastTickNanos, 0, TICK_NANOS_MAX);
    lastTickNanos = now;
    Retention current = current();
    long elapsedMillis = Duration.ofNanos(elapsedNanos).toMillis();
    if (current.policy().keepsAll()) {
      heldBackGauge.set(0);
    } else if (!advancing
        && clearing == null
        && around.ticks().now() >= nextAttemptAt
        && (!current.clock().started() || elapsedMillis >= current.stepMillis())) {
      wallMillis().ifPresent(wall -> advance(current, elapsedMillis, wall));
    }
  }

  public void stop() {
    heldBackGauge.set(0);
  }

  /** Returns false if it is too early to tell, as just after a takeover. */
  public boolean change(
      long callId, AdminRequest.ChangeRetention request, Consumer<AdminReply> onDone) {
    OptionalLong wall = wallMillis();
    if (!settings.loaded() || wall.isEmpty()) {
      return false;
    }
    RetentionChange change = request.change();
    Retention before = current();
    Retention after = change.applyTo(before, wall.getAsLong());
    if (request.dryRun() || (change.needsConfirming(before, after) && !request.confirmed())) {
      onDone.accept(new AdminReply.RetentionState(before, after, wall.getAsLong(), false));
      return true;
    }
    Call earlier = clearing;
    clearing = null;
    if (earlier != null) {
      earlier.onDone.accept(new AdminReply.Failed(AdminReply.Failed.Kind.UNAVAILABLE, OVERTAKEN));
    }
    Call call = new Call(callId, request, onDone);
    if (leftovers(before, after).isEmpty()
        || after.policy().rules().size() > RULES_MAX
        || isMade(call)) {
      store(call, List.of(), wall.getAsLong());
    } else {
      clearing = call;
      // Behind the changes that are being stored, a step of the clock among them.
      settings.store(UnaryOperator.identity(), _ -> clear(call, List.of(), wall.getAsLong()));
    }
    return true;
  }

  private boolean isMade(Call call) {
    return settings.current().get(SettingsClaim.SETTING).calls().contains(call.id);
  }

  /** The old retention stays until they are gone, so that their delete can take no backfill. */
  private void clear(Call call, List<Deletion> cleared, long wallMillis) {
    if (!call.equals(clearing)) {
      return;
    }
    Retention old = current();
    List<Deletion> leftovers = leftovers(old, call.request.change().applyTo(old, wallMillis));
    if (cleared.containsAll(leftovers)) {
      store(call, cleared, wallMillis);
      return;
    }
    deletes.deleteExpired(
        old,
        leftovers,
        reply -> {
          if (reply instanceof AdminReply.Done) {
            clear(call, leftovers, wallMillis);
          } else if (call.equals(clearing)) {
            clearing = null;
            call.onDone.accept(reply);
          }
        });
  }

  private static List<Deletion> leftovers(Retention old, Retention next) {
    return Leftovers.between(old, next).orElse(List.of());
  }

  static SettingsKeeper.Refusal overtaken() {
    return new SettingsKeeper.Refusal(AdminReply.Failed.Kind.UNAVAILABLE, OVERTAKEN);
  }

  private void store(Call call, List<Deletion> cleared, long wallMillis) {
    clearing = null;
    Retention before = current();
    settings.storeAndSpread(
        call.id,
        stored -> apply(call.request, cleared, stored, wallMillis),
        reply -> {
          if (reply instanceof AdminReply.Done) {
            LOG.warn(
                "retention was [{}] and is now [{}], with a grace of {}{}",
                before.policy().forLogs(around.cluster().id()),
                current().policy().forLogs(around.cluster().id()),
                Duration.ofMillis(current().graceMillis()),
                call.request.change().acceptClock() ? ", by the nodes' clocks" : "");
            call.onDone.accept(new AdminReply.RetentionState(before, current(), wallMillis, true));
          } else {
            call.onDone.accept(reply);
          }
        });
  }

  private static ClusterSettings apply(
      AdminRequest.ChangeRetention request,
      List<Deletion> cleared,
      ClusterSettings stored,
      long wallMillis) {
    Retention old = stored.get(Retention.SETTING);
    Retention next = request.change().applyTo(old, wallMillis);
    if (request.change().needsConfirming(old, next) && !request.confirmed()) {
      throw new SettingsKeeper.Refusal("retention was lengthened meanwhile; look at it again");
    } else if (next.policy().rules().size() > RULES_MAX) {
      throw new SettingsKeeper.Refusal("retention has its limit of " + RULES_MAX + " rules");
    } else if (!cleared.containsAll(leftovers(old, next))) {
      throw overtaken();
    }
    return RetentionGaps.withRetention(stored, next);
  }

  private Retention current() {
    ClusterSettings latest = settings.current();
    if (latest.version() != version) {
      version = latest.version();
      Retention next = latest.get(Retention.SETTING);
      if (next.clock().ranMillis() != retention.clock().ranMillis()
          || !retention.clock().started()) {
        elapsedNanos = 0;
      }
      retention = next;
    }
    return retention;
  }

  private void advance(Retention from, long elapsedMillis, long wallMillis) {
    advancing = true;
    settings.store(
        stored -> {
          Retention latest = stored.get(Retention.SETTING);
          // If the clock has moved, another attempt or controller has counted this time already.
          return latest.clock().equals(from.clock())
              ? stored.with(Retention.SETTING, latest.advance(elapsedMillis, wallMillis))
              : stored;
        },
        reply -> {
          advancing = false;
          if (reply instanceof AdminReply.Done) {
            reportLag(current(), wallMillis);
          } else {
            nextAttemptAt = around.ticks().now() + Ticks.of(Duration.ofMillis(from.stepMillis()));
          }
        });
  }

  private void reportLag(Retention now, long wallMillis) {
    long lagMillis = now.clock().started() ? wallMillis - now.clock().timeMillis() : 0;
    boolean heldBack = lagMillis > now.toleranceMillis();
    heldBackGauge.set(heldBack ? lagMillis / 1e3 : 0);
    if (heldBack && around.ticks().now() >= nextWarningAt) {
      nextWarningAt = around.ticks().now() + WARNING_TICKS;
      LOG.warn(
          "retention counts from {}, but the nodes' clocks say {}. If they are right, as after a"
              + " long stop, run: skerry retention --accept-clock",
          Instant.ofEpochMilli(now.clock().timeMillis()),
          Instant.ofEpochMilli(wallMillis));
    }
  }

  /** The median of the live nodes' clocks, so that a few wrong ones count for nothing. */
  private OptionalLong wallMillis() {
    long[] clocks =
        LongStream.concat(
                LongStream.of(around.loop().wallMillis()),
                roster.all().stream()
                    .filter(node -> node.up() && !roster.isSelf(node))
                    .map(node -> wallOfNode.get(node.id()))
                    .filter(Objects::nonNull)
                    .mapToLong(Long::longValue))
            .sorted()
            .toArray();
    return clocks.length < ClusterSpec.REPLICAS
        ? OptionalLong.empty()
        : OptionalLong.of(clocks[(clocks.length - 1) / 2]);
  }
}
