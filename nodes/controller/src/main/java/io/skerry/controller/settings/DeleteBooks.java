package io.skerry.controller.settings;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.format.FormatLevel;
import io.skerry.control.admin.AdminRequest;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.RetentionGaps;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** One change to the three settings that must agree: the deletes, their backlog and the audit. */
final class DeleteBooks {
  private final String salt;
  private final int formatLevel;
  private final List<AuditLine> audit;
  private final Set<Long> calls = new HashSet<>();
  private ClusterSettings stored;
  private Deletes deletes;
  private DeleteBacklog backlog;

  DeleteBooks(ClusterSettings stored, String salt, int formatLevel) {
    this.stored = stored;
    this.salt = salt;
    this.formatLevel = formatLevel;
    audit = new ArrayList<>(stored.get(AuditLog.RECENT).lines());
    deletes = stored.get(Deletes.SETTING);
    backlog = stored.get(DeleteBacklog.SETTING);
    deletes.list().forEach(delete -> calls.add(delete.callId()));
    // A restore, or a controller of 0.4.0, records deletes without counting them.
    deletes
        .after(Math.max(backlog.countedThrough(), deletes.purgedThrough()))
        .forEach(delete -> count(delete, ""));
  }

  /** Does nothing if the call is recorded already, or if the backlog has no room for it. */
  void add(long callId, AdminRequest.Delete request, String asker, long wallMillis) {
    if (calls.add(callId)) {
      Deletes next = deletes.with(callId, wallMillis, request.deletion(), request.reach());
      if (!backlog.with(next.list().getLast()).isOver(1)) {
        deletes = next;
        count(next.list().getLast(), asker);
      }
    }
  }

  /** An operator's purge of every delete so far. */
  void purge(String asker, long wallMillis) {
    forgetRemovedRules();
    if (deletes.lastId() > 0) {
      deletes = deletes.purging(true);
      audit.add(AuditLine.ofPurge(deletes.lastId(), wallMillis, asker));
    }
  }

  void advance(UnaryOperator<Deletes> progress) {
    long purgedBefore = deletes.purgedThrough();
    deletes = progress.apply(deletes);
    if (deletes.purgedThrough() > purgedBefore) {
      forgetRemovedRules();
    }
  }

  ClusterSettings close() {
    return stored
        .with(Deletes.SETTING, deletes)
        .with(DeleteBacklog.SETTING, backlog.following(deletes))
        .with(AuditLog.RECENT, new AuditLog.Page(audit));
  }

  private void forgetRemovedRules() {
    stored = RetentionGaps.withoutRemovedRules(stored, salt, new FormatLevel(formatLevel));
  }

  private void count(Deletes.Delete delete, String asker) {
    backlog = backlog.with(delete);
    // A restore lists its erasures without selectors, and has stored their true lines.
    if (!delete.deletion().selectors().isEmpty()) {
      audit.add(AuditLine.ofDelete(delete, asker, salt, formatLevel));
    }
  }
}
