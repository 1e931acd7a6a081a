package io.skerry.storage;

import io.skerry.base.env.Loop;
import io.skerry.storage.data.Snapshots;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.region.Leader;
import io.skerry.storage.region.Region;
import io.skerry.storage.region.Regions;
import io.skerry.storage.services.Services;
import java.util.HashSet;
import java.util.List;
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
  private boolean renewing;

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
   * Volumes go too, since they follow their files a little later. Returns the latest delete that
   * the cache is known to hold nothing of.
   */
  long wipe(long throughId) {
    if (!wiping
        && throughId > wipedThrough
        && regions.all().stream().allMatch(region -> isPurged(region, throughId))
        && wipeLocalFiles(throughId)) {
      wiping = true;
      Set<String> wanted = listedFiles();
      List<Manifest> unproven = manifestsBefore(throughId);
      List<List<String>> toOpen =
          regions.all().stream().map(region -> region.data().objectsToOpen()).toList();
      services
          .loop()
          .offload(
              Loop.Pool.IO,
              () -> {
                for (Manifest manifest : unproven) {
                  manifest
                      .missingFrom(services.context().store())
                      .forEach(file -> wanted.remove(file.name()));
                }
                for (List<String> objects : toOpen) {
                  // The purge has removed every manifest that spells out, or leads to, an erased
                  // key.
                  if (!objects.isEmpty()
                      && services.context().store().get(objects.getFirst()).isPresent()) {
                    wanted.addAll(objects);
                  }
                }
                // A file goes once two sweeps have not wanted it.
                services.files().sweepCache(wanted);
                services.files().sweepCache(wanted);
                services.context().disk().syncDirectory();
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

  /**
   * A local file has deleted points only if its region lacks the delete, or has dropped the file. A
   * leader that lacks one is about to store it or to be deposed. Says whether none is left.
   */
  private boolean wipeLocalFiles(long throughId) {
    boolean clean = true;
    for (Region region : regions.all()) {
      if (!region.data().buffers().files().isEmpty()
          && region.data().manifest().tombstones().appliedThrough() < throughId
          && (!region.hasAllDeletes() || services.removals().deletes().lastId() < throughId)) {
        clean = false;
        if (!(region.role() instanceof Leader)) {
          region.dropLocalFiles();
        }
      }
    }
    // Until the node has heard of the delete, it cannot tell which regions that reached.
    boolean heard = services.removals().deletes().lastId() >= throughId;
    return services.spiller().wipe(throughId, heard) && clean;
  }

  private static boolean isPurged(Region region, long throughId) {
    return !region.awaitsManifest()
        && region.data().manifest().tombstones().through(throughId).isEmpty();
  }

  /**
   * Either the delete did not reach these regions, or this node lags and still lists files that the
   * purge has replaced. Only the store can tell, since it no longer has those.
   */
  private List<Manifest> manifestsBefore(long deleteId) {
    return regions.all().stream()
        .map(region -> region.data().manifest())
        .filter(manifest -> manifest.tombstones().appliedThrough() < deleteId)
        .toList();
  }

  private Set<String> listedFiles() {
    Set<String> names = new HashSet<>();
    for (Region region : regions.all()) {
      region.data().manifest().files().forEach(file -> names.add(file.name()));
    }
    return names;
  }

  /** Nothing reads these copies while the store is well, so the cache would evict them. */
  private void renew(List<String> objects) {
    if (!renewing) {
      renewing = true;
      services
          .loop()
          .offload(
              Loop.Pool.FETCH,
              () -> {
                services.files().kept().renew(objects);
                return objects;
              },
              _ -> renewing = false,
              _ -> renewing = false);
    }
  }

  private void sweep() {
    Set<String> wanted = listedFiles();
    regions.all().forEach(region -> wanted.addAll(region.data().manifest().objects()));
    regions
        .all()
        .forEach(region -> ObjectKeys.resultsOf(region.data().checkpoint()).ifPresent(wanted::add));
    wanted.addAll(snapshots.filesInUse());
    List<String> toOpen =
        regions.all().stream().flatMap(region -> region.data().objectsToOpen().stream()).toList();
    wanted.addAll(toOpen);
    services
        .loop()
        .offload(
            Loop.Pool.IO,
            () -> {
              services.files().sweepCache(wanted);
              return wanted;
            },
            _ -> {
              start();
              renew(toOpen);
            },
            failure -> {
              LOG.warn("cannot sweep the disk cache: {}", failure.toString());
              start();
            });
  }
}
