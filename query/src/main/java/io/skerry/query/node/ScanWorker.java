package io.skerry.query.node;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryBudget;
import io.skerry.query.ReadSettings;
import io.skerry.query.node.RegionSource.Pinned;
import io.skerry.query.protocol.ReadMessage.Progress;
import io.skerry.series.Points;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Works through a scan's regions on the query pool, a slice at a time. A scan may have several
 * workers, which share a queue of regions. Only one job touches a worker at a time.
 */
final class ScanWorker {
  /** What a series costs beyond its points, counted in points. */
  private static final int SERIES_WORK = 16;

  private static final int WORK_BETWEEN_CLOCK_READS = 8192;

  /** A chunk ends inside a region only at this many pages: until then a retry is still possible. */
  private static final int CHUNK_PAGES_MAX = 4;

  /**
   * The outcome of one slice.
   *
   * @param released regions whose snapshots are no longer needed
   * @param chunk null if the slice completed none
   */
  record Step(List<Integer> released, @Nullable Slice chunk, Progress progress, boolean done) {}

  private final ScanJob job;
  private final Queue<Pinned> regions;
  private final QueryBudget budget;
  private final ReadSettings settings;
  private final LongSupplier clock;

  private List<Selection> selections = List.of();
  private @Nullable Collector collector;
  private @Nullable Pinned region;
  private int filter;
  private @Nullable SeriesCursor cursor;
  private final ByteWriter out = new ByteWriter();
  private final List<Integer> finishedInChunk = new ArrayList<>();

  ScanWorker(ScanJob job, LongSupplier clock) {
    this.job = job;
    this.clock = clock;
    regions = job.unscanned;
    budget = job.budget;
    settings = job.settings;
    job.addWorker();
  }

  /** Scans for about this long, or until a chunk is complete. */
  Step step(long sliceNanos) {
    Collector into = collector();
    long deadline = clock.getAsLong() + sliceNanos;
    List<Integer> released = new ArrayList<>();
    long work = 0;
    do {
      budget.check();
      if (region == null) {
        region = regions.poll();
        filter = 0;
      }
      if (region == null) {
        into.finish();
        return endChunk(released, true);
      }
      work += advance(into, region.snapshot());
      into.limitMemory();
      if (filter == selections.size()) {
        into.endRegion();
        released.add(region.region());
        finishedInChunk.add(region.region());
        region = null;
      }
      if (out.size() >= settings.pageBytes() * (region == null ? 1 : CHUNK_PAGES_MAX)) {
        return endChunk(released, false);
      }
    } while ((work < settings.sliceWork() && clock.getAsLong() < deadline)
        || (region == null && regions.isEmpty()));
    return new Step(released, null, Progress.NONE, false);
  }

  /** Called when no job is running. */
  void close() {
    if (cursor != null) {
      cursor.close();
      cursor = null;
    }
  }

  private Collector collector() {
    if (collector == null) {
      selections = job.decoded().selections();
      collector = Collector.of(job, out);
    }
    return collector;
  }

  /** Reads some series for the current filter, moving to the next filter at their end. */
  private int advance(Collector into, SeriesSnapshot snapshot) {
    if (cursor == null) {
      cursor = into.open(snapshot, selections.get(filter), budget);
    }
    SeriesCursor series = cursor;
    int work = SERIES_WORK;
    int workMax = Math.min(WORK_BETWEEN_CLOCK_READS, settings.sliceWork());
    int bytesMax = settings.pageBytes() * CHUNK_PAGES_MAX;
    while (series != null && series.next()) {
      Points points = series.points();
      work += SERIES_WORK + points.size();
      into.accept(filter, series.key(), points);
      if (work >= workMax || out.size() >= bytesMax) {
        return work;
      }
    }
    close();
    filter++;
    return work;
  }

  private Step endChunk(List<Integer> released, boolean done) {
    budget.reserve(out.size());
    Slice chunk = done ? out.slice() : Slice.of(out.toArray());
    out.reset();
    var progress =
        new Progress(List.copyOf(finishedInChunk), Optional.ofNullable(region).map(Pinned::region));
    finishedInChunk.clear();
    return new Step(released, chunk, progress, done);
  }
}
