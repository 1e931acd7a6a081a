package io.skerry.storage.backup;

import io.skerry.base.cluster.LevelStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.Erasures;
import io.skerry.lsm.FileStore;
import io.skerry.lsm.LapseIndex;
import io.skerry.lsm.TombstoneIndex;
import io.skerry.lsm.Volumes;
import io.skerry.lsm.scan.DeleteReach;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Spellings;
import io.skerry.series.Bucket;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.RollupMark;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import io.skerry.series.SeriesSnapshot;
import io.skerry.series.retention.AuditLine;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Lapses;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RolledUpTimes;
import io.skerry.series.retention.Selector;
import io.skerry.series.retention.TakenPoints;
import io.skerry.series.retention.TimeRanges;
import io.skerry.series.retention.UnnotedDoubts;
import io.skerry.storage.data.LineSpellings;
import io.skerry.storage.manifest.StoredManifest;
import io.skerry.storage.services.Lineage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Reads some of a backup's points, as a cluster that was restored from it would show them, or could
 * once its retention was lengthened.
 */
public final class BackupScan {
  /** Takes one region's points, on one thread. */
  public interface Sink {
    /**
     * A long series comes in several parts. Each copy of a pair comes under its stored key. With
     * buckets, so do the notes that they keep on the pair's next samples.
     */
    void add(SeriesKey key, Points part) throws IOException;

    /** A part's buckets, for a selection whose use is {@link Selection.Use#RESTORE}. */
    void addBuckets(SeriesKey key, List<Bucket> buckets) throws IOException;

    void finish() throws IOException;

    /** What it must {@link #see} before it is given anything. */
    default List<Selection> toSee() {
      return List.of();
    }

    /** Takes points as a query shows them, with a pair joined. */
    default void see(SeriesKey key, Points part) {}

    /** The range at whose ends it wants {@linkplain #addTwins twins}, if any. */
    default Optional<Selection> rangeOfTwins() {
      return Optional.empty();
    }

    /** Takes a replica's hidden samples outside that range, which a delete of it takes too. */
    default void addTwins(SeriesKey key, Points part) throws IOException {}
  }

  private static final int PART_POINTS = 4096;

  private static final ScanGuard IN_PARTS = ScanGuard.inParts(PART_POINTS);

  private final ObjectStore store;
  private final ObjectStore rewritable;
  private final FileStore files;
  private final Catalog catalog;
  private LaterErasures erasures;
  private final Lineage lineage;
  private final Cutoffs visible;
  private final Cutoffs pastGrace;
  private final LapseIndex lapses;
  private final DeleteReach reach;
  private UndoneDeletes undone = new UndoneDeletes(List.of(), 0);

  /**
   * Chooses the backup.
   *
   * @param scratch takes the files that later deletes rewrite, since a backup is only read
   * @param files opens the way to a store's files
   * @param number the latest by default
   */
  public BackupScan(
      ObjectStore store,
      ObjectStore scratch,
      Function<ObjectStore, FileStore> files,
      OptionalLong number)
      throws IOException {
    this.store = store;
    rewritable = new Overlay(store, scratch);
    this.files = files.apply(rewritable);
    catalog = Catalog.load(store, new Backups(store).choose(number));
    var _ = LevelStore.requireReadable(catalog.formatLevel());
    erasures = LaterErasures.since(catalog, store);
    lineage = new Lineage(catalog.cluster());
    lineage.update(catalog.settings());
    visible =
        catalog
            .settings()
            .get(Retention.SETTING)
            .visible()
            .amongBucketsOf(new RolledUpTimes(catalog.settings()).coarsestMillis());
    pastGrace =
        catalog
            .settings()
            .get(Retention.SETTING)
            .purgeable()
            .amongBucketsOf(new RolledUpTimes(catalog.settings()).coarsestMillis());
    reach = DeleteReach.of(catalog.settings());
    lapses = new LapseIndex(catalog.settings().get(Lapses.SETTING));
  }

  public Catalog backup() {
    return catalog;
  }

  /** Those that the store of backups knows of. More may be added before the run. */
  public LaterErasures erasures() {
    return erasures;
  }

