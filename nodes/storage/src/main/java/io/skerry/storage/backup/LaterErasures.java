package io.skerry.storage.backup;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.ManifestKey;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletes.Delete;
import io.skerry.series.retention.Deletion;
import io.skerry.storage.manifest.StoredManifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * What a restore must not bring back. An <i>erasure</i> is a delete after which an operator asked
 * for a purge. Any other delete may have been a mistake, and a restore undoes it.
 */
public final class LaterErasures {
  private final long afterId;
  private final NavigableMap<Long, AuditLine> erasures = new TreeMap<>();
  private final Set<AuditLine> allLines = new LinkedHashSet<>();
  private Set<Long> undone = Set.of();

  /** The deletes up to {@code afterId} had finished when the copy began, so none is later. */
  LaterErasures(long afterId) {
    this.afterId = afterId;
  }

  /** Takes in the audit log of a restore's source, which may be a store of backups. */
  void learnFromSource(ObjectStore store) throws IOException {
    List<AuditLine> lines = new ArrayList<>(AuditLog.load(store, 0));
    // The newest lines are in the settings, which a store of backups has in its catalogs.
    new Backups(store)
        .latest()
        .ifPresent(backup -> lines.addAll(backup.settings().get(AuditLog.RECENT).lines()));
    learn(lines);
  }

  /** Takes in the audit log of a cluster's own store. */
  public void learnFrom(ObjectStore cluster) throws IOException {
    learn(AuditLog.load(cluster, 0));
  }

  private void learn(List<AuditLine> lines) {
    allLines.addAll(lines);
    for (AuditLine line : AuditLog.erasuresAmong(lines)) {
      if (line.id() > afterId) {
        erasures.put(line.id(), line);
      }
    }
  }

  /** Lets the points of these deletes come back, since they were mistakes. */
  public void undo(Set<Long> ids) throws IOException {
    if (!erasures.keySet().containsAll(ids)) {
      throw new IOException(
          "only erasures made since the backup can be undone, and those are " + erasures.keySet());
    }
    undone = Set.copyOf(ids);
  }

  /** The ids of those that will be applied, ascending. */
  public List<Long> ids() {
    return erasures.keySet().stream().filter(id -> !undone.contains(id)).toList();
  }

  /**
   * The erasures as deletes, oldest first, with those that the copied settings no longer list. The
   * log has only digests of label values, so they are exact for the files of these manifests alone.
   * One that is undone selects nothing, and is there so that the new cluster counts it as finished.
   */
  List<Delete> deletesFor(
      ClusterSpec cluster,
      Deletes listed,
      ObjectStore store,
      List<ManifestKey> manifests,
      Workforce workforce)
      throws IOException {
    NavigableMap<Long, AuditLine> lines = new TreeMap<>(erasures);
    allLines.stream()
        .filter(line -> AuditedDeletes.isUnlisted(line, listed))
        .forEach(line -> lines.put(line.id(), line));
    AuditedDeletes audited = new AuditedDeletes(cluster, List.copyOf(lines.values()));
    if (audited.needsValues()) {
      workforce.map(
          manifests,
          key -> {
            audited.search(store, StoredManifest.load(store, key));
            return key;
          });
    }
    return audited.deletes().stream()
        .map(delete -> undone.contains(delete.id()) ? ofNothing(delete) : delete)
        .toList();
  }

  private static Delete ofNothing(Delete delete) {
    return new Delete(
        delete.id(),
        delete.callId(),
        delete.startedAtMillis(),
        new Deletion(List.of(), 0, 0),
        delete.reach());
  }

  /**
   * Hands the audit log on, so that the new cluster too keeps the erased out of older backups. The
   * deletes that the restore undoes are left out, or its first purge would make erasures of them.
   *
   * @param copiedThrough the latest delete in the settings that are restored
   */
  void storeIn(ObjectStore target, long copiedThrough) throws IOException {
    List<AuditLine> lines =
        allLines.stream()
            .filter(
                line ->
                    line.isPurge() || line.id() <= copiedThrough || erasures.containsKey(line.id()))
            .sorted(Comparator.comparingLong(AuditLine::id))
            .toList();
    if (!lines.isEmpty()) {
      AuditLog.store(target, new AuditLog.Page(lines));
    }
  }
}
