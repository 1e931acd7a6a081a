package io.skerry.lsm.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntList;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Values;
import io.skerry.series.Points;
import io.skerry.series.Reservation;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Yields each series of several sources once: a batch of keys at a time, and within it a metric at
 * a time. The keys of a batch are matched up once, and from then on a series is a number.
 */
public final class MergingCursor implements SeriesCursor {
  private static final SeriesCursor EMPTY =
      new SeriesCursor() {
        @Override
        public boolean next() {
          return false;
        }

        @Override
        public SeriesKey key() {
          throw new IllegalStateException("no current series");
        }

        @Override
        public Points points() {
          throw new IllegalStateException("no current series");
        }
      };

  private static final int STRETCH_POINTS_MAX = 1 << 24;

  /** {@link Claims} are looked up slice by slice, and a buffer walks a whole stretch for each. */
  private static final int CLAIMED_STRETCH_POINTS_MAX = 1 << 13;

  private static final List<Long> REACHES =
      List.of(
          ReplicaChoice.REACH_NANOS,
          ReplicaChoice.SLOW_REACH_NANOS,
          ReplicaChoice.RARE_REACH_NANOS);

  private final List<SourceScan> scans;

  private final Selection.Need need;
  private final ScanGuard guard;
  private final KeyBatches batches;

  /** Each source's next metric in the batch, or null if it has no more. */
  private final @Nullable Slice[] nextMetrics;

  private final Pieces pieces;
  private final IntList chain = new IntList();
  private final Column column;
  private final SeriesKey key = new SeriesKey();
  private final Points points = new Points();

  /** A chunk stores a repeated string once, and so must its decoded form. */
  private final Map<Long, String> strings = new HashMap<>();

  private String metric = "";
  private long batch;
  private int nextSeries;

  /** Null unless the current series is in parts. */
  private @Nullable Parts parts;

  /** Null unless there are copies. The scans may then have a wider range than this. */
  private final @Nullable Selection amongCopies;

  /** If there are copies, the number of each piece's mark. */
  private final IntList pieceMarks = new IntList();

  private final Reservation markMemory;
  private final Margins margins;

  /** Null unless the series with a lone sample are left to a scan that reaches further. */
  private @Nullable SlowPairs putOff;

  /** Null unless this is such a scan. */
  private @Nullable SlowPairs takenUp;

  private long reachNanos = ReplicaChoice.REACH_NANOS;

  /** Opens a scan over sources given oldest first: a later source's point replaces an earlier's. */
  public static SeriesCursor open(List<Source> sources, Selection selection, ScanGuard guard) {
    List<SourceScan> scans = scansOf(sources, selection, guard);
    return of(scans, selection, scans.stream().anyMatch(SourceScan::hasCopies), guard);
  }

  /**
   * The same, but it chooses among an HA pair's copies with the points around the range in view.
   *
   * @param sources gives those that a selection needs
   * @param earliestNanos before which no point counts
   */
  public static SeriesCursor open(
      Function<Selection, List<Source>> sources,
      Selection selection,
      long earliestNanos,
      ScanGuard guard) {
    List<SourceScan> scans = scansOf(sources.apply(selection), selection, guard);
    boolean hasCopies = scans.stream().anyMatch(SourceScan::hasCopies);
    if (!hasCopies || selection.need() == Selection.Need.LABELS) {
      return of(scans, selection, hasCopies, guard);
    }
    LongFunction<MergingCursor> reaching =
        reachNanos -> {
          Selection wider =
              new Selection(
                  selection.matchers(),
                  Math.max(earliestNanos, ReplicaChoice.before(selection.minNanos(), reachNanos)),
                  ReplicaChoice.after(selection.maxNanos(), reachNanos),
                  Selection.Need.ALL_POINTS);
          return new MergingCursor(
              scansOf(sources.apply(wider), wider, guard), selection, true, guard);
        };
    return inRounds(reaching, REACHES, null);
  }

  /** A round for each reach, of the series for which the one before was too short. */
  private static SeriesCursor inRounds(
      LongFunction<MergingCursor> reaching, List<Long> reaches, @Nullable SlowPairs takenUp) {
    MergingCursor round = reaching.apply(reaches.getFirst());
    round.reachNanos = reaches.getFirst();
    round.takenUp = takenUp;
    if (reaches.size() == 1) {
      return round;
    }
    List<Long> further = reaches.subList(1, reaches.size());
    round.putOff = new SlowPairs(round, slow -> inRounds(reaching, further, slow), round.guard);
    return round.putOff;
  }

