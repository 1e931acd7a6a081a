package io.skerry.storage.backup;

import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.ManifestKey;
import io.skerry.series.retention.Deletes;
import io.skerry.storage.manifest.StoredManifest;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Keeps the deletes that are made while a backup runs out of it, so that it can undo them.
 *
 * <p>Each region is taken from its last manifest before such a delete. That and its files last for
 * the deletion delay, within which the backup notices the delete and holds every region.
 * Thread-safe.
 */
final class DeletesBeside implements AutoCloseable {
  private static final long LOOK_NANOS = Duration.ofSeconds(15).toNanos();

  private final ObjectStore source;
  private final Deletes atStart;
  private final Hold hold;
  private final LongSupplier clockNanos;
  private long lookedNanos;
  private boolean holding;

  DeletesBeside(ObjectStore source, Deletes atStart, Hold onAll, LongSupplier clockNanos) {
    this.source = source;
    this.atStart = atStart;
    this.clockNanos = clockNanos;
    hold = onAll;
    lookedNanos = clockNanos.getAsLong();
  }

  /** Now and then it looks for a delete, or renews its hold. */
  synchronized void onProgress() throws IOException {
    long now = clockNanos.getAsLong();
    if (now - lookedNanos >= LOOK_NANOS) {
      lookedNanos = now;
      if (holding
          || SettingsStore.load(source).get(Deletes.SETTING).lastId() > atStart.appliedThrough()) {
        takeHold();
      }
    }
  }

  private void takeHold() {
    holding = true;
    hold.take();
  }

  boolean areIn(StoredManifest manifest) {
    return manifest.tombstones().appliedThrough() > atStart.appliedThrough();
  }

  /**
   * The last of a region's manifests that lacks these deletes, or else those that had not begun at
   * the start.
   *
   * @param floors manifests of any regions. It is no older than those of its own
   */
  Optional<ManifestKey> lastBefore(ManifestKey newest, List<ManifestKey> floors)
      throws IOException {
    synchronized (this) {
      if (!holding) {
        takeHold();
      }
    }
    List<ManifestKey> own = floors.stream().filter(key -> key.region() == newest.region()).toList();
    List<ManifestKey> keys =
        ManifestKey.among(source.list(ManifestKey.regionPrefix(newest.topic(), newest.region())))
            .stream()
            .filter(key -> isUpTo(key, newest) && own.stream().allMatch(each -> isUpTo(each, key)))
            .sorted(ManifestKey.OLDEST_FIRST)
            .toList();
    Optional<ManifestKey> found = lastThrough(atStart.appliedThrough(), keys);
    return found.isPresent() ? found : lastThrough(atStart.lastId(), keys);
  }

  private static boolean isUpTo(ManifestKey one, ManifestKey other) {
    return ManifestKey.OLDEST_FIRST.compare(one, other) <= 0;
  }

  /** A long backup's hold leaves many, so it halves them. */
  private Optional<ManifestKey> lastThrough(long id, List<ManifestKey> keys) throws IOException {
    Optional<ManifestKey> found = Optional.empty();
    for (int from = 0, to = keys.size(); from < to; ) {
      int middle = (from + to) >>> 1;
      try {
        if (StoredManifest.load(source, keys.get(middle)).tombstones().appliedThrough() > id) {
          to = middle;
          continue;
        }
        found = Optional.of(keys.get(middle));
      } catch (NoSuchFileException _) {
        // The oldest go first.
      }
      from = middle + 1;
    }
    return found;
  }

  @Override
  public synchronized void close() {
    hold.close();
  }
}
