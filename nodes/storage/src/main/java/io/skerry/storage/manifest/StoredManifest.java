package io.skerry.storage.manifest;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.ManifestKey;
import io.skerry.logclient.Origin;
import io.skerry.lsm.Compaction;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Tombstones;
import io.skerry.rows.Spellings;
import io.skerry.series.retention.Deletes.Delete;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A manifest, for those who copy it to another store. It spells out all its files, and has no
 * volumes, which a leader makes again. Calls that take a store block.
 */
public final class StoredManifest {
  private final Manifest manifest;

  private StoredManifest(Manifest manifest) {
    this.manifest = manifest;
  }

  public static StoredManifest load(ObjectStore store, ManifestKey key) throws IOException {
    Manifest loaded = Manifest.load(store, key.region(), key.checkpoint());
    return new StoredManifest(loaded.with(loaded.files(), List.of(), Optional.empty()));
  }

  /** That of a region which holds nothing. */
  public static StoredManifest empty(int region) {
    return new StoredManifest(Manifest.empty(region));
  }

  public int region() {
    return manifest.region();
  }

  public List<FileInfo> files() {
    return manifest.files();
  }

  public List<String> folders() {
    return manifest.folders();
  }

  public List<FileInfo> missingFrom(ObjectStore store) throws IOException {
    return manifest.missingFrom(store);
  }

  /**
   * Leaves out the given files, the table, which only the log needs, and the resend marks: a new
   * cluster numbers its gateways afresh, and would take their writes for repeats.
   */
  public StoredManifest forNewCluster(Set<FileInfo> lost) {
    FileSet kept = manifest.fileSet().without(files().stream().filter(lost::contains).toList());
    return new StoredManifest(
        new Manifest(
            manifest.region(),
            manifest.sequence(),
            kept.files(),
            List.of(),
            Slice.EMPTY,
            kept.tombstones(),
            kept.rules(),
            manifest.spellings(),
            kept.nextSerial(),
            List.of(),
            Optional.empty(),
            Optional.empty()));
  }

  public Spellings spellings() {
    return new Spellings(manifest.spellings(), _ -> {});
  }

  public Tombstones tombstones() {
    return manifest.tombstones();
  }

  /** Whether a delete reaches the region, and has yet to be applied. */
  public boolean lacks(Delete delete) {
    return delete.id() > tombstones().appliedThrough()
        && delete.reach().includes(manifest.region())
        && !delete.deletion().isEmpty();
  }

  /** Adds a tombstone that covers all its files. */
  public StoredManifest withTombstone(Delete delete) {
    FileSet set = manifest.fileSet();
    return new StoredManifest(
        manifest.with(set.withDelete(delete.id(), delete.deletion(), set.serialsEnd())));
  }

  /** After compactions of different files, each of which has its list of outputs. */
  public StoredManifest replace(List<Compaction> compactions, List<List<FileInfo>> outputs) {
    return new StoredManifest(manifest.with(manifest.fileSet().replace(compactions, outputs)));
  }

  /** Records that no delete up to an id is left to apply, so that none takes later writes. */
  public StoredManifest pastDelete(long id) {
    Tombstones past =
        new Tombstones(
            Math.max(id, tombstones().appliedThrough()),
            tombstones().list(),
            tombstones().rankedFrom());
    return new StoredManifest(manifest.with(manifest.fileSet().with(past)));
  }

  /** The same as of a later entry, so that those up to there are never replayed. */
  public StoredManifest skippingTo(long sequence) {
    return new StoredManifest(manifest.skippingTo(sequence));
  }

  public StoredManifest inheritedBy(int descendant) {
    return new StoredManifest(manifest.inheritedBy(descendant));
  }

  /** For a store without the log, and so with no use for the table. */
  public void save(ObjectStore store, String key) throws IOException {
    manifest.withoutTable().save(store, key);
  }

  public void save(ObjectStore store, String key, Origin origin) throws IOException {
    manifest.save(store, key, origin);
  }
}
