package io.skerry.lsm.migration;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.scan.Copies;
import io.skerry.lsm.scan.Copies.Piece;
import io.skerry.lsm.scan.Source;
import io.skerry.lsm.scan.Stretch;
import io.skerry.lsm.scan.Voids;
import io.skerry.lsm.scan.Windows;
import io.skerry.series.ScanGuard;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Decides between one series' keys as format level 5 and those before it did.
 *
 * <p>Between a point with no mark and a replica's point of the same time, the last write won,
 * {@linkplain Overruling unless the replica was only late}. The loser reads as one of the {@link
 * Voids}, and the fixed rank then gives the same answer. Without its time, the copy would seem to
 * have a longer interval, and the choice would take the points beside it for twins. A file does not
 * know the order of its writes, so flushes and merges {@linkplain Overwritten store} those voids.
 *
 * <p>Only {@linkplain Source#isOrdered ordered} pieces contest. A write from level 6 on lies over
 * the outcome in its own key, and bears on no other.
 */
public final class WriteContests {
  private record Place(int source, long handle) {}

  private final List<Piece> pieces;
  private final boolean mixed;
  private final ScanGuard guard;
  private final Map<Place, WriteOrder> orders = new HashMap<>();

  /** The pieces have raw points, and come oldest write first. */
  WriteContests(List<Piece> pieces, ScanGuard guard) {
    this.pieces = pieces;
    this.guard = guard;
    mixed = areMixed(pieces);
  }

  private static boolean areMixed(List<Piece> pieces) {
    boolean marked = false;
    boolean unmarked = false;
    for (Piece piece : pieces) {
      marked |= piece.ordered() && piece.isMarked() && !piece.isClaim();
      unmarked |= piece.ordered() && !piece.isMarked();
    }
    return marked && unmarked;
  }

  /**
   * The same pieces, with voids in place of the losers.
   *
   * @param withLate whether a sample that came late to a correction is one, as it would be had it
   *     come in time. The {@link ContestSettlement} stores it so
   */
  public static List<Piece> decided(List<Piece> pieces, boolean withLate, ScanGuard guard) {
    if (!areMixed(pieces)) {
      return pieces;
    }
    var contests = new WriteContests(pieces, guard);
    return pieces.stream()
        .map(
            piece ->
                new Piece(
                    piece.source(),
                    piece.ordered(),
                    piece.scan(),
                    piece.handle(),
                    piece.mark(),
                    contests.surviving(piece, withLate)))
        .toList();
  }

  private List<Stretch> surviving(Piece piece, boolean withLate) {
    return contests(piece)
        ? edited(piece.stretches(), Voids::put, times -> lost(piece, times, withLate))
        : piece.stretches();
  }

  /** Whether any of a piece's points may lose. */
  boolean contests(Piece piece) {
    return mixed && piece.ordered() && !piece.isClaim();
  }

  /**
   * The places, as a binary search finds them, of the ascending times at which a piece's points
   * have lost, if all sources are in view.
   */
  BitSet lost(Piece piece, long[] times, boolean withLate) {
    if (!piece.isMarked()) {
      return new Overruling(this, piece, times).lost();
    }
    BitSet lost = replaced(piece, rivalsOf(piece), times);
    if (withLate) {
      List<Stretch> corrections =
          pieces.stream()
              .filter(other -> other.ordered() && !other.isMarked())
              .flatMap(other -> surviving(other, false).stream())
              .toList();
      lost.or(held(corrections, times, false));
    }
    return lost;
  }

  /** Those that have lost whatever older files have. */
  BitSet surelyLost(Piece piece, long[] times) {
    return piece.isMarked()
        ? replaced(piece, rivalsOf(piece), times)
        : new Overruling(this, piece, times).sentAgain();
  }

  /**
   * A replica's copy without its voids beneath a correction that another replica has replaced. To
   * an import below level 6 they would make that one seem late.
   */
  public static List<Stretch> forImport(
      NavigableMap<Slice, List<Stretch>> copies, Slice mark, ScanGuard guard) {
    List<Stretch> own = copies.getOrDefault(mark, List.of());
    List<Stretch> unmarked = copies.firstEntry().getValue();
    if (unmarked.isEmpty()) {
      return own;
    }
    var reader = new WriteContests(List.of(), guard);
    return edited(
        own,
        Column::erase,
        times -> {
          BitSet gone = reader.held(unmarked, times, true);
          if (!gone.isEmpty()) {
            BitSet replaced = new BitSet();
            copies.values().forEach(each -> replaced.or(reader.held(each, times, false)));
            gone.and(replaced);
            gone.and(reader.held(own, times, true));
          }
          return gone;
        });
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
          new Windows(
              Stretch.within(piece.stretches(), minNanos, maxNanos), Copies.WINDOW_POINTS, guard);
      while (windows.next(column)) {
        long[] times = Arrays.copyOf(column.times(), column.size());
        BitSet lost = replaced(piece, rivals, times);
        for (int at = 0; at < times.length; at++) {
          if (!lost.get(at) && OldReplicaTags.isAsWritten(column, at)) {
            standing.add(times[at]);
          }
        }
      }
    }
    return standing.build().sorted().toArray();
  }

  /** The places of the ascending times at which a copy has voids, or else points. */
  private BitSet held(List<Stretch> copy, long[] times, boolean voids) {
    BitSet places = new BitSet();
    forEachAt(
        copy, times, (place, column, at) -> places.set(place, Voids.isAt(column, at) == voids));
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
    return (piece.isMarked() ? mayFollow(piece) : pieces.stream())
        .filter(other -> contests(other) && other.isMarked() != piece.isMarked())
        .toList();
  }

  /** The pieces that may be known to have later writes than this one. */
  private Stream<Piece> mayFollow(Piece piece) {
    return pieces.stream()
        .filter(
            other ->
                other.source() > piece.source()
                    || (other.source() == piece.source() && piece.scan().ordersWrites()));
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
    for (Windows windows = new Windows(near, Copies.WINDOW_POINTS, guard); windows.next(column); ) {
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
      forEachAt(rival.stretches(), times, (place, _, _) -> shared.set(place));
      if (rival.source() == piece.source() && !shared.isEmpty()) {
        int[] own = orderOf(piece).lastWrites(times);
        int[] others = orderOf(rival).lastWrites(times);
        shared.stream().filter(place -> others[place] > own[place]).forEach(lost::set);
      } else {
        lost.or(shared);
      }
    }
    return lost;
  }

  WriteOrder orderOf(Piece piece) {
    return orders.computeIfAbsent(
        new Place(piece.source(), piece.handle()), _ -> piece.scan().writeOrder(piece.handle()));
  }
}
