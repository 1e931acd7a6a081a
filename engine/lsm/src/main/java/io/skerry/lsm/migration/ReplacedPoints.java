package io.skerry.lsm.migration;

import io.skerry.lsm.coding.Column;
import io.skerry.lsm.scan.Copies;
import io.skerry.lsm.scan.CopiesApart;
import io.skerry.lsm.scan.PointsBeneath;
import io.skerry.lsm.scan.Source;
import io.skerry.lsm.scan.StoredKey;
import io.skerry.lsm.scan.Stretch;
import io.skerry.lsm.scan.Voids;
import io.skerry.lsm.scan.Windows;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Deletion;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * What the points of a delete by replica have replaced, in their {@link WriteContests}, in the
 * copies that it spares. Left in place, such a value would show again. A void would keep its
 * series' labels stored, and go on hiding the other replica's sample of its scrape. Voids outlast
 * the settlement, and imports bring them too, so ranked files are searched as well.
 */
public final class ReplacedPoints {
  private final List<Selection> deleted;
  private final PointsBeneath found;
  private final boolean ordered;

  private ReplacedPoints(List<Selection> deleted, PointsBeneath found, boolean ordered) {
    this.ordered = ordered;
    this.deleted = deleted;
    this.found = found;
  }

  /**
   * Adds those of one of a delete's selectors. If any source is ordered, only those count. Blocks.
   */
  public static void find(
      Deletion deletion, Selection selector, List<Supplier<Source>> sources, PointsBeneath found) {
    boolean ordered = sources.stream().map(Supplier::get).anyMatch(Source::isOrdered);
    var search = new ReplacedPoints(deletion.compile(), found, ordered);
    var points =
        new Selection(
            selector.matchers(),
            deletion.minNanos(),
            deletion.maxNanos(),
            Selection.Need.ALL_POINTS);
    Overwritten.forEachMixed(
        sources,
        CopiesApart.ofAllCopies(points),
        (series, copies) -> {
          Copies searched = ordered ? copies.ordered() : copies;
          search.search(series, searched);
          return found.noteHolders(series, searched);
        });
  }

  private void search(SeriesKey series, Copies copies) {
    List<Walk> all = new ArrayList<>();
    copies
        .storedWithLateSamples()
        .forEach(
            (mark, stretches) -> {
              if (!ReplicaMarks.isClaim(mark)) {
                all.add(
                    new Walk(StoredKey.of(series, mark).asSeries(), mark.length() > 0, stretches));
              }
            });
    List<Walk> here = new ArrayList<>();
    while (found.areAll() && gatherEarliest(all, here)) {
      boolean takesAny = false;
      boolean takesUnmarked = false;
      boolean leavesPoint = false;
      boolean leavesVoid = false;
      for (Walk copy : here) {
        takesAny |= copy.isDeleted;
        takesUnmarked |= copy.isDeleted && !copy.isMarked;
        leavesVoid |= !copy.isDeleted && copy.isAtVoid();
        leavesPoint |= !copy.isDeleted && !copy.isAtVoid();
      }
      // Only an unmarked point overwrites a replica's, but any replica's an unmarked one.
      boolean takesVoids = takesUnmarked || (takesAny && !leavesPoint);
      // A late sample reads as a void, but would show without the correction or what it corrected.
      boolean isCorrected = !here.getFirst().isMarked && !here.getFirst().isAtVoid();
      boolean takesLate = ordered && isCorrected && (takesUnmarked || !leavesVoid);
      for (Walk copy : here) {
        copy.pass(!copy.isDeleted && (copy.isAtVoid() ? takesVoids : takesLate && copy.isMarked));
      }
    }
    for (Walk copy : all) {
      long[] bounds = copy.finish();
      if (bounds.length > 0) {
        found.add(StoredKey.of(copy.key), bounds);
      }
    }
  }

  /** Returns false once no copy has a point left. */
  private static boolean gatherEarliest(List<Walk> all, List<Walk> into) {
    into.clear();
    for (Walk copy : all) {
      if (copy.hasPoint() && (into.isEmpty() || copy.nanos() <= into.getFirst().nanos())) {
        into.removeIf(other -> other.nanos() > copy.nanos());
        into.add(copy);
      }
    }
    return !into.isEmpty();
  }

  /** Goes through one copy, in which all that is overwritten reads as voids. */
  private final class Walk {
    final SeriesKey key;
    final boolean isMarked;
    final boolean isDeleted;
    private final Windows windows;
    private final Column column = new Column();
    private final LongStream.Builder bounds = LongStream.builder();
    private int at;
    private boolean inRun;
    private long lastNanos;

    Walk(SeriesKey key, boolean isMarked, List<Stretch> stretches) {
      this.key = key;
      this.isMarked = isMarked;
      isDeleted = deleted.stream().anyMatch(each -> each.matches(key));
      windows = new Windows(stretches, Copies.WINDOW_POINTS, ScanGuard.NONE);
      windows.next(column);
    }

    boolean hasPoint() {
      return at < column.size();
    }

    long nanos() {
      return column.times()[at];
    }

    boolean isAtVoid() {
      return Voids.isAt(column, at);
    }

    void pass(boolean taken) {
      if (taken != inRun) {
        bounds.add(taken ? nanos() : lastNanos);
        found.charge(Long.BYTES);
      }
      inRun = taken;
      lastNanos = nanos();
      if (++at == column.size()) {
        at = 0;
        windows.next(column);
      }
    }

    long[] finish() {
      return (inRun ? bounds.add(lastNanos) : bounds).build().toArray();
    }
  }
}
