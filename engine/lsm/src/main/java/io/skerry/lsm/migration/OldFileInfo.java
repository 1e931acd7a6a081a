package io.skerry.lsm.migration;

import io.skerry.lsm.FileInfo;
import java.util.List;

/** A file as manifests of version 1 record it. */
public record OldFileInfo(
    String name,
    long bytes,
    int indexBytes,
    int indexChecksum,
    long points,
    long mergeHeapBytes,
    long medianNanos,
    List<FileInfo.Span> spans) {

  /**
   * An index has about a byte for eight chunks, and only plans depend on the count of series. The
   * file is not provisional, so that an upgrade does not rewrite all history.
   */
  public FileInfo upgrade() {
    long series = Math.min(points, 8L * indexBytes);
    return new FileInfo(
        name, bytes, indexBytes, indexChecksum, points, series, 0, false, medianNanos, spans);
  }
}
