package io.skerry.storage.backup;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.FileLabels;
import io.skerry.query.protocol.CandidateRegions;
import io.skerry.query.protocol.ReadTask;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletes.Delete;
import io.skerry.series.retention.Unmasker;
import io.skerry.storage.manifest.StoredManifest;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** Deletes of which only the audit log still tells, with digests in place of label values. */
final class AuditedDeletes {
  private final ClusterSpec cluster;
  private final Unmasker unmasker;
  private final Set<String> labels;

  /** Takes the lines of deletes, oldest first. */
  AuditedDeletes(ClusterSpec cluster, List<AuditLine> lines) {
    this.cluster = cluster;
    unmasker = new Unmasker(lines);
    labels = unmasker.labels();
  }

  /** Whether it is the line of a delete that awaits its purge, and has left the settings' list. */
  static boolean isUnlisted(AuditLine line, Deletes listed) {
    return !line.isPurge()
        && line.id() > listed.purgedThrough()
        && !listed.list().isEmpty()
        && line.id() < listed.list().getFirst().id();
  }

  /** Whether it is the line of a delete that was purged after a copy began. */
  static boolean isPurgedSince(AuditLine line, long finishedBefore, Deletes listed) {
    return !line.isPurge() && line.id() > finishedBefore && line.id() <= listed.purgedThrough();
  }

  boolean needsValues() {
    return !labels.isEmpty();
  }

  /** Looks for the values among a manifest's. It blocks, and several threads may call it. */
  void search(ObjectStore store, StoredManifest manifest) throws IOException {
    for (FileInfo file : needsValues() ? manifest.files() : List.<FileInfo>of()) {
      FileLabels.read(store, file, labels, unmasker::offer);
    }
  }

  void search(ObjectStore store, List<ManifestKey> manifests, Workforce workforce)
      throws IOException {
    workforce.map(
        needsValues() ? manifests : List.<ManifestKey>of(),
        key -> {
          search(store, StoredManifest.load(store, key));
          return key;
        });
  }

  /** Oldest first, and exact for the manifests that were searched. */
  List<Delete> deletes() {
    return unmasker.deletes().stream().map(this::withReach).toList();
  }

  private Delete withReach(Delete delete) {
    var filters = delete.deletion().compile().stream().map(ReadTask.Filter::of).toList();
    Deletes.Reach reach = CandidateRegions.reachOf(filters, cluster);
    return new Delete(
        delete.id(), delete.callId(), delete.startedAtMillis(), delete.deletion(), reach);
  }
}
