package io.skerry.lsm.migration;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.file.FileImage;
import io.skerry.lsm.file.FileMerge;
import io.skerry.lsm.scan.Copies;
import io.skerry.lsm.scan.CopiesWalk;
import io.skerry.lsm.scan.SeriesCursors;
import io.skerry.lsm.scan.Source;
import io.skerry.lsm.scan.StoredKey;
import io.skerry.lsm.scan.Stretch;
import io.skerry.lsm.scan.Voids;
import io.skerry.lsm.scan.Windows;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.TimeRanges;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The points of one source that have lost their {@link WriteContests}. A flush or a merge writes
 * voids in their place, since the order of the writes ends with it. It likewise overrules their
 * {@link OldReplicaTags}, at any format level.
 */
public final class Overwritten {
  public static final Overwritten NONE = new Overwritten(0, new Unlisted(List.of(), 0), false);

  private static final int HEAP_PER_ENTRY = 100;

  /** The runs of such points, by metric and stored key. */
  private final Map<String, Map<Slice, TimeRanges>> runs = new HashMap<>();

  /** A row's fields have one key and mostly the same times, so they share both. */
  private final Map<Slice, Map.Entry<Slice, TimeRanges>> latestOfKey = new HashMap<>();

  private final int source;
  private final Unlisted unlisted;
  private final boolean seesAll;

  /** Whether it has a series whose losers are not listed. */
  private boolean hasUnlisted;

  private Overwritten(int source, Unlisted unlisted, boolean seesAll) {
    this.source = source;
    this.unlisted = unlisted;
    this.seesAll = seesAll;
  }

  /**
   * Those of each of some neighbouring sources, which come oldest first. A point stays if its fate
   * depends on older files. Blocks.
   *
   * @param heapBytes for lists of them. The rest are found again as they are asked for
   */
  public static List<Overwritten> in(List<Supplier<Source>> sources, long heapBytes) {
    return sources.stream().map(Supplier::get).anyMatch(Overwritten::mayHaveAny)
        ? find(sources, heapBytes, false)
        : Collections.nCopies(sources.size(), NONE);
  }

  /** The file of an ordered buffer, with voids in place of its losers. Blocks. */
  public static FileImage outOf(FileImage image, Source buffer) {
    Overwritten losers = in(List.of(() -> new OrderedSource(buffer)), Long.MAX_VALUE).getFirst();
    return losers.isEmpty() ? image : FileMerge.without(image, losers);
  }

  /** Those of each of all a region's ordered files. With these voids no contest is left. */
  public static List<Overwritten> inAll(List<Supplier<Source>> sources, long heapBytes) {
    return find(sources, heapBytes, true);
  }

  private static boolean mayHaveAny(Source source) {
    return source.isOrdered() || SeriesCursors.hasMark(source, ReplicaMarks::isClaim);
  }

  private static List<Overwritten> find(
      List<Supplier<Source>> sources, long heapBytes, boolean seesAll) {
    Unlisted unlisted = new Unlisted(sources, heapBytes);
    List<Overwritten> all =
        IntStream.range(0, sources.size())
            .mapToObj(each -> new Overwritten(each, unlisted, seesAll))
            .toList();
    forEachMixed(
        sources,
        Selection.of(),
        (series, copies) -> {
          var contests = new WriteContests(copies.pieces(), ScanGuard.NONE);
          if (!copies.pieces().stream()
              .allMatch(piece -> all.get(piece.source()).add(series, contests, piece))) {
            unlisted.add(series);
            copies.pieces().forEach(piece -> all.get(piece.source()).hasUnlisted = true);
          }
          return true;
        });
    return all;
  }

  static void forEachMixed(
      List<Supplier<Source>> sources, Selection selection, CopiesWalk.Sink sink) {
    CopiesWalk.forEach(
        sources, selection, marks -> marks.size() > 1 && marks.contains(Slice.EMPTY), sink);
  }

