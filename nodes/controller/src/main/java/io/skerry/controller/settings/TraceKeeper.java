package io.skerry.controller.settings;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.Role;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.Loop;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminReply.Failed;
import io.skerry.control.wire.ControlMessage;
import io.skerry.control.wire.RegionReport;
import io.skerry.controller.cluster.Member;
import io.skerry.controller.cluster.Roster;
import io.skerry.controller.process.ControllerContext;
import io.skerry.controller.process.Ticks;
import io.skerry.logclient.ManifestKey;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Traces;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last part of a purge. Once the store's objects are clean, it has the log and storage nodes
 * wipe their disks, and then waits for the old versions that a versioned bucket keeps.
 */
final class TraceKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(TraceKeeper.class);

  private static final List<String> FOLDERS =
      List.of("regions/", ManifestKey.PREFIX, SettingsStore.PREFIX, AuditLog.PREFIX);

  /** Most regions flush by themselves in this time, and the rest are then made to. */
  private static final long UNHURRIED_TICKS = Ticks.of(Duration.ofMinutes(30));

  /** Old versions stay for days, and listing them is costly. */
  private static final long LOOK_TICKS = Ticks.of(Duration.ofHours(1));

  private static final int RETRY_TICKS = 10 * Ticks.PER_SECOND;

  /** How long a node may be down before a purge is answered without it. */
  private static final int PATIENCE_TICKS = 5 * Ticks.PER_SECOND;

  /** The same for a node that is not ready, as each is for a while after its start. */
  private static final int UNREADY_PATIENCE_TICKS = 20 * Ticks.PER_SECOND;

  private final ControllerContext around;
  private final Roster roster;
  private final SettingsKeeper settings;
  private final LateSweeps lateSweeps;
  private final LogCommits commits = new LogCommits();
  private final Map<String, Long> wipedByNode = new HashMap<>();

  /** Since when each node that owes a wipe has been up, but not ready. */
  private final Map<String, Long> unreadySince = new HashMap<>();

  /** Until when each node has said that it has an upload in doubt. */
  private final Map<String, Long> doubtUntil = new HashMap<>();

  /** When each storage node that is down was first seen so. */
  private final Map<String, Long> downSince = new HashMap<>();

  private Traces traces = Traces.NONE;
  private Deletes deletes = Deletes.NONE;
  private long version;

  /** When the latest purge of the store ended, and when the nodes last had nothing to wipe. */
  private long purgedAt;

  private long calmAt;
  private long nextLookAt;

  /** When the latest look at the store that has ended began; -1 if none has. */
  private long lookedAt = -1;

  private boolean looking;
  private String lookFailure = "";

  TraceKeeper(
      ControllerContext around, Roster roster, SettingsKeeper settings, LateSweeps lateSweeps) {
    this.lateSweeps = lateSweeps;
    this.around = around;
    this.roster = roster;
    this.settings = settings;
    calmAt = around.ticks().now();
  }

  void onWiped(ControlMessage.Wiped answer) {
    wipedByNode.merge(answer.node(), answer.throughId(), Math::max);
    doubtUntil.put(
        answer.node(), around.ticks().now() + answer.doubtMillis() / Ticks.PERIOD.toMillis());
    Member node = roster.find(answer.node());
    if (node != null) {
      commits.onAnswer(node, answer);
    }
  }

  /** An operator is waiting, and may have removed old versions. */
  void lookAgain() {
    nextLookAt = 0;
  }

  void tick() {
    catchUp();
    Ticks ticks = around.ticks();
    if (ticks.every(Ticks.PER_SECOND)) {
      noteNodesDown();
    }
    if (!AuditWriter.isMasked(settings.current(), around)) {
      // The masking begins the traces anew, and a look from before it must not end them.
      calmAt = ticks.now();
      return;
    }
    long wiped = traces.wipedThrough();
    if (wiped >= deletes.purgedThrough()) {
      calmAt = ticks.now();
      unreadySince.clear();
    } else {
      boolean hasten = deletes.hastenedThrough() > wiped || ticks.since(calmAt) > UNHURRIED_TICKS;
      if (ticks.since(purgedAt) < PATIENCE_TICKS || ticks.every(Ticks.PER_SECOND)) {
        askNodes(hasten);
      }
      wiped = holders().stream().mapToLong(this::wipedBy).min().orElse(wiped);
      long due = wiped > traces.wipedThrough() ? wiped : 0;
      wiped =
          Math.max(
              traces.wipedThrough(),
              lateSweeps.proceed(
                  traces.wipedThrough(), due, deletes.hastenedThrough() > traces.wipedThrough()));
    }
    boolean news = wiped > traces.wipedThrough() && lookFailure.isEmpty();
    boolean open = wiped > traces.goneThrough();
    if (settings.claimed() && !looking && (news || (open && ticks.now() >= nextLookAt))) {
      look(wiped);
    }
  }

  /** The latest delete of which nothing is left anywhere. */
  long goneThrough() {
    catchUp();
    return traces.goneThrough();
  }

  /** Where deletes that are purged from the store's objects may still lie; empty if nowhere. */
  String lingering() {
    catchUp();
    List<String> nodes =
        behind(deletes.purgedThrough()).stream()
            .limit(10)
            .map(node -> node.id() + hindrance(node))
            .toList();
    if (traces.goneThrough() >= deletes.purgedThrough()) {
      return "";
    } else if (!nodes.isEmpty()) {
      return "the disks of " + String.join(", ", nodes);
    } else if (!lateSweeps.awaited().isEmpty()) {
      return "the deletion of late uploads in regions " + lateSweeps.awaited();
    } else if (!lookFailure.isEmpty()) {
      return "the bucket's old versions, which cannot be listed: " + lookFailure;
    }
    return traces.kept().isEmpty()
        ? "the bucket's old versions, which are being listed"
        : "the bucket's old versions, which a lifecycle rule or an operator must remove";
  }

  /**
   * The answer to an operator who asked, at some tick, for a purge that is now done in the store;
   * empty while the cluster is still at work on it.
   */
  Optional<AdminReply> outcome(long throughId, long askedAt) {
    if (goneThrough() >= throughId) {
      return Optional.of(new AdminReply.Done());
    }
    List<Member> behind = behind(throughId);
    boolean awaitsNodes =
        !behind.isEmpty()
            && behind.stream().allMatch(this::cannotWipe)
            && around.ticks().since(Math.max(askedAt, purgedAt)) >= PATIENCE_TICKS;
    boolean looked = behind.isEmpty() && lookedAt > askedAt;
    if (awaitsNodes || (looked && !lookFailure.isEmpty())) {
      return Optional.of(unfinished(Failed.Kind.UNAVAILABLE));
    }
    return looked && traces.wipedThrough() >= throughId
        ? Optional.of(unfinished(Failed.Kind.CONFLICT))
        : Optional.empty();
  }

  private AdminReply unfinished(Failed.Kind kind) {
    return new Failed(kind, "the purge goes on, and waits for " + lingering());
  }

  private String hindrance(Member node) {
    if (doubtTicks(node) > 0) {
      return " (the store may yet apply one of its uploads, for %d s more)"
          .formatted(Math.ceilDiv(doubtTicks(node), Ticks.PER_SECOND));
    } else if (node.down()) {
      return " (down: start it, or forget it)";
    }
    return unreadySince.containsKey(node.id()) ? " (not ready)" : "";
  }

  private boolean cannotWipe(Member node) {
    Long since = unreadySince.get(node.id());
    return (node.down() && !node.forgotten)
        || doubtTicks(node) > UNREADY_PATIENCE_TICKS
        || (since != null && around.ticks().since(since) >= UNREADY_PATIENCE_TICKS);
  }

  private void noteNodesDown() {
    for (Member node : roster.all()) {
      if (node.role() == Role.STORAGE && node.down()) {
        downSince.putIfAbsent(node.id(), around.ticks().now());
      } else {
        downSince.remove(node.id());
      }
    }
  }

  /**
   * For how much longer an upload of a node may land. One that is forgotten cannot say, so its last
   * is taken to have ended as it went down.
   */
  private long doubtTicks(Member node) {
    long now = around.ticks().now();
    if (node.forgotten) {
      Duration window = around.context().store().latePuts().window();
      return downSince.getOrDefault(node.id(), now) + window.dividedBy(Ticks.PERIOD) - now;
    }
    return node.down() ? 0 : doubtUntil.getOrDefault(node.id(), now) - now;
  }

  /** Until it has heard that it is deposed, it cannot tell that its uploads are late. */
  private static boolean mayLeadUnduly(Member node) {
    Member.Incarnation process = node.process;
    return node.role() == Role.STORAGE
        && (process == null
            || !process.reported()
            || process.reports.keySet().stream()
                .anyMatch(
                    region ->
                        !node.leads.contains(region)
                            && (node.reports(region, RegionReport.Phase.LEADING)
                                || node.reports(region, RegionReport.Phase.OPENING))));
  }

  private void askNodes(boolean hasten) {
    for (Member node : holders()) {
      if (node.up() && node.process != null && !node.process.ready) {
        unreadySince.putIfAbsent(node.id(), around.ticks().now());
      } else {
        unreadySince.remove(node.id());
      }
    }
    long throughId = deletes.purgedThrough();
    List<Member> asked = behind(throughId).stream().filter(Member::up).toList();
    boolean held =
        asked.stream()
            .anyMatch(node -> node.role() == Role.LOG && !commits.hasAnswered(node, throughId));
    var ofLog = new ControlMessage.Wipe(throughId, hasten, held, commits.furthest(holders()));
    var ofCache = new ControlMessage.Wipe(throughId, hasten, false, List.of());
    for (Member node : asked) {
      if (!mayLeadUnduly(node)) {
        around.link().send(node.address(), node.role() == Role.LOG ? ofLog : ofCache);
      }
    }
  }

  private List<Member> holders() {
    return roster.all().stream()
        .filter(
            node ->
                node.role() == Role.STORAGE
                    ? !node.forgotten || doubtTicks(node) > 0
                    : node.role() == Role.LOG && !node.forgotten)
        .toList();
  }

  private List<Member> behind(long throughId) {
    return holders().stream().filter(node -> wipedBy(node) < throughId).toList();
  }

  private long wipedBy(Member node) {
    return Math.max(traces.wipedThrough(), wipedByNode.getOrDefault(node.id(), 0L));
  }

  private void look(long wiped) {
    looking = true;
    long beganAt = around.ticks().now();
    nextLookAt = beganAt + LOOK_TICKS;
    around
        .loop()
        .offload(
            Loop.Pool.BACKGROUND,
            () -> {
              around.context().store().clearUploads();
              return around.context().store().oldVersions(FOLDERS);
            },
            found ->
                settings.store(
                    stored ->
                        stored.with(Traces.SETTING, stored.get(Traces.SETTING).after(wiped, found)),
                    reply ->
                        onLooked(beganAt, reply instanceof Failed failed ? failed.cause() : "")),
            failure -> onLooked(beganAt, failure.toString()));
  }

  private void onLooked(long beganAt, String failure) {
    if (!failure.isEmpty()) {
      LOG.warn("cannot finish a purge: {}", failure);
      nextLookAt = Math.min(nextLookAt, around.ticks().now() + RETRY_TICKS);
    }
    looking = false;
    lookedAt = beganAt;
    lookFailure = failure;
  }

  private void catchUp() {
    ClusterSettings latest = settings.current();
    if (latest.version() != version) {
      version = latest.version();
      Deletes next = latest.get(Deletes.SETTING);
      if (next.purgedThrough() > deletes.purgedThrough()) {
        purgedAt = around.ticks().now();
      }
      deletes = next;
      traces = latest.get(Traces.SETTING);
    }
  }
}
