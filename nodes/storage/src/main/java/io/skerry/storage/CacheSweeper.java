package io.skerry.storage;

import io.skerry.base.env.Loop;
import io.skerry.storage.data.Snapshots;
import io.skerry.storage.region.Region;
import io.skerry.storage.region.Regions;
import io.skerry.storage.services.Services;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops the cached copies of files that none of the node's regions has listed for a deletion delay.
 * The cache outlives moves and restarts, and deleted points must not linger on a former leader.
 */
final class CacheSweeper {
  private static final Logger LOG = LoggerFactory.getLogger(CacheSweeper.class);

  private final Services services;
  private final Regions regions;
  private final Snapshots snapshots;
  private long wipedThrough;
  private boolean wiping;

  CacheSweeper(Services services, Regions regions, Snapshots snapshots) {
    this.services = services;
    this.regions = regions;
    this.snapshots = snapshots;
  }

  /** Sweeps after a deletion delay, and again and again. */
  void start() {
    services.loop().after(services.settings().deletionDelay(), this::sweep);
  }

  /**
   * Drops the unlisted files at once, as soon as every region here has the manifest of a purge.
   * Returns the latest delete that the cache is known to hold nothing of.
   */
  long wipe(long throughId) {
    if (!wiping
        && throughId > wipedThrough
        && regions.all().stream().allMatch(region -> isPurged(region, throughId))) {
      wiping = true;
      Set<String> wanted = listedFiles();
      services
          .loop()
          .offload(
              Loop.Pool.IO,
              () -> {
                // A file goes once two sweeps have not wanted it.
                services.files().sweepCache(wanted);
                services.files().sweepCache(wanted);
                return throughId;
              },
              done -> {
                wiping = false;
                wipedThrough = done;
              },
              _ -> wiping = false);
    }
    return wipedThrough;
  }

  private static boolean isPurged(Region region, long throughId) {
    return !region.awaitsManifest()
        && region.data().manifest().tombstones().through(throughId).isEmpty();
  }

  private Set<String> listedFiles() {
    Set<String> names = new HashSet<>();
    for (Region region : regions.all()) {
      region.data().manifest().files().forEach(file -> names.add(file.name()));
    }
    return names;
  }

  private void sweep() {
    Set<String> wanted = listedFiles();
    wanted.addAll(snapshots.filesInUse());
    services
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> {
              services.files().sweepCache(wanted);
              return wanted;
            },
            _ -> start(),
            failure -> {
              LOG.warn("cannot sweep the disk cache: {}", failure.toString());
              start();
            });
  }
}
