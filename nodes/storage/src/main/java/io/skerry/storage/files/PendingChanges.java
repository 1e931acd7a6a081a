package io.skerry.storage.files;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Tombstones;
import io.skerry.lsm.Volume;
import io.skerry.storage.data.FrozenEntries;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.manifest.FileList;
import io.skerry.storage.manifest.FileSet;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.services.LocalFile;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The flushes, the rewrite and the deletes that wait for a manifest, and the one that they make.
 */
final class PendingChanges {
  /**
   * The next manifest, with all of its marks.
   *
   * @param changed whether it says anything that the current one does not
   */
  record Draft(Manifest manifest, boolean withRewrite, boolean changed) {}

  /** A region has one rewrite at a time, so that no two replace the same file. */
  private sealed interface Rewrite {
    record None() implements Rewrite {}

    record Running() implements Rewrite {}

    record Indexed(List<Volume> volumes, Optional<FileList> list) implements Rewrite {}

    record Finished(UnaryOperator<FileSet> change) implements Rewrite {}
  }

  private final RegionData data;
  private final TableStorer tables;
  private final RegionDeletes deletes = new RegionDeletes();

  /** The stored copies of local files. Uploads may finish in any order. */
  private final Map<LocalFile, FileInfo> uploaded = new LinkedHashMap<>();

  private Rewrite rewrite = new Rewrite.None();

  /** No later entry uses the numbers of this one, or of those before it. */
  private long numberingEndedAt = -1;

  PendingChanges(RegionData data, TableStorer tables) {
    this.data = data;
    this.tables = tables;
  }

  RegionDeletes deletes() {
    return deletes;
  }

  boolean isUploaded(LocalFile file) {
    return uploaded.containsKey(file);
  }

  int uploadedCount() {
    return uploaded.size();
  }

  void onNumberingEnded(long sequence) {
    numberingEndedAt = sequence;
  }

  void onUploaded(LocalFile file, FileInfo stored) {
    uploaded.put(file, stored);
  }

  /** Gives up its claims on some of the uploaded files, and returns their copies. */
  List<FileInfo> releaseUploads(Predicate<LocalFile> which) {
    List<LocalFile> files = uploaded.keySet().stream().filter(which).toList();
    files.forEach(LocalFile::releaseFromUpload);
    return files.stream().map(file -> Objects.requireNonNull(uploaded.remove(file))).toList();
  }

  /**
   * Returns false if another rewrite is not yet committed or cancelled, or if it could mix points
   * that a missed delete takes with later ones.
   */
  boolean beginRewrite() {
    if (!(rewrite instanceof Rewrite.None) || deletes.isMakingUp()) {
      return false;
    }
    rewrite = new Rewrite.Running();
    return true;
  }

  void cancelRewrite() {
    endRewrite(new Rewrite.None());
  }

  void finishRewrite(UnaryOperator<FileSet> change) {
    endRewrite(new Rewrite.Finished(change));
  }

  void finishIndexing(List<Volume> volumes, Optional<FileList> list) {
    endRewrite(new Rewrite.Indexed(volumes, list));
  }

  /** The frozen entries that the next manifest takes in. All their rows are in the store. */
  List<FrozenEntries> ready() {
    return data.buffers().frozen().stream()
        .takeWhile(frozen -> isStored(frozen) && frozen.lastSequence() <= tables.limit())
        .toList()
        .reversed()
        .stream()
        .dropWhile(frozen -> frozen.ending() == null)
        .toList()
        .reversed();
  }

  private boolean isStored(FrozenEntries frozen) {
    return frozen.buffer() == null && (frozen.file() == null || isUploaded(frozen.file()));
  }

  Draft draft() {
    Manifest current = data.manifest();
    boolean withRewrite = rewrite instanceof Rewrite.Finished || rewrite instanceof Rewrite.Indexed;
    Rewrite.Indexed index =
        rewrite instanceof Rewrite.Indexed made
            ? made
            : new Rewrite.Indexed(current.volumes(), current.list());

    FileSet set = current.fileSet().withLastingSerials();
    if (rewrite instanceof Rewrite.Finished(UnaryOperator<FileSet> change)) {
      set = change.apply(set);
    }
    set = deletes.withMissed(set, current.marks());
    long sequence = current.sequence();
    List<FrozenEntries> ready = ready();
    FrozenEntries.Ending ending =
        ready.isEmpty()
            ? new FrozenEntries.Ending(
                current.marks(), current.definitions(), null, current.spellings())
            : ready.getLast().end();
    Slice definitions = ending.definitions();
    for (FrozenEntries frozen : ready) {
      sequence = frozen.lastSequence();

      set = frozen.ranked() ? set.rankingLaterFiles() : set;
      FileInfo file = frozen.file() == null ? null : uploaded.get(frozen.file());
      if (file != null) {
        set = set.withFlushed(file).withLastingSerials();
      }
    }
    set = deletes.addTo(set, sequence);
    Tombstones tombstones = set.tombstones();
    boolean dropsDefinitions = sequence == numberingEndedAt && definitions.length() > 0;
    if (dropsDefinitions) {
      definitions = Slice.EMPTY;
    }
    boolean withDelete = tombstones.appliedThrough() > current.tombstones().appliedThrough();
    return new Draft(
        new Manifest(
            current.region(),
            sequence,
            set.files(),
            ending.marks(),
            definitions,
            tombstones,
            set.rules(),
            ending.spellings(),
            set.nextSerial(),
            index.volumes,
            index.list,
            tables.after(ready)),
        withRewrite,
        withRewrite || withDelete || dropsDefinitions || sequence > current.sequence());
  }

  void onCommitted(Manifest manifest, boolean withRewrite) {

    deletes.onCommitted(manifest.tombstones());
    if (withRewrite) {
      rewrite = new Rewrite.None();
    }
  }

  private void endRewrite(Rewrite next) {
    Invariant.check(rewrite instanceof Rewrite.Running, "a rewrite ends once, after it began");
    rewrite = next;
  }
}
