package io.skerry.storage.backup;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.cluster.Splits;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.FileCheck;
import io.skerry.lsm.FileInfo;
import io.skerry.series.retention.Deletes;
import io.skerry.storage.manifest.ObjectKeys;
import io.skerry.storage.manifest.StoredManifest;
import io.skerry.storage.manifest.StoredRegion;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies regions' files from one store to another, and checks every checksum on the way. */
public final class Copier {
  private static final Logger LOG = LoggerFactory.getLogger(Copier.class);

  /** Two do, unless the hold lapses or cannot be taken. */
  private static final int ATTEMPTS = 20;

  /** An erasure comes first, but a steady stream of them must not keep a backup from ending. */
  private static final int ATTEMPTS_THAT_YIELD = 3;

  /** These are used up only where no firm hold can be taken, or a copy outlasts it. */
  private static final int ATTEMPTS_BESIDE_PURGES = 50;

  private static final int ATTEMPTS_PER_WARNING = 5;

  private final ObjectStore source;
  private final ClaimedStore target;
  private final Workforce workforce;
  private final Progress progress = new Progress();
  private final FileMemory memory = new FileMemory();

  /** The files that this run has written or checked. Regions share some, and attempts repeat. */
  private final Set<FileInfo> sound = ConcurrentHashMap.newKeySet();

  public Copier(ObjectStore source, ObjectStore target, Workforce workforce) {
    this.source = source;
    this.target = new ClaimedStore(target);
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

  ClaimedStore target() {
    return target;
  }

  /** The keys of its data files, and of no other program's files. */
  List<String> filesInTarget() throws IOException {
    return target.list("regions/").stream()
        .filter(key -> ObjectKeys.isData(key) && ObjectKeys.epochOf(key).isPresent())
        .toList();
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
   * appear meanwhile. A running cluster may replace a manifest and delete its files at any time.
   * Then the job starts again on the next, this time under a hold. Few regions take that long, so
   * the others are spared its requests.
   */
  List<ManifestKey> forNewestManifests(ClusterSpec cluster, IntFunction<Hold> holds, RegionJob job)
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
          forRegions(
              regions,
              region -> {
                try (Hold hold = holds.apply(region.id())) {
                  return chase(cluster, region, hold, job);
                }
              });
      for (int i = 0; i < regions.size(); i++) {
        done.put(regions.get(i).id(), results.get(i));
      }
    }
  }

  private Optional<ManifestKey> chase(
      ClusterSpec cluster, StoredRegion region, Hold hold, RegionJob job) throws IOException {
    Optional<ManifestKey> newest = region.newest(source);
    int attempts = 0;
    int purged = 0;
    long purgedBefore = 0;
    while (newest.isPresent()) {
      try {
        return job.run(newest.get(), hold);
      } catch (IOException | MalformedException failure) {
        if (purged + 1 >= ATTEMPTS_THAT_YIELD) {
          hold.makeFirm();
        }
        hold.take();
        ClusterSettings settings = SettingsStore.load(source);
        if (RegionLayout.of(cluster, settings).isRetired(region.id())) {
          // Its children have the data, and the next listing shows them.
          break;
        }
        Optional<ManifestKey> next = region.newest(source);
        // No hold stops an operator's purge, so what one has taken says nothing of the next try.
        Deletes deletes = settings.get(Deletes.SETTING);
        boolean overruled =
            deletes.hastenedThrough() > purgedBefore
                && (failure instanceof DataLossException || failure instanceof NoSuchFileException);
        if (next.isEmpty() || next.equals(newest) || (!overruled && ++attempts == ATTEMPTS)) {
          throw failure;
        }
        if (overruled && ++purged % ATTEMPTS_PER_WARNING == 0) {
          onOvertaken(region.id(), purged);
        }
        purgedBefore = deletes.purgedThrough();
        newest = next;
      }
    }
    return Optional.empty();
  }

