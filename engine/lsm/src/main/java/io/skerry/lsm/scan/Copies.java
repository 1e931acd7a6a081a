package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.RollupMark;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One series' pieces in a scan, by the replica that sent them.
 *
 * <p>Between a point with no mark and a replica's point of the same time, the last write wins,
 * {@linkplain Overruling unless the replica is only late}. A file does not know the order of its
 * writes, so flushes and merges void the {@linkplain Overwritten losers}.
 */
final class Copies {
  /** How many points are held at once where a series is only looked through. */
  static final int WINDOW_POINTS = 1 << 12;

  /** A piece of the scan's source with this number. Later sources have later writes. */
  record Piece(int source, SourceScan scan, long handle, Slice mark, List<Stretch> stretches) {
    boolean isMarked() {
      return mark.length() > 0;
    }

    boolean isClaim() {
      return ReplicaMarks.isClaim(mark);
    }
  }

  private final List<Piece> pieces = new ArrayList<>();
  private final List<Piece> piecesAndRollups;
  private final Map<RollupMark, List<Stretch>> rollups = new LinkedHashMap<>();
  private final boolean mixed;
  private final ScanGuard guard;
  private final Map<Place, SourceScan.WriteOrder> orders = new HashMap<>();

  private record Place(int source, long handle) {}

  /** The pieces come oldest write first. */
  Copies(List<Piece> all, ScanGuard guard) {
    piecesAndRollups = all;
    this.guard = guard;
    boolean marked = false;
    boolean unmarked = false;
    for (Piece piece : all) {
      RollupMark rollup =
          RollupMark.of(piece.mark.array(), piece.mark.offset(), piece.mark.length());
      if (rollup != null) {
        rollups.computeIfAbsent(rollup, _ -> new ArrayList<>()).addAll(piece.stretches);
        continue;
      }
      pieces.add(piece);
      marked |= piece.isMarked() && !piece.isClaim();
      unmarked |= !piece.isMarked();
    }
    mixed = marked && unmarked;
  }

  /** A series' key with a mark. */
  static Slice keyOf(SeriesKey series, Slice mark) {
    byte[] key = new byte[series.length() + mark.length()];
    System.arraycopy(series.bytes(), series.offset(), key, 0, series.length());
    System.arraycopy(mark.array(), mark.offset(), key, series.length(), mark.length());
    return Slice.of(key);
  }

  Stream<Piece> piecesAndRollups() {
    return piecesAndRollups.stream();
  }

  Map<RollupMark, List<Stretch>> rollups() {
    return rollups;
  }

  /** Those with raw points. */
  List<Piece> pieces() {
    return pieces;
  }

  /** What is stored under each mark, in the order of preference. The empty one is always there. */
  NavigableMap<Slice, List<Stretch>> stored() {
    NavigableMap<Slice, List<Stretch>> byMark = new TreeMap<>(Slice::compare);
    byMark.put(Slice.EMPTY, new ArrayList<>());
    for (Piece piece : pieces) {
      byMark.computeIfAbsent(piece.mark, _ -> new ArrayList<>()).addAll(surviving(piece));
    }
    return byMark;
  }

  /** The same, with the points that each replica has claimed in place of its claims. */
  NavigableMap<Slice, List<Stretch>> bySender() {
    NavigableMap<Slice, List<Stretch>> byMark = stored();
    if (byMark.keySet().stream().anyMatch(ReplicaMarks::isClaim)) {
      Map<Slice, List<Stretch>> stored = new TreeMap<>(byMark);
      stored.keySet().removeIf(mark -> !ReplicaMarks.isClaim(mark));
      Claims claims =
          new Claims(byMark.firstEntry().getValue(), stored, this::standingClaims, guard);
      byMark.put(Slice.EMPTY, claims.unclaimed());
      stored.keySet().forEach(mark -> byMark.put(mark, claims.claimedBy(mark)));
    }
    return byMark;
  }

  /**
   * The ascending times in a range whose unmarked point was last written with a claim. A claim is
   * written after its sample, so a point that is later than all its claims is a correction.
   */
  long[] standingClaims(long minNanos, long maxNanos) {
    LongStream.Builder standing = LongStream.builder();
    Column column = new Column();
    for (Piece piece : pieces.stream().filter(Piece::isClaim).toList()) {
      List<Piece> rivals = mayFollow(piece).filter(other -> !other.isMarked()).toList();
      Windows windows =
          new Windows(Stretch.within(piece.stretches, minNanos, maxNanos), WINDOW_POINTS, guard);
      while (windows.next(column)) {
        long[] times = Arrays.copyOf(column.times(), column.size());
        BitSet lost = replaced(piece, rivals, times);
        for (int at = 0; at < times.length; at++) {
          if (!lost.get(at) && Claims.isAsWritten(column, at)) {
            standing.add(times[at]);
          }
        }
      }
    }
    return standing.build().sorted().toArray();
  }

  /** A piece's stretches, without the points that later writes of the other kind replace. */
  private List<Stretch> surviving(Piece piece) {
    return rivalsOf(piece).isEmpty()
        ? piece.stretches
        : edited(
            piece.stretches, Overwritten::takeOut, times -> lost(piece, times, Overruling::lost));
  }

