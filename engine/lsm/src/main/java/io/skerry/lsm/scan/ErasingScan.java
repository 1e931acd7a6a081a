package io.skerry.lsm.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.lsm.migration.WriteOrder;
import io.skerry.rows.Values;
import io.skerry.series.ByteKeyTable;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.DeletedPoints;
import io.skerry.series.retention.Erasure;
import io.skerry.series.retention.SparedKeys;
import io.skerry.series.retention.TimeRanges;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A scan of one source, without the points that its {@link Erasure} covers. */
final class ErasingScan implements SourceScan {
  private record Piece(int keyNumber, long handle, long maxNanos) {}

  /** Matching up one key, which is the scan's unit of work, costs as much as this many steps. */
  private static final int STEPS_PER_KEY = 8;

  /** Stands for the times of a key that must be looked up for each of its metrics. */
  private static final TimeRanges BY_METRIC = TimeRanges.NONE.with(0, 0);

  private final SourceScan scan;
  private final ScanGuard guard;
  private final TimeRanges ordinary;
  private final Erasure erasure;
  private final Selection selection;
  private final SeriesKey key = new SeriesKey();

  /** By handle, for those pieces of the current metric that are gone only in part. */
  private final Map<Long, TimeRanges> partlyGone = new HashMap<>();

  private final boolean namesMetrics;

  /** Null unless what earlier scans found is enough to clear a key. */
  private final @Nullable SparedKeys spared;

  /** For each key of the batch, what is gone under any ordinary metric; null until it is needed. */
  private @Nullable TimeRanges[] byKey = {};

  private int batchStart;
  private boolean ordinaryMetric;
  private String metric = "";
  private int lastKeyNumber;
  private TimeRanges lastGone = TimeRanges.NONE;

  ErasingScan(SourceScan scan, Erasure erasure, Selection selection, ScanGuard guard) {
    this.guard = guard;
    ordinary = erasure.ordinary();
    namesMetrics = erasure.namesMetrics();
    this.scan = scan;
    this.erasure = erasure;
    this.selection = selection;
    DeletedPoints deleted = erasure.deleted();
    spared =
        deleted != null && erasure.onlyDeletesSingleOutKeys() && scan.storedKeyCount() > 0
            ? deleted.spared(scan.storedKeyCount())
            : null;
  }

  @Override
  public int keyCount() {
    return scan.keyCount();
  }

  @Override
  public void key(int number, String name, SeriesKey into) {
    scan.key(number, name, into);
  }

  @Override
  public @Nullable KeyTable table() {
    return scan.table();
  }

  @Override
  public int @Nullable [] numbersIn(KeyTable table) {
    return scan.numbersIn(table);
  }

  @Override
  public boolean mayHaveCopies() {
    return scan.mayHaveCopies();
  }

  @Override
  public void keep(ByteKeyTable keys, boolean members) {
    scan.keep(keys, members);
  }

  @Override
  public int[] marked() {
    return scan.marked();
  }

  @Override
  public SourceScan handOver(int[] numbers) {
    return new ErasingScan(scan.handOver(numbers), erasure, selection, guard);
  }

  @Override
  public boolean ordersWrites() {
    return scan.ordersWrites();
  }

  @Override
  public WriteOrder writeOrder(long handle) {
    return scan.writeOrder(handle);
  }

  @Override
  public void sortKeys() {
    scan.sortKeys();
  }

  @Override
  public void startBatch(int from, int to) {
    scan.startBatch(from, to);
    batchStart = from;
    byKey = new TimeRanges[to - from];
    long work = (long) (to - from) * erasure.stepsPerKey() / STEPS_PER_KEY;
    guard.admitKeys(Math.clamp(work, 0, Integer.MAX_VALUE));
  }

  @Override
  public @Nullable Slice nextMetric() {
    Slice name = scan.nextMetric();
    if (name != null) {
      metric = new String(name.array(), name.offset(), name.length(), UTF_8);
      ordinaryMetric = !erasure.singlesOutMetric(metric);
    }
    return name;
  }

  @Override
  public void listPieces(PieceSink sink) {
    list(scan::listPieces, sink);
  }

  @Override
  public void listLikelyPieces(PieceSink sink) {
    list(scan::listLikelyPieces, sink);
  }

  @Override
  public int spelling(int keyNumber) {
    return scan.spelling(keyNumber);
  }

