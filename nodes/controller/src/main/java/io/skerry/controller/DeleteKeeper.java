package io.skerry.controller;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Metrics;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminReply.Failed;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes each delete from its request to its purge. The cluster's settings say what is to be done,
 * and storage nodes do it and report when they are surveyed. A report tells of committed manifests,
 * so it stays true whoever leads the region afterwards. With no delete under way, nothing is sent.
 */
final class DeleteKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(DeleteKeeper.class);

  /** Deletes that come within this time share one rewrite of the files. */
  private static final Duration PURGE_DELAY = Duration.ofHours(1);

  /** Reads test each series against the deletes that are not purged, so those are limited. */
  private static final int UNPURGED_MAX = 256;

  private static final int UNPURGED_CHARACTERS_MAX = 256 << 10;

  /** A purge starts early once this fraction of either limit is used. */
  private static final int EARLY_PURGE_DIVISOR = 4;

  /** A follower may lag, so an answer waits for one only this long. */
  private static final int FOLLOWER_PATIENCE_TICKS = 5 * Ticks.PER_SECOND;

  /** Surveys come each tick for this long after a request, and then once a second. */
  private static final int EAGER_TICKS = 2 * Ticks.PER_SECOND;

  private record Waiter(long id, boolean forPurge, Consumer<AdminReply> onDone) {}

  private final Surroundings around;
  private final Roster roster;
  private final RegionMap regions;
  private final SettingsKeeper settings;
  private final Metrics.Gauge unpurgedGauge;
  private final Map<Long, Waiter> waiters = new HashMap<>();
  private final Map<String, Long> appliedByFollowers = new HashMap<>();

  /** By region: the latest delete that it is known to have applied, and to have purged. */
  private final Map<Integer, Long> applied = new HashMap<>();

  private final Map<Integer, Long> purged = new HashMap<>();
  private Deletes deletes = Deletes.NONE;
  private long version;
  private long eagerUntil;
  private long waitingForFollowersSince = -1;
  private boolean storing;

  DeleteKeeper(Surroundings around, Roster roster, RegionMap regions, SettingsKeeper settings) {
    this.around = around;
    this.roster = roster;
    this.regions = regions;
    this.settings = settings;

    unpurgedGauge =
        around
            .metrics()
            .gauge("skerry_controller_deletes_unpurged", "Deletes whose bytes may still be stored");
  }

  void delete(long callId, AdminRequest.Delete request, Consumer<AdminReply> onDone) {
    long wallMillis = around.loop().wallMillis();
    change(
        old -> {
          Deletes next = old.with(callId, wallMillis, request.deletion(), request.reach());
          if (old.ofCall(callId).isEmpty() && isOver(next, 1)) {
            throw new SettingsKeeper.Refusal(
                Failed.Kind.UNAVAILABLE, "too many deletes wait for their purge; try again later");
          }
          return next;
        },
        reply -> {
          if (reply instanceof AdminReply.Done) {
            long id = current().ofCall(callId).map(Deletes.Delete::id).orElse(0L);
            LOG.warn(
                "delete {} is recorded, with {} selectors",
                id,
                request.deletion().selectors().size());
            await(callId, new Waiter(id, false, onDone));
          } else {
            onDone.accept(reply);
          }
        });
  }

  void purge(long callId, Consumer<AdminReply> onDone) {
    change(
        old -> old.purging(true),
        reply -> {
          if (reply instanceof AdminReply.Done) {
            await(callId, new Waiter(current().purgeThrough(), true, onDone));
          } else {
            onDone.accept(reply);
          }
        });
  }

  /** The caller has had its answer. The work goes on. */
  void forget(long callId) {
    waiters.remove(callId);
  }

  AdminReply list() {
    Deletes now = current();
    return new AdminReply.DeleteList(
        now,
        now.list().stream()
            .map(
                delete ->
                    delete.id() <= now.purgedThrough()
                        ? 0
                        : behind(
                            delete.id() <= now.appliedThrough() ? purged : applied, delete.id()))
            .toList(),
        PURGE_DELAY.toMillis());
  }

  void onProgress(ControlMessage.DeleteProgress progress) {
    for (ControlMessage.RegionProgress region : progress.regions()) {
      applied.merge(region.region(), region.appliedThrough(), Math::max);
      purged.merge(region.region(), region.purgedThrough(), Math::max);
    }
    appliedByFollowers.put(progress.node(), progress.appliedByFollowers());
  }

  void tick() {
    Deletes now = current();
    Ticks ticks = around.ticks();
    if (!waiters.isEmpty()) {
      answerWaiters(now);
    }
    if (!settings.loaded()
        || now.purgedThrough() == now.lastId()
        || (ticks.now() >= eagerUntil && !ticks.every(Ticks.PER_SECOND))) {
      return;
    }
    boolean purging = now.purgedThrough() < now.purgeThrough();
    if (purging || now.appliedThrough() < now.lastId() || behind(applied, now.lastId()) > 0) {
      recordProgress(now);
      survey();
    }
    if (!purging && isPurgeDue(now)) {
      record(old -> old.purging(false));
    }
  }

  void stop() {
    unpurgedGauge.set(0);
  }

  private void await(long callId, Waiter waiter) {
    waiters.put(callId, waiter);
    eagerUntil = around.ticks().now() + EAGER_TICKS;
  }

  private void answerWaiters(Deletes now) {
    for (Map.Entry<Long, Waiter> entry : new ArrayList<>(waiters.entrySet())) {
      Waiter waiter = entry.getValue();
      if (waiter.id <= (waiter.forPurge ? now.purgedThrough() : now.appliedThrough())) {
        waiters.remove(entry.getKey());
        waiter.onDone.accept(new AdminReply.Done());
      }
    }
  }

  private void survey() {
    for (Member node : roster.withRole(Role.STORAGE)) {
      if (node.up()) {
        settings.sendIfBehind(node);
        around.link().send(node.address(), new ControlMessage.DeleteSurvey());
      }
    }
  }

  private void recordProgress(Deletes now) {
    long everywhere = Math.min(now.lastId(), ofEachRegion(applied).min().orElseThrow());
    long nowApplied = followersHave(everywhere, now) ? everywhere : now.appliedThrough();
    long nowPurged = Math.min(nowApplied, ofEachRegion(purged).min().orElseThrow());
    if (nowApplied > now.appliedThrough() || nowPurged > now.purgedThrough()) {
      record(old -> old.reached(nowApplied, nowPurged));
    }
  }

  private boolean followersHave(long id, Deletes now) {
    boolean all =
        id <= now.appliedThrough()
            || roster.withRole(Role.STORAGE).stream()
                .allMatch(
                    node -> !node.up() || appliedByFollowers.getOrDefault(node.id(), 0L) >= id);
    if (all) {
      waitingForFollowersSince = -1;
    } else if (waitingForFollowersSince < 0) {
      waitingForFollowersSince = around.ticks().now();
    }
    return all || around.ticks().since(waitingForFollowersSince) >= FOLLOWER_PATIENCE_TICKS;
  }

  /** A wrong clock can only make a purge early, which does no harm. */
  private boolean isPurgeDue(Deletes now) {
    long oldest = now.after(now.purgedThrough()).getFirst().startedAtMillis();
    return Math.abs(around.loop().wallMillis() - oldest) >= PURGE_DELAY.toMillis()
        || isOver(now, EARLY_PURGE_DIVISOR);
  }

  private static boolean isOver(Deletes deletes, int divisor) {
    List<Deletes.Delete> unpurged = deletes.after(deletes.purgedThrough());
    return unpurged.size() > UNPURGED_MAX / divisor
        || unpurged.stream().map(Deletes.Delete::deletion).mapToLong(Deletion::characters).sum()
            > UNPURGED_CHARACTERS_MAX / divisor;
  }

  /** A child takes over its parent's last manifest, and so all that the parent has reported. */
  private LongStream ofEachRegion(Map<Integer, Long> reported) {
    RegionLayout layout = regions.layout();
    return layout
        .leaves()
        .mapToLong(
            leaf ->
                layout
                    .lineage(leaf)
                    .mapToLong(id -> reported.getOrDefault(id, 0L))
                    .max()
                    .orElseThrow());
  }

  private int behind(Map<Integer, Long> byRegion, long id) {
    return (int) ofEachRegion(byRegion).filter(through -> through < id).count();
  }

  /** If it fails, a later tick tries again. */
  private void record(UnaryOperator<Deletes> progress) {
    if (!storing) {
      storing = true;
      change(
          progress,
          _ -> {
            storing = false;
            answerWaiters(current());
          });
    }
  }

  private void change(UnaryOperator<Deletes> change, Consumer<AdminReply> onStored) {
    settings.store(
        stored -> stored.with(Deletes.SETTING, change.apply(stored.get(Deletes.SETTING))),
        onStored);
  }

  private Deletes current() {
    ClusterSettings latest = settings.current();
    if (latest.version() != version) {
      version = latest.version();
      Deletes next = latest.get(Deletes.SETTING);
      if (next.purgedThrough() > deletes.purgedThrough()) {
        LOG.info("the deletes up to {} are purged from the store", next.purgedThrough());
      }
      deletes = next;
      unpurgedGauge.set(next.after(next.purgedThrough()).size());
    }
    return deletes;
  }
}
