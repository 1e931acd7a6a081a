package io.skerry.controller.settings;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage.Call;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.FormerRollups;
import io.skerry.series.retention.RetentionGaps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * One change to the settings that must agree: the deletes, their calls, backlog and audit.
 *
 * <p>A proxy may deliver a delete again, as a new call. So each delete's line in the audit has the
 * {@linkplain Deletion#requestKey keys} of its client's id and of the empty id. For example, a
 * delete of {@code m} with the id {@code a} stops later deletes of {@code m} with that id or none,
 * but not with {@code b}.
 */
final class DeleteBooks {
  /** Why a delete is not recorded. */
  enum Refusal {
    /** Another has had its selectors and bounds, and it has no id or follows an earlier one. */
    REPEAT,
    TOO_MANY_KEYS,
    BACKLOG_FULL,
    SHARE_FULL
  }

  /** Stands for the id of a delete whose keys only the {@link StoredCalls} have. */
  private static final long EARLIER_RUN = 1;

  private final String salt;
  private final long wallMillis;
  private final boolean auditsRequests;

  /** The id of the latest delete with each request key, of those that were asked about. */
  private final Map<Long, Long> runs = new HashMap<>();

  private final List<AuditLine> audit;
  private final StoredCalls calls;

  private ClusterSettings stored;
  private Deletes deletes;
  private DeleteBacklog backlog;
  private DeleteShares shares;

  DeleteBooks(ClusterSettings stored, String salt, long wallMillis, boolean auditsRequests) {
    this.auditsRequests = auditsRequests;
    this.stored = stored;
    this.wallMillis = wallMillis;
    this.salt = salt;

    calls = new StoredCalls(stored);
    audit = new ArrayList<>(stored.get(AuditLog.RECENT).lines());
    deletes = stored.get(Deletes.SETTING);
    backlog = stored.get(DeleteBacklog.SETTING);
    shares = stored.get(DeleteShares.SETTING);

    countOthers();
  }

  /** The {@link Deletes.Delete#callId} that all copies of a call share. */
  static long idOf(Call call) {
    long key = StoredCalls.requestKeyOf(call);
    return key == 0 ? call.id() : key;
  }

  /** Looks up the earlier runs of the deletes that are about to be added. Blocks. */
  void recall(List<AdminRequest.Delete> requests, PastDeletes past) throws IOException {
    Set<Long> keys = new HashSet<>();
    for (AdminRequest.Delete request : requests) {
      if (request.requestKey() != 0) {
        keys.add(request.requestKey());
      }
      if (request.requestKey() == 0 || request.follows() != 0) {
        keys.add(request.deletion().requestKey(""));
      }
    }
    if (auditsRequests) {
      runs.putAll(past.find(keys, stored.get(AuditLog.RECENT)));
    }
  }

  /** The id that a delete with these selectors and bounds must follow to run, or zero if none. */
  long runToFollow(Deletion deletion) {
    return auditsRequests ? lastRunOf(deletion.requestKey("")) : 0;
  }

  private long lastRunOf(long key) {
    return runs.getOrDefault(key, calls.hasKey(key) ? EARLIER_RUN : 0);
  }

  private static boolean isRepeat(AdminRequest.Delete request, long lastRun) {
    return (request.requestKey() == 0 || request.follows() != 0) && request.follows() != lastRun;
  }

  /** Records a {@linkplain #recall recalled} delete, unless this call or its id has been before. */
  Optional<Refusal> add(Call call, AdminRequest.Delete request) {
    boolean auditOnly = call.request() instanceof AdminRequest.AuditDelete;
    Deletion asked = request.deletion();
    long named = StoredCalls.requestKeyOf(call);
    long unnamed = asked.requestKey("");
    List<Long> keys = named == 0 ? List.of(unnamed) : List.of(unnamed, named);
    if (calls.has(call) || runs.containsKey(named)) {
      return Optional.empty();
    } else if (!auditOnly && isRepeat(request, lastRunOf(unnamed))) {
      return Optional.of(Refusal.REPEAT);
    } else if (!auditsRequests && !keys.stream().allMatch(calls::hasRoomFor)) {
      return Optional.of(Refusal.TOO_MANY_KEYS);
    }
    // Even one that takes nothing goes to its regions. A restore applies its line of the audit to
    // each manifest that lacks it, so those with later writes must have it.
    Deletion taken = auditOnly ? asked.withoutSelectors() : asked;
    Deletes next = deletes.with(idOf(call), wallMillis, taken, request.reach());
    Deletes.Delete added = next.list().getLast();
    if (backlog.with(added).isOver(1)) {
      return Optional.of(Refusal.BACKLOG_FULL);
    }
    if (auditsRequests && !request.db().isEmpty()) {
      if (!backlog.with(added).hasRoomLike(shares.of(request.db()).with(added))) {
        return Optional.of(Refusal.SHARE_FULL);
      }
      shares = shares.with(request.db(), added);
    }
    calls.add(call);
    deletes = next;
    backlog = backlog.with(added);
    List<Long> audited = remember(keys, added.id());
    audit.add(AuditLine.ofDelete(added.of(asked), request.doubtful(), audited, call.asker(), salt));
    return Optional.empty();
  }

  /** Returns the keys that go into the audit. */
  private List<Long> remember(List<Long> keys, long id) {
    if (!auditsRequests) {
      keys.forEach(calls::addKey);
      return List.of();
    }
    keys.forEach(key -> runs.put(key, id));
    return keys;
  }

  /** An operator's purge of every delete so far. */
  void purge(Call call) {
    if (calls.has(call)) {
      return;
    }
    calls.add(call);
    forgetRemovedRules();
    if (deletes.lastId() > 0) {
      deletes = deletes.purging(true);
      audit.add(AuditLine.ofPurge(deletes.lastId(), wallMillis, call.asker()));
    }
  }

  /** A purge that nobody has asked for, or that had to wait for the one before. */
  void beginPurge() {
    forgetRemovedRules();
    deletes = deletes.purging(false);
  }

  void reach(long applied, long purged) {
    Deletes next = deletes.reached(applied, purged);
    deletes = next.keepingLapsesOf(deletes);
  }

  ClusterSettings close() {
    DeleteShares left = shares.following(deletes);
    return calls
        .storedIn(
            left.list().isEmpty()
                ? stored.without(DeleteShares.SETTING)
                : stored.with(DeleteShares.SETTING, left))
        .with(Deletes.SETTING, deletes)
        .with(DeleteBacklog.SETTING, backlog.following(deletes))
        .with(AuditLog.RECENT, stored.get(AuditLog.RECENT).withLines(audit));
  }

  private void forgetRemovedRules() {
    stored = RetentionGaps.withoutRemovedRules(stored.with(Deletes.SETTING, deletes), wallMillis);
    stored = FormerRollups.maskingRemovedRules(stored, salt);
    deletes = stored.get(Deletes.SETTING);
    countOthers();
  }

  /** A restore and retention record deletes without counting them. */
  private void countOthers() {
    deletes.after(Math.max(backlog.countedThrough(), deletes.purgedThrough())).forEach(this::count);
  }

  private void count(Deletes.Delete delete) {
    backlog = backlog.with(delete);
    // A restore has stored its erasures' true lines. Expired points get none, so that a restore can
    // bring them back.
    if (!delete.deletion().selectors().isEmpty()) {
      audit.add(AuditLine.ofDelete(delete, "", salt));
    }
  }
}
