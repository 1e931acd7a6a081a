package io.skerry.lsm.scan;

import io.skerry.base.bytes.Slice;
import io.skerry.lsm.coding.Column;
import io.skerry.series.Bucket;
import io.skerry.series.Points;
import io.skerry.series.RollupMark;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesKey;
import io.skerry.series.retention.Rollup;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Goes through every series of some sources, for one who rolls them up. It reads in parts. */
public final class StoredSeries {
  private static final ScanGuard IN_PARTS = ScanGuard.inParts(Copies.WINDOW_POINTS);

  private final List<Source> sources;
  private final Selection range;
  private final CopiesWalk walk;
  private final CopyJoin join;
  private final long pairReachNanos;
  private final Column column = new Column(false);
  private @Nullable Copies copies;
  private boolean metRarePolls;

  /** The sources come oldest first. */
  public StoredSeries(List<Source> sources, long minNanos, long maxNanos, long pairReachNanos) {
    this.sources = sources;
    this.pairReachNanos = pairReachNanos;
    range = Selection.of().between(minNanos, maxNanos);
    List<Source> read = minNanos <= maxNanos ? sources : List.of();
    walk = new CopiesWalk(OpenScans.of(read, range, IN_PARTS), IN_PARTS);
    join = new CopyJoin(pairReachNanos, new Listener());
  }

  private final class Listener implements ScanGuard {
    @Override
    public void check() {}

    @Override
    public int partPoints() {
      return IN_PARTS.partPoints();
    }

    @Override
    public void onRarePolls() {
      metRarePolls = true;
    }
  }

  /** Whether the raw points read of it so far have {@linkplain ScanGuard#onRarePolls any}. */
  public boolean metRarePolls() {
    return metRarePolls;
  }

  /** See {@link CopyJoin#doubtedBuckets}. */
  public LongStream doubtedBuckets(Selection asked) {
    return join.doubtedBuckets(copies(), asked);
  }

  public boolean next() {
    metRarePolls = false;
    copies = walk.next() ? walk.copies() : null;
    return copies != null;
  }

  public SeriesKey key() {
    return walk.key();
  }

  /** Blocks. Has a search read all that it goes through. */
  public void offerTo(SpellingSearch search) {
    sources.reversed().forEach(source -> search.read(source, range));
  }

  private Copies copies() {
    return Objects.requireNonNull(copies);
  }

  /** The end of any of its buckets that a time may lie in, or else that time. */
  public long throughBucket(long nanos) {
    return copies().rollups().keySet().stream()
        .mapToLong(mark -> Rollup.bucketEnd(nanos, mark.resolutionMillis()))
        .reduce(nanos, Math::max);
  }

  /** Whether a reader of counters may see other points than other readers do. */
  public boolean dependsOnUse() {
    return copies().pieces().stream().anyMatch(Copies.Piece::isMarked)
        || copies().rollups().keySet().stream()
            .anyMatch(
                mark ->
                    mark.readers() != RollupMark.Readers.ALL
                        || mark.column() == RollupMark.Column.ENDS
                        || mark.column() == RollupMark.Column.NEIGHBOURS);
  }

  /** Sets the numbers of the sources that may hold something of it within a range. */
  public void noteSources(long minNanos, long maxNanos, BitSet numbers) {
    copies()
        .piecesAndRollups()
        .filter(piece -> !Stretch.within(piece.stretches(), minNanos, maxNanos).isEmpty())
        .forEach(piece -> numbers.set(piece.source()));
  }

  /**
   * The time of its first stored point that is finer than a resolution, if that is before a time. A
   * bucket counts by its last point, and only if that resolution is a multiple of its own.
   */
  public OptionalLong firstFiner(long resolutionMillis, long beforeNanos) {
    List<Stretch> finer = new ArrayList<>();
    copies().pieces().forEach(piece -> finer.addAll(piece.stretches()));
    copies().revisions().values().forEach(finer::addAll);
    copies()
        .rollups()
        .forEach(
            (mark, stretches) -> {
              if (mark.column() != RollupMark.Column.FIRST
                  && mark.resolutionMillis() < resolutionMillis
                  && resolutionMillis % mark.resolutionMillis() == 0) {
                finer.addAll(stretches);
              }
            });
    return beforeNanos > Long.MIN_VALUE
            && new Windows(
                    Stretch.within(finer, Long.MIN_VALUE, beforeNanos - 1),
                    Copies.WINDOW_POINTS,
                    IN_PARTS)
                .next(column)
        ? OptionalLong.of(column.times()[0])
        : OptionalLong.empty();
  }

  /**
   * The first few points in a range that a read would show, if it had nothing from before but these
   * words of {@link Neighbours}.
   */
  public Points firstShownAfter(Points words, Selection asked, int count) {
    NavigableMap<Slice, List<Stretch>> later = copies().bySender();
    later.replaceAll((_, copy) -> Stretch.within(copy, asked.minNanos(), Long.MAX_VALUE));
    Parts parts = join.joined(Neighbours.ofWords(words).beneath(later), asked);
    Points shown = new Points();
    for (Points part = new Points(); shown.size() < count && parts.next(part); ) {
      shown.addAll(part);
    }
    return Timelines.only(shown, at -> at < count);
  }

  /** The words of the {@link Neighbours} that bear on a range, from a time on. */
  public Points neighboursBefore(Selection next, long minNanos) {
    long endNanos = next.minNanos();
    return Neighbours.of(
            join.neighbours(copies(), next).beneath(copies().bySender()),
            Math.max(minNanos, Timelines.before(endNanos, pairReachNanos)),
            endNanos - 1)
        .words(endNanos);
  }

  /** Gives what a read would show, part by part. It lasts until the next series. */
  public interface Reading {
    /** Gives the next part's raw points and pieces of rollups, or returns false at the end. */
    boolean next(BiConsumer<Points, List<Bucket>> reader);
  }

  public Reading read(Selection asked) {
    NavigableMap<Slice, List<Stretch>> raw = copies().bySender();
    RolledUpParts parts =
        join.withRollups(
            copies().rollups(),
            times -> join.joinedAsNoted(copies(), raw, times),
            asked,
            EnumSet.allOf(RollupMark.Column.class));
    Points points = new Points();
    return reader -> {
      boolean found = parts.next(points);
      reader.accept(points, parts.buckets());
      return found;
    };
  }
}
