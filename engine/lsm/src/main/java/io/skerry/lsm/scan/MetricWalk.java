package io.skerry.lsm.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.base.Spelling;
import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.IntList;
import io.skerry.series.Reservation;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Goes through several scans a batch of keys at a time, and within it a metric at a time. The keys
 * of a batch are matched up once, and from then on a series is a number.
 */
final class MetricWalk {
  private final List<SourceScan> scans;
  private final boolean joinsMarks;
  private final ScanGuard guard;
  private final KeyBatches batches;

  /** Each source's current or next metric in the batch, or null if it has no more. */
  private final @Nullable Slice[] metrics;

  private final Pieces pieces;

  /** If it joins marks, the number of each piece's. */
  private final IntList pieceMarks = new IntList();

  /** That of each piece, if the reader wants them and the metric can have several. */
  private final IntList pieceSpellings = new IntList();

  private final Reservation spellingMemory;
  private final Reservation markMemory;
  private @Nullable Slice name;
  private String metric = "";
  private long batch;

  /** If it {@code joinsMarks}, keys that differ only in their marks are one series. */
  MetricWalk(List<SourceScan> scans, boolean joinsMarks, ScanGuard guard) {
    this.scans = scans;
    this.joinsMarks = joinsMarks;
    this.guard = guard;
    markMemory = new Reservation(guard);
    spellingMemory = new Reservation(guard);
    batches = new KeyBatches(scans, joinsMarks, guard);
    metrics = new Slice[scans.size()];
    pieces = new Pieces(guard);
  }

  /** Moves to the next metric, which may be in the next batch, or returns false at the end. */
  boolean next() {
    for (int source = 0; source < metrics.length; source++) {
      if (isIn(source)) {
        metrics[source] = scans.get(source).nextMetric();
      }
    }
    while (!findLowestMetric()) {
      if (!batches.next()) {
        return false;
      }
      batch++;
      Arrays.setAll(metrics, source -> scans.get(source).nextMetric());
    }
    return true;
  }

  private boolean findLowestMetric() {
    Slice lowest = null;
    for (Slice each : metrics) {
      if (each != null && (lowest == null || Slice.compare(each, lowest) < 0)) {
        lowest = each;
      }
    }
    name = lowest == null ? null : Slice.of(lowest.toArray());
    metric = name == null ? "" : new String(name.array(), UTF_8);
    return name != null;
  }

  /** Whether a source has the current metric. */
  boolean isIn(int source) {
    return name != null && name.equals(metrics[source]);
  }

  /** Fills the {@link #pieces}. See {@link SourceScan#listLikelyPieces}. */
  void listPieces(boolean likelyOnes) {
    pieces.clear(batches.size(), batches.sourceKeyCount());
    pieceMarks.clear();
    pieceSpellings.clear();
    for (int source = 0; source < scans.size(); source++) {
      if (isIn(source)) {
        guard.check();
        if (likelyOnes) {
          scans.get(source).listLikelyPieces(sinkFor(source));
        } else {
          scans.get(source).listPieces(sinkFor(source));
        }
      }
    }
  }

  private SourceScan.PieceSink sinkFor(int source) {
    SourceScan scan = scans.get(source);
    boolean spells = guard.wantsSpellings() && Spelling.mayDiffer(metric);
    return (key, handle, maxNanos) -> {
      pieces.add(batches.number(source, key), source, handle, maxNanos);
      if (joinsMarks) {
        markMemory.growTo(IntList.heapBytesToHold(pieceMarks.size() + 1L));
        pieceMarks.add(batches.markNumber(source, key));
      }
      if (spells) {
        spellingMemory.growTo(IntList.heapBytesToHold(pieceSpellings.size() + 1L));
        pieceSpellings.add(scan.spelling(key));
      }
    };
  }

  Pieces pieces() {
    return pieces;
  }

  KeyBatches batches() {
    return batches;
  }

  long batch() {
    return batch;
  }

  /** Points {@code into} at a series of the current metric. */
  void key(int series, SeriesKey into) {
    batches.key(series, metric, into);
  }

  /** Only if it joins marks. */
  Slice markOf(int piece) {
    return batches.mark(pieceMarks.get(piece - 1));
  }

  /** See {@link SeriesCursor#spelling}. */
  int spellingOf(int series) {
    int spelling = Spelling.NO_LINE;
    if (pieceSpellings.size() > 0) {
      for (int piece = pieces.newest(series); piece != Pieces.NONE; piece = pieces.earlier(piece)) {
        spelling = Spelling.join(pieceSpellings.get(piece - 1), spelling);
      }
    }
    return spelling;
  }

  /** Cuts a piece into stretches that suit the reader's parts, and have at most so many points. */
  List<Stretch> split(int piece, int pointsMax) {
    int size = Math.min(Math.ceilDiv(guard.partPoints(), 2), pointsMax);
    return scans.get(pieces.source(piece)).split(pieces.handle(piece), size);
  }
}
