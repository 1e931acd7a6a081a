package io.skerry.storage.backup;

import io.skerry.base.cluster.RegionLayout;
import java.util.concurrent.atomic.AtomicLong;

/** Counts what a backup or restore has done so far. Any thread may look. */
public final class Progress {
  /**
   * The counts at one moment.
   *
   * @param filesKept those that the target had already
   * @param filesMended those among the copied whose earlier copy was lost or damaged
   */
  public record Counts(
      long regions,
      long regionsDone,
      long filesCopied,
      long bytesCopied,
      long filesKept,
      long filesMended) {}

  final AtomicLong regions = new AtomicLong();
  final AtomicLong regionsDone = new AtomicLong();
  final AtomicLong filesCopied = new AtomicLong();
  final AtomicLong bytesCopied = new AtomicLong();
  final AtomicLong filesKept = new AtomicLong();
  final AtomicLong filesMended = new AtomicLong();

  public Counts counts() {
    return new Counts(
        regions.get(),
        regionsDone.get(),
        filesCopied.get(),
        bytesCopied.get(),
        filesKept.get(),
        filesMended.get());
  }

  /** Counts the regions that the cluster has. Some have no files to copy, and some were split. */
  void finish(RegionLayout layout) {
    regions.set(layout.leaves().count());
    regionsDone.set(regions.get());
  }
}
