package io.skerry.controller.settings;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.base.format.Feature;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminReply.Failed;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.ControlMessage.Call;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.RegionMap;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import io.skerry.controller.settings.DeleteBooks.Refusal;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes each delete from its request to its purge. The cluster's settings say what is to be done,
 * and storage nodes do it and report when they are surveyed. A report tells of committed manifests,
 * so it stays true whoever leads the region afterwards. With no delete under way, nothing is sent.
 */
public final class DeleteKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(DeleteKeeper.class);

  /** Deletes that come within this time share one rewrite of the files. */
  private static final Duration PURGE_DELAY = Duration.ofHours(1);

  /** A purge starts early once this fraction of the backlog's limits is used. */
  private static final int EARLY_PURGE_DIVISOR = 4;

  /** A follower may lag, so an answer waits for one only this long. */
  private static final int FOLLOWER_PATIENCE_TICKS = 5 * Ticks.PER_SECOND;

  /** Surveys come each tick for this long after a request, and then once a second. */
  private static final int EAGER_TICKS = 2 * Ticks.PER_SECOND;

  private static final int REGIONS_NAMED = 3;
  private static final String AUDIT_UNREAD = "cannot read the audit, which tells what has run: ";

  private enum Goal {
    /** Every region has the tombstone. */
    APPLIED,
    /** And no follower shows the points. */
    HIDDEN,
    PURGED
  }

  private record Waiter(
      long id, Goal goal, long askedAt, Consumer<AdminReply> onDone, List<Integer> partitions) {
    Waiter(long id, Goal goal, long askedAt, Consumer<AdminReply> onDone) {
      this(id, goal, askedAt, onDone, List.of());
    }
  }

  private record Asked(Call call, AdminRequest.Delete request, Consumer<AdminReply> onDone) {
    void refuse(String cause) {
      onDone.accept(new Failed(Failed.Kind.UNAVAILABLE, cause));
    }
  }

  private record Verdict(Optional<Refusal> refusal, long runToFollow) {}

  private final ControllerContext around;
  private final Roster roster;
  private final RegionMap regions;
  private final SettingsKeeper settings;
  private final AuditWriter audit;
  private final LateSweeps lateSweeps;
  private final TraceKeeper traces;
  private final ServingKeeper serving;
  private final RestoreWait restores;
  private final Metrics.Gauge unpurgedGauge;

  /** The deletes that will share the next change of the settings, in their order. */
  private final List<Asked> asked = new ArrayList<>();

  private final Map<Long, Waiter> waiters = new HashMap<>();
  private final Map<String, Long> appliedByFollowers = new HashMap<>();

  /** By region: the latest delete that it is known to have applied, and to have purged. */
  private final Map<Integer, Long> applied = new HashMap<>();

  private final Map<Integer, Long> purged = new HashMap<>();

  /** By region: what its purge was last said to wait for, and on which node. */
  private final Map<Integer, String> awaited = new HashMap<>();

  private PastDeletes past;
  private Deletes deletes = Deletes.NONE;
  private DeleteBacklog backlog = DeleteBacklog.SETTING.fallback();
  private long version;
  private long eagerUntil;

  /** Up to this delete, a follower that lacks one knows it, and leaves its reads to the leader. */
  private long knownToFollowers;

  private long waitingForFollowersSince = -1;
  private boolean storing;
  private boolean recording;
  private boolean readingAudit;

  public DeleteKeeper(
      ControllerContext around,
      Roster roster,
      RegionMap regions,
      SettingsKeeper settings,
      ServingKeeper serving) {
    this.around = around;
    this.roster = roster;
    this.regions = regions;
    this.settings = settings;
    audit = new AuditWriter(around, settings);
    past = new PastDeletes(around.context().store());
    lateSweeps = new LateSweeps(around, roster, regions);
    traces = new TraceKeeper(around, roster, settings, lateSweeps);
    this.serving = serving;
    restores = new RestoreWait(around, this::survey);
    unpurgedGauge =
        around
            .metrics()
            .gauge("skerry_controller_deletes_unpurged", "Deletes whose bytes may still be stored");
  }

  public void delete(Call call, AdminRequest.Delete request, Consumer<AdminReply> onDone) {
    if (audit.full()) {
      onDone.accept(
          new Failed(
              Failed.Kind.UNAVAILABLE, "too many audit lines wait to be stored; try again later"));
      return;
    }
    asked.add(new Asked(call, request, onDone));
    recordWhenReady();
  }

  /** Reads a whole audit first, since within a change of the settings that would hold up others. */
  private void recordWhenReady() {
    if (recording || readingAudit || asked.isEmpty()) {
      return;
    }
    String lastPage = past.needsRefill() ? settings.current().get(AuditLog.RECENT).previous() : "";
    if (lastPage.isEmpty() || !around.context().formats().has(Feature.AUDITED_REQUESTS)) {
      recordAsked();
      return;
    }
    readingAudit = true;
    PastDeletes stale = past;
    around
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> stale.refilled(lastPage),
            filled -> {
              readingAudit = false;
              past = filled;
              if (!recording) {
                recordAsked();
              }
            },
            failure -> {
              readingAudit = false;
              List<Asked> refused = List.copyOf(asked);
              asked.clear();
              refused.forEach(each -> each.refuse(AUDIT_UNREAD + failure));
            });
  }

  public void purge(Call call, Consumer<AdminReply> onDone) {
    recordAsked();
    change(
        books -> books.purge(call),
        reply -> {
          if (reply instanceof AdminReply.Done) {
            traces.lookAgain();
            await(
                call.id(),
                new Waiter(current().hastenedThrough(), Goal.PURGED, around.ticks().now(), onDone));
          } else {
            onDone.accept(reply);
          }
        });
  }

  /** The caller has had its answer. The work goes on. */
  public void forget(long callId) {
    waiters.remove(callId);
  }

  public AdminReply list() {
    Deletes now = current();
    return new AdminReply.DeleteList(
        now,
        now.list().stream()
            .map(
                delete ->
                    delete.id() <= now.purgedThrough()
                        ? 0
                        : delete.id() <= now.appliedThrough()
                            ? behind(purged, delete.id())
                            : yetToApply(delete))
            .toList(),
        PURGE_DELAY.toMillis(),
        traces.lingering(),
        traces.goneThrough(),
        awaitedInRegions(now));
  }

  /** Calls back once retention's cutoff is where the settings have put it. */
  void whenReopened(long callId, Runnable onDone) {
    List<Deletes.Delete> open = current().reopening();
    if (open.isEmpty()) {
      onDone.run();
    } else {
      await(
          callId,
          new Waiter(open.getLast().id(), Goal.APPLIED, around.ticks().now(), _ -> onDone.run()));
    }
  }

  /** What a call still waits for; empty if that is not known. */
  public Optional<String> awaitedBy(long callId) {
    return Optional.ofNullable(waiters.get(callId))
        .map(this::awaitedBy)
        .filter(cause -> !cause.isEmpty());
  }

  private String awaitedBy(Waiter waiter) {
    if (waiter.goal == Goal.APPLIED) {
      return "every region to delete what was past its grace. The new period already keeps points,"
          + " but earlier times stay closed until then; see 'skerry delete'";
    } else if (waiter.goal == Goal.HIDDEN) {
      return "";
    } else if (waiter.id > current().purgedThrough()) {
      return awaitedInRegions(current());
    }
    return audit.hasClearPatterns() ? "the masking of the audit's older lines" : traces.lingering();
  }

  private String awaitedInRegions(Deletes now) {
    RegionLayout layout = regions.layout();
    return layout
        .leaves()
        .filter(
            leaf ->
                now.purgedThrough() < now.purgeThrough()
                    && reportedFor(layout, leaf, purged) < now.purgeThrough())
        .limit(REGIONS_NAMED)
        .mapToObj(
            leaf -> "region " + leaf + awaited.getOrDefault(leaf, ": a report from its leader"))
        .collect(Collectors.joining("; "));
  }

  public void onLateSwept(ControlMessage.LateSwept answer) {
    lateSweeps.onSwept(answer);
  }

  public void onWiped(ControlMessage.Wiped answer) {
    traces.onWiped(answer);
  }

  public void onProgress(ControlMessage.DeleteProgress progress) {
    Member sender = roster.find(progress.node());
    for (ControlMessage.RegionProgress region : progress.regions()) {
      applied.merge(region.region(), region.appliedThrough(), Math::max);
      if (sender == null || !sender.leads.contains(region.region())) {
        // A deposed leader cannot tell a delete that it has missed from one that passed it by.
        continue;
      }
      purged.merge(region.region(), region.purgedThrough(), Math::max);
      if (region.awaited().isEmpty()) {
        awaited.remove(region.region());
      } else {
        awaited.put(region.region(), " on " + progress.node() + ": " + region.awaited());
      }
    }
    appliedByFollowers.put(progress.node(), progress.appliedByFollowers());
  }

  public void tick() {
    Deletes now = current();
    Ticks ticks = around.ticks();
    audit.tick();
    traces.tick();
    restores.look(now);
    if (!waiters.isEmpty()) {
      answerWaiters(now);
    }
    if (!settings.loaded()
        || now.purgedThrough() == now.lastId()
        || (ticks.now() >= eagerUntil && !ticks.every(Ticks.PER_SECOND))) {
      return;
    }
    boolean purging = now.purgedThrough() < now.purgeThrough();
    if (!purging && backlog.countedThrough() < now.lastId()) {
      record(_ -> {});
    } else if (!purging && (now.hastenedThrough() > now.purgedThrough() || isPurgeDue())) {
      record(DeleteBooks::beginPurge);
    }
    if (purging || now.appliedThrough() < now.lastId() || behind(applied, now.lastId()) > 0) {
      recordProgress(now);
      survey();
    }
  }

  public void stop() {
    unpurgedGauge.set(0);
  }

  private void recordAsked() {
    if (asked.isEmpty()) {
      return;
    }
    recording = true;
    List<Asked> batch = List.copyOf(asked);
    asked.clear();
    List<Verdict> verdicts = new ArrayList<>();
    PastDeletes known = past;
    change(
        books -> {
          verdicts.clear();
          recall(books, batch, known);
          for (Asked each : batch) {
            Optional<Refusal> refusal = books.add(each.call, each.request);
            verdicts.add(new Verdict(refusal, books.runToFollow(each.request.deletion())));
          }
        },
        reply -> {
          recording = false;
          if (reply instanceof AdminReply.Done) {
            onRecorded(batch, verdicts);
          } else {
            batch.forEach(each -> each.onDone.accept(reply));
          }
          recordWhenReady();
        });
  }

  private static void recall(DeleteBooks books, List<Asked> batch, PastDeletes past) {
    try {
      books.recall(batch.stream().map(Asked::request).toList(), past);
    } catch (IOException failure) {
      throw new SettingsKeeper.Refusal(Failed.Kind.UNAVAILABLE, AUDIT_UNREAD + failure);
    }
  }

  private void onRecorded(List<Asked> batch, List<Verdict> verdicts) {
    restores.look(current());
    long lastId = current().lastId();
    boolean followed = serving.followersMayAnswer();
    settings.whenInForce(
        node -> followed && mayShowDeleted(node, lastId),
        () -> knownToFollowers = Math.max(knownToFollowers, lastId));
    Map<Long, Long> idOfCall = new HashMap<>();
    current().list().forEach(delete -> idOfCall.put(delete.callId(), delete.id()));
    for (int index = 0; index < batch.size(); index++) {
      Asked each = batch.get(index);
      switch (verdicts.get(index).refusal.orElse(null)) {
        case null -> {
          // A repeat whose delete has left the list is among those applied.
          long id = idOfCall.getOrDefault(DeleteBooks.idOf(each.call), current().appliedThrough());
          int selectors = each.request.deletion().selectors().size();
          LOG.warn(
              "delete {} by {} is recorded, with {} selectors", id, each.call.asker(), selectors);
          awaitHidden(each, id, each.onDone);
        }
        case REPEAT -> refuseRepeat(each, verdicts.get(index).runToFollow);
        case TOO_MANY_KEYS ->
            each.refuse(
                Feature.AUDITED_REQUESTS.refusal(
                    "remembering more than %d deletes".formatted(StoredCalls.KEYS_MAX)));
        case SHARE_FULL ->
            each.refuse("too many of this db's deletes wait for their purge; try again later");
        case BACKLOG_FULL -> each.refuse("too many deletes wait for their purge; try again later");
      }
    }
  }

  /** Waits for the delete that ran, so that whatever its gateway then finds is newer. */
  private void refuseRepeat(Asked repeat, long runToFollow) {
    Optional<Deletes.Delete> ran =
        current().list().reversed().stream()
            .filter(delete -> delete.deletion().hasScopeOf(repeat.request.deletion()))
            .findFirst();
    String cause =
        ("a delete with these selectors and bounds has already run%s, and no read shows what it"
                + " took. This one may be a late copy, so it took nothing. To take"
                + " what has been written since, give it a new request_id%s")
            .formatted(
                ran.map(delete -> ", at " + Instant.ofEpochMilli(delete.startedAtMillis()))
                    .orElse(""),
                runToFollow == 0
                    ? ""
                    : ", such as " + AdminRequest.Delete.FOLLOWS_PREFIX + runToFollow);
    awaitHidden(
        repeat,
        ran.map(Deletes.Delete::id).orElse(current().appliedThrough()),
        _ -> repeat.onDone.accept(new Failed(Failed.Kind.CONFLICT, cause)));
  }

  private void awaitHidden(Asked each, long id, Consumer<AdminReply> onDone) {
    List<Integer> partitions = each.request.reach().partitions();
    await(each.call.id(), new Waiter(id, Goal.HIDDEN, around.ticks().now(), onDone, partitions));
  }

  private boolean mayShowDeleted(Member node, long id) {
    return node.role() == Role.STORAGE && appliedByFollowers.getOrDefault(node.id(), 0L) < id;
  }

  private void await(long callId, Waiter waiter) {
    waiters.put(callId, waiter);
    eagerUntil = around.ticks().now() + EAGER_TICKS;
  }

  private void answerWaiters(Deletes now) {
    for (Map.Entry<Long, Waiter> entry : new ArrayList<>(waiters.entrySet())) {
      Waiter waiter = entry.getValue();
      outcome(waiter, now)
          .ifPresent(
              reply -> {
                waiters.remove(entry.getKey());
                waiter.onDone.accept(reply);
              });
    }
  }

  private Optional<AdminReply> outcome(Waiter waiter, Deletes now) {
    if (waiter.goal != Goal.PURGED) {
      return (waiter.id <= now.appliedThrough() || onlyRelativesHoldUp(waiter))
              && (waiter.goal == Goal.APPLIED || waiter.id <= knownToFollowers)
          ? Optional.of(new AdminReply.Done())
          : Optional.empty();
    }
    return waiter.id <= now.purgedThrough()
            && !audit.owesPurge(waiter.id)
            && !audit.hasClearPatterns()
        ? traces.outcome(waiter.id, waiter.askedAt)
        : Optional.empty();
  }

  /**
   * Whether the regions that own a delete's series have it. Their relatives by splits need it only
   * for the purge, so the answer waits for those no longer than for a follower.
   */
  private boolean onlyRelativesHoldUp(Waiter waiter) {
    Ticks ticks = around.ticks();
    if (ticks.since(waiter.askedAt) < FOLLOWER_PATIENCE_TICKS || !ticks.every(Ticks.PER_SECOND)) {
      return false;
    }
    RegionLayout layout = regions.layout();
    List<Integer> partitions = waiter.partitions;
    return !partitions.isEmpty()
        && partitions.stream()
            .allMatch(each -> reportedFor(layout, layout.regionOf(each), applied) >= waiter.id);
  }

  private void survey() {
    for (Member node : roster.withRole(Role.STORAGE)) {
      if (node.up()) {
        settings.sendIfBehind(node);
        around.link().send(node.address(), new ControlMessage.DeleteSurvey(restores.heldFrom()));
      }
    }
  }

  private void recordProgress(Deletes now) {
    long everywhere = Math.min(now.lastId(), appliedInEachRegion(now).min().orElseThrow());
    long nowApplied = followersHave(everywhere, now) ? everywhere : now.appliedThrough();
    long nowPurged = Math.min(nowApplied, ofEachRegion(purged).min().orElseThrow());
    if (nowApplied > now.appliedThrough() || nowPurged > now.purgedThrough()) {
      record(books -> books.reach(nowApplied, nowPurged));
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
  private boolean isPurgeDue() {
    long oldest = backlog.waiting().sinceMillis();
    return Math.abs(around.loop().wallMillis() - oldest) >= PURGE_DELAY.toMillis()
        || backlog.isOver(EARLY_PURGE_DIVISOR);
  }

  /** A child takes over its parent's last manifest, and so all that the parent has reported. */
  private LongStream ofEachRegion(Map<Integer, Long> reported) {
    RegionLayout layout = regions.layout();
    return layout.leaves().mapToLong(leaf -> reportedFor(layout, leaf, reported));
  }

  /** A region need not report, or even have a leader, for a delete that does not reach it. */
  private LongStream appliedInEachRegion(Deletes now) {
    RegionLayout layout = regions.layout();
    List<Deletes.Delete> open = now.after(now.appliedThrough());
    return layout
        .leaves()
        .mapToLong(
            leaf ->
                open.stream()
                    .filter(delete -> owes(layout, leaf, delete))
                    .mapToLong(delete -> delete.id() - 1)
                    .findFirst()
                    .orElse(now.lastId()));
  }

  private int yetToApply(Deletes.Delete delete) {
    RegionLayout layout = regions.layout();
    return (int) layout.leaves().filter(leaf -> owes(layout, leaf, delete)).count();
  }

  private boolean owes(RegionLayout layout, int leaf, Deletes.Delete delete) {
    return reportedFor(layout, leaf, applied) < delete.id()
        && delete.reach().includes(layout.lineage(leaf).min().orElseThrow());
  }

  static long reportedFor(RegionLayout layout, int leaf, Map<Integer, Long> reported) {
    return layout.lineage(leaf).mapToLong(id -> reported.getOrDefault(id, 0L)).max().orElseThrow();
  }

  private int behind(Map<Integer, Long> byRegion, long id) {
    return (int) ofEachRegion(byRegion).filter(through -> through < id).count();
  }

  /** If it fails, a later tick tries again. */
  private void record(Consumer<DeleteBooks> progress) {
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

  private void change(Consumer<DeleteBooks> change, Consumer<AdminReply> onStored) {
    long wallMillis = around.loop().wallMillis();
    settings.store(
        stored -> {
          DeleteBooks books =
              new DeleteBooks(
                  stored,
                  around.cluster().id(),
                  wallMillis,
                  around.context().formats().has(Feature.AUDITED_REQUESTS));
          change.accept(books);
          return books.close();
        },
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
      backlog = latest.get(DeleteBacklog.SETTING);
      unpurgedGauge.set(backlog.count());
    }
    return deletes;
  }
}