  private void list(Consumer<PieceSink> stored, PieceSink sink) {
    partlyGone.clear();
    lastKeyNumber = -1;
    // A listing of labels reads no points, but must not name a series whose points were deleted.
    boolean mustLook = selection.need() == Selection.Need.LABELS && erasure.deleted() != null;
    List<Piece> doubtful = new ArrayList<>();
    stored.accept(
        (keyNumber, handle, maxNanos) -> {
          TimeRanges gone = goneOf(keyNumber);
          long last = Math.min(maxNanos, selection.maxNanos());
          if (gone.isEmpty() || !gone.overlaps(selection.minNanos(), last)) {
            if (mayBeGoneAround(gone, maxNanos)) {
              doubtful.add(new Piece(keyNumber, handle, maxNanos));
            } else {
              sink.accept(keyNumber, handle, maxNanos);
            }
          } else if (!gone.covers(selection.minNanos(), last)) {
            partlyGone.put(handle, gone);
            if (mustLook || mayHaveExpired(maxNanos)) {
              doubtful.add(new Piece(keyNumber, handle, maxNanos));
            } else {
              sink.accept(keyNumber, handle, maxNanos);
            }
          }
        });
    for (Piece piece : doubtful) {
      if (hasPoints(piece.handle)) {
        sink.accept(piece.keyNumber, piece.handle, piece.maxNanos);
      }
    }
  }

  /** A point that is gone may hide an earlier one, as a string does, and so is offered as one. */
  @Override
  public void offerLatest(LatestSink sink) {
    lastKeyNumber = -1;
    scan.offerLatest(
        new LatestSink() {
          @Override
          public boolean wants(int keyNumber, long maxNanos) {
            return sink.wants(keyNumber, maxNanos)
                && !goneOf(keyNumber).covers(selection.minNanos(), maxNanos);
          }

          @Override
          public void offer(int keyNumber, long nanos, int order, int tag, long number) {
            boolean gone = goneOf(keyNumber).contains(nanos);
            sink.offer(keyNumber, nanos, order, gone ? Values.STRING : tag, number);
          }
        });
  }

  private TimeRanges judge(int keyNumber) {
    if (spared != null && spared.has(scan.storedNumber(keyNumber))) {
      return ordinary;
    }
    scan.key(keyNumber, metric, key);
    if (erasure.singlesOutKey(key)) {
      return namesMetrics ? BY_METRIC : erasure.of(key);
    } else if (spared != null) {
      spared.add(scan.storedNumber(keyNumber));
    }
    return ordinary;
  }

  @SuppressWarnings("ReferenceEquality")
  private TimeRanges goneOf(int keyNumber) {
    if (ordinaryMetric) {
      TimeRanges gone = byKey[keyNumber - batchStart];
      if (gone == null) {
        gone = judge(keyNumber);
        byKey[keyNumber - batchStart] = gone;
      }
      if (gone != BY_METRIC) {
        return gone;
      }
    }
    if (keyNumber != lastKeyNumber) {
      lastKeyNumber = keyNumber;
      scan.key(keyNumber, metric, key);
      lastGone = erasure.of(erasure.deleted() == null ? key : key.spelled(spelling(keyNumber)));
    }
    return lastGone;
  }

  /** A piece is listed by its bounds, which may be points on both sides of the range, all gone. */
  private boolean mayBeGoneAround(TimeRanges gone, long pieceMaxNanos) {
    return selection.need() == Selection.Need.LABELS
        && pieceMaxNanos > selection.maxNanos()
        && gone.overlaps(selection.maxNanos(), pieceMaxNanos);
  }

  /** A piece that ends within the range ends with a point. Of any other, the end is not known. */
  private boolean mayHaveExpired(long pieceMaxNanos) {
    return selection.need() == Selection.Need.LABELS && pieceMaxNanos >= selection.maxNanos();
  }

  private boolean hasPoints(long handle) {
    Column column = new Column(false);
    for (Stretch stretch : split(handle, Column.CHUNK_POINTS)) {
      column.clear();
      stretch.reader().read(stretch.minNanos(), stretch.maxNanos(), Integer.MAX_VALUE, column);
      if (column.size() > 0) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean read(long handle, int weightMax, Column into) {
    int from = into.size();
    boolean complete = scan.read(handle, weightMax, into);
    if (!partlyGone.isEmpty()) {
      into.erase(from, partlyGone.getOrDefault(handle, TimeRanges.NONE));
    }
    return complete;
  }

  @Override
  public void readFrom(long handle, long instantNanos, Column into) {
    if (!partlyGone.isEmpty() && partlyGone.containsKey(handle)) {
      read(handle, Integer.MAX_VALUE, into);
    } else {
      scan.readFrom(handle, instantNanos, into);
    }
  }

  @Override
  public List<Stretch> split(long handle, int points) {
    TimeRanges gone = partlyGone.getOrDefault(handle, TimeRanges.NONE);
    return scan.split(handle, points).stream()
        .filter(stretch -> !gone.covers(stretch.minNanos(), stretch.maxNanos()))
        .map(stretch -> without(stretch, gone))
        .toList();
  }

  private static Stretch without(Stretch stretch, TimeRanges gone) {
    return new Stretch(
        stretch.minNanos(),
        stretch.maxNanos(),
        (fromNanos, toNanos, weightMax, into) -> {
          int from = into.size();
          boolean complete = stretch.reader().read(fromNanos, toNanos, weightMax, into);
          into.erase(from, gone);
          return complete;
        });
  }
}
