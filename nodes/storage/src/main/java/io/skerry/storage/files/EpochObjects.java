package io.skerry.storage.files;

import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.ManifestKey;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.manifest.FileList;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.ObjectKeys;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names the objects that one epoch of a region writes, and knows which may be deleted. A later
 * epoch never lists a file that this one left unlisted, which makes it safe to delete such files.
 */
final class EpochObjects {
  private static final Logger LOG = LoggerFactory.getLogger(EpochObjects.class);

  private final ObjectKeys keys;
  private final long epoch;
  private final long inherited;
  private final RegionData data;
  private final Janitor janitor;

  /** The objects that are being written, or are written and may yet be listed. */
  private final Set<String> unlisted = new TreeSet<>();

  /** Those of them that have a {@linkplain ObjectKeys#firstFlagOf flag}. */
  private final Set<String> flagged = new TreeSet<>();

  /** Earlier epochs' garbage, which waits until this one {@link #supersedes} them. */
  private final Set<String> deferred = new TreeSet<>();

  /** The most that an earlier epoch has been found to have flushed, with or without a commit. */
  private long foundSequence;

  /** The copies of the list of files that the latest listing of the store lacked. */
  private List<String> missingCopies = List.of();

  private boolean manifestIsLost;

  EpochObjects(ObjectKeys keys, long epoch, long inherited, RegionData data, Janitor janitor) {
    this.keys = keys;
    this.epoch = epoch;
    this.inherited = inherited;
    this.data = data;
    this.janitor = janitor;
  }

  /**
   * The entry that a manifest must hold before objects go which an earlier epoch's may list. A
   * rewrite does not wait for a sweep to tell whether there is such a manifest.
   */
  long dueSequence(boolean withRewrite) {
    return withRewrite ? inherited : foundSequence;
  }

  /** Names a file that is about to be written. */
  String reserveFile(int lapsesBefore) {
    return reserveKey(keys.nextData(lapsesBefore));
  }

  String reserve(ObjectKeys.Kind kind) {
    return reserveKey(keys.next(kind));
  }

  String reserveManifest(long sequence, boolean sealed) {
    return reserveKey(keys.nextManifest(data.checkpoint(), sequence, sealed));
  }

  /** The flag to store before a flush's file, if the region has no checkpoint yet. */
  Optional<String> flagFor(String file) {
    if (data.checkpoint().version() > 0) {
      return Optional.empty();
    }
    flagged.add(file);
    return Optional.of(ObjectKeys.firstFlagOf(file));
  }

  /** Those to delete once this manifest is stored. */
  List<String> flagsOf(Manifest manifest) {
    return flagged.stream()
        .filter(name -> manifest.files().stream().anyMatch(file -> file.name().equals(name)))
        .map(ObjectKeys::firstFlagOf)
        .toList();
  }

  /** Whether all that a manifest adds to the current one is this epoch's, and is not given up. */
  boolean mayList(Manifest next) {
    Set<String> listed = new HashSet<>(data.manifest().objects());
    return next.objects().stream()
        .allMatch(
            key -> listed.contains(key) || (unlisted.contains(key) && !janitor.willDelete(key)));
  }

  boolean isUnlisted(String key) {
    return unlisted.contains(key);
  }

  /** The object will never be listed. */
  void release(String key) {
    flagged.remove(key);
    unlisted.remove(key);
  }

  /** Only for an epoch that has ended with no checkpoint in doubt. */
  void deleteUnlisted() {
    unlisted.forEach(janitor::deleteLater);
    flagged.stream().map(ObjectKeys::firstFlagOf).forEach(janitor::deleteLater);
    flagged.clear();
    unlisted.clear();
  }

  /** It may also say so of a list that was stored during the listing, which is harmless. */
  boolean lacksCopyOfList() {
    return !Collections.disjoint(missingCopies, copiesOfList());
  }

  private List<String> copiesOfList() {
    return data.manifest().list().map(FileList::copies).orElse(List.of());
  }

