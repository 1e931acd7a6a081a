package io.skerry.storage.backup;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.ManifestKey;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * One finished backup. It is written last, so an interrupted backup leaves the earlier ones as they
 * were. A store of backups has no {@code cluster/spec}, so no node can be started on it.
 *
 * @param number counts a store's backups from 1
 * @param manifests under their keys in the store of backups
 */
public record Catalog(
    long number,
    long startedMillis,
    ClusterSpec cluster,
    ClusterSettings settings,
    List<ManifestKey> manifests,
    int formatLevel) {
  /** Holds all that is not a data file. */
  static final String FOLDER = "backup/";

  private static final String PREFIX = FOLDER + "catalogs/";
  private static final StoredFormat<Catalog> FORMAT =
      StoredFormat.of("skerry-backup", 1, Catalog.class);

  /** The numbers of a store's backups, ascending. */
  static List<Long> numbers(ObjectStore store) throws IOException {
    return store.list(PREFIX).stream()
        .map(key -> key.substring(PREFIX.length()))
        .filter(name -> name.matches("[0-9]{1,18}"))
        .map(Long::valueOf)
        .sorted()
        .toList();
  }

  static Catalog load(ObjectStore store, long number) throws IOException {
    String key = PREFIX + number;
    return FORMAT.decode(store.get(key).orElseThrow(() -> new NoSuchFileException(key)));
  }

  /** Empty if it is damaged or has just been pruned. */
  static Optional<Catalog> loadIfSound(ObjectStore store, long number) throws IOException {
    try {
      return Optional.of(load(store, number));
    } catch (NoSuchFileException | MalformedException _) {
      return Optional.empty();
    }
  }

  /** When a backup finished, by the store's own clock; 0 if there is no such backup. */
  static long storedMillis(ObjectStore store, long number) throws IOException {
    return store.describe(PREFIX).stream()
        .filter(object -> object.key().equals(PREFIX + number))
        .mapToLong(ObjectStore.Listed::modifiedMillis)
        .findAny()
        .orElse(0);
  }

  /** To the second. */
  public Instant started() {
    return Instant.ofEpochSecond(startedMillis / 1000);
  }

  public RegionLayout layout() {
    return RegionLayout.of(cluster, settings);
  }

  static void delete(ObjectStore store, long number) throws IOException {
    store.delete(PREFIX + number);
  }

  /** Returns false if the number is taken. */
  boolean store(ObjectStore store) throws IOException {
    return store.putIfAbsent(PREFIX + number, FORMAT.encode(this));
  }
}
