package io.skerry.storage.backup;

import io.skerry.base.bytes.MalformedException;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Setting;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Feature;
import io.skerry.base.format.Since;
import io.skerry.logclient.ManifestKey;
import io.skerry.series.retention.AuditLog;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * One finished backup. It is written last, so an interrupted backup leaves the earlier ones as they
 * were. A store of backups has no {@code cluster/spec}, and its {@link Claim} keeps it from getting
 * one.
 *
 * @param number counts a store's backups from 1
 * @param manifests under their keys in the store of backups
 * @param settings the cluster's, and among them the backup's own {@link Source} and {@link Audit}
 */
public record Catalog(
    long number,
    long startedMillis,
    ClusterSpec cluster,
    ClusterSettings settings,
    List<ManifestKey> manifests,
    int formatLevel) {
  /**
   * What a backup notes of its cluster. It is stored as a setting.
   *
   * @param deletedThrough the deletes up to this id had finished before any region was copied
   * @param store where the cluster's own store is; empty in a backup of 0.4.0
   * @param token the key of an object with a random name, which the backup left in that store
   * @param undoesFrom no region was copied after a delete of this id or a higher one; 0 if unknown
   */
  public record Source(
      long deletedThrough,
      String store,
      @Since(4) String token,
      @Since(feature = Feature.DELETES_BESIDE_COPIES) long undoesFrom) {}

  static final Setting<Source> SOURCE =
      Setting.of("backup-source", Source.class, new Source(0, "", "", 0));

  /**
   * The audit pages that the store of backups had when a backup finished.
   *
   * @param cluster whose they are, since a restore by an earlier release hands the setting on
   */
  @Since(3)
  record Audit(String cluster, List<String> pages) {}

  static final Setting<Audit> AUDIT =
      Setting.of("backup-audit", Audit.class, new Audit("", List.of()));

  /** Holds all that is not a data file. */
  static final String FOLDER = "backup/";

  private static final String PREFIX = FOLDER + "catalogs/";

  /** The versions differ only in which earlier releases refuse them. */
  @Since(3)
  record Version2(Catalog catalog) {}

  @Since(4)
  record Version3(Catalog catalog) {}

  private static final StoredFormat<Catalog> FORMAT_1 =
      StoredFormat.of("skerry-backup", 1, Catalog.class);
  private static final StoredFormat<Version2> FORMAT_2 =
      StoredFormat.of("skerry-backup", 2, Version2.class);
  private static final StoredFormat<Version3> FORMAT_3 =
      StoredFormat.of("skerry-backup", 3, Version3.class);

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
    Slice bytes = Slice.of(store.get(key).orElseThrow(() -> new NoSuchFileException(key)));
    if (FORMAT_1.isNamedBy(bytes)) {
      return FORMAT_1.decode(bytes);
    }
    return FORMAT_2.isNamedBy(bytes)
        ? FORMAT_2.decode(bytes).catalog()
        : FORMAT_3.decode(bytes).catalog();
  }

  /** Empty if it is damaged or has just been pruned. */
  static Optional<Catalog> loadIfSound(ObjectStore store, long number) throws IOException {
    try {
      return Optional.of(load(store, number));
    } catch (NoSuchFileException | MalformedException _) {
      return Optional.empty();
    }
  }

  public Source source() {
    return settings.get(SOURCE);
  }

  /** Whether a store holds the cluster with all that this backup took, and no older copy of it. */
  public boolean isTakenFrom(ObjectStore store) throws IOException {
    String token = source().token();
    return ClusterSpec.load(store).filter(found -> found.id().equals(cluster.id())).isPresent()
        && (token.isEmpty() || store.get(token).isPresent());
  }

  /** Whether that is where the cluster's store was. */
  public boolean isTakenAt(String location) {
    return source().store().replaceAll("/+$", "").equals(location.replaceAll("/+$", ""));
  }

  /** None if an earlier release made the backup. */
  List<String> auditPages() {
    Audit audit = settings.get(AUDIT);
    return audit.cluster().equals(cluster.id()) ? audit.pages() : List.of();
  }

  /** The settings as the cluster had them. */
  ClusterSettings clusterSettings() {
    Map<String, byte[]> values = new TreeMap<>(settings.values());
    values.remove(SOURCE.name());
    values.remove(AUDIT.name());
    return new ClusterSettings(settings.version(), values);
  }

  /** To the second. */
  public Instant started() {
    return Instant.ofEpochSecond(startedMillis / 1000);
  }

  /** How messages name it. */
  public String title() {
    return "backup %d of %s".formatted(number, started());
  }

  public RegionLayout layout() {
    return RegionLayout.of(cluster, settings);
  }

  /** The manifest that has each region's points: its own, or else its nearest ancestor's. */
  static Map<Integer, ManifestKey> byLeaf(RegionLayout layout, List<ManifestKey> manifests) {
    Map<Integer, ManifestKey> byRegion = new HashMap<>();
    manifests.forEach(key -> byRegion.put(key.region(), key));
    Map<Integer, ManifestKey> byLeaf = new TreeMap<>();
    for (int leaf : layout.leaves().toArray()) {
      layout
          .lineage(leaf)
          .mapToObj(byRegion::get)
          .filter(Objects::nonNull)
          .findFirst()
          .ifPresent(nearest -> byLeaf.put(leaf, nearest));
    }
    return byLeaf;
  }

  static void delete(ObjectStore store, long number) throws IOException {
    store.delete(PREFIX + number);
  }

  /** Returns false if the number is taken. */
  boolean store(ObjectStore store) throws IOException {
    return store.putIfAbsent(PREFIX + number, encoded());
  }

  /** Replaces the stored catalog if its audit lines have a delete's expression in clear. */
  void maskPatterns(ObjectStore store) throws IOException {
    AuditLog.Page lines = settings.get(AuditLog.RECENT);
    if (!lines.withPatternsMasked().equals(lines)) {
      ClusterSettings masked = settings.with(AuditLog.RECENT, lines.withPatternsMasked());
      store.put(
          PREFIX + number,
          new Catalog(number, startedMillis, cluster, masked, manifests, formatLevel).encoded());
    }
  }

  private Slice encoded() {
    return Feature.BACKUP_TOKENS.isInDataOf(formatLevel)
        ? FORMAT_3.encode(new Version3(this))
        : FORMAT_2.encode(new Version2(this));
  }
}
