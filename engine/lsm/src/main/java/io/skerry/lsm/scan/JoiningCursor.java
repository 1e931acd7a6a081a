package io.skerry.lsm.scan;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.Slice;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.Bucket;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Yields series that are stored under several keys, as an HA pair's and rolled-up ones are. Each is
 * {@linkplain CopyJoin joined}, unless the selection asks for its {@link CopiesApart}.
 */
final class JoiningCursor implements SeriesCursor {
  private final CopiesWalk walk;
  private final CopyJoin join;
  private final ScanGuard guard;

  /** The scans may have a wider range. */
  private final Selection asked;

  /** Null unless the selection has a matcher on the replica label. */
  private final @Nullable CopiesApart apart;

  private final SeriesKey copyKey = new SeriesKey();
  private final Points points = new Points();
  private @Nullable Parts parts;

  /** What the current series has yet to give as it is stored, by key: revisions, and notes. */
  private Iterator<Map.Entry<Slice, List<Stretch>>> asStored = Collections.emptyIterator();

  JoiningCursor(OpenScans scans, Selection asked, long reachNanos, ScanGuard guard) {
    this.asked = asked;
    this.guard = guard;
    walk = new CopiesWalk(scans, guard);
    join = new CopyJoin(reachNanos, guard);
    apart = CopiesApart.of(asked);
  }

  @Override
  public boolean next() {
    return moveToNext(null);
  }

  @Override
  public boolean next(Predicate<SeriesKey> wanted) {
    return moveToNext(wanted);
  }

  private boolean moveToNext(@Nullable Predicate<SeriesKey> wanted) {
    if (apart != null && loadNextCopy(apart)) {
      return true;
    }
    while (walk.next()) {
      if (wanted != null && !wanted.test(walk.key())) {
        continue;
      } else if (apart != null) {
        apart.begin(walk.key(), walk.marks());
        asStored = keysAsStored(apart).entrySet().iterator();
      }
      if (apart == null ? loadWhole() : loadNextCopy(apart)) {
        return true;
      }
    }
    return false;
  }

  /** Loads the next of the series' copies that is selected and has points, if there is one. */
  private boolean loadNextCopy(CopiesApart copies) {
    for (Slice mark = copies.next(); mark != null; mark = copies.next()) {
      if (copies.isWhole() ? loadWhole() : loadCopy(mark, copies)) {
        copies.key(copyKey);
        return true;
      }
    }
    while (asStored.hasNext()) {
      Map.Entry<Slice, List<Stretch>> stored = asStored.next();
      if (begin(join.alone(stored.getValue(), asked, false))) {
        Slice key = stored.getKey();
        copyKey.set(walk.key().metric(), key.array(), key.offset(), key.length());
        return true;
      }
    }
    return false;
  }

  private Map<Slice, List<Stretch>> keysAsStored(CopiesApart wanted) {
    Map<Slice, List<Stretch>> byKey = new LinkedHashMap<>();
    if (wanted.givesRevisions() && walk.hasRevisions() && asked.need() != Selection.Need.LABELS) {
      Slice series = StoredKey.of(walk.key()).key();
      walk.copies()
          .revisions()
          .forEach((revision, copy) -> byKey.put(RevisionMarks.after(series, revision), copy));
    }
    if (givesNotes()) {
      walk.copies()
          .rollups(false)
          .forEach((mark, column) -> byKey.put(Slice.of(mark.after(walk.key())), column));
    }
    return byKey;
  }

  /**
   * A restore gets the notes that buckets keep on a pair's next samples as they are stored, each
   * column under its own key, and none of them applied.
   */
  private boolean givesNotes() {
    return apart != null && asked.use() == Selection.Use.RESTORE;
  }

  /** Fills in the first part, and says whether the series is to be yielded. */
  private boolean loadWhole() {
    if (asked.need() == Selection.Need.LABELS) {
      // A split by 0.5.0 may have put the claimed samples into another region, which lists them.
      return !walk.marks().stream().allMatch(ReplicaMarks::isClaim);
    }
    Copies copies = walk.copies();
    boolean forImport = apart != null && apart.isForImport();
    return load(copies, forImport ? copies.unrevisedBySender() : copies.bySender(), false);
  }

