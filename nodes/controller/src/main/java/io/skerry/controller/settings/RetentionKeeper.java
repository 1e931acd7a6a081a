package io.skerry.controller.settings;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.Metrics;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import io.skerry.series.retention.FormerRollups;
import io.skerry.series.retention.Policy;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.RetentionGaps;
import io.skerry.series.retention.RolledUpTimes;
import io.skerry.series.retention.RollupCutoffs;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Advances the retention clock, and makes the changes of retention that operators ask for. */
public final class RetentionKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(RetentionKeeper.class);

  /** A longer gap between two ticks is a pause or a jump, and counts as no more than this. */
  private static final long TICK_NANOS_MAX = 2 * Ticks.PERIOD.toNanos();

  private static final int WARNING_TICKS = 600 * Ticks.PER_SECOND;

  private static final String OUTLASTS_ROLLUPS =
      "this period is as long as that of some of the rule's rollups, so the rule would lose them,"
          + " and a shorter period would later drop their history. Say which it keeps, as in"
          + " --rollup 1h:forever, or give --rollup none";

  private final ControllerContext around;
  private final Roster roster;
  private final SettingsKeeper settings;
  private final DeleteKeeper deletes;
  private final RollupHoldKeeper holds;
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
  private boolean converting;

  public RetentionKeeper(
      ControllerContext around, Roster roster, SettingsKeeper settings, DeleteKeeper deletes) {
    this.deletes = deletes;
    this.around = around;
    this.roster = roster;
    this.settings = settings;
    holds = new RollupHoldKeeper(around.ticks(), settings);
    lastTickNanos = around.loop().nowNanos();
    heldBackGauge =
        around
            .metrics()
            .gauge(
                "skerry_controller_retention_held_back_seconds",
                "A lag of the retention clock that only an operator can accept");
  }

  public RollupHoldKeeper holds() {
    return holds;
  }

  public void onHeartbeat(ControlMessage.Heartbeat heartbeat) {
    wallOfNode.put(heartbeat.node().id(), heartbeat.wallMillis());
  }

  public void tick() {
    long now = around.loop().nowNanos();
    elapsedNanos += Math.clamp(now - lastTickNanos, 0, TICK_NANOS_MAX);
    lastTickNanos = now;
    if (around.ticks().every(Ticks.PER_SECOND) && settings.claimed()) {
      deleteNumberedLapses();
      holds.tick();
    }
    Retention current = current();
    long elapsedMillis = Duration.ofNanos(elapsedNanos).toMillis();
    if (current.policy().keepsAll()) {
      heldBackGauge.set(0);
    } else if (!advancing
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
      ControlMessage.Call call, AdminRequest.ChangeRetention request, Consumer<AdminReply> onDone) {
    OptionalLong wall = wallMillis();
    if (!settings.loaded() || wall.isEmpty()) {
      return false;
    }
    RetentionChange change = request.change();
    Retention before = current();
    if (change.outlastsRollupsOf(before)) {
      onDone.accept(new AdminReply.Failed(AdminReply.Failed.Kind.CONFLICT, OUTLASTS_ROLLUPS));
      return true;
    }
    Retention after = change.applyTo(before, wall.getAsLong());
    if (request.dryRun() || (change.needsConfirming(before, after) && !request.confirmed())) {
      onDone.accept(state(before, after, wall.getAsLong(), false));
      return true;
    }
    settings.storeOnce(
        call,
        stored -> apply(request, stored, wall.getAsLong()),
        reply -> {
          if (reply instanceof AdminReply.Done) {
            LOG.warn(
                "retention was [{}] and is now [{}], with a grace of {}{}",
                before.policy().forLogs(around.cluster().id()),
                current().policy().forLogs(around.cluster().id()),
                Duration.ofMillis(current().graceMillis()),
                change.acceptClock() ? ", by the nodes' clocks" : "");
            var done = state(before, current(), wall.getAsLong(), true);
            deletes.whenReopened(
                call.id(), () -> settings.whenInForce(_ -> true, () -> onDone.accept(done)));
          } else {
            onDone.accept(reply);
          }
        });
    return true;
  }

  private AdminReply state(Retention before, Retention after, long wallMillis, boolean applied) {
    Optional<Long> closedBeforeNanos =
        settings.current().get(FormerRollups.SETTING).closed().stream()
            .map(RollupCutoffs::latestNanos)
            .max(Long::compare);
    return new AdminReply.RetentionState(before, after, wallMillis, applied, closedBeforeNanos);
  }

  private void deleteNumberedLapses() {

    if (!converting && RetentionGaps.hasLapsesToDelete(settings.current())) {
      converting = true;
      long wallMillis = around.loop().wallMillis();
      settings.store(
          stored -> RetentionGaps.deletingNumberedLapses(stored, wallMillis),
          _ -> converting = false);
    }
  }

  private ClusterSettings apply(
      AdminRequest.ChangeRetention request, ClusterSettings stored, long wallMillis) {
    Retention old = stored.get(Retention.SETTING);
    if (request.change().outlastsRollupsOf(old)) {
      throw new SettingsKeeper.Refusal(OUTLASTS_ROLLUPS);
    }
    Retention next = request.change().applyTo(old, wallMillis);
    if (request.change().needsConfirming(old, next) && !request.confirmed()) {
      throw new SettingsKeeper.Refusal("retention was lengthened meanwhile; look at it again");
    } else if (next.policy().rules().size() > Policy.RULES_MAX) {
      throw new SettingsKeeper.Refusal("retention has its limit of " + Policy.RULES_MAX + " rules");
    }
    ClusterSettings changed = RetentionGaps.withRetention(stored, next, wallMillis);
    var rolledUp = new RolledUpTimes(changed);
    if (!rolledUp.resolutionsNest()) {
      throw new SettingsKeeper.Refusal(
          "of any two resolutions in a cluster, one must be a multiple of the other, and it would"
              + " have "
              + LongStream.of(rolledUp.resolutions())
                  .mapToObj(millis -> millis / 1000 + "s")
                  .collect(Collectors.joining(", ")));
    }
    if (FormerRollups.countAfterGrace(changed)
        > Math.max(FormerRollups.KEPT_MAX, FormerRollups.countAfterGrace(stored))) {
      throw new SettingsKeeper.Refusal(
          "retention remembers what was rolled up before each longer period or new resolution, and"
              + " has its limit of "
              + FormerRollups.KEPT_MAX
              + " such changes");
    }
    return changed;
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
              ? RetentionGaps.withRetention(
                  stored, latest.advance(elapsedMillis, wallMillis), wallMillis)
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
