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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One change to the settings that must agree: the deletes, their calls, backlog and audit. */
final class DeleteBooks {
  /** Why a delete is not recorded. */
  enum Refusal {
    /** It has no id, and another has had its selectors and bounds. */
    REPEAT,
    TOO_MANY_IDS,
    BACKLOG_FULL
  }

  private final String salt;
  private final long wallMillis;

  private final List<AuditLine> audit;
  private final StoredCalls calls;

  private ClusterSettings stored;
  private Deletes deletes;
  private DeleteBacklog backlog;

  DeleteBooks(ClusterSettings stored, String salt, long wallMillis) {
    this.stored = stored;
    this.wallMillis = wallMillis;
    this.salt = salt;

    calls = new StoredCalls(stored, wallMillis);
    audit = new ArrayList<>(stored.get(AuditLog.RECENT).lines());
    deletes = stored.get(Deletes.SETTING);
    backlog = stored.get(DeleteBacklog.SETTING);

    countOthers();
  }

  /** The {@link Deletes.Delete#callId} that all copies of a call share. */
  static long idOf(Call call) {
    long key = StoredCalls.requestKeyOf(call);
    return key == 0 ? call.id() : key;
  }

  /** Records a delete, unless this call or its client's id has been recorded before. */
  Optional<Refusal> add(Call call, AdminRequest.Delete request) {
    boolean auditOnly = call.request() instanceof AdminRequest.AuditDelete;
    Deletion asked = request.deletion();
    if (calls.has(call)) {
      return Optional.empty();
    } else if (!calls.makeRoomFor(call)) {
      return Optional.of(Refusal.TOO_MANY_IDS);
    } else if (!auditOnly && request.requestKey() == 0 && calls.hasRun(asked)) {
      return Optional.of(Refusal.REPEAT);
    }
    // Even one that takes nothing goes to its regions. A restore applies its line of the audit to
    // each manifest that lacks it, so those with later writes must have it.
    Deletion taken = auditOnly ? asked.withoutSelectors() : asked;
    Deletes next = deletes.with(idOf(call), wallMillis, taken, request.reach());
    Deletes.Delete added = next.list().getLast();
    if (backlog.with(added).isOver(1)) {
      return Optional.of(Refusal.BACKLOG_FULL);
    }
    calls.add(call);
    calls.addRun(asked);
    deletes = next;
    backlog = backlog.with(added);
    audit.add(AuditLine.ofDelete(added.of(asked), request.doubtful(), call.asker(), salt));
    return Optional.empty();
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
    return calls
        .storedIn(stored)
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