  /**
   * Takes in a listing of the store, and returns the objects that no manifest lists, or ever will.
   */
  List<String> garbageAmong(List<String> stored) {
    missingCopies = copiesOfList().stream().filter(key -> !stored.contains(key)).toList();
    data.manifest().tableObjects().stream()
        .filter(key -> !stored.contains(key))
        .forEach(data.table().unsoundObjects()::add);
    Set<String> listed = objectsOf(data.checkpoint(), data.manifest());
    unlisted.stream().filter(ObjectKeys::isData).map(ObjectKeys::firstFlagOf).forEach(listed::add);
    return stored.stream()
        .filter(key -> ObjectKeys.epochOf(key).orElse(Long.MAX_VALUE) <= epoch)
        .filter(key -> !listed.contains(key) && !unlisted.contains(key))
        .toList();
  }

  /**
   * An earlier epoch's manifest may still be on its way to the store, and list a file that is
   * garbage. Without the log, only a later manifest shows that it does not count. So such files
   * stay until there is one. So does a manifest beyond the checkpoint: if the log has been rolled
   * back unseen, its latest disks name that one.
   */
  void deleteOnceSuperseded(List<String> garbage) {
    for (ManifestKey manifest : ManifestKey.among(garbage)) {
      foundSequence = Math.max(foundSequence, Math.min(manifest.sequence(), inherited));
    }
    boolean superseded = supersedes(data.checkpoint());
    for (String key : garbage) {
      if (!superseded && mayCount(key) && ObjectKeys.epochOf(key).orElse(0) < epoch) {
        deferred.add(key);
      } else {
        janitor.deleteLater(key);
      }
    }
  }

  private boolean mayCount(String key) {
    Checkpoint current = data.checkpoint();
    return ObjectKeys.isNeeded(key)
        || ManifestKey.parse(key)
            .filter(it -> it.version() > current.version() || it.sequence() > current.sequence())
            .isPresent();
  }

  /** Whether a checkpoint is later than any manifest of an earlier epoch, and holds as much. */
  private boolean supersedes(Checkpoint checkpoint) {
    return ObjectKeys.epochOf(checkpoint.key()).orElse(0) == epoch
        && checkpoint.sequence() >= foundSequence;
  }

  /** Has another manifest stored if a listing lacks that of a checkpoint which is still current. */
  void lookFor(Checkpoint before, List<String> stored) {
    if (before.equals(data.checkpoint())
        && ManifestKey.parse(before.key()).isPresent()
        && !stored.contains(before.key())) {
      LOG.warn("the object store has lost {}; storing another", before.key());
      manifestIsLost = true;
    }
  }

  boolean awaitManifest() {
    return manifestIsLost || !deferred.isEmpty();
  }

  /** Deletes what a committed checkpoint replaces. The data must still be at the one before. */
  void onCommitted(Checkpoint checkpoint, Manifest manifest) {
    Set<String> listed = objectsOf(checkpoint, manifest);
    // The manifest goes first, so that one that is in the store finds its files there.
    if (data.checkpoint().version() > 0) {
      janitor.deleteLater(data.checkpoint().key());
    }
    for (String key : data.manifest().objects()) {
      if (!listed.contains(key) && key.startsWith(ObjectKeys.prefix(manifest.region()))) {
        janitor.deleteLater(key);
      }
    }
    manifestIsLost = false;
    unlisted.removeIf(listed::contains);
    flagged.removeIf(listed::contains);
    if (supersedes(checkpoint)) {
      deferred.forEach(janitor::deleteLater);
      deferred.clear();
    }
  }

  private String reserveKey(String key) {
    unlisted.add(key);
    return key;
  }

  private static Set<String> objectsOf(Checkpoint checkpoint, Manifest manifest) {
    Set<String> keys = new HashSet<>(manifest.objects());
    keys.add(checkpoint.key());
    ObjectKeys.resultsOf(checkpoint).ifPresent(keys::add);
    return keys;
  }
}