  /** Takes the erasures that another restore of the same backup has learnt. */
  public BackupScan knowing(LaterErasures known) {
    erasures = known;
    return this;
  }

  /** After the run, the later deletes that cover some of its points. */
  public List<AuditLine> undoneDeletes() {
    return undone.list();
  }

  /**
   * Returns the number of series. The selections must all have one range of time. A pair comes as
   * its copies, each of which counts, since its joined series could neither be judged for skew nor
   * be deleted by replica.
   *
   * @param receiver points that were hidden and in their grace are read if these keep them
   */
  public long run(
      List<Selection> selections, Cutoffs receiver, Workforce workforce, Supplier<Sink> sinks)
      throws IOException {

    undone =
        new UndoneDeletes(
            erasures.plainDeletes(), new RolledUpTimes(catalog.settings()).coarsestMillis());
    AtomicLong series = new AtomicLong();
    forEachRegion(
        workforce,
        (stored, view, beneath) -> {
          Sink sink = sinks.get();
          show(view, sink);
          Sink spelled = spelling(view, selections, stored.spellings(), sink);
          series.addAndGet(scan(view, selections, receiver, spelled));
          Optional<Selection> range = sink.rangeOfTwins();
          if (range.isPresent() && reach.pairNanos() > 0) {
            copyTwins(view, beneath, selections, range.get(), receiver, spelled);
          }
          sink.finish();
        });
    return series.get();
  }

  private static void show(SeriesSnapshot view, Sink sink) {
    for (Selection selection : sink.toSee()) {
      try (SeriesCursor cursor = view.open(selection, IN_PARTS)) {
        while (cursor.next()) {
          do {
            sink.see(cursor.key(), cursor.points());
          } while (cursor.nextPart());
        }
      }
    }
  }

  /**
   * Some of the series that a run would give, and that a later delete may have meant: see {@link
   * AuditLine.Masked#doubtful}. Each text has a delete's id and a series.
   */
  public SortedSet<String> doubtfulSeries(List<Selection> asked, int limit, Workforce workforce)
      throws IOException {
    List<Deletes.Delete> doubts =
        erasures.doubtsFor(catalog.cluster(), listedDeletes(), store, manifests(), workforce);
    return seriesTakenBy(doubts, BackupScan::nameOf, asked, limit, workforce);
  }

  /** Likewise some that a delete takes which was made since the erasures were learnt. */
  public SortedSet<String> deletedMeanwhile(List<Selection> asked, int limit, Workforce workforce)
      throws IOException {
    List<AuditLine> lines = erasures.deletesMeanwhile();
    if (lines.isEmpty()) {
      return new TreeSet<>();
    }
    var audited =
        new AuditedDeletes(
            catalog.cluster(), lines.stream().map(AuditLine::withDoubtsTaken).toList());
    audited.search(store, manifests(), workforce);
    return seriesTakenBy(audited.deletes(), BackupScan::nameOf, asked, limit, workforce);
  }

  /**
   * Some that an erasure may have meant of which there is {@linkplain LaterErasures#mayLackLines no
   * record}.
   */
  public SortedSet<String> unrecordedSeries(List<Selection> asked, int limit, Workforce workforce)
      throws IOException {
    if (!erasures.mayLackLines()) {
      return new TreeSet<>();
    }
    var delete =
        new Deletes.Delete(
            Long.MAX_VALUE, 0, 0, UnnotedDoubts.UNRECORDED, Deletes.Reach.EVERYWHERE);
    return seriesTakenBy(List.of(delete), _ -> "", asked, limit, workforce);
  }

  private static String nameOf(Deletes.Delete delete) {
    return "delete " + delete.id() + ": ";
  }

  private SortedSet<String> seriesTakenBy(
      List<Deletes.Delete> deletes,
      Function<Deletes.Delete, String> naming,
      List<Selection> asked,
      int limit,
      Workforce workforce)
      throws IOException {
    SortedSet<String> found = new ConcurrentSkipListSet<>();
    forEachRegion(
        workforce,
        (stored, view, _) -> {
          for (Deletes.Delete delete : deletes.stream().filter(stored::lacks).toList()) {
            for (Selection both : overlaps(delete.deletion(), asked)) {
              try (SeriesCursor cursor = view.open(both, IN_PARTS)) {
                while (found.size() < limit && cursor.next()) {
                  if (hasPoint(cursor)) {
                    found.add(naming.apply(delete) + cursor.key());
                  }
                }
              }
            }
          }
        });
    return found;
  }

