package io.skerry.storage.manifest;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.FileInfo;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Names the objects that one epoch of one region writes: files are {@code
 * regions/REGION/EPOCH-COUNTER.data}, and manifests have a {@link ManifestKey}. An epoch has one
 * writer, which gives each attempt a new name, so no object is ever overwritten.
 */
public final class ObjectKeys {
  private static final Pattern KEY =
      Pattern.compile(
          "regions/[0-9]+/([0-9]{1,18})-[0-9]+(?:\\.after[0-9]+)?\\.(?:data|manifest|first|volume|list|table|results)");

  private static final String DATA = ".data";
  private static final String FIRST = ".first";

  /** What a manifest names besides data files. Each is the ending of its objects' keys. */
  public enum Kind {
    VOLUME,
    LIST,
    TABLE;

    String ending() {
      return "." + name().toLowerCase(Locale.ROOT);
    }
  }

  private final ClusterSpec cluster;
  private final int region;
  private final long epoch;
  private long counter;

  public ObjectKeys(ClusterSpec cluster, int region, long epoch) {
    this.cluster = cluster;
    this.region = region;
    this.epoch = epoch;
  }

  public static String prefix(int region) {
    return "regions/" + region + "/";
  }

  /**
   * All of a region's objects. Blocks. Manifests come first, as they are deleted first: one that is
   * in the store should find its files there. A manifest's key stands for its proof too.
   */
  public static List<String> list(ObjectStore store, ClusterSpec cluster, int region)
      throws IOException {
    return subjectsOf(listWithProofs(store, cluster, region));
  }

  /** As {@link #list}, with each proof under its own key. */
  public static List<String> listWithProofs(ObjectStore store, ClusterSpec cluster, int region)
      throws IOException {
    List<String> manifests = store.list(ManifestKey.regionPrefix(cluster, region));
    return Stream.concat(manifests.stream(), store.list(prefix(region)).stream()).toList();
  }

  /** Puts each proof's manifest in its place. */
  public static List<String> subjectsOf(List<String> keys) {
    return keys.stream().map(ManifestProofs::subjectOf).distinct().toList();
  }

  /**
   * Deletes objects: the manifests' proofs first, then those, and a file's flag after the file.
   * Blocks.
   */
  public static void delete(ObjectStore store, List<String> keys) throws IOException {
    List<String> proofs =
        ManifestKey.among(keys).stream().map(it -> ManifestProofs.keyOf(it.key())).toList();
    if (!proofs.isEmpty()) {
      store.deleteAll(proofs);
    }
    for (int turn : new int[] {0, 1, 2}) {
      List<String> batch = keys.stream().filter(key -> turnToDelete(key) == turn).toList();
      if (!batch.isEmpty()) {
        store.deleteAll(batch);
      }
    }
  }

  private static int turnToDelete(String key) {
    return isNeeded(key) ? 1 : isFlag(key) ? 2 : 0;
  }

  /**
   * The empty object that stands beside a file of a region with no checkpoint yet, until a manifest
   * lists the file. Without it, a store could not tell such a region from one whose manifest it has
   * lost.
   */
  public static String firstFlagOf(String file) {
    return file.substring(0, file.length() - DATA.length()) + FIRST;
  }

  /**
   * Where a checkpoint's {@link io.skerry.query.cache.StoredResults} are, if it has any. The name
   * has its manifest's epoch and counter, so no manifest need list it. Empty for no checkpoint, or
   * one of 0.3.0 or earlier.
   */
  public static Optional<String> resultsOf(Checkpoint checkpoint) {
    return ManifestKey.parse(checkpoint.key())
        .map(key -> prefix(key.region()) + key.epoch() + "-" + key.counter() + ".results");
  }

  public static boolean isFlag(String key) {
    return key.endsWith(FIRST);
  }

  public static boolean isData(String key) {
    return key.endsWith(DATA);
  }

  public static boolean isTable(String key) {
    return key.endsWith(Kind.TABLE.ending());
  }

  /** Whether a manifest that names it is of no use without it. */
  public static boolean isNeeded(String key) {
    return isData(key) || key.endsWith(Kind.LIST.ending()) || isTable(key);
  }

  /** The epoch that wrote an object; empty if the key is not one of ours. */
  public static OptionalLong epochOf(String key) {
    Matcher matcher = KEY.matcher(key);
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(matcher.group(1)))
        : ManifestKey.parse(key).stream().mapToLong(ManifestKey::epoch).findAny();
  }

  /** Names a file with this {@link FileInfo#lapsesBefore}. */
  public String nextData(int lapsesBefore) {
    return data(region, epoch, ++counter, lapsesBefore);
  }

  public static String data(int region, long epoch, long counter, int lapsesBefore) {
    return prefix(region) + epoch + "-" + counter + FileInfo.stampFor(lapsesBefore) + DATA;
  }

  public String next(Kind kind) {
    return prefix(region) + epoch + "-" + ++counter + kind.ending();
  }

  /** Names the manifest that is to follow a checkpoint. */
  public String nextManifest(Checkpoint current, long sequence, boolean sealed) {
    ManifestKey key =
        ManifestKey.of(cluster, region, epoch, ++counter, current.version() + 1, sequence);
    return (sealed ? key.sealed() : key).key();
  }
}
