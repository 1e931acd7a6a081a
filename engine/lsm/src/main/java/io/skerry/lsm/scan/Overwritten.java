package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Values;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.TimeRanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The points of one source that a later write to another of their series' {@link Copies} replaces.
 * A flush or a merge writes voids in their place, since the order of the writes ends with it. It
 * likewise overrules their {@link Claims}.
 *
 * <p>A <i>void</i> is no point, but keeps the time of a scrape. Deletes in 0.6.0 also wrote them
 * over the other replica's sample of a deleted scrape.
 */
public final class Overwritten {
  public static final Overwritten NONE = new Overwritten(0, new Unlisted(List.of(), 0), true);

  private static final int HEAP_PER_ENTRY = 100;

  /**
   * A NaN that no arithmetic gives. It is a void in any series, since a delete may have taken every
   * mark.
   */
  public static final long VOID_BITS = ReplicaMarks.VOID_BITS;

  record Copy(String metric, Slice key) {
    /** It shares the key's bytes. */
    static Copy of(SeriesKey stored) {
      return new Copy(stored.metric(), new Slice(stored.bytes(), stored.offset(), stored.length()));
    }
  }

  /** Takes a series that has several copies. */
  interface MixedSink {
    /** Returns whether to go on. */
    boolean accept(SeriesKey series, Copies copies, ToIntFunction<Copies.Piece> sourceOf);
  }

  /** The runs of such points, by metric and stored key. */
  private final Map<String, Map<Slice, TimeRanges>> runs = new HashMap<>();

  /** A row's fields have one key and mostly the same times, so they share both. */
  private final Map<Slice, Map.Entry<Slice, TimeRanges>> latestOfKey = new HashMap<>();

  private final int source;
  private final Unlisted unlisted;
  private final boolean atLevel5;

  private Overwritten(int source, Unlisted unlisted, boolean atLevel5) {
    this.atLevel5 = atLevel5;
    this.source = source;
    this.unlisted = unlisted;
  }

  /**
   * Those of each of the sources, which come oldest first. Blocks.
   *
   * @param heapBytes for lists of them. The rest are found again as they are asked for
   * @param atLevel5 whether a point with no mark stays while its fate depends on older files. 0.7.0
   *     would always show it
   */
  public static List<Overwritten> in(
      List<Supplier<Source>> sources, long heapBytes, boolean atLevel5) {
    Unlisted unlisted = new Unlisted(sources, heapBytes);
    List<Overwritten> all =
        IntStream.range(0, sources.size())
            .mapToObj(each -> new Overwritten(each, unlisted, atLevel5))
            .toList();
    forEachMixed(
        sources,
        Selection.of(),
        (series, copies, sourceOf) -> {
          if (!copies.pieces().stream()
              .allMatch(piece -> all.get(sourceOf.applyAsInt(piece)).add(series, copies, piece))) {
            unlisted.add(series);
          }
          return true;
        });
    return all;
  }

  static void forEachMixed(List<Supplier<Source>> sources, Selection selection, MixedSink sink) {
    forEach(
        sources, selection, 0, marks -> marks.size() > 1 && marks.contains(Slice.EMPTY), _ -> sink);
  }

  /** Gives each series whose marks pass a test, without reading it. */
  static void forEach(
      List<Supplier<Source>> sources,
      Selection selection,
      long reachNanos,
      Predicate<SortedSet<Slice>> wanted,
      Function<MergingCursor, MixedSink> sinks) {
    // One source at a time, so that without pairs their indexes are never held together.
    if (sources.stream()
        .flatMap(source -> source.get().scan(selection, ScanGuard.NONE).stream())
        .noneMatch(SourceScan::hasCopies)) {
      return;
    }
    List<SourceScan> scans = new ArrayList<>();
    List<Integer> ofScans = new ArrayList<>();
    for (int index = 0; index < sources.size(); index++) {
      Optional<SourceScan> scan = sources.get(index).get().scan(selection, ScanGuard.NONE);
      if (scan.isPresent()) {
        scans.add(scan.get());
        ofScans.add(index);
      }
    }
    MergingCursor cursor = MergingCursor.overCopies(scans, reachNanos, ScanGuard.NONE);
    MixedSink sink = sinks.apply(cursor);
    for (Copies copies; (copies = cursor.nextCopies(wanted)) != null; ) {
      if (!sink.accept(cursor.key(), copies, piece -> ofScans.get(piece.source()))) {
        return;
      }
    }
  }