  /**
   * Gives each series that has a replica's copy, without reading it.
   *
   * @param mixedOnly whether to pass over those with no unmarked copy
   */
  static void forEachPair(
      List<SourceScan> scans,
      Selection selection,
      boolean mixedOnly,
      BiConsumer<SeriesKey, Copies> action) {
    if (scans.stream().noneMatch(SourceScan::hasCopies)) {
      return;
    }
    MergingCursor cursor = new MergingCursor(scans, selection, true, ScanGuard.NONE);
    while (cursor.startMetric() || cursor.startBatch()) {
      for (; cursor.nextSeries < cursor.pieces.series().size(); cursor.nextSeries++) {
        int series = cursor.pieces.series().get(cursor.nextSeries);
        if (cursor.isPair(series, mixedOnly)) {
          Copies copies = cursor.copiesOf(series);
          cursor.batches.key(series, cursor.metric, cursor.key);
          action.accept(cursor.key, copies);
        }
      }
    }
  }

  private boolean isPair(int series, boolean mixedOnly) {
    boolean marked = false;
    boolean unmarked = false;
    int newest = pieces.newest(series);
    for (int piece = newest; piece != Pieces.NONE; piece = pieces.earlier(piece)) {
      marked |= batches.mark(pieceMarks.get(piece - 1)).length() > 0;
      unmarked |= batches.mark(pieceMarks.get(piece - 1)).length() == 0;
    }
    return marked && (unmarked || !mixedOnly);
  }

  private static SeriesCursor of(
      List<SourceScan> scans, Selection selection, boolean hasCopies, ScanGuard guard) {
    return scans.isEmpty() ? EMPTY : new MergingCursor(scans, selection, hasCopies, guard);
  }

  static List<SourceScan> scansOf(List<Source> sources, Selection selection, ScanGuard guard) {
    List<SourceScan> scans = new ArrayList<>();
    for (Source source : sources) {
      Optional<SourceScan> scan = source.scan(selection, guard);
      if (scan.isPresent()) {
        guard.admitKeys(scan.get().keyCount());
        scans.add(scan.get());
      }
    }
    return scans;
  }

  private MergingCursor(
      List<SourceScan> scans, Selection selection, boolean hasCopies, ScanGuard guard) {
    this.scans = scans;
    need = selection.need();
    amongCopies = hasCopies ? selection : null;
    markMemory = new Reservation(guard);
    column = new Column(guard.wantsText());
    margins = new Margins(guard, selection.use());
    this.guard = guard;
    batches = new KeyBatches(scans, hasCopies, guard);
    nextMetrics = new Slice[scans.size()];
    pieces = new Pieces(guard);
  }

  @Override
  public boolean next() {
    do {
      while (nextSeries < pieces.series().size()) {
        int series = pieces.series().get(nextSeries++);
        if (load(series)) {
          batches.key(series, metric, key);
          return true;
        }
      }
    } while (startMetric() || startBatch());
    return false;
  }

  @Override
  public long batch() {
    return batch;
  }

  private boolean startBatch() {
    if (!batches.next()) {
      return false;
    }
    batch++;
    Arrays.setAll(nextMetrics, source -> scans.get(source).nextMetric());
    return true;
  }

  /** Lists the pieces of the batch's next metric, or returns false if it has none. */
  private boolean startMetric() {
    Slice lowest = null;
    for (Slice name : nextMetrics) {
      if (name != null && (lowest == null || Slice.compare(name, lowest) < 0)) {
        lowest = name;
      }
    }
    if (lowest == null) {
      return false;
    }
    Slice name = Slice.of(lowest.toArray());
    metric = new String(name.array(), UTF_8);
    nextSeries = 0;
    pieces.clear(batches.size());
    pieceMarks.clear();
    for (int source = 0; source < scans.size(); source++) {
      if (name.equals(nextMetrics[source])) {
        listPieces(source);
      }
    }
    return true;
  }

  private void listPieces(int source) {
    guard.check();
    SourceScan scan = scans.get(source);
    scan.listPieces(
        (key, handle, maxNanos) -> {
          pieces.add(batches.number(source, key), source, handle, maxNanos);
          if (amongCopies != null) {
            markMemory.growTo(IntList.heapBytesToHold(pieceMarks.size() + 1L));
            pieceMarks.add(batches.markNumber(source, key));
          }
        });
    nextMetrics[source] = scan.nextMetric();
  }

  /** Fills in the points, and says whether the series is to be yielded. */
  private boolean load(int series) {
    points.clear();
    parts = null;
    if (amongCopies != null && need != Selection.Need.LABELS) {
      return loadCopies(series, amongCopies);
    }
    switch (need) {
      case ALL_POINTS -> loadAll(series, guard.partPoints());
      case LATEST_NUMBER -> loadLatest(series);
      case LABELS -> {
        return amongCopies == null || !hasOnlyClaims(series);
      }
    }
    return points.size() > 0;
  }

  /** The last release may have split its samples off into another region, which lists it. */
  private boolean hasOnlyClaims(int series) {
    for (int piece = pieces.newest(series); piece != Pieces.NONE; piece = pieces.earlier(piece)) {
      if (!ReplicaMarks.isClaim(batches.mark(pieceMarks.get(piece - 1)))) {
        return false;
      }
    }
    return true;
  }