  /** The first and last times of a piece's runs in a range, until there are over so many. */
  private long[] runsOf(
      WriteContests contests, Copies.Piece piece, long minNanos, long maxNanos, long boundsMax) {
    List<Stretch> within = Stretch.within(piece.stretches(), minNanos, maxNanos);
    if (within.isEmpty() || !(contests.contests(piece) || piece.isClaim())) {
      return new long[0];
    }
    Windows windows = new Windows(within, Copies.WINDOW_POINTS, ScanGuard.NONE);
    Column column = new Column();
    LongStream.Builder bounds = LongStream.builder();
    for (long count = 0; count <= boundsMax && windows.next(column); ) {
      long[] times = Arrays.copyOf(column.times(), column.size());
      BitSet lost =
          piece.isClaim()
              ? overruled(contests, column)
              : seesAll ? contests.lost(piece, times, true) : contests.surelyLost(piece, times);
      if (seesAll) {
        // Or a file whose losers are all voids already would be written again.
        IntStream.range(0, times.length).filter(at -> Voids.isAt(column, at)).forEach(lost::clear);
      }
      for (int first = lost.nextSetBit(0); first >= 0; count += 2) {
        int end = lost.nextClearBit(first);
        bounds.add(times[first]).add(times[end - 1]);
        first = lost.nextSetBit(end);
      }
    }
    return bounds.build().toArray();
  }

  /** Returns false if the piece has more runs than there is room for. */
  private boolean add(SeriesKey series, WriteContests contests, Copies.Piece piece) {
    long room = Math.max(0, unlisted.heapBytesLeft / Long.BYTES);
    long[] found = runsOf(contests, piece, Long.MIN_VALUE, Long.MAX_VALUE, room);
    if (found.length > room) {
      return false;
    } else if (found.length > 0) {
      Slice stored = StoredKey.of(series, piece.mark()).key();
      unlisted.heapBytesLeft -=
          HEAP_PER_ENTRY
              + (long) Long.BYTES * found.length
              + (latestOfKey.containsKey(stored) ? 0 : HEAP_PER_ENTRY + stored.length());
      Map<Slice, TimeRanges> ofMetric = runs.computeIfAbsent(series.metric(), _ -> new HashMap<>());
      TimeRanges lost = ofMetric.getOrDefault(stored, TimeRanges.NONE).with(found);
      var shared =
          latestOfKey.compute(
              stored,
              (key, known) ->
                  known == null
                      ? Map.entry(key, lost)
                      : known.getValue().equals(lost) ? known : Map.entry(known.getKey(), lost));
      ofMetric.put(shared.getKey(), shared.getValue());
    }
    return true;
  }

  /** The places of the claims that no longer stand, and have yet to say so. */
  private static BitSet overruled(WriteContests contests, Column claims) {
    long[] times = claims.times();
    long[] standing = contests.standingClaims(times[0], times[claims.size() - 1]);
    BitSet lost = new BitSet();
    for (int at = 0; at < claims.size(); at++) {
      lost.set(
          at,
          OldReplicaTags.isAsWritten(claims, at) && Arrays.binarySearch(standing, times[at]) < 0);
    }
    return lost;
  }

  public boolean isEmpty() {
    return runs.isEmpty() && !hasUnlisted;
  }

  /** Takes them out of a column's points from an index on, which are those of a stored key. */
  public void takeOut(SeriesKey stored, Column points, int from) {
    Slice key = StoredKey.of(stored).key();
    Slice series = ReplicaMarks.seriesOf(key);
    Slice mark = key.slice(series.length(), key.length() - series.length());
    TimeRanges ofCopy =
        runs.getOrDefault(stored.metric(), Map.of()).getOrDefault(key, TimeRanges.NONE);
    Copies found =
        from == points.size() || !hasUnlisted ? null : unlisted.find(stored.metric(), series);
    if (found != null) {
      LongSummaryStatistics times =
          Arrays.stream(points.times(), from, points.size()).summaryStatistics();
      var contests = new WriteContests(found.pieces(), ScanGuard.NONE);
      for (Copies.Piece piece : found.pieces()) {
        if (piece.source() == source && piece.mark().equals(mark)) {
          ofCopy =
              ofCopy.with(runsOf(contests, piece, times.getMin(), times.getMax(), Long.MAX_VALUE));
        }
      }
    }
    if (ofCopy.isEmpty()) {
      return;
    }
    LongPredicate isLost = ofCopy::contains;
    if (ReplicaMarks.isClaim(mark)) {
      OldReplicaTags.overrule(points, from, isLost);
    } else {
      Voids.put(points, from, isLost);
    }
  }
}