  private static List<Selection> overlaps(Deletion doubt, List<Selection> asked) {
    List<Selection> overlaps = new ArrayList<>();
    for (Selection each : asked) {
      long minNanos = Math.max(each.minNanos(), doubt.minNanos());
      long maxNanos = Math.min(each.maxNanos(), doubt.maxNanos());
      for (Selector selector : minNanos > maxNanos ? List.<Selector>of() : doubt.selectors()) {
        overlaps.add(
            selector
                .compile()
                .and(each.matchers())
                .between(minNanos, maxNanos)
                .withUse(Selection.Use.REMOVAL));
      }
    }
    return overlaps;
  }

  private static boolean hasPoint(SeriesCursor cursor) {
    while (cursor.points().size() == 0) {
      if (!cursor.nextPart()) {
        return false;
      }
    }
    return true;
  }

  private interface RegionJob {
    /**
     * The view is without the points of the deletes that the stored manifest lacks.
     *
     * @param beneath finds what a delete would take there outside its range
     */
    void run(StoredManifest stored, SeriesSnapshot view, Function<Deletion, TakenPoints> beneath)
        throws IOException;
  }

  private void forEachRegion(Workforce workforce, RegionJob job) throws IOException {
    Duration pairInterval = Duration.ofMillis(catalog.settings().get(ReplicaMarks.INTERVAL));
    Deletes listed = listedDeletes();
    Collection<Deletes.Delete> deletes =
        RestoredDeletes.late(
            listed, erasures.deletesFor(catalog.cluster(), listed, store, manifests(), workforce));
    MissedDeletes missed = new MissedDeletes(catalog.cluster(), catalog.settings());
    workforce.map(
        List.copyOf(Catalog.byLeaf(lineage.layout(), catalog.manifests()).entrySet()),
        region -> {
          StoredManifest stored = StoredManifest.load(store, region.getValue());
          StoredManifest manifest = missed.apply(deletes, stored, rewritable);
          Erasures hidden =
              new Erasures(
                  pastGrace,
                  new TombstoneIndex(manifest.tombstones()),
                  lineage.ownership(region.getKey()),
                  lapses);
          try (SeriesSnapshot view =
              files.view(
                  manifest.files(),
                  Volumes.NONE,
                  List.of(),
                  pastGrace.earliestNanos(),
                  pairInterval,
                  hidden,
                  () -> {})) {
            job.run(
                stored, view, deletion -> files.beneath(deletion, reach, manifest.files(), hidden));
            return region;
          } catch (UncheckedIOException failure) {
            throw new IOException(failure.getMessage(), failure);
          }
        });
  }

  private Deletes listedDeletes() {
    return catalog.settings().get(Deletes.SETTING);
  }

  private List<ManifestKey> manifests() {
    return Catalog.byLeaf(lineage.layout(), catalog.manifests()).values().stream()
        .distinct()
        .toList();
  }

  /** Gives each key its spelling, since the receiver may have given its name to another. */
  private static Sink spelling(
      SeriesSnapshot view, List<Selection> selections, Spellings ofNames, Sink sink) {
    var spellings = new LineSpellings();
    for (Selection selection : selections) {
      view.spellings(
          selection,
          ScanGuard.NONE,
          key -> spellings.add(key.spelled(ofNames.of(key.metric(), key.spelling()))));
    }
    return new Sink() {
      @Override
      public void add(SeriesKey key, Points part) throws IOException {
        sink.add(key.spelled(spellings.of(key)), part);
      }

      @Override
      public void addBuckets(SeriesKey key, List<Bucket> buckets) throws IOException {
        sink.addBuckets(key.spelled(spellings.of(key)), buckets);
      }

      @Override
      public void addTwins(SeriesKey key, Points part) throws IOException {
        sink.addTwins(key.spelled(spellings.of(key)), part);
      }

      @Override
      public void finish() throws IOException {
        sink.finish();
      }
    };
  }

