package io.skerry.lsm.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.Spelling;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.coding.IntList;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Values;
import io.skerry.series.Bucket;
import io.skerry.series.Floats;
import io.skerry.series.Grouper;
import io.skerry.series.Points;
import io.skerry.series.Reservation;
import io.skerry.series.RollupMark;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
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

  private static final int NO_SERIES = -1;
  private static final int STRETCH_POINTS_MAX = 1 << 24;

  /** {@link Claims} are looked up slice by slice, and a buffer walks a whole stretch for each. */
  private static final int CLAIMED_STRETCH_POINTS_MAX = 1 << 13;

  /** More pieces than this are not read on the chance that they suffice, and then maybe again. */
  private static final int TRIED_PIECES_MAX = 2;

  private final List<SourceScan> scans;

  private final Selection.Need need;
  private final ScanGuard guard;
  private final KeyBatches batches;

  /** Each source's next metric in the batch, or null if it has no more. */
  private final @Nullable Slice[] nextMetrics;

  private final Pieces pieces;
  private final LatestPoints latest;

  /** The batch's series of the current metric. */
  private IntList listed = new IntList();

  private final IntList chain = new IntList();
  private final Column column;
  private final SeriesKey key = new SeriesKey();
  private final Points points = new Points();

  /** A chunk stores a repeated string once, and so must its decoded form. */
  private final Map<Long, String> strings = new HashMap<>();

  private String metric = "";
  private long batch;
  private int nextSeries;
  private int current;

  /** The current series, until its key is asked for. A sum of all series never asks. */
  private int unspelled = NO_SERIES;

  /** Whether the current series is all in the column, and not yet in {@link #points}. */
  private boolean onlyInColumn;

  /** Null unless the current series is in parts. */
  private @Nullable Parts parts;

  private final boolean hasCopies;

  /** What was asked for. If there are copies, the scans may have a wider range. */
  private final Selection asked;

  /** Null unless the selection has a matcher on the replica label. */
  private final @Nullable CopiesApart apart;

  /** If there are copies, the number of each piece's mark. */
  private final IntList pieceMarks = new IntList();

  /** That of each piece, if the reader wants them and the metric can have several. */
  private final IntList pieceSpellings = new IntList();

  private final Reservation spellingMemory;
  private final Reservation markMemory;
  private final ReplicaChoice choice;
  private final Margins margins;

  /** The last to be asked for, and the groups that it has found. */
  private @Nullable Grouper grouper;

  private @Nullable LabelMemo groups;

  /**
   * Opens a scan over sources given oldest first: a later source's point replaces an earlier's. It
   * joins an HA pair's copies without a look at any neighbours.
   */
  public static SeriesCursor open(List<Source> sources, Selection selection, ScanGuard guard) {
    return open(_ -> sources, selection, selection.minNanos(), 0, guard);
  }

  /**
   * The same, but it chooses among an HA pair's copies with the points around the range in view.
   *
   * @param sources gives those that a selection needs
   * @param earliestNanos before which no point counts
   * @param reachNanos that of the {@link ReplicaChoice}
   */
  public static SeriesCursor open(
      Function<Selection, List<Source>> sources,
      Selection selection,
      long earliestNanos,
      long reachNanos,
      ScanGuard guard) {
    Selection ofAllCopies = CopiesApart.ofAllCopies(selection);
    List<SourceScan> scans = scansOf(sources.apply(ofAllCopies), ofAllCopies, guard);
    boolean hasCopies = false;
    for (SourceScan scan : scans) {
      hasCopies = hasCopies || scan.hasCopies();
    }
    if (hasCopies && selection.need() != Selection.Need.LABELS) {
      long marginNanos = reachNanos + longestBucketNanos(scans);
      Selection wider =
          new Selection(
              ofAllCopies.matchers(),
              Math.max(earliestNanos, Timelines.before(selection.minNanos(), marginNanos)),
              Timelines.after(selection.maxNanos(), marginNanos),
              Selection.Need.ALL_POINTS);
      scans = scansOf(sources.apply(wider), wider, guard);
    }
    return scans.isEmpty()
        ? EMPTY
        : new MergingCursor(scans, selection, hasCopies, reachNanos, guard);
  }

  private static long longestBucketNanos(List<SourceScan> scans) {
    return TimeUnit.MILLISECONDS.toNanos(
        scans.stream().mapToLong(SourceScan::coarsestMillis).max().orElse(0));
  }

  /** A cursor that is to be moved with {@link #nextCopies} alone. */
  static MergingCursor overCopies(List<SourceScan> scans, long reachNanos, ScanGuard guard) {
    return new MergingCursor(scans, Selection.of(), true, reachNanos, guard);
  }

  /** Moves to the next series whose marks pass a test, without reading it. Null at the end. */
  @Nullable Copies nextCopies(Predicate<SortedSet<Slice>> wanted) {
    do {
      while (nextSeries < listed.size()) {
        int series = listed.get(nextSeries++);
        if (wanted.test(marksOf(series))) {
          Copies copies = copiesOf(series);
          batches.key(series, metric, key);
          return copies;
        }
      }
    } while (startMetric() || startBatch());
    return null;
  }

  /** Those of a series' copies, which may be claims. Rollups count as unmarked. */
  private SortedSet<Slice> marksOf(int series) {
    SortedSet<Slice> marks = new TreeSet<>(Slice::compare);
    for (int piece = pieces.newest(series); piece != Pieces.NONE; piece = pieces.earlier(piece)) {
      Slice mark = hasCopies ? batches.mark(pieceMarks.get(piece - 1)) : Slice.EMPTY;
      marks.add(RollupMark.ends(mark.array(), mark.offset(), mark.length()) ? Slice.EMPTY : mark);
    }
    return marks;
  }

  private static List<SourceScan> scansOf(
      List<Source> sources, Selection selection, ScanGuard guard) {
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
      List<SourceScan> scans,
      Selection selection,
      boolean hasCopies,
      long reachNanos,
      ScanGuard guard) {
    this.scans = scans;
    need = selection.need();
    this.hasCopies = hasCopies;
    asked = selection;
    apart = CopiesApart.of(selection);
    markMemory = new Reservation(guard);
    spellingMemory = new Reservation(guard);
    column = new Column(guard.wantsText());
    choice = new ReplicaChoice(reachNanos, selection.use());
    margins = new Margins(guard);
    this.guard = guard;
    batches = new KeyBatches(scans, hasCopies, guard);
    nextMetrics = new Slice[scans.size()];
    pieces = new Pieces(guard);
    latest = new LatestPoints(batches, guard);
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
    onlyInColumn = false;
    unspelled = NO_SERIES;
    do {
      if (nextSeries == 0
          && wanted == null
          && !hasCopies
          && apart == null
          && need == Selection.Need.ALL_POINTS) {
        announcePieces();
      }
      while (nextSeries < listed.size()) {
        int series = listed.get(nextSeries);
        current = series;
        if (wanted != null) {
          batches.key(series, metric, key);
          if (!wanted.test(key)) {
            nextSeries++;
            continue;
          }
        }
        if (apart != null && loadNextCopy(series, apart)) {
          return true;
        }
        nextSeries++;
        if (apart == null && load(series)) {
          unspelled = series;
          return true;
        }
      }
    } while (startMetric() || startBatch());
    return false;
  }

  /** Only buffers gain by knowing the order of the reads, and they are the newest sources. */
  private void announcePieces() {
    for (int index = 0; index < pieces.series().size(); index++) {
      int piece = pieces.newest(pieces.series().get(index));
      while (piece != Pieces.NONE && scans.get(pieces.source(piece)).expect(pieces.handle(piece))) {
        piece = pieces.earlier(piece);
      }
    }
  }

  @Override
  public boolean joinsCopies() {
    return hasCopies;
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
    for (int source = 0; source < nextMetrics.length; source++) {
      nextMetrics[source] = scans.get(source).nextMetric();
    }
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
    boolean readsLatest = need == Selection.Need.LATEST_NUMBER && !hasCopies;
    if (readsLatest) {
      readLatest(name);
    }
    boolean listsPieces = !readsLatest || apart != null || latest.mayHideNumbers();
    if (listsPieces) {
      pieces.clear(batches.size(), batches.sourceKeyCount());
      pieceMarks.clear();
      pieceSpellings.clear();
    }
    listed = listsPieces ? pieces.series() : latest.series();
    for (int source = 0; source < scans.size(); source++) {
      if (name.equals(nextMetrics[source])) {
        if (listsPieces) {
          listPieces(source);
        }
        nextMetrics[source] = scans.get(source).nextMetric();
      }
    }
    return true;
  }

  private void readLatest(Slice name) {
    latest.clear();
    for (int source = scans.size() - 1; source >= 0; source--) {
      if (name.equals(nextMetrics[source])) {
        guard.check();
        latest.read(source, scans.get(source));
      }
    }
  }

  private void listPieces(int source) {
    guard.check();
    SourceScan scan = scans.get(source);
    boolean spells = guard.wantsSpellings() && Spelling.mayDiffer(metric);
    SourceScan.PieceSink sink =
        (key, handle, maxNanos) -> {
          pieces.add(batches.number(source, key), source, handle, maxNanos);
          if (hasCopies) {
            markMemory.growTo(IntList.heapBytesToHold(pieceMarks.size() + 1L));
            pieceMarks.add(batches.markNumber(source, key));
          }
          if (spells) {
            spellingMemory.growTo(IntList.heapBytesToHold(pieceSpellings.size() + 1L));
            pieceSpellings.add(scan.spelling(key));
          }
        };
    if (need == Selection.Need.ALL_POINTS
        && !hasCopies
        && guard.partPoints() == Integer.MAX_VALUE) {
      scan.listLikelyPieces(sink);
    } else {
      scan.listPieces(sink);
    }
  }

  /** Fills in the points, and says whether the series is to be yielded. */
  private boolean load(int series) {
    points.clear();
    parts = null;
    if (hasCopies && need != Selection.Need.LABELS) {
      Copies copies = copiesOf(series);
      return copies.rollups().isEmpty()
          ? loadJoined(copies.bySender())
          : loadRolledUp(copies, copies.bySender());
    }
    switch (need) {
      case ALL_POINTS -> loadAll(series, asked.firstInstantNanos(), guard.partPoints());
      case LATEST_NUMBER -> loadLatest(series);
      case LABELS -> {
        // A split by 0.5.0 may have put the claimed samples into another region, which lists them.
        return !hasCopies || !marksOf(series).stream().allMatch(ReplicaMarks::isClaim);
      }
    }
    return pointCount() > 0;
  }

  private void listChain(int series) {
    chain.clear();
    for (int piece = pieces.newest(series); piece != Pieces.NONE; piece = pieces.earlier(piece)) {
      chain.add(piece);
    }
  }

  /** Loads the next of a series' copies that is selected and has points, if there is one. */
  private boolean loadNextCopy(int series, CopiesApart copies) {
    batches.key(series, metric, key);
    if (!copies.hasBegun()) {
      copies.begin(key, marksOf(series));
    }
    for (Slice mark = copies.next(); mark != null; mark = copies.next()) {
      if (copies.isWhole() ? load(series) : loadCopy(series, mark, copies)) {
        copies.key(key);
        return true;
      }
    }
    return false;
  }

  private boolean loadCopy(int series, Slice mark, CopiesApart wanted) {
    points.clear();
    parts = null;
    if (need == Selection.Need.LABELS) {
      return true;
    }
    Copies copies = copiesOf(series);
    if (mark.length() == 0) {
      // Nothing can write claims again, so an import gets the samples that have them as they show.
      boolean joinsClaims = wanted.isForImport();
      NavigableMap<Slice, List<Stretch>> raw = joinsClaims ? copies.bySender() : copies.stored();
      if (!wanted.keepsOverwritten()) {
        raw.tailMap(mark, false)
            .keySet()
            .removeIf(each -> !joinsClaims || !ReplicaMarks.isClaim(each));
      }
      return copies.rollups().isEmpty() ? loadJoined(raw) : loadRolledUp(copies, raw);
    }
    List<Stretch> copy = copies.ofReplica(mark, wanted.keepsOverwritten());
    parts = partsOf(inRange(copy, asked), wanted.keepsOverwritten());
    return nextPart();
  }

  /** A series of a scan that has copies, though this one may have none. */
  private boolean loadJoined(NavigableMap<Slice, List<Stretch>> copies) {
    if (copies.size() > 1
        && choice.use().isOfCounters()
        && guard.partPoints() == Integer.MAX_VALUE) {
      // Skew takes many neighbours to judge, and bears only on a change of replica.
      ChosenParts plain = chosen(copies, asked.withUse(Selection.Use.POINTS));
      parts = plain;
      if (!nextPart() || plain.isFirstSendersAlone(points)) {
        return points.size() > 0;
      }
    }
    parts = joined(copies, asked);
    return nextPart();
  }

  private boolean loadRolledUp(Copies copies, NavigableMap<Slice, List<Stretch>> raw) {
    parts = withRollups(copies, raw, asked, StoredRollups.neededBy(asked.use()));
    return nextPart();
  }

  RolledUpParts withRollups(
      Copies copies,
      NavigableMap<Slice, List<Stretch>> raw,
      Selection wanted,
      Set<RollupMark.Column> columns) {
    var stored =
        new StoredRollups(copies.rollups(), wanted.use(), columns, each -> partsOf(each, false));
    return new RolledUpParts(stored, times -> joined(raw, times), wanted, guard);
  }

  Parts joined(NavigableMap<Slice, List<Stretch>> copies, Selection wanted) {
    return copies.size() == 1
        ? partsOf(inRange(copies.firstEntry().getValue(), wanted), false)
        : chosen(copies, wanted);
  }

  private ChosenParts chosen(NavigableMap<Slice, List<Stretch>> copies, Selection wanted) {
    var by =
        new ReplicaChoice(
            choice.reachNanos(), wanted.use(), apart != null && apart.keepsOverwritten());
    List<List<Stretch>> bearing = new ArrayList<>(copies.values());
    if (copies.keySet().stream().anyMatch(ReplicaMarks::isClaim)) {
      // They are few among the unclaimed samples, so they need neighbours of their own.
      bearing.add(Claims.corrections(copies, guard));
    }
    List<Parts> each = new ArrayList<>();
    for (List<Stretch> copy : bearing) {
      each.add(partsOf(margins.narrow(copy, by, wanted.minNanos(), wanted.maxNanos()), true));
    }
    return new ChosenParts(
        List.copyOf(copies.keySet()), each, by, wanted.minNanos(), wanted.maxNanos(), guard);
  }

  private static List<Stretch> inRange(List<Stretch> copy, Selection wanted) {
    return Stretch.within(copy, wanted.minNanos(), wanted.maxNanos());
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
    return new Copies(all, guard);
  }

  private List<Stretch> split(int piece, int pointsMax) {
    int size = Math.min(Math.ceilDiv(guard.partPoints(), 2), pointsMax);
    return scans.get(pieces.source(piece)).split(pieces.handle(piece), size);
  }

  private Parts partsOf(List<Stretch> stretches, boolean keepsVoids) {
    Windows windows = new Windows(stretches, guard.partPoints(), guard);
    return new Parts() {
      @Override
      public boolean next(Points into) {
        while (windows.next(column)) {
          emit(0, column.size(), keepsVoids, into);
          if (into.size() > 0) {
            return true;
          }
        }
        return false;
      }

      @Override
      public void rewind() {
        windows.rewind();
      }
    };
  }

  private void loadAll(int series, long instantNanos, int weightMax) {
    boolean skips = instantNanos > asked.minNanos() && weightMax == Integer.MAX_VALUE;
    listChain(series);
    int newest = skips ? piecesFrom(instantNanos) : chain.size();
    if (!readChain(newest, skips, instantNanos, weightMax)) {
      loadInParts();
      return;
    }
    if (newest < chain.size() && !supersedesPiecesFrom(newest, instantNanos)) {
      readChain(chain.size(), skips, instantNanos, weightMax);
    }
    onlyInColumn = column.hasOnlyDecimals();
    if (onlyInColumn) {
      return;
    }
    for (int index = 0; skips && index < column.size(); index++) {
      if (Overwritten.hidesNumber(column.tags()[index], column.numbers()[index])) {
        loadAll(series, Long.MIN_VALUE, weightMax);
        return;
      }
    }
    emit(0, column.size(), false, points);
  }

  /** Fills the column from the chain's newest pieces, or returns false if they are too heavy. */
  private boolean readChain(int count, boolean skips, long instantNanos, int weightMax) {
    column.clear();
    for (int index = count - 1; index >= 0; index--) {
      int piece = chain.get(index);
      SourceScan scan = scans.get(pieces.source(piece));
      if (skips) {
        scan.readFrom(pieces.handle(piece), instantNanos, column);
      } else if (!scan.read(pieces.handle(piece), weightMax, column)) {
        return false;
      }
      guard.admitPoints(column.weight());
      if ((index & 63) == 63) {
        guard.check();
      }
    }
    column.resolve();
    return true;
  }

  /** How many of the chain's newest pieces to try first: those with all points after an instant. */
  private int piecesFrom(long instantNanos) {
    int count = chain.size();
    while (count > 1 && pieces.maxNanos(chain.get(count - 1)) <= instantNanos) {
      count--;
    }
    return count <= TRIED_PIECES_MAX ? count : chain.size();
  }

  /** Whether the column has a point by the instant that none of the older pieces comes after. */
  private boolean supersedesPiecesFrom(int first, long instantNanos) {
    long olderNanos = Long.MIN_VALUE;
    for (int index = first; index < chain.size(); index++) {
      olderNanos = Math.max(olderNanos, pieces.maxNanos(chain.get(index)));
    }
    int at = 0;
    while (at < column.size() && column.times()[at] < olderNanos) {
      at++;
    }
    return at < column.size() && column.times()[at] <= instantNanos;
  }

  private void loadInParts() {
    List<Stretch> stretches = new ArrayList<>();
    for (int index = chain.size() - 1; index >= 0; index--) {
      stretches.addAll(split(chain.get(index), STRETCH_POINTS_MAX));
    }
    parts = partsOf(stretches, false);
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

  /** A string or a void on top may hide a number in any piece, so that series goes the long way. */
  private void loadLatest(int series) {
    if (latest.hidesNumber(series)) {
      loadAll(series, Long.MIN_VALUE, Integer.MAX_VALUE);
    } else if (!latest.addDecimalTo(points, series)) {
      column.clear();
      latest.appendTo(column, series);
      emit(0, column.size(), false, points);
    }
  }

  private void emit(int from, int count, boolean keepsVoids, Points points) {
    strings.clear();
    points.reserve(count);
    points.setSize(count);
    System.arraycopy(column.times(), from, points.timestamps(), 0, count);
    long[] numbers = column.numbers();
    byte[] tags = column.tags();
    long[] values = points.values();
    byte[] kinds = points.kinds();
    boolean mayHaveVoids = false;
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
        mayHaveVoids |= number == Overwritten.VOID_BITS;
      }
    }
    if (mayHaveVoids && !keepsVoids) {
      Points all = new Points();
      all.addAll(points);
      points.clear();
      points.addAll(Timelines.only(all, at -> !Overwritten.isVoid(all, at)));
    }
  }

  private String string(long span) {
    return new String(
        column.text().array(), Column.textOffset(span), Column.textLength(span), UTF_8);
  }

  @Override
  public int spelling() {
    int spelling = Spelling.NO_LINE;
    if (pieceSpellings.size() > 0) {
      for (int piece = pieces.newest(current);
          piece != Pieces.NONE;
          piece = pieces.earlier(piece)) {
        spelling = Spelling.join(pieceSpellings.get(piece - 1), spelling);
      }
    }
    return spelling;
  }

  @Override
  public List<Bucket> buckets() {
    return parts instanceof RolledUpParts rolledUp ? rolledUp.buckets() : List.of();
  }

  @Override
  public SeriesKey key() {
    if (unspelled != NO_SERIES) {
      batches.key(unspelled, metric, key);
      unspelled = NO_SERIES;
    }
    return key;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public int group(Grouper by) {
    if (by != grouper) {
      grouper = by;
      if (groups != null) {
        guard.release(groups.heapBytes());
      }
      KeyTable table = batches.table();
      int keyCount = scans.getLast().keyCount();
      groups =
          table == null
              ? null
              : LabelMemo.of(table, by.labelNames(), Math.max(keyCount, batches.size()), guard);
    }
    if (groups == null || unspelled == NO_SERIES) {
      return by.groupOf(key());
    }
    int number = batches.tableNumber(unspelled);
    int group = groups.get(number);
    if (group == LabelMemo.UNKNOWN) {
      group = by.groupOf(key());
      groups.put(number, group);
    }
    return group;
  }

  @Override
  public Points points() {
    if (onlyInColumn) {
      onlyInColumn = false;
      emit(0, column.size(), false, points);
    }
    return points;
  }

  @Override
  public int pointCount() {
    return onlyInColumn ? column.size() : points.size();
  }

  @Override
  public @Nullable Floats floats() {
    return onlyInColumn ? column.toFloats() : null;
  }
}
