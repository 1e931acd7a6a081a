package io.skerry.lsm.scan;

import io.skerry.base.RevisionMarks;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.IntList;
import io.skerry.lsm.migration.OldReplicaTags;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Goes through the series of several scans, each with all its {@link Copies}. It reads no point.
 */
public final class CopiesWalk {
  /**
   * {@link OldReplicaTags} are looked up slice by slice, and a buffer walks a whole stretch for
   * each.
   */
  private static final int CLAIMED_STRETCH_POINTS_MAX = 1 << 13;

  /** Takes series. */
  public interface Sink {
    /** Returns whether to go on. */
    boolean accept(SeriesKey series, Copies copies);
  }

  private final OpenScans scans;
  private final ScanGuard guard;

  /** Null if there is no scan. */
  private final @Nullable MetricWalk walk;

  private final SeriesKey key = new SeriesKey();
  private IntList listed = new IntList();
  private int nextSeries;
  private int series;

  CopiesWalk(OpenScans scans, ScanGuard guard) {
    this.scans = scans;
    this.guard = guard;
    walk = scans.isEmpty() ? null : new MetricWalk(scans.list(), true, guard);
  }

  /**
   * Gives each series whose {@link #marks} pass a test, unless no selected key has a mark. The
   * sources come oldest first. Blocks.
   */
  public static void forEach(
      List<Supplier<Source>> sources,
      Selection selection,
      Predicate<SortedSet<Slice>> wanted,
      Sink sink) {
    // One source at a time, so that without pairs their indexes are never held together.
    if (sources.stream()
        .flatMap(source -> source.get().scan(selection, ScanGuard.NONE).stream())
        .noneMatch(SourceScan::hasCopies)) {
      return;
    }
    OpenScans scans = new OpenScans();
    for (int number = 0; number < sources.size(); number++) {
      scans.add(number, sources.get(number).get(), selection, ScanGuard.NONE);
    }
    for (var series = new CopiesWalk(scans, ScanGuard.NONE); series.next(); ) {
      if (wanted.test(series.marks()) && !sink.accept(series.key(), series.copies())) {
        return;
      }
    }
  }

  boolean next() {
    while (nextSeries == listed.size()) {
      if (walk == null || !walk.next()) {
        return false;
      }
      walk.listPieces(false);
      listed = walk.pieces().series();
      nextSeries = 0;
    }
    series = listed.get(nextSeries++);
    return true;
  }

  private MetricWalk walk() {
    return Objects.requireNonNull(walk);
  }

  /** The series' key, with no mark. Valid until it moves on. */
  SeriesKey key() {
    walk().key(series, key);
    return key;
  }

  long batch() {
    return walk == null ? 0 : walk.batch();
  }

  int spelling() {
    return walk().spellingOf(series);
  }

  /** Those of the series' copies, which may be claims. Rollups and revisions count as unmarked. */
  SortedSet<Slice> marks() {
    Pieces pieces = walk().pieces();
    SortedSet<Slice> marks = new TreeSet<>(Slice::compare);
    for (int piece = pieces.newest(series); piece != Pieces.NONE; piece = pieces.earlier(piece)) {
      Slice mark = walk().markOf(piece);
      marks.add(Copies.isOfReplica(mark) ? mark : Slice.EMPTY);
    }
    return marks;
  }

  boolean hasRevisions() {
    Pieces pieces = walk().pieces();
    for (int piece = pieces.newest(series); piece != Pieces.NONE; piece = pieces.earlier(piece)) {
      if (RevisionMarks.of(walk().markOf(piece)) != RevisionMarks.PLAIN) {
        return true;
      }
    }
    return false;
  }

  Copies copies() {
    Pieces pieces = walk().pieces();
    IntList chain = new IntList();
    int size = Stretch.POINTS_MAX;
    for (int piece = pieces.newest(series); piece != Pieces.NONE; piece = pieces.earlier(piece)) {
      chain.add(piece);
      size = ReplicaMarks.isClaim(walk().markOf(piece)) ? CLAIMED_STRETCH_POINTS_MAX : size;
    }
    List<Copies.Piece> all = new ArrayList<>();
    for (int index = chain.size() - 1; index >= 0; index--) {
      int piece = chain.get(index);
      int scan = pieces.source(piece);
      all.add(
          new Copies.Piece(
              scans.sourceOf(scan),
              scans.isOrdered(scan),
              scans.list().get(scan),
              pieces.handle(piece),
              walk().markOf(piece),
              walk().split(piece, size)));
    }
    return new Copies(all, guard);
  }
}
