package io.skerry.storage.files;

import io.skerry.lsm.Compaction;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Merge;
import io.skerry.lsm.RollingUp;
import io.skerry.storage.services.Services;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Merges of different files, which run one after the other and share a manifest. They may follow
 * from the making of rollups, which then comes first.
 */
final class MergeBatch {
  /** Writes one file, or finds that there is none left. Blocks. */
  interface Step {
    Optional<FileInfo> writeNext(String name) throws IOException;
  }

  private final Services services;
  private final @Nullable RollingUp rollingUp;
  private final List<List<FileInfo>> finished = new ArrayList<>();
  private List<Compaction> compactions = List.of();
  private @Nullable Merge merge;
  private int lapsesBefore;

  MergeBatch(Services services, List<Compaction> compactions) {
    this.services = services;
    this.compactions = compactions;
    rollingUp = null;
    beginMerge();
  }

  MergeBatch(Services services, RollingUp rollingUp, int lapsesBefore) {
    this.services = services;
    this.rollingUp = rollingUp;
    this.lapsesBefore = lapsesBefore;
  }

  /** Of the one at work. */
  Step step() {
    return merge != null ? merge::writeNext : Objects.requireNonNull(rollingUp)::writeNext;
  }

  int lapsesBefore() {
    return lapsesBefore;
  }

  /** Goes on to the next merge if this one is done. Returns false once all are. */
  boolean advance() {
    if (merge != null && merge.isDone()) {
      finished.add(merge.outputs());
      merge = null;
    } else if (merge == null && Objects.requireNonNull(rollingUp).isDone()) {
      compactions = rollingUp.compactions();
    } else {
      return true;
    }
    if (finished.size() < compactions.size()) {
      beginMerge();
    }
    return merge != null;
  }

  private void beginMerge() {
    Compaction next = compactions.get(finished.size());
    lapsesBefore = next.lapsesBefore();
    merge = services.files().merge(next);
  }

  /** Every file that is written so far. */
  List<FileInfo> written() {
    List<FileInfo> all = new ArrayList<>(rollingUp == null ? List.of() : rollingUp.outputs());
    finished.forEach(all::addAll);
    all.addAll(merge == null ? List.of() : merge.outputs());
    return all;
  }

  /** What takes the place of each compaction's inputs, once all are done. */
  List<List<FileInfo>> outputs() {
    List<List<FileInfo>> all = new ArrayList<>(finished);
    if (rollingUp != null && !all.isEmpty()) {
      all.add(rollingUp.after(all.removeLast()));
    }
    return all;
  }

  List<Compaction> compactions() {
    return compactions;
  }
}