  /**
   * One replica's copy. A sample that came late to a correction is a void, as it would be had it
   * come in time.
   *
   * @param forImport leaves out its voids beneath a correction that another replica has replaced.
   *     They would make that one seem late
   */
  List<Stretch> ofReplica(Slice mark, boolean forImport) {
    NavigableMap<Slice, List<Stretch>> stored = stored();
    List<Stretch> own = stored.getOrDefault(mark, List.of());
    if (!mixed) {
      return own;
    }
    List<Stretch> unmarked = stored.firstEntry().getValue();
    List<Stretch> copy = edited(own, Overwritten::takeOut, times -> held(unmarked, times, false));
    return !forImport
        ? copy
        : edited(
            copy,
            Column::erase,
            times -> {
              BitSet gone = new BitSet();
              stored.values().forEach(each -> gone.or(held(each, times, false)));
              gone.and(held(unmarked, times, true));
              gone.and(held(own, times, true));
              return gone;
            });
  }

  /** The places of the ascending times at which a copy has voids, or else points. */
  private BitSet held(List<Stretch> copy, long[] times, boolean voids) {
    BitSet places = new BitSet();
    forEachAt(
        copy,
        times,
        (place, column, at) -> places.set(place, Overwritten.isVoid(column, at) == voids));
    return places;
  }

  private interface Edit {
    void apply(Column points, int from, LongPredicate isPicked);
  }

  /** Edits a copy at the places that a function picks among ascending times. */
  private static List<Stretch> edited(
      List<Stretch> copy, Edit edit, Function<long[], BitSet> picks) {
    return copy.stream()
        .map(
            stretch ->
                new Stretch(
                    stretch.minNanos(),
                    stretch.maxNanos(),
                    (fromNanos, toNanos, weightMax, into) -> {
                      int first = into.size();
                      boolean complete = stretch.reader().read(fromNanos, toNanos, weightMax, into);
                      long[] times =
                          Arrays.stream(into.times(), first, into.size()).sorted().toArray();
                      // A reader narrows its window by the times of a read that was too heavy.
                      BitSet lost = complete ? picks.apply(times) : new BitSet();
                      if (!lost.isEmpty()) {
                        edit.apply(
                            into, first, nanos -> lost.get(Arrays.binarySearch(times, nanos)));
                      }
                      return complete;
                    }))
        .toList();
  }

  /**
   * The pieces that bear on which of this one's points are replaced, though they have another key.
   */
  List<Piece> rivalsOf(Piece piece) {
    if (!mixed || piece.isClaim()) {
      return List.of();
    }
    return (piece.isMarked() ? mayFollow(piece) : pieces.stream())
        .filter(other -> !other.isClaim() && other.isMarked() != piece.isMarked())
        .toList();
  }

  /** The pieces that may be known to have later writes than this one. */
  private Stream<Piece> mayFollow(Piece piece) {
    return pieces.stream()
        .filter(
            other ->
                other.source > piece.source
                    || (other.source == piece.source && piece.scan.ordersWrites()));
  }

  /**
   * The places, as a binary search finds them, of the ascending times at which a piece's points are
   * replaced. The rule is for points with no mark.
   */
  BitSet lost(Piece piece, long[] times, Function<Overruling, BitSet> rule) {
    return piece.isMarked()
        ? replaced(piece, rivalsOf(piece), times)
        : rule.apply(new Overruling(this, piece, times));
  }

  interface PointSink {
    void accept(int place, Column column, int at);
  }

  /** Gives the points at some ascending times. */
  void forEachAt(List<Stretch> stretches, long[] times, PointSink sink) {
    List<Stretch> near =
        times.length == 0
            ? List.of()
            : Stretch.within(stretches, times[0], times[times.length - 1]);
    if (near.isEmpty()) {
      return;
    }
    Column column = new Column();
    for (Windows windows = new Windows(near, WINDOW_POINTS, guard); windows.next(column); ) {
      for (int at = 0; at < column.size(); at++) {
        int place = Arrays.binarySearch(times, column.times()[at]);
        if (place >= 0) {
          sink.accept(place, column, at);
        }
      }
    }
  }

  /** Those that a rival with no mark wrote later. */
  private BitSet replaced(Piece piece, List<Piece> rivals, long[] times) {
    BitSet lost = new BitSet();
    for (Piece rival : rivals) {
      BitSet shared = new BitSet();
      forEachAt(rival.stretches, times, (place, _, _) -> shared.set(place));
      if (rival.source == piece.source && !shared.isEmpty()) {
        int[] own = orderOf(piece).lastWrites(times);
        int[] others = orderOf(rival).lastWrites(times);
        shared.stream().filter(place -> others[place] > own[place]).forEach(lost::set);
      } else {
        lost.or(shared);
      }
    }
    return lost;
  }

  SourceScan.WriteOrder orderOf(Piece piece) {
    return orders.computeIfAbsent(
        new Place(piece.source, piece.handle), _ -> piece.scan.writeOrder(piece.handle));
  }
}
