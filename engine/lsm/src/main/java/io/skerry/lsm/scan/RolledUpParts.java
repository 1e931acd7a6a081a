package io.skerry.lsm.scan;

import io.skerry.series.Bucket;
import io.skerry.series.Points;
import io.skerry.series.RollupMark;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.retention.Rollup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A series' raw points and rollups, read as one. Each point is in either, never both.
 *
 * <p>A raw point lies within a bucket only if a write that was given up has landed very late. It
 * may repeat one that the bucket holds, so it does not count.
 */
final class RolledUpParts implements Parts {
  /** The heap that a bucket takes, counted in points. */
  private static final int BUCKET_WEIGHT = 5;

  private static final int WEIGHT_ADMITTED_AT_ONCE = 256;

  private final StoredRollups stored;
  private final Function<Selection, Parts> rawParts;
  private final Selection asked;

  private final ScanGuard guard;

  /** Whether the reader gets a bucket's last point in its place. */
  private final boolean showsPoints;

  /**
   * Whether a bucket of one point still comes as one. A limit on revisions must know it for one.
   */
  private final boolean keepsPointsApart;

  private final long[] hiddenNanos;

  /** Null before the first part. */
  private @Nullable PointWalk raw;

  private StoredRollups.Walk pieces = () -> null;
  private @Nullable Bucket ahead;
  private List<Bucket> buckets = List.of();

  RolledUpParts(
      StoredRollups stored, Function<Selection, Parts> rawParts, Selection asked, ScanGuard guard) {
    this.stored = stored;
    this.rawParts = rawParts;
    this.asked = asked;

    this.guard = guard;
    showsPoints =
        asked.use() == Selection.Use.POINTS
            || asked.use() == Selection.Use.REMOTE_READ
            || asked.use() == Selection.Use.REMOTE_COUNTERS
            || asked.use() == Selection.Use.REMOVAL;
    keepsPointsApart = stored.keepsPointsApart() || asked.limitsRevision();
    hiddenNanos = stored.laterNanos(RollupMark.Column.HIDES);
  }

  /** Those that go with the latest part, which may then have no points. */
  List<Bucket> buckets() {
    return buckets;
  }

  @Override
  public boolean next(Points into) {
    if (raw == null) {
      long[] endNanos =
          Arrays.stream(stored.laterNanos(RollupMark.Column.ENDS))
              .filter(nanos -> asked.minNanos() <= nanos && nanos <= asked.maxNanos())
              .distinct()
              .toArray();
      raw = new PointWalk(NotedParts.ended(rawParts.apply(asked), endNanos));
      pieces = stored.pieces(asked.minNanos(), asked.maxNanos());
      pieces = showsPoints ? new LastOfBuckets(pieces) : pieces;
      ahead = pieces.next();
    }
    into.clear();
    buckets = new ArrayList<>();
    int admitted = 0;
    while (into.size() + buckets.size() < guard.partPoints()) {
      if (raw.hasPoint() && (ahead == null || raw.nanos() <= ahead.lastNanos())) {
        if ((ahead == null || raw.nanos() < ahead.firstNanos())
            && Arrays.binarySearch(hiddenNanos, raw.nanos()) < 0) {
          raw.copyTo(into);
        }
        raw.advance();
      } else if (ahead != null) {
        if (isAsked(ahead)) {
          give(ahead, into);
        }
        ahead = pieces.next();
      } else {
        break;
      }
      int weight = 2 * into.size() + BUCKET_WEIGHT * buckets.size();
      if (weight > admitted) {
        admitted = weight + WEIGHT_ADMITTED_AT_ONCE;
        guard.admitPoints(admitted);
      }
    }
    return into.size() > 0 || !buckets.isEmpty();
  }

  private boolean isAsked(Bucket piece) {
    long first = showsPoints ? piece.lastNanos() : piece.firstNanos();
    long last = piece.lastNanos();
    if (asked.use() == Selection.Use.REMOVAL || asked.use() == Selection.Use.RESTORE) {
      first = Rollup.bucketStart(last, piece.resolutionMillis());
      last = Rollup.bucketEnd(last, piece.resolutionMillis());
    }
    return first <= asked.maxNanos() && asked.minNanos() <= last;
  }

  private void give(Bucket piece, Points into) {
    if (showsPoints || (piece.count() == 1 && !keepsPointsApart)) {
      into.add(piece.lastNanos(), piece.lastKind(), piece.lastBits());
    } else {
      buckets.add(piece);
    }
  }

  @Override
  public void rewind() {
    raw = null;
  }
}
