package io.skerry.storage.files;

import io.skerry.logclient.Baseline;
import io.skerry.lsm.FileInfo;
import io.skerry.storage.manifest.ObjectKeys;
import java.util.List;

/** Tells the files that a restore gave a region from those that the new cluster wrote. */
record RestoredFiles(int region, Baseline baseline) {
  /** How many of the oldest files hold only restored points. */
  int among(List<FileInfo> files) {
    boolean wasRestored = baseline.manifests().stream().anyMatch(key -> key.region() == region);
    int count = wasRestored ? files.size() : 0;
    while (count > 0 && isLater(files.get(count - 1))) {
      count--;
    }
    return count;
  }

  /** A restored region can have another's files only from a split before its backup. */
  private boolean isLater(FileInfo file) {
    return file.name().startsWith(ObjectKeys.prefix(region))
        && ObjectKeys.epochOf(file.name()).orElse(Long.MAX_VALUE) > baseline.epoch();
  }
}
