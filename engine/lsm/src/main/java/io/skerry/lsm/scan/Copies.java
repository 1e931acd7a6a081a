package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.rows.ReplicaMarks;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One series' pieces in a scan, by the replica that sent them.
 *
 * <p>Between a point with no mark and a replica's point of the same time, the last write wins. A
 * file does not know the order of its writes, so flushes and merges void the {@linkplain
 * Overwritten losers}.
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

  /** The unmarked copy, the claimed ones, and the marked ones, each in the order of preference. */
  private static final Comparator<Slice> ORDER =
      Comparator.comparing((Slice mark) -> mark.length() > 0 && !ReplicaMarks.isClaim(mark))
          .thenComparing(Slice::compare);

  private final List<Piece> pieces;
  private final boolean mixed;
  private final ScanGuard guard;
  private final Margins margins;
  private final Function<List<Stretch>, Parts> reader;

  /** The unmarked one is there even if it is empty. */
  private final NavigableMap<Slice, List<Stretch>> byMark = new TreeMap<>(ORDER);

  /** The claims as they are stored. {@link #byMark} has the points that they claim. */
  private final Map<Slice, List<Stretch>> storedClaims = new TreeMap<>(ORDER);

  private final Claims claims;

  private final Map<Place, SourceScan.WriteOrder> orders = new HashMap<>();

  private record Place(int source, long handle) {}

  /** The pieces come oldest write first. */
  Copies(
      List<Piece> pieces, ScanGuard guard, Margins margins, Function<List<Stretch>, Parts> reader) {
    this.pieces = pieces;
    this.guard = guard;
    this.margins = margins;
    this.reader = reader;
    mixed =
        pieces.stream().filter(piece -> !piece.isClaim()).map(Piece::isMarked).distinct().count()
            > 1;
    List<Stretch> unmarked = new ArrayList<>();
    byMark.put(Slice.EMPTY, unmarked);
    for (Piece piece : pieces) {
      (piece.isClaim() ? storedClaims : byMark)
          .computeIfAbsent(piece.mark, _ -> new ArrayList<>())
          .addAll(surviving(piece));
    }
    claims = new Claims(unmarked, storedClaims, this::standingClaims, guard);
    if (!storedClaims.isEmpty()) {
      byMark.put(Slice.EMPTY, claims.unclaimed());
      storedClaims.keySet().forEach(mark -> byMark.put(mark, claims.claimedBy(mark)));
    }
  }

  /** A series' key with a mark. */
  static Slice keyOf(SeriesKey series, Slice mark) {
    byte[] key = new byte[series.length() + mark.length()];
    System.arraycopy(series.bytes(), series.offset(), key, 0, series.length());
    System.arraycopy(mark.array(), mark.offset(), key, series.length(), mark.length());
    return Slice.of(key);
  }

  List<Piece> pieces() {
    return pieces;
  }

  /** The pieces with a mark that have a point at a time, even one that is overwritten. */
  List<Piece> holding(Slice mark, long nanos) {
    Column column = new Column();
    return pieces.stream()
        .filter(piece -> piece.mark.equals(mark))
        .filter(
            piece ->
                new Windows(Stretch.within(piece.stretches, nanos, nanos), WINDOW_POINTS, guard)
                    .next(column))
        .toList();
  }

  /** What a read of a range shows. The scan must have all that is within this reach of it. */
  Parts shown(Selection asked, long reachNanos) {
    long minNanos = asked.minNanos();
    long maxNanos = asked.maxNanos();
    if (byMark.size() == 1) {
      return reader.apply(Stretch.within(byMark.firstEntry().getValue(), minNanos, maxNanos));
    }
    // Among three, or beside corrections, a point's shown neighbours may be many samples away.
    long replicas =
        byMark.tailMap(Slice.EMPTY, false).values().stream()
            .filter(copy -> !copy.isEmpty())
            .count();
    List<Stretch> unmarked = byMark.firstEntry().getValue();
    boolean isSifted = !mixed && !storedClaims.isEmpty();
    List<Stretch> beside =
        isSifted ? margins.beside(unmarked, minNanos, maxNanos, reachNanos) : List.of();
    // Of unclaimed points only corrections hide a claimed one. The rest bear only on stale markers.
    boolean unmarkedHide =
        mixed
            || (isSifted
                && (!beside.isEmpty() || hasSample(unmarked, minNanos, maxNanos, 0))
                && hasCorrection(minNanos, maxNanos, reachNanos));
    long whole = unmarkedHide || replicas > 2 ? ReplicaChoice.REACH_NANOS : 0;
    long from = ReplicaChoice.before(minNanos, whole);
    long to = ReplicaChoice.after(maxNanos, whole);
    List<Parts> copies = new ArrayList<>();
    byMark.forEach(
        (mark, copy) -> {
          List<Stretch> held;
          if (mark.length() == 0 && !unmarkedHide) {
            held = joined(Stretch.within(copy, minNanos, maxNanos), beside);
          } else if (ReplicaMarks.isClaim(mark)) {
            held =
                joined(
                    Stretch.within(copy, from, to),
                    margins.beside(copy, from, to, reachNanos - whole));
          } else {
            held = margins.narrow(copy, from, to, reachNanos - whole);
          }
          copies.add(reader.apply(held));
        });
    return new ChosenParts(copies, held -> choose(held, asked.use()), minNanos, maxNanos, guard);
  }

  private boolean hasCorrection(long minNanos, long maxNanos, long reachNanos) {
    List<Stretch> corrections = claims.corrections();
    return hasSample(corrections, minNanos, maxNanos, 0)
        || !margins.beside(corrections, minNanos, maxNanos, reachNanos).isEmpty();
  }

  private static List<Stretch> joined(List<Stretch> some, List<Stretch> atOtherTimes) {
    return Stream.concat(some.stream(), atOtherTimes.stream()).toList();
  }

  /** What shows of each copy's points, which come in the order of {@link #around}. */
  Points choose(List<Points> held, Selection.Use use) {
    Map<Slice, ReplicaChoice.Replica> replicas = new TreeMap<>(Slice::compare);
    Iterator<Points> points = held.listIterator(1);
    for (Slice mark : byMark.tailMap(Slice.EMPTY, false).keySet()) {
      replicas.merge(
          ReplicaMarks.replicaOf(mark),
          ReplicaMarks.isClaim(mark)
              ? new ReplicaChoice.Replica(points.next(), new Points())
              : new ReplicaChoice.Replica(new Points(), points.next()),
          (earlier, later) -> new ReplicaChoice.Replica(earlier.claimed(), later.marked()));
    }
    return ReplicaChoice.of(held.getFirst(), List.copyOf(replicas.values()), use);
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

  /** The times beside another at which a delete has withdrawn a sample, by the claim's mark. */
  Map<Slice, long[]> withdrawnAround(long nanos) {
    Map<Slice, long[]> found = new LinkedHashMap<>();
    storedClaims.forEach(
        (mark, stored) ->
            found.put(
                mark,
                claims.withdrawn(
                    margins.narrow(stored, nanos, nanos, ReplicaChoice.SLOW_REACH_NANOS))));
    return found;
  }

  /**
   * Whether a sample in the range can be judged only by what lies beyond a reach. It has no other
   * of its own replica within it. Beyond the slow reach, it must also have what may be its twin.
   */
  boolean needsMoreThan(long reachNanos, long minNanos, long maxNanos) {
    return byMark.tailMap(Slice.EMPTY, false).entrySet().stream()
        .anyMatch(
            copy -> {
              LongPredicate counts =
                  nanos ->
                      minNanos <= nanos
                          && nanos <= maxNanos
                          && (reachNanos == ReplicaChoice.REACH_NANOS
                              || mayHaveSlowTwin(copy.getKey(), nanos));
              // Most samples have a neighbour within the range, and need no look beyond it.
              return hasLone(
                      Stretch.within(copy.getValue(), minNanos, maxNanos), reachNanos, counts)
                  && hasLone(
                      margins.narrow(copy.getValue(), minNanos, maxNanos, reachNanos),
                      reachNanos,
                      counts);
            });
  }

  private boolean mayHaveSlowTwin(Slice mark, long nanos) {
    return byMark.headMap(mark).values().stream()
        .anyMatch(
            earlier ->
                !hasSample(earlier, nanos, nanos, ReplicaChoice.REACH_NANOS)
                    && hasSample(earlier, nanos, nanos, ReplicaChoice.SLOW_REACH_NANOS));
  }

  private boolean hasSample(List<Stretch> copy, long minNanos, long maxNanos, long reachNanos) {
    Windows windows =
        new Windows(
            Stretch.within(
                copy,
                ReplicaChoice.before(minNanos, reachNanos),
                ReplicaChoice.after(maxNanos, reachNanos)),
            WINDOW_POINTS,
            guard);
    Column column = new Column();
    while (windows.next(column)) {
      if (IntStream.range(0, column.size()).anyMatch(at -> Margins.isSample(column, at))) {
        return true;
      }
    }
    return false;
  }

  /** Whether a sample at a time that counts has no other within a reach. */
  private boolean hasLone(List<Stretch> stretches, long reachNanos, LongPredicate counts) {
    Windows windows = new Windows(stretches, WINDOW_POINTS, guard);
    Column column = new Column();
    long last = Long.MIN_VALUE;
    long reached = Long.MIN_VALUE;
    boolean lone = false;
    while (windows.next(column)) {
      for (int at = 0; at < column.size(); at++) {
        if (Margins.isSample(column, at)) {
          long nanos = column.times()[at];
          if (lone && nanos > reached && counts.test(last)) {
            return true;
          }
          lone = nanos > reached;
          last = nanos;
          reached = ReplicaChoice.after(nanos, reachNanos);
        }
      }
    }
    return lone && counts.test(last);
  }

  /** Each copy's points that bear on those beside a time, the unmarked one's first. */
  Map<Slice, Points> around(long nanos) {
    Map<Slice, Points> held = around(nanos, ReplicaChoice.REACH_NANOS);
    boolean isFast =
        held.entrySet().stream()
            .allMatch(
                copy ->
                    byMark.getOrDefault(copy.getKey(), List.of()).isEmpty()
                        || copy.getValue().size() >= ReplicaChoice.REACH_SAMPLES);
    return isFast ? held : around(nanos, ReplicaChoice.RARE_REACH_NANOS);
  }

  private Map<Slice, Points> around(long nanos, long reachNanos) {
    Map<Slice, Points> held = new LinkedHashMap<>();
    byMark.forEach(
        (mark, copy) -> {
          Points all = new Points();
          Points part = new Points();
          Parts parts = reader.apply(margins.narrow(copy, nanos, nanos, reachNanos));
          while (parts.next(part)) {
            for (int at = 0; at < part.size(); at++) {
              all.addFrom(part, at);
            }
          }
          held.put(mark, all);
        });
    return held;
  }

  /** A piece's stretches, without the points that later writes of the other kind replace. */
  private List<Stretch> surviving(Piece piece) {
    List<Piece> rivals = rivalsOf(piece);
    if (rivals.isEmpty()) {
      return piece.stretches;
    }
    return piece.stretches.stream()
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
                      BitSet lost = replaced(piece, rivals, times);
                      if (!lost.isEmpty()) {
                        Overwritten.takeOut(
                            into, first, nanos -> lost.get(Arrays.binarySearch(times, nanos)));
                      }
                      return complete;
                    }))
        .toList();
  }

  /** The pieces that may replace some of this one's points, though they have another key. */
  List<Piece> rivalsOf(Piece piece) {
    if (!mixed || piece.isClaim()) {
      return List.of();
    }
    return mayFollow(piece)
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

  /** The places, as a binary search finds them, of the ascending times that a rival wrote later. */
  BitSet replaced(Piece piece, List<Piece> rivals, long[] times) {
    BitSet lost = new BitSet();
    if (times.length == 0) {
      return lost;
    }
    Column column = new Column();
    for (Piece rival : rivals) {
      BitSet shared = new BitSet();
      Windows windows =
          new Windows(
              Stretch.within(rival.stretches, times[0], times[times.length - 1]),
              WINDOW_POINTS,
              guard);
      while (windows.next(column)) {
        for (int at = 0; at < column.size(); at++) {
          int place = Arrays.binarySearch(times, column.times()[at]);
          // A replica's void has lost already, though a merge may have put it in a later file.
          if (place >= 0 && !(rival.isMarked() && Margins.isVoid(column, at))) {
            shared.set(place);
          }
        }
      }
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

  private SourceScan.WriteOrder orderOf(Piece piece) {
    return orders.computeIfAbsent(
        new Place(piece.source, piece.handle), _ -> piece.scan.writeOrder(piece.handle));
  }
}
