package io.skerry.storage.backup;

import java.util.concurrent.atomic.AtomicLong;

/** Counts what a backup or restore has done so far. Any thread may look. */
public final class Progress {
  /**
   * The counts at one moment.
   *
   * @param filesKept those that the target had already
   */
  public record Counts(
      long regions, long regionsDone, long filesCopied, long bytesCopied, long filesKept) {}

  final AtomicLong regions = new AtomicLong();
  final AtomicLong regionsDone = new AtomicLong();
  final AtomicLong filesCopied = new AtomicLong();
  final AtomicLong bytesCopied = new AtomicLong();
  final AtomicLong filesKept = new AtomicLong();

  public Counts counts() {
    return new Counts(
        regions.get(), regionsDone.get(), filesCopied.get(), bytesCopied.get(), filesKept.get());
  }
}
