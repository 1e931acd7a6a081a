package io.skerry.storage.files;

import io.skerry.logclient.Baseline;
import io.skerry.lsm.FileInfo;
import io.skerry.storage.manifest.ObjectKeys;
import java.util.List;

/** Tells the files that a restore gave a region from those that the new cluster wrote. */
record RestoredFiles(int region, Baseline baseline) {
  /** The files of lower serials hold only restored points. */
  int serialsEndAmong(List<FileInfo> files) {
    boolean wasRestored = baseline.manifests().stream().anyMatch(key -> key.region() == region);
    return files.stream()
        .filter(file -> wasRestored && !isLater(file))
        .mapToInt(file -> file.serial() + 1)
        .max()
        .orElse(0);
  }

  /** A restored region can have another's files only from a split before its backup. */
  private boolean isLater(FileInfo file) {
    return file.name().startsWith(ObjectKeys.prefix(region))
        && ObjectKeys.epochOf(file.name()).orElse(Long.MAX_VALUE) > baseline.epoch();
  }
}