  private void listChain(int series) {
    chain.clear();
    for (int piece = pieces.newest(series); piece != Pieces.NONE; piece = pieces.earlier(piece)) {
      chain.add(piece);
    }
  }

  /** A series of a scan that has copies, though this one may have none. */
  private boolean loadCopies(int series, Selection asked) {
    batches.key(series, metric, key);
    if (takenUp != null && !takenUp.has(key)) {
      return false;
    }
    Copies copies = copiesOf(series);
    if (putOff != null && copies.needsMoreThan(reachNanos, asked.minNanos(), asked.maxNanos())) {
      putOff.add(key);
      return false;
    }
    parts = copies.shown(asked, reachNanos);
    return nextPart();
  }

  private Copies copiesOf(int series) {
    listChain(series);
    List<Copies.Piece> all = new ArrayList<>();
    int size = STRETCH_POINTS_MAX;
    for (int index = 0; index < chain.size(); index++) {
      if (ReplicaMarks.isClaim(batches.mark(pieceMarks.get(chain.get(index) - 1)))) {
        size = CLAIMED_STRETCH_POINTS_MAX;
      }
    }
    for (int index = chain.size() - 1; index >= 0; index--) {
      int piece = chain.get(index);
      int source = pieces.source(piece);
      Slice mark = batches.mark(pieceMarks.get(piece - 1));
      all.add(
          new Copies.Piece(
              source, scans.get(source), pieces.handle(piece), mark, split(piece, size)));
    }
    return new Copies(all, guard, margins, this::partsOf);
  }

  private List<Stretch> split(int piece, int pointsMax) {
    int size = Math.min(Math.ceilDiv(guard.partPoints(), 2), pointsMax);
    return scans.get(pieces.source(piece)).split(pieces.handle(piece), size);
  }

  private Parts partsOf(List<Stretch> stretches) {
    Windows windows = new Windows(stretches, guard.partPoints(), guard);
    return new Parts() {
      @Override
      public boolean next(Points into) {
        if (!windows.next(column)) {
          return false;
        }
        emit(0, column.size(), into);
        return true;
      }

      @Override
      public void rewind() {
        windows.rewind();
      }
    };
  }

  private void loadAll(int series, int weightMax) {
    listChain(series);
    column.clear();
    for (int index = chain.size() - 1; index >= 0; index--) {
      int piece = chain.get(index);
      if (!scans.get(pieces.source(piece)).read(pieces.handle(piece), weightMax, column)) {
        loadInParts();
        return;
      }
      guard.admitPoints(column.weight());
      if ((index & 63) == 63) {
        guard.check();
      }
    }
    column.resolve();
    emit(0, column.size(), points);
  }

  private void loadInParts() {
    List<Stretch> stretches = new ArrayList<>();
    for (int index = chain.size() - 1; index >= 0; index--) {
      stretches.addAll(split(chain.get(index), STRETCH_POINTS_MAX));
    }
    parts = partsOf(stretches);
    nextPart();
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

  /**
   * Reads pieces from the newest write back, and skips those that cannot hold a later point. A
   * string on top may hide a number in any older piece, so it sends the series the long way.
   */
  private void loadLatest(int series) {
    for (int piece = pieces.newest(series); piece != Pieces.NONE; piece = pieces.earlier(piece)) {
      boolean found = points.size() > 0;
      if (found && pieces.maxNanos(piece) <= points.timestamps()[0]) {
        continue;
      }
      column.clear();
      scans.get(pieces.source(piece)).readLatest(pieces.handle(piece), column);
      column.resolve();
      int last = column.size() - 1;
      if (last >= 0 && (!found || column.times()[last] > points.timestamps()[0])) {
        if (column.tags()[last] == Values.STRING) {
          loadAll(series, Integer.MAX_VALUE);
          return;
        }
        emit(last, 1, points);
      }
    }
  }

  private void emit(int from, int count, Points points) {
    strings.clear();
    points.reserve(count);
    points.setSize(count);
    System.arraycopy(column.times(), from, points.timestamps(), 0, count);
    long[] numbers = column.numbers();
    byte[] tags = column.tags();
    long[] values = points.values();
    byte[] kinds = points.kinds();
    for (int index = 0; index < count; index++) {
      int tag = tags[from + index];
      long number = numbers[from + index];
      if (tag <= Values.MAX_SCALE) {
        kinds[index] = Points.FLOAT;
        values[index] = Double.doubleToRawLongBits(Values.toDouble(number, tag));
      } else if (tag == Values.STRING) {
        points.setString(index, strings.computeIfAbsent(number, this::string));
      } else {
        kinds[index] =
            tag == Values.INTEGER
                ? Points.INTEGER
                : tag == Values.DOUBLE ? Points.FLOAT : Points.UNSIGNED;
        values[index] = number;
      }
    }
  }

  private String string(long span) {
    return new String(
        column.text().array(), Column.textOffset(span), Column.textLength(span), UTF_8);
  }

  @Override
  public SeriesKey key() {
    return key;
  }

  @Override
  public Points points() {
    return points;
  }
}
