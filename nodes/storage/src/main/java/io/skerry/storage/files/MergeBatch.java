package io.skerry.storage.files;

import io.skerry.lsm.Compaction;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.FileStore;
import io.skerry.lsm.Merge;
import java.util.ArrayList;
import java.util.List;

/** Merges of different files, which run one after the other and share a manifest. */
final class MergeBatch {

  private final FileStore store;
  private final List<Compaction> compactions;
  private final List<List<FileInfo>> finished = new ArrayList<>();
  private Merge merge;

  MergeBatch(FileStore store, List<Compaction> compactions) {
    this.store = store;
    this.compactions = compactions;
    merge = store.merge(compactions.getFirst());
  }

  /** The one at work. */
  Merge merge() {
    return merge;
  }

  int lapsesBefore() {
    return compactions.get(finished.size()).lapsesBefore();
  }

  /** Goes on to the next merge if this one is done. Returns false once all are. */
  boolean advance() {
    if (merge.isDone() && finished.size() + 1 < compactions.size()) {
      finished.add(merge.outputs());
      merge = store.merge(compactions.get(finished.size()));
    }
    return !merge.isDone();
  }

  /** What each merge has written so far. */
  List<List<FileInfo>> outputs() {
    List<List<FileInfo>> all = new ArrayList<>(finished);
    all.add(merge.outputs());
    return all;
  }

  List<Compaction> compactions() {
    return compactions;
  }
}
