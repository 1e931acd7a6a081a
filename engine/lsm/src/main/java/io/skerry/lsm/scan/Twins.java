package io.skerry.lsm.scan;

import static io.skerry.lsm.scan.ReplicaChoice.RARE_REACH_NANOS;
import static io.skerry.lsm.scan.ReplicaChoice.SLOW_REACH_NANOS;
import static io.skerry.lsm.scan.ReplicaChoice.firstFrom;

import io.skerry.base.bytes.Slice;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.Labels;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Finds what a delete would uncover. A hidden sample is the <i>twin</i> of a shown one if each is
 * the other's nearest. The twin of a deleted sample can lie just outside the delete's range, where
 * it would fill the gap. So a <i>void</i> is written over it, which reads take for no point at all.
 */
public final class Twins {
  /** A NaN that no arithmetic gives. It is a void only in a series that has copies. */
  public static final long VOID_BITS = 0x7ff0_0000_766f_6964L;

  /** Receives the points to write over twins. */
  @FunctionalInterface
  public interface Sink {
    void accept(String metric, Slice storedKey, long nanos, long floatBits);
  }

  private Twins() {}

  /**
   * Reports the twins outside a selection's range of the samples that show within it.
   *
   * @param sources gives those that a selection needs, as they are before the delete
   */
  public static void outside(
      Selection deleted, Function<Selection, List<Source>> sources, Sink sink) {
    for (boolean atStart : List.of(true, false)) {
      long edge = atStart ? deleted.minNanos() : deleted.maxNanos();
      Selection around = around(deleted, edge);
      Set<Labels> rare = new HashSet<>();
      forEachPair(
          sources,
          around,
          (key, copies) -> {
            Map<Slice, Points> held = copies.around(edge);
            if (held.values().stream().anyMatch(Twins::isSparse)
                && copies.needsMoreThan(SLOW_REACH_NANOS, around.minNanos(), around.maxNanos())) {
              rare.add(key.toLabels());
            } else {
              coverAtEnd(deleted, atStart, key, copies, held, sink);
            }
          });
      if (!rare.isEmpty()) {
        forEachPair(
            sources,
            around(deleted, edge, SLOW_REACH_NANOS + RARE_REACH_NANOS),
            (key, copies) -> {
              if (rare.contains(key.toLabels())) {
                coverAtEnd(deleted, atStart, key, copies, copies.around(edge), sink);
              }
            });
      }
    }
  }

  /** Only such a copy is worth reading whole, to look for a rare poll. */
  private static boolean isSparse(Points copy) {
    return copy.size() > 0 && ReplicaChoice.samplesOf(copy).size() < ReplicaChoice.REACH_SAMPLES;
  }

  private static void forEachPair(
      Function<Selection, List<Source>> sources,
      Selection selection,
      BiConsumer<SeriesKey, Copies> action) {
    MergingCursor.forEachPair(
        MergingCursor.scansOf(sources.apply(selection), selection, ScanGuard.NONE),
        selection,
        false,
        action);
  }

  private static void coverAtEnd(
      Selection deleted,
      boolean atStart,
      SeriesKey key,
      Copies copies,
      Map<Slice, Points> held,
      Sink sink) {
    long edge = atStart ? deleted.minNanos() : deleted.maxNanos();
    Points shown =
        ReplicaChoice.samplesOf(copies.choose(List.copyOf(held.values()), Selection.Use.POINTS));
    int outermost = atStart ? firstFrom(shown, edge) : lastUpTo(shown, edge);
    if (outermost < 0 || outermost == shown.size() || !has(deleted, shown, outermost)) {
      return;
    }
    for (Map.Entry<Slice, Points> copy : held.entrySet()) {
      Points samples = ReplicaChoice.samplesOf(copy.getValue());
      int twin = nearest(samples, shown.timestamps()[outermost], false);
      if (twin >= 0
          && !has(deleted, samples, twin)
          && nearest(shown, samples.timestamps()[twin], true) == outermost) {
        cover(key, copy.getKey(), samples.timestamps()[twin], sink);
      }
    }
  }

  private static void cover(SeriesKey series, Slice mark, long nanos, Sink sink) {
    if (ReplicaMarks.isClaim(mark)) {
      sink.accept(series.metric(), Copies.keyOf(series, Slice.EMPTY), nanos, Points.STALE_BITS);
      sink.accept(series.metric(), Copies.keyOf(series, mark), nanos, Points.STALE_BITS);
    } else {
      sink.accept(series.metric(), Copies.keyOf(series, mark), nanos, VOID_BITS);
    }
  }

  /** All that may hold the twins at one end of a delete, or bear on any but a rare poll's. */
  static Selection around(Selection deleted, long edge) {
    return around(deleted, edge, SLOW_REACH_NANOS);
  }

  private static Selection around(Selection deleted, long edge, long reachNanos) {
    return new Selection(
        deleted.matchers(),
        ReplicaChoice.before(edge, reachNanos),
        ReplicaChoice.after(edge, reachNanos),
        Selection.Need.ALL_POINTS);
  }

  private static boolean has(Selection range, Points points, int at) {
    long nanos = points.timestamps()[at];
    return range.minNanos() <= nanos && nanos <= range.maxNanos();
  }

  private static int lastUpTo(Points points, long nanos) {
    int found = Arrays.binarySearch(points.timestamps(), 0, points.size(), nanos);
    return found >= 0 ? found : -found - 2;
  }

  /** Or -1. The choice takes a sample midway between two shown ones for the later's twin. */
  private static int nearest(Points points, long nanos, boolean laterIfEven) {
    int next = firstFrom(points, nanos);
    if (next == 0 || next == points.size()) {
      return Math.min(next, points.size() - 1);
    }
    long lead = (nanos - points.timestamps()[next - 1]) - (points.timestamps()[next] - nanos);
    return lead > 0 || (lead == 0 && laterIfEven) ? next : next - 1;
  }
}