  private static void onOvertaken(int region, int times) throws IOException {
    String text =
        ("purges have replaced the files of region %d before they were copied, %d times in a row."
                + " Pause delete --purge until the copy is done")
            .formatted(region, times);
    if (times >= ATTEMPTS_BESIDE_PURGES) {
      throw new IOException(text);
    }
    LOG.warn("{}", text);
  }

  /**
   * Copies the files that the target lacks, or as a store of backups has damaged. It reads every
   * copy that it keeps.
   *
   * @param listed the files that the target ought to have already
   * @param onLoss what to do about a file that the source lacks or has damaged
   * @param onProgress runs after each file that took time
   */
  void copyFiles(StoredManifest manifest, Set<FileInfo> listed, LossPolicy onLoss, Step onProgress)
      throws IOException {
    Map<String, Long> sizes = new HashMap<>();
    for (String folder : manifest.folders()) {
      target.describe(folder).forEach(copy -> sizes.put(copy.key(), copy.bytes()));
    }
    for (FileInfo file : manifest.files()) {
      boolean exists = sizes.containsKey(file.name());
      boolean rightSize = sizes.getOrDefault(file.name(), -1L) == file.bytes();
      if (rightSize && sound.contains(file.unplaced())) {
        continue;
      }
      if (exists && target.isForRestore()) {
        // A stalled upload that replaced it could land in the running cluster.
        if (!rightSize || memory.damageIn(target, file).isPresent()) {
          throw Claims.leftByAnotherRestore("another or a damaged " + file.name());
        }
        keep(file);
      } else if (rightSize && memory.isSound(target, file)) {
        keep(file);
      } else {
        if (exists && !listed.contains(file.unplaced())) {
          checkNotAnother(file);
        }
        copy(manifest, file, exists, exists || listed.contains(file.unplaced()), onLoss);
      }
      onProgress.run();
    }
  }

  /** Two clusters give different files the same name, and a backup may list the one it has. */
  private void checkNotAnother(FileInfo file) throws IOException {
    if (memory.with(
        file, _ -> FileCheck.isAnother(target.get(file.name()).orElse(new byte[0]), file))) {
      throw new IOException(
          "the target holds another file under the name " + file.name() + "; use an empty store");
    }
  }

  private void keep(FileInfo file) {
    if (sound.add(file.unplaced())) {
      progress.filesKept.incrementAndGet();
    }
  }

  /** Only a copy that was found damaged is replaced, so an upload that lands late harms nothing. */
  private void copy(
      StoredManifest manifest, FileInfo file, boolean replaces, boolean mends, LossPolicy onLoss)
      throws IOException {
    boolean stored;
    try {
      stored =
          memory.with(
              file,
              _ -> {
                Slice content = FileCheck.readVerified(source, file);
                if (target.isBound()) {
                  // It may be another run's cluster by the time that the upload lands.
                  throw Claims.leftByAnotherRestore("most of a cluster that lacks " + file.name());
                } else if (replaces) {
                  target.put(file.name(), content);
                }
                return replaces || target.putIfAbsent(file.name(), content);
              });
    } catch (MalformedException damage) {
      onLoss.handle(file, new DataLossException(String.valueOf(damage.getMessage())));
      return;
    } catch (IOException failure) {
      if (!manifest.missingFrom(source).contains(file)) {
        throw failure;
      }
      onLoss.handle(file, new DataLossException(file.name() + " is missing from the source"));
      return;
    }
    if (!stored) {
      // Another thread or run came first.
      checkNotAnother(file);
    }
    if (sound.add(file.unplaced())) {
      progress.filesCopied.incrementAndGet();
      progress.bytesCopied.addAndGet(file.bytes());
      if (mends) {
        progress.filesMended.incrementAndGet();
        LOG.warn("the copy of {} was missing or damaged, and is made again", file.name());
      }
    }
  }

  interface Step {
    void run() throws IOException;
  }

  interface RegionJob {
    Optional<ManifestKey> run(ManifestKey newest, Hold hold) throws IOException;
  }

  interface LossPolicy {
    LossPolicy FAIL =
        (_, loss) -> {
          throw loss;
        };

    void handle(FileInfo file, DataLossException loss) throws IOException;
  }
}
