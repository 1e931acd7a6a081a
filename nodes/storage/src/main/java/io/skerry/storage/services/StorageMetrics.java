package io.skerry.storage.services;

import io.skerry.base.env.Metrics;
import io.skerry.base.env.Metrics.Counter;
import io.skerry.base.env.Metrics.Durations;
import io.skerry.base.env.Metrics.Gauge;

/** What a storage node tells its operators. */
public final class StorageMetrics {
  public final Counter partsDropped;
  public final Counter repeatsSkipped;
  public final Counter entriesDeferred;
  public final Counter replayedBytes;
  public final Counter claims;
  public final Counter claimsBack;
  public final Counter fenced;
  public final Counter tablesRestarted;
  public final Counter flushes;
  public final Counter flushedBytes;
  public final Counter spills;
  public final Counter spillsLost;
  public final Counter spillMerges;
  public final Counter compactions;
  public final Counter settlings;
  public final Counter compactedBytes;
  public final Counter storeFailures;
  public final Counter objectsDeleted;
  public final Counter readsRevoked;
  public final Gauge leading;
  public final Gauge following;
  public final Gauge replaying;
  public final Gauge slowed;
  public final Gauge closed;
  private final Gauge files;
  private final Gauge fileBytes;
  private long fileCount;
  private long fileByteCount;
  public final Gauge limitBytes;
  public final Gauge liveBytes;
  public final Gauge frozenBytes;
  public final Gauge followerBytes;
  public final Gauge inFlightBytes;
  public final Gauge pinnedBytes;
  public final Gauge tableBytes;
  public final Gauge spilledBytes;
  public final Gauge spillLimitBytes;
  public final Gauge uploadSlots;
  public final Durations takeOver;
  public final Durations splitPause;
  public final Durations flushTime;

  private final Metrics metrics;
  private final Counter parts;
  private final Counter partBytes;
  private long newParts;
  private long newPartBytes;

  public StorageMetrics(Metrics metrics) {
    this.metrics = metrics;
    parts = metrics.counter("skerry_storage_parts_total", "Parts appended to the log");
    partBytes = metrics.counter("skerry_storage_part_bytes_total", "Bytes appended to the log");
    partsDropped =
        metrics.counter(
            "skerry_storage_parts_dropped_total", "Parts that their gateway must send again");
    repeatsSkipped =
        metrics.counter(
            "skerry_storage_repeats_skipped_total", "Log entries that repeated an applied part");
    entriesDeferred =
        metrics.counter(
            "skerry_storage_entries_deferred_total", "Parts acknowledged before they were applied");
    replayedBytes =
        metrics.counter("skerry_storage_replayed_bytes_total", "Bytes read back from the log");
    claims = metrics.counter("skerry_storage_claims_total", "Epochs won");
    claimsBack =
        metrics.counter(
            "skerry_storage_claims_back_total", "Claims made because a move's target went silent");
    fenced = metrics.counter("skerry_storage_fenced_total", "Epochs lost to a later claim");
    tablesRestarted =
        metrics.counter(
            "skerry_storage_tables_restarted_total", "Tables of series that started again");
    flushes = metrics.counter("skerry_storage_flushes_total", "Flushed files that were stored");
    spills =
        metrics.counter(
            "skerry_storage_spills_total", "Flushed files moved to the disk to wait for the store");
    spillsLost =
        metrics.counter(
            "skerry_storage_spills_lost_total",
            "Spilled files found lost or damaged, and replayed");
    spillMerges = metrics.counter("skerry_storage_spill_merges_total", "Merges of spilled files");
    spilledBytes =
        metrics.gauge(
            "skerry_storage_spilled_bytes", "Flushed files on the disk that wait for the store");
    spillLimitBytes =
        metrics.gauge("skerry_storage_spill_limit_bytes", "The budget for spilled files");
    uploadSlots =
        metrics.gauge(
            "skerry_storage_upload_slots", "How many flushed files may be uploaded at once");
    flushedBytes =
        metrics.counter("skerry_storage_flushed_bytes_total", "Bytes of files written by flushes");
    compactions = metrics.counter("skerry_storage_compactions_total", "Compactions finished");
    settlings =
        metrics.counter(
            "skerry_storage_settlings_total",
            "Compactions that moved recent files into their months");
    compactedBytes =
        metrics.counter(
            "skerry_storage_compacted_bytes_total", "Bytes of files written by compactions");
    storeFailures =
        metrics.counter(
            "skerry_storage_store_failures_total", "Jobs that failed on the object store");
    objectsDeleted =
        metrics.counter("skerry_storage_objects_deleted_total", "Files and manifests deleted");
    readsRevoked =
        metrics.counter(
            "skerry_storage_reads_revoked_total",
            "Reads ended for holding too much flushed memory");
    leading = regions("leading");
    following = regions("following");
    replaying = regions("replaying");
    slowed = regions("slowed");
    closed = regions("closed");
    files = metrics.gauge("skerry_storage_files", "Files of the regions led");
    fileBytes = metrics.gauge("skerry_storage_file_bytes", "Size of the regions' files");
    limitBytes = metrics.gauge("skerry_storage_memory_limit_bytes", "The write buffer budget");
    liveBytes = memory("live");
    frozenBytes = memory("frozen");
    followerBytes = memory("follower");
    inFlightBytes = memory("in_flight");
    pinnedBytes = memory("pinned");
    tableBytes = metrics.gauge("skerry_storage_table_bytes", "Memory of the tables of series");
    takeOver = metrics.durations("skerry_storage_take_over_seconds", "From claim to taking writes");
    splitPause =
        metrics.durations("skerry_storage_split_pause_seconds", "The write pause of splits");
    flushTime = metrics.durations("skerry_storage_flush_seconds", "Writing one buffer to a file");
  }

  public void addFiles(long count, long bytes) {
    fileCount += count;
    fileByteCount += bytes;
    files.set((double) fileCount);
    fileBytes.set((double) fileByteCount);
  }

  /** Counts a committed part, more cheaply than a counter that other threads read. */
  public void countPart(int bytes) {
    newParts++;
    newPartBytes += bytes;
  }

  public void publishParts() {
    parts.add(newParts);
    partBytes.add(newPartBytes);
    newParts = 0;
    newPartBytes = 0;
  }

  private Gauge regions(String state) {
    return metrics.gauge(
        "skerry_storage_regions",
        "Regions by state; replaying, slowed and closed ones are also leading",
        "state",
        state);
  }

  private Gauge memory(String use) {
    return metrics.gauge("skerry_storage_memory_bytes", "Write memory by use", "use", use);
  }
}