  private boolean loadCopy(Slice mark, CopiesApart wanted) {
    if (asked.need() == Selection.Need.LABELS) {
      return true;
    }
    Copies copies = walk.copies();
    boolean keepsVoids = wanted.keepsOverwritten();
    if (mark.length() > 0) {
      List<Stretch> copy = copies.ofReplica(mark, keepsVoids && !wanted.areAsStored());
      if (keepsVoids && !givesNotes()) {
        // Whoever gets a bucket's last point without its notes would see that scrape twice.
        copy = Voids.at(copy, join.hiddenByBuckets(copies, asked));
      }
      return begin(join.alone(copy, asked, keepsVoids));
    }
    // Nothing can write claims again, so an import gets the samples that have them as they show.
    boolean joinsClaims = wanted.isForImport();
    NavigableMap<Slice, List<Stretch>> raw =
        joinsClaims ? copies.unrevisedBySender() : copies.revised(copies.stored());
    if (!keepsVoids) {
      raw.tailMap(mark, false)
          .keySet()
          .removeIf(each -> !joinsClaims || !ReplicaMarks.isClaim(each));
    }
    if (keepsVoids
        && wanted.areAsStored()
        && raw.keySet().stream().noneMatch(ReplicaMarks::isClaim)) {
      // With the value that shows in place of a void, an import would store that as a correction.
      return load(copies, times -> join.alone(raw.firstEntry().getValue(), times, true));
    }
    return load(copies, raw, keepsVoids);
  }

  /** Raw points, which a function gives for a range, and any rollups. */
  private boolean load(Copies copies, Function<Selection, Parts> raw) {
    if (!copies.rollups().isEmpty() && join.doubtedBuckets(copies, asked).findAny().isPresent()) {
      guard.onRarePolls();
    }
    return begin(
        copies.rollups().isEmpty()
            ? raw.apply(asked)
            : join.withRollups(
                givesNotes() ? copies.rollups(true) : copies.rollups(),
                raw,
                asked,
                StoredRollups.neededBy(asked.use())));
  }

  private boolean load(
      Copies copies, NavigableMap<Slice, List<Stretch>> raw, boolean onlyUnmarked) {
    if (copies.rollups().isEmpty()
        && raw.size() > 1
        && asked.use().isOfCounters()
        && guard.partPoints() == Integer.MAX_VALUE) {
      // Skew takes many neighbours to judge, and bears only on a change of replica.
      var use = asked.use().isOfInstants() ? Selection.Use.INSTANTS : Selection.Use.POINTS;
      ChosenParts plain = join.chosen(raw, asked.withUse(use), onlyUnmarked);
      if (!begin(plain) || plain.isFirstSendersAlone(points)) {
        return points.size() > 0;
      }
    }
    return (copies.rollups().isEmpty() || onlyUnmarked || givesNotes())
        ? load(copies, times -> join.joined(raw, times, onlyUnmarked))
        : load(copies, times -> join.joinedAsNoted(copies, raw, times));
  }

  private boolean begin(Parts ofSeries) {
    points.clear();
    parts = ofSeries;
    return nextPart();
  }

  @Override
  public boolean nextPart() {
    return parts != null && parts.next(points);
  }

  @Override
  public void rewind() {
    if (parts != null) {
      parts.rewind();
      nextPart();
    }
  }

  @Override
  public SeriesKey key() {
    return apart == null ? walk.key() : copyKey;
  }

  @Override
  public int spelling() {
    return walk.spelling();
  }

  @Override
  public Points points() {
    return points;
  }

  @Override
  public List<Bucket> buckets() {
    return parts instanceof RolledUpParts rolledUp ? rolledUp.buckets() : List.of();
  }

  @Override
  public long batch() {
    return walk.batch();
  }

  @Override
  public boolean joinsCopies() {
    return true;
  }
}
