package io.skerry.storage;

import io.skerry.base.env.Loop;
import io.skerry.storage.data.Snapshots;
import io.skerry.storage.region.Region;
import io.skerry.storage.region.Regions;
import io.skerry.storage.services.Services;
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

  CacheSweeper(Services services, Regions regions, Snapshots snapshots) {
    this.services = services;
    this.regions = regions;
    this.snapshots = snapshots;
  }

  /** Sweeps after a deletion delay, and again and again. */
  void start() {
    services.loop().after(services.settings().deletionDelay(), this::sweep);
  }

  private void sweep() {
    Set<String> wanted = snapshots.filesInUse();
    for (Region region : regions.all()) {
      region.data().manifest().files().forEach(file -> wanted.add(file.name()));
    }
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
