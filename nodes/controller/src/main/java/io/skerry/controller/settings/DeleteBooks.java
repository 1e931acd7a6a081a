package io.skerry.controller.settings;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.FormatLevel;
import io.skerry.control.admin.AdminRequest;
import io.skerry.control.wire.ControlMessage.Call;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.FormerRollups;
import io.skerry.series.retention.RetentionGaps;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One change to the settings that must agree: the deletes, their calls, backlog and audit. */
final class DeleteBooks {
  private final String salt;
  private final FormatLevel formats;

  private final List<AuditLine> audit;
  private final StoredCalls calls;

  private ClusterSettings stored;
  private Deletes deletes;
  private DeleteBacklog backlog;

  DeleteBooks(ClusterSettings stored, String salt, FormatLevel formats) {
    this.stored = stored;
    this.salt = salt;
    this.formats = formats;

    calls = new StoredCalls(stored);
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

  /** Records a delete unless it is a repeat. Returns why there is no room for it, if so. */
  Optional<String> add(Call call, AdminRequest.Delete request, long wallMillis) {
    if (calls.has(call)) {
      return Optional.empty();
    } else if (!calls.makeRoomFor(call, wallMillis)) {
      return Optional.of(
          "the cluster has had its limit of %d request ids in %d days; try again later"
              .formatted(StoredCalls.KEYS_MAX, StoredCalls.KEYS_KEPT_FOR.toDays()));
    }
    Deletes next = deletes.with(idOf(call), wallMillis, request.deletion(), request.reach());
    if (backlog.with(next.list().getLast()).isOver(1)) {
      return Optional.of("too many deletes wait for their purge; try again later");
    }
    calls.add(call);
    calls.dateNewKeys(wallMillis, formats);
    deletes = next;
    count(next.list().getLast(), call.asker());
    return Optional.empty();
  }

  /** An operator's purge of every delete so far. */
  void purge(Call call, long wallMillis) {
    if (calls.has(call)) {
      return;
    }
    calls.add(call);
    forgetRemovedRules(wallMillis);
    if (deletes.lastId() > 0) {
      deletes = deletes.purging(true);
      audit.add(AuditLine.ofPurge(deletes.lastId(), wallMillis, call.asker()));
    }
  }

  /** A purge that nobody has asked for, or that had to wait for the one before. */
  void beginPurge(long wallMillis) {
    forgetRemovedRules(wallMillis);
    deletes = deletes.purging(false);
  }

  void reach(long applied, long purged) {
    Deletes next = deletes.reached(applied, purged);
    deletes = formats.level() >= Deletes.UNLISTED_LEVEL ? next.keepingLapsesOf(deletes) : next;
  }

  ClusterSettings close() {
    return calls
        .storedIn(stored)
        .with(Deletes.SETTING, deletes)
        .with(DeleteBacklog.SETTING, backlog.following(deletes))
        .with(AuditLog.RECENT, stored.get(AuditLog.RECENT).withLines(audit));
  }

  private void forgetRemovedRules(long wallMillis) {
    stored = RetentionGaps.withoutRemovedRules(stored.with(Deletes.SETTING, deletes), wallMillis);
    if (formats.level() >= FormerRollups.MASKED_LEVEL) {
      stored = FormerRollups.maskingRemovedRules(stored, salt);
    }
    deletes = stored.get(Deletes.SETTING);
    countOthers();
  }

  /** A restore and retention record deletes without counting them. */
  private void countOthers() {
    deletes
        .after(Math.max(backlog.countedThrough(), deletes.purgedThrough()))
        .forEach(delete -> count(delete, ""));
  }

  private void count(Deletes.Delete delete, String asker) {
    backlog = backlog.with(delete);
    // A restore has stored its erasures' true lines. Expired points get none, so that a restore can
    // bring them back.
    if (!delete.deletion().selectors().isEmpty()) {
      audit.add(AuditLine.ofDelete(delete, asker, salt));
    }
  }
}
