package io.skerry.storage.backup;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Splits;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.FileCheck;
import io.skerry.lsm.FileInfo;
import io.skerry.storage.manifest.StoredManifest;
import io.skerry.storage.manifest.StoredRegion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;

/** Copies regions' files from one store to another, and checks every checksum on the way. */
public final class Copier {
  /** The files in memory at once. A larger one goes alone. */
  private static final int MAX_BYTES_IN_FLIGHT = 512 << 20;

  /** Each attempt keeps the files of the one before, so it has less left to copy. */
  private static final int ATTEMPTS = 20;

  private final ObjectStore source;
  private final ObjectStore target;
  private final Workforce workforce;
  private final Progress progress = new Progress();
  private final Semaphore memory = new Semaphore(MAX_BYTES_IN_FLIGHT, true);

  public Copier(ObjectStore source, ObjectStore target, Workforce workforce) {
    this.source = source;
    this.target = target;
    this.workforce = workforce;
  }

  public Progress progress() {
    return progress;
  }

  ObjectStore source() {
    return source;
  }

  Workforce workforce() {
    return workforce;
  }

  ObjectStore target() {
    return target;
  }

  /** Runs a job for each region, and counts them. */
  <T, R> List<R> forRegions(List<T> regions, Workforce.Job<T, R> job) throws IOException {
    progress.regions.addAndGet(regions.size());
    return workforce.map(
        regions,
        region -> {
          R result = job.run(region);
          progress.regionsDone.incrementAndGet();
          return result;
        });
  }

  /**
   * Runs a job on the newest manifest of each of the source's regions, and on those of regions that
   * appear meanwhile. A running cluster may replace a manifest and delete its files at any time,
   * and then the job starts again on the next.
   */
  List<ManifestKey> forNewestManifests(
      ClusterSpec cluster, Workforce.Job<ManifestKey, Optional<ManifestKey>> job)
      throws IOException {
    Map<Integer, Optional<ManifestKey>> done = new TreeMap<>();
    while (true) {
      Splits splits = RegionLayout.load(cluster, source).splits();
      List<StoredRegion> regions = new ArrayList<>(StoredRegion.all(source, cluster));
      regions.removeIf(region -> done.containsKey(region.id()));
      // A listing misses both a parent and its children if their split overtakes it.
      if (regions.isEmpty() && splits.equals(RegionLayout.load(cluster, source).splits())) {
        return done.values().stream().flatMap(Optional::stream).toList();
      }
      List<Optional<ManifestKey>> results =
          forRegions(regions, region -> chase(cluster, region, job));
      for (int i = 0; i < regions.size(); i++) {
        done.put(regions.get(i).id(), results.get(i));
      }
    }
  }

  private Optional<ManifestKey> chase(
      ClusterSpec cluster,
      StoredRegion region,
      Workforce.Job<ManifestKey, Optional<ManifestKey>> job)
      throws IOException {
    Optional<ManifestKey> newest = region.newest(source);
    for (int attempt = 1; newest.isPresent(); attempt++) {
      try {
        return job.run(newest.get());
      } catch (IOException | MalformedException failure) {
        if (RegionLayout.load(cluster, source).isRetired(region.id())) {
          // Its children have the data, and the next listing shows them.
          break;
        }
        Optional<ManifestKey> next = region.newest(source);
        if (next.isEmpty() || next.equals(newest) || attempt == ATTEMPTS) {
          throw failure;
        }
        newest = next;
      }
    }
    return Optional.empty();
  }

  /**
   * Copies the files that the target lacks.
   *
   * @param trusted those whose copies need no check, if they are there
   * @param onLoss what to do about a file that the source lacks or has damaged
   */
  void copyFiles(StoredManifest manifest, Set<FileInfo> trusted, LossPolicy onLoss)
      throws IOException {
    Set<FileInfo> missing = Set.copyOf(manifest.missingFrom(target));
    for (FileInfo file : manifest.files()) {
      if (missing.contains(file)) {
        try {
          copy(file);
        } catch (MalformedException damage) {
          onLoss.handle(file, new DataLossException(String.valueOf(damage.getMessage())));
        } catch (IOException failure) {
          if (!manifest.missingFrom(source).contains(file)) {
            throw failure;
          }
          onLoss.handle(file, new DataLossException(file.name() + " is missing from the source"));
        }
      } else if (trusted.contains(file) || FileCheck.hasChecksum(target, file)) {
        progress.filesKept.incrementAndGet();
      } else {
        throw new IOException(
            "the target holds another file under the name " + file.name() + "; use an empty store");
      }
    }
  }

  private void copy(FileInfo file) throws IOException {
    int bytes = (int) Math.min(file.bytes(), MAX_BYTES_IN_FLIGHT);
    memory.acquireUninterruptibly(bytes);
    try {
      target.put(file.name(), FileCheck.readVerified(source, file));
    } finally {
      memory.release(bytes);
    }
    progress.filesCopied.incrementAndGet();
    progress.bytesCopied.addAndGet(file.bytes());
  }

  interface LossPolicy {
    LossPolicy FAIL =
        (_, loss) -> {
          throw loss;
        };

    void handle(FileInfo file, DataLossException loss) throws DataLossException;
  }
}