  /** The first and last times of a piece's runs in a range, until there are over so many. */
  private long[] runsOf(
      Copies copies, Copies.Piece piece, long minNanos, long maxNanos, long boundsMax) {
    List<Stretch> within = Stretch.within(piece.stretches(), minNanos, maxNanos);
    List<Copies.Piece> rivals = within.isEmpty() ? List.of() : copies.rivalsOf(piece);
    if (rivals.isEmpty() && !piece.isClaim()) {
      return new long[0];
    }
    Windows windows = new Windows(within, Copies.WINDOW_POINTS, ScanGuard.NONE);
    Column column = new Column();
    LongStream.Builder bounds = LongStream.builder();
    for (long count = 0; count <= boundsMax && windows.next(column); ) {
      long[] times = Arrays.copyOf(column.times(), column.size());
      BitSet lost =
          piece.isClaim()
              ? overruled(copies, column)
              : copies.lost(piece, times, atLevel5 ? Overruling::sentAgain : Overruling::followed);
      for (int first = lost.nextSetBit(0); first >= 0; count += 2) {
        int end = lost.nextClearBit(first);
        bounds.add(times[first]).add(times[end - 1]);
        first = lost.nextSetBit(end);
      }
    }
    return bounds.build().toArray();
  }

  /** Returns false if the piece has more runs than there is room for. */
  private boolean add(SeriesKey series, Copies copies, Copies.Piece piece) {
    long room = Math.max(0, unlisted.heapBytesLeft / Long.BYTES);
    long[] found = runsOf(copies, piece, Long.MIN_VALUE, Long.MAX_VALUE, room);
    if (found.length > room) {
      return false;
    } else if (found.length > 0) {
      Slice stored = Copies.keyOf(series, piece.mark());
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
  private static BitSet overruled(Copies copies, Column claims) {
    long[] times = claims.times();
    long[] standing = copies.standingClaims(times[0], times[claims.size() - 1]);
    BitSet lost = new BitSet();
    for (int at = 0; at < claims.size(); at++) {
      lost.set(at, Claims.isAsWritten(claims, at) && Arrays.binarySearch(standing, times[at]) < 0);
    }
    return lost;
  }

  public boolean isEmpty() {
    return runs.isEmpty() && unlisted.isEmpty();
  }

  /** Takes them out of a column's points from an index on, which are those of a stored key. */
  public void takeOut(SeriesKey stored, Column points, int from) {
    Copy copy = Copy.of(stored);
    Slice key = copy.key;
    Slice series = ReplicaMarks.seriesOf(key);
    Slice mark = key.slice(series.length(), key.length() - series.length());
    TimeRanges ofCopy = runs.getOrDefault(copy.metric, Map.of()).getOrDefault(key, TimeRanges.NONE);
    Unlisted.Found found = from == points.size() ? null : unlisted.find(copy.metric, series);
    if (found != null) {
      LongSummaryStatistics times =
          Arrays.stream(points.times(), from, points.size()).summaryStatistics();
      for (Copies.Piece piece : found.copies().pieces()) {
        if (found.sourceOf().applyAsInt(piece) == source && piece.mark().equals(mark)) {
          ofCopy =
              ofCopy.with(
                  runsOf(found.copies(), piece, times.getMin(), times.getMax(), Long.MAX_VALUE));
        }
      }
    }
    if (ofCopy.isEmpty()) {
      return;
    }
    LongPredicate isLost = ofCopy::contains;
    if (ReplicaMarks.isClaim(mark)) {
      Claims.overrule(points, from, isLost);
    } else {
      takeOut(points, from, isLost);
    }
  }

  /**
   * Each leaves a void, in whose place the winner shows. Without its time, the copy would seem to
   * have a longer interval, and the choice would take the points beside it for twins.
   */
  static void takeOut(Column points, int from, LongPredicate isOverwritten) {
    for (int at = from; at < points.size(); at++) {
      if (isOverwritten.test(points.times()[at])) {
        points.tags()[at] = Values.DOUBLE;
        points.numbers()[at] = VOID_BITS;
      }
    }
  }

  static boolean isVoid(Points copy, int at) {
    return copy.values()[at] == VOID_BITS && copy.kinds()[at] == Points.FLOAT;
  }

  /** Whether the number in force at the time of a {@link Column}'s value is an earlier one. */
  static boolean hidesNumber(int tag, long number) {
    return tag == Values.STRING || (tag == Values.DOUBLE && number == VOID_BITS);
  }

  static boolean isVoid(Column copy, int at) {
    return copy.numbers()[at] == VOID_BITS && copy.tags()[at] == Values.DOUBLE;
  }
}