  private long scan(SeriesSnapshot view, List<Selection> selections, Cutoffs receiver, Sink sink)
      throws IOException {
    long series = 0;
    for (int index = 0; index < selections.size(); index++) {
      List<Selection> earlier = selections.subList(0, index);
      Selection asked = selections.get(index);
      Predicate<SeriesKey> isNew = key -> earlier.stream().noneMatch(other -> other.matches(key));
      series += copyAll(view.open(asStored(asked), IN_PARTS), isNew, receiver, sink);
    }
    return series;
  }

  private static Selection asStored(Selection asked) {
    return asked.withMatchers(
        Selection.of(Matcher.COPIES_AS_STORED).and(asked.matchers()).matchers());
  }

  private void copyTwins(
      SeriesSnapshot view,
      Function<Deletion, TakenPoints> beneath,
      List<Selection> selections,
      Selection range,
      Cutoffs receiver,
      Sink sink)
      throws IOException {
    for (Selection asked : selections.stream().filter(each -> !each.namesReplica()).toList()) {
      Deletion deletion =
          new Deletion(List.of(Selector.of(asked.matchers())), range.minNanos(), range.maxNanos())
              .takingWholeBuckets(true);
      TakenPoints taken = beneath.apply(deletion);
      for (DeleteReach.End end : reach.endsOf(deletion)) {
        Selection outside =
            end.isStart()
                ? asked.between(end.minNanos(), range.minNanos() - 1)
                : asked.between(range.maxNanos() + 1, end.maxNanos());
        try (SeriesCursor cursor = view.open(asStored(outside), IN_PARTS)) {
          while (cursor.next()) {
            copyTaken(cursor, taken, receiver, sink);
          }
        }
      }
    }
  }

  private void copyTaken(SeriesCursor cursor, TakenPoints taken, Cutoffs receiver, Sink sink)
      throws IOException {
    SeriesKey key = cursor.key();
    TimeRanges times = taken.addTo(TimeRanges.NONE, key);
    if (times.isEmpty() || RollupMark.ends(key.bytes(), key.offset(), key.length())) {
      return;
    }
    long fromNanos = Math.min(visible.of(key), receiver.of(key));
    Points twins = new Points();
    do {
      for (int at = 0; at < cursor.points().size(); at++) {
        long nanos = cursor.points().timestamps()[at];
        if (nanos >= fromNanos && times.contains(nanos)) {
          twins.addFrom(cursor.points(), at);
        }
      }
    } while (cursor.nextPart());
    sink.addTwins(key, twins);
  }

  private long copyAll(
      SeriesCursor cursor, Predicate<SeriesKey> wanted, Cutoffs receiver, Sink sink)
      throws IOException {
    long series = 0;
    try (cursor) {
      while (cursor.next()) {
        SeriesKey key = cursor.key();
        boolean isNotes = RollupMark.ends(key.bytes(), key.offset(), key.length());
        series += wanted.test(key) && copy(cursor, receiver, sink) && !isNotes ? 1 : 0;
      }
    }
    return series;
  }

  /** Says whether the cursor's series has any point for the sink. */
  private boolean copy(SeriesCursor cursor, Cutoffs receiver, Sink sink) throws IOException {
    long fromNanos = Math.min(visible.of(cursor.key()), receiver.of(cursor.key()));
    Points kept = new Points();
    boolean any = false;
    do {
      Points part = cursor.points();
      kept.clear();
      for (int at = 0; at < part.size(); at++) {
        if (part.timestamps()[at] >= fromNanos) {
          kept.addFrom(part, at);
        }
      }
      if (kept.size() > 0) {
        undone.onRestored(cursor.key(), kept);
        sink.add(cursor.key(), kept);
        any = true;
      }
      List<Bucket> buckets =
          cursor.buckets().stream().filter(each -> each.lastNanos() >= fromNanos).toList();
      if (!buckets.isEmpty()) {
        kept.clear();
        buckets.forEach(each -> kept.add(each.lastNanos(), each.lastKind(), each.lastBits()));
        undone.onRestored(cursor.key(), kept);
        sink.addBuckets(cursor.key(), buckets);
        any = true;
      }
    } while (cursor.nextPart());
    return any;
  }
}
