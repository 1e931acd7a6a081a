package io.skerry.storage.files;

import io.skerry.storage.services.StorageMetrics;

/** What one region adds to its node's gauges of files. */
final class FileGauges {
  private final StorageMetrics metrics;
  private long files;
  private long bytes;

  FileGauges(StorageMetrics metrics) {
    this.metrics = metrics;
  }

  void set(long newFiles, long newBytes) {
    metrics.addFiles(newFiles - files, newBytes - bytes);
    files = newFiles;
    bytes = newBytes;
  }
}
