package io.skerry.storage.backup;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Feature;
import io.skerry.logclient.ManifestKey;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.AuditLog;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletes.Delete;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.UnnotedDoubts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a restore must not bring back. An <i>erasure</i> is a delete after which an operator asked
 * for a purge. Any other delete may have been a mistake, and a restore undoes it unless it is told
 * to {@linkplain #keepPlainDeletes keep} it.
 */
public final class LaterErasures {
  private final String clusterId;
  private final long afterId;

  /** The latest backup in the source, or null if that is a cluster's own store. */
  private final @Nullable Catalog latest;

  private final long sinceMillis;

  /** The deletes up to this id are in what is restored. */
  private long copiedThrough;

  /** The format level of what is restored. No delete since ran at a lower one. */
  private final int level;

  /** The audit of the cluster that was copied. Only among these does an id tell the order. */
  private final Set<AuditLine> own = new LinkedHashSet<>();

  /** The erasures of other clusters, and the purges that made erasures of them. */
  private final Set<AuditLine> foreign = new LinkedHashSet<>();

  /** Those of them that only the clocks put before the backup. */
  private final Set<AuditLine> older = new LinkedHashSet<>();

  private final Set<AuditLine> foreignPlainDeletes = new LinkedHashSet<>();

  private final Set<String> soundPages = new HashSet<>();
  private final Set<String> knownPages = new TreeSet<>();

  /** The pages that the copied cluster is known to have had, and those of other clusters. */
  private final Set<String> ownPages = new HashSet<>();

  private final Set<String> foreignPages = new HashSet<>();

  /** Those that the copied cluster began without. No restore of it needs them. */
  private final Set<String> ownGaps = new HashSet<>();

  private Set<Long> undone = Set.of();

  /** Those that are applied only since all are kept. */
  private Set<AuditLine> keptPlainDeletes = Set.of();

  private boolean takesDoubts;
  private boolean undoesPlainDeletes;

  /** See {@link Catalog.Source#undoesFrom}. */
  private long undoesFrom;

  /** Whether the copied cluster is known to have had a retention, now or earlier. */
  private boolean mayHaveExpired;

  /** The receiver, if the restore leaves out the points of its deletes meanwhile. */
  private @Nullable ObjectStore heeded;

  /** A running cluster's store, and the lines that it had when it was first read. */
  private record Source(ObjectStore store, List<AuditLine> lines) {}

  private final List<Source> sources = new ArrayList<>();

  /** The deletes up to {@code afterId} had finished when the copy began, so none is later. */
  private LaterErasures(
      String clusterId,
      long afterId,
      @Nullable Catalog latest,
      long sinceMillis,
      long copiedThrough,
      int level) {
    this.level = level;
    this.clusterId = clusterId;
    this.afterId = afterId;
    this.latest = latest;
    this.sinceMillis = sinceMillis;
    this.copiedThrough = copiedThrough;
  }

  /** Those that a store of backups knows of. */
  static LaterErasures since(Catalog backup, ObjectStore backups) throws IOException {
    Catalog latest = new Backups(backups).latest().orElse(backup);
    LaterErasures erasures =
        new LaterErasures(
            backup.cluster().id(),
            backup.source().deletedThrough(),
            latest,
            backup.startedMillis(),
            backup.settings().get(Deletes.SETTING).lastId(),
            backup.formatLevel());
    erasures.undoesFrom = backup.source().undoesFrom();
    erasures.mayHaveExpired = latest.settings().has(Retention.SETTING);
    erasures.own.addAll(erasures.read(backups, erasures.ownPages, erasures.ownGaps));
    // The newest lines are in the settings, which a store of backups has in its catalogs.
    AuditLog.Page newest = latest.settings().get(AuditLog.RECENT);
    erasures.own.addAll(newest.withPatternsMasked().lines());
    erasures.ownPages.add(newest.previous());
    erasures.ownGaps.addAll(latest.settings().get(AuditLog.GAPS).pages());
    erasures.knownPages.addAll(latest.auditPages());
    erasures.ownPages.addAll(LostPages.notedIn(backups));
    return erasures;
  }

  /** Those that a cluster's own store has not finished. Every one of another cluster counts. */
  static LaterErasures ofCluster(ObjectStore store, ClusterSpec cluster) throws IOException {
    Deletes deletes = SettingsStore.load(store).get(Deletes.SETTING);
    LaterErasures erasures =
        new LaterErasures(
            cluster.id(),
            deletes.appliedThrough(),
            null,
            Long.MIN_VALUE,
            deletes.lastId(),
            new LevelStore(store).level());
    erasures.learnFromCopied(store);
    return erasures;
  }

  /** A cluster's own store may have gained deletes while it was copied. */
  void onCopied(Deletes listed) {
    copiedThrough = listed.lastId();
  }

  /** The backup up to which the source knows of erasures. Empty for a cluster's own store. */
  public Optional<Catalog> latestBackup() {
    return Optional.ofNullable(latest);
  }

  /** Takes in the audit log of a cluster's own store, which may be the one that was copied. */
  public void learnFrom(ObjectStore cluster) throws IOException {
    if (latest == null ? hasSameId(cluster) && !hasParted(cluster) : latest.isTakenFrom(cluster)) {
      sources.add(new Source(cluster, learnFromCopied(cluster)));
    } else {
      learnFromAnother(cluster);
    }
  }

  List<AuditLine> learnFromCopied(ObjectStore cluster) throws IOException {
    mayHaveExpired |= SettingsStore.load(cluster).has(Retention.SETTING);
    List<AuditLine> lines = read(cluster, ownPages, ownGaps);
    own.addAll(lines);
    return lines;
  }

  /** Says that the restore's writes are ordered with the deletes of one of those clusters. */
  public void onHeeded(ObjectStore receiver) {
    heeded = receiver;
  }

  /**
   * The deletes that the clusters it has learnt from have made since it did. Of those that are
   * heeded it gives only the doubts.
   */
  public List<AuditLine> deletesMeanwhile() throws IOException {
    Set<AuditLine> added = new TreeSet<>(AuditLog.OLDEST_FIRST);
    for (Source source : sources) {
      for (AuditLine line :
          meanwhile(source, lines -> lines.stream().filter(each -> !each.isPurge()).toList())) {
        if (!source.store.equals(heeded)) {
          added.add(line);
        } else if (line.hasDoubts()) {
          added.add(line.onlyDoubts());
        }
      }
    }
    return List.copyOf(added);
  }

  /** Those that have become erasures since. */
  List<AuditLine> erasuresMeanwhile() throws IOException {
    Set<AuditLine> added = new TreeSet<>(AuditLog.OLDEST_FIRST);
    for (Source source : sources) {
      added.addAll(meanwhile(source, AuditLog::erasuresAmong));
    }
    return List.copyOf(added);
  }

  private List<AuditLine> meanwhile(Source source, UnaryOperator<List<AuditLine>> kind)
      throws IOException {
    Set<AuditLine> before = Set.copyOf(kind.apply(source.lines));
    return kind.apply(read(source.store, new HashSet<>(), new HashSet<>())).stream()
        .filter(line -> !before.contains(line))
        .toList();
  }

  /** Whether it and the copied store each have a delete that the other lacks. */
  private boolean hasParted(ObjectStore copy) throws IOException {
    if (!unreadPages().isEmpty()) {
      return false;
    }
    Set<AuditLine> theirs = Set.copyOf(read(copy, new HashSet<>(), new HashSet<>()));
    return own.stream().anyMatch(line -> !line.isPurge() && !theirs.contains(line))
        && theirs.stream().anyMatch(line -> !line.isPurge() && !own.contains(line));
  }

  /** The same for another cluster, or for a copy, which has its own later deletes. */
  public void learnFromAnother(ObjectStore cluster) throws IOException {
    List<AuditLine> lines = read(cluster, foreignPages, foreignPages);
    sources.add(new Source(cluster, lines));
    Set<AuditLine> erasures = Set.copyOf(AuditLog.erasuresAmong(lines));
    boolean isCopy = hasSameId(cluster);
    boolean since = false;
    for (AuditLine line : lines) {
      if (line.isPurge()) {
        foreign.add(line);
        continue;
      }
      // A cluster that was restored from this one has inherited some of its lines.
      boolean inherited =
          own.contains(line) || (!isCopy && line.deleted().orElseThrow().salt().equals(clusterId));
      // Ids rise even if the clock is set back.
      since |= !inherited && line.askedAtMillis() >= sinceMillis;
      if (!erasures.contains(line)) {
        // It may be the only one left to tell of a delete that its own restore kept.
        if (inherited ? isLaterDelete(line) && !own.contains(line) : since) {
          foreignPlainDeletes.add(line);
        }
      } else if (!inherited || line.id() > afterId) {
        foreign.add(line);
        if (!inherited && !since) {
          older.add(line);
        }
      }
    }
  }

  private boolean hasSameId(ObjectStore cluster) throws IOException {
    return ClusterSpec.load(cluster).filter(spec -> spec.id().equals(clusterId)).isPresent();
  }

  /**
   * Other clusters' erasures that seem to be older than the backup. Two clusters share no order but
   * their clocks', so these are applied unless {@linkplain #ignoreOlder ignored}.
   */
  public List<AuditLine> older() {
    return List.copyOf(older);
  }

  public void ignoreOlder() {
    foreign.removeAll(older);
  }

  /** Has every delete since the backup count as an erasure. All stores must be known by now. */
  public void keepPlainDeletes() {
    keptPlainDeletes = Set.copyOf(plainDeletes());
    foreign.addAll(foreignPlainDeletes);
  }

  /**
   * Undoes also the plain deletes that were made while the backup ran, and returns those. A region
   * that was copied after one of them keeps it.
   */
  public List<AuditLine> undoPlainDeletes() {
    undoesPlainDeletes = true;
    return undoneInCopy().stream().sorted(AuditLog.OLDEST_FIRST).toList();
  }

  /** Whether any region may have been copied after one of those. */
  public boolean mayLackPointsOf(AuditLine delete) {
    return undoesFrom == 0 || delete.id() < undoesFrom;
  }

  /**
   * Whether there may be an erasure since the backup that left no line. Below format level 6, an
   * InfluxDB delete that was sure of no series stored nothing. It was refused unless the cluster no
   * longer had the points that it might mean, as after their expiry or another delete.
   */
  public boolean mayLackLines() {
    return latest != null
        && !Feature.DOUBTFUL_FILTERS.isInDataOf(level)
        && (mayHaveExpired
            || plainDeletes().stream().anyMatch(line -> line.requestKeys().isEmpty()));
  }

  /** The lines of the deletes that the restored settings have, and that are undone all the same. */
  Set<AuditLine> undoneInCopy() {
    return plainDeletes().stream()
        .filter(line -> undoesPlainDeletes && own.contains(line) && line.id() <= copiedThrough)
        .collect(Collectors.toSet());
  }

  /** Those that will be applied, and that left it open whether they meant some other series. */
  public List<AuditLine> withDoubts() {
    return Stream.concat(ownErasures().values().stream(), foreignErasures().stream())
        .filter(line -> doubting(line).hasDoubts() && !undone.contains(line.id()))
        .toList();
  }

  private AuditLine doubting(AuditLine line) {
    return Feature.DOUBTFUL_FILTERS.isInDataOf(level) ? line : UnnotedDoubts.addTo(line);
  }

  /** Has those take all that they may have meant. */
  public void takeDoubts() {
    takesDoubts = true;
  }

  /** The deletes since the backup that were never purged, and that the restore undoes. */
  public List<AuditLine> plainDeletes() {
    Set<AuditLine> erased = new HashSet<>(ownErasures().values());
    erased.addAll(foreign);
    return Stream.concat(own.stream().filter(this::isLaterDelete), foreignPlainDeletes.stream())
        .filter(line -> !erased.contains(line))
        .sorted(AuditLog.OLDEST_FIRST)
        .toList();
  }

  /**
   * By id. It goes on past a damaged page, of which another store may have a sound copy.
   *
   * @param named gets the keys that its pages name as their previous ones
   * @param gaps gets those that its cluster began without
   */
  private List<AuditLine> read(ObjectStore store, Set<String> named, Set<String> gaps)
      throws IOException {
    ClusterSettings settings = SettingsStore.load(store);
    gaps.addAll(settings.get(AuditLog.GAPS).pages());
    List<AuditLog.Page> pages = new ArrayList<>();
    pages.add(settings.get(AuditLog.RECENT));
    for (String key : AuditLog.pagesOrCopies(store)) {
      AuditLog.Page page = AuditLog.soundPagesOrCopies(store, List.of(key)).get(key);
      if (page == null) {
        knownPages.add(key);
      } else {
        pages.add(page);
        soundPages.add(key);
      }
    }
    pages.forEach(page -> named.add(page.previous()));
    return pages.stream()
        .flatMap(page -> page.lines().stream())
        .map(AuditLine::withPatternsMasked)
        .distinct()
        .sorted(AuditLog.OLDEST_FIRST)
        .toList();
  }

  /** The audit pages of which no store had a sound copy. They may hold erasures. */
  public List<String> unreadPages() {
    Set<String> needed = new TreeSet<>(knownPages);
    Stream.concat(ownPages.stream(), foreignPages.stream())
        .filter(page -> !page.isEmpty() && !ownGaps.contains(page))
        .filter(page -> !ownPages.contains(page) || AuditLog.lastIdOf(page) > afterId)
        .forEach(needed::add);
    needed.removeAll(soundPages);
    return List.copyOf(needed);
  }

  /** All pages with no sound copy. An older backup may need one that this restore does not. */
  AuditLog.Gaps gaps() {
    return new AuditLog.Gaps(
        Stream.of(knownPages, ownPages, foreignPages, ownGaps)
            .flatMap(Set::stream)
            .filter(page -> !page.isEmpty() && !soundPages.contains(page))
            .distinct()
            .sorted()
            .toList());
  }

  private NavigableMap<Long, AuditLine> ownErasures() {
    NavigableMap<Long, AuditLine> byId = new TreeMap<>();
    AuditLog.erasuresAmong(List.copyOf(own)).forEach(line -> byId.put(line.id(), line));
    own.stream().filter(keptPlainDeletes::contains).forEach(line -> byId.put(line.id(), line));
    return byId.tailMap(afterId, false);
  }

  private boolean isLaterDelete(AuditLine line) {
    return !line.isPurge() && line.id() > (latest == null ? copiedThrough : afterId);
  }

  private List<AuditLine> foreignErasures() {
    Set<AuditLine> known = Set.copyOf(ownErasures().values());
    return foreign.stream().filter(line -> !line.isPurge() && !known.contains(line)).toList();
  }

  /** Ascending. Two clusters may have used the same. */
  private List<Long> allIds() {
    return Stream.concat(ownErasures().values().stream(), foreignErasures().stream())
        .map(AuditLine::id)
        .sorted()
        .toList();
  }

  /** Lets the points of these deletes come back, since they were mistakes. */
  public void undo(Set<Long> ids) throws IOException {
    List<Long> all = allIds();
    for (long id : ids) {
      if (!all.contains(id)) {
        throw new IOException(
            "only erasures made since the backup can be undone, and those are " + all);
      } else if (Collections.frequency(all, id) > 1) {
        throw new IOException(
            "two clusters each have an erasure " + id + ", so neither can be undone by that id");
      }
    }
    undone = Set.copyOf(ids);
  }

  /** The ids of those that will be applied, ascending. */
  public List<Long> ids() {
    return allIds().stream().filter(id -> !undone.contains(id)).toList();
  }

  /**
   * The erasures as deletes, oldest first, with those whose selectors the copied settings lack. The
   * log has only digests of label values, so they are exact for the files of these manifests alone.
   * One that is undone selects nothing, and is there so that the new cluster counts it as finished.
   */
  List<Delete> deletesFor(
      ClusterSpec cluster,
      Deletes listed,
      ObjectStore store,
      List<ManifestKey> manifests,
      Workforce workforce)
      throws IOException {
    Set<AuditLine> widened = takesDoubts ? Set.copyOf(withDoubts()) : Set.of();
    return unmask(
        line -> widened.contains(line) ? doubting(line).withDoubtsTaken() : line,
        cluster,
        listed,
        store,
        manifests,
        workforce);
  }

  /** The same deletes, of nothing but what they left in doubt. */
  List<Delete> doubtsFor(
      ClusterSpec cluster,
      Deletes listed,
      ObjectStore store,
      List<ManifestKey> manifests,
      Workforce workforce)
      throws IOException {
    return unmask(
        line -> doubting(line).onlyDoubts(), cluster, listed, store, manifests, workforce);
  }

  private List<Delete> unmask(
      UnaryOperator<AuditLine> reading,
      ClusterSpec cluster,
      Deletes listed,
      ObjectStore store,
      List<ManifestKey> manifests,
      Workforce workforce)
      throws IOException {
    NavigableMap<Long, AuditLine> lines = new TreeMap<>(ownErasures());
    Set<Long> blank = new HashSet<>(undone);
    blank.retainAll(lines.keySet());
    own.stream()
        .filter(
            line ->
                AuditedDeletes.isUnlisted(line, listed)
                    || AuditedDeletes.isPurgedSince(line, afterId, listed))
        .forEach(line -> lines.put(line.id(), line));
    for (AuditLine line : undoneInCopy()) {
      lines.put(line.id(), line);
      blank.add(line.id());
    }
    lines.replaceAll((_, line) -> reading.apply(line));
    for (AuditLine line : foreignErasures()) {
      // No manifest may seem to have it already, and it must displace no other.
      long id = Math.max(line.id(), listed.lastId() + 1);
      while (lines.containsKey(id)) {
        id++;
      }
      lines.put(
          id, new AuditLine(id, line.askedAtMillis(), line.asker(), reading.apply(line).deleted()));
      if (undone.contains(line.id())) {
        blank.add(id);
      }
    }
    AuditedDeletes audited = new AuditedDeletes(cluster, List.copyOf(lines.values()));
    audited.search(store, manifests, workforce);
    return audited.deletes().stream()
        .map(delete -> blank.contains(delete.id()) ? ofNothing(delete) : delete)
        .toList();
  }

  private static Delete ofNothing(Delete delete) {
    return new Delete(
        delete.id(),
        delete.callId(),
        delete.startedAtMillis(),
        new Deletion(List.of(), 0, 0),
        delete.reach());
  }

  /**
   * Hands the audit log on, so that the new cluster too keeps the erased out of older backups. The
   * deletes that the restore undoes are left out, or its first purge would make erasures of them.
   *
   * @param lastId the latest delete in the settings that are restored
   * @return the key of the last page, or empty if there are no lines
   */
  String storeIn(ObjectStore target, long lastId) throws IOException {
    long firstForeign =
        foreign.stream()
            .filter(line -> !line.isPurge())
            .mapToLong(AuditLine::id)
            .min()
            .orElse(Long.MAX_VALUE);
    Set<Long> erased = ownErasures().keySet();
    Set<AuditLine> undoneInCopy = undoneInCopy();
    List<AuditLine> lines =
        Stream.concat(
                own.stream()
                    .filter(
                        line ->
                            line.isPurge() || line.id() <= lastId || erased.contains(line.id())),
                foreign.stream().filter(line -> line.id() >= firstForeign))
            .filter(line -> !keptPlainDeletes.contains(line) || !undone.contains(line.id()))
            .filter(line -> !undoneInCopy.contains(line))
            .distinct()
            .sorted(AuditLog.OLDEST_FIRST)
            .toList();
    return AuditLog.storeInPages(target, lines);
  }
}
