package io.skerry.storage.files;

import io.skerry.base.bytes.MalformedException;
import io.skerry.lsm.Erasures;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.FileStore;
import io.skerry.lsm.LapseIndex;
import io.skerry.lsm.Ownership;
import io.skerry.lsm.TombstoneIndex;
import io.skerry.lsm.Tombstones;
import io.skerry.lsm.Tombstones.Tombstone;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Deletion;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.services.Services;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks for the hidden samples of HA pairs that a manifest's new deletes would uncover. It cannot
 * be left to reads, since after the purge nothing tells a deleted scrape from a missed one.
 */
final class TwinSearch {
  private static final Logger LOG = LoggerFactory.getLogger(TwinSearch.class);

  private final FileStore store;
  private final Ownership ownership;
  private final LapseIndex lapses;
  private final Manifest next;
  private final long appliedThrough;
  private final List<Deletion> bounded;

  TwinSearch(Services services, Manifest current, Manifest next) {
    this.next = next;
    store = services.files();
    lapses = services.removals().lapses();
    ownership = services.lineage().ownership(next.region());
    appliedThrough = current.tombstones().appliedThrough();
    bounded =
        !services.removals().mayHavePairs()
            ? List.of()
            : next.tombstones().list().stream()
                .filter(this::isNew)
                .map(Tombstone::deletion)
                .filter(
                    each -> each.minNanos() > Long.MIN_VALUE || each.maxNanos() < Long.MAX_VALUE)
                .toList();
  }

  boolean isNeeded() {
    return !bounded.isEmpty();
  }

  /** Writes the voids, if there are twins. Blocks. */
  Optional<FileInfo> run(String key) throws IOException {
    Tombstones before = new Tombstones(appliedThrough, next.tombstones().through(appliedThrough));
    try {
      return store.voidTwins(
          next.files(),
          new Erasures(Cutoffs.NONE, new TombstoneIndex(before), ownership, lapses),
          bounded,
          key);
    } catch (MalformedException | NoSuchFileException lost) {
      // No later try would do better, and the region's flushes wait for this manifest.
      LOG.warn("region {} deletes without a look at its pairs: {}", next.region(), lost.toString());
      return Optional.empty();
    }
  }

  /** The new deletes cover the voids too, since one's twin may be in another's range. */
  Manifest manifestWith(FileInfo voids) {
    List<FileInfo> files = Stream.concat(next.files().stream(), Stream.of(voids)).toList();
    List<Tombstone> stones =
        next.tombstones().list().stream()
            .map(
                stone ->
                    isNew(stone)
                        ? new Tombstone(stone.id(), stone.deletion(), stone.first(), files.size())
                        : stone)
            .toList();
    return new Manifest(
        next.region(),
        next.sequence(),
        files,
        next.marks(),
        next.definitions(),
        new Tombstones(next.tombstones().appliedThrough(), stones),
        next.rules());
  }

  /** A delete that is made up for may cover fewer files than there are. */
  private boolean isNew(Tombstone stone) {
    return stone.id() > appliedThrough && stone.end() == next.files().size();
  }
}
