package io.skerry.query.node;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryBudget;
import io.skerry.query.ReadSettings;
import io.skerry.query.node.RegionSource.Pinned;
import io.skerry.query.protocol.ReadMessage.Progress;
import io.skerry.query.protocol.ReadTask;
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

  private final Slice codedTask;
  private final Queue<Pinned> regions;
  private final QueryBudget budget;
  private final ReadSettings settings;
  private final LongSupplier clock;

  private List<Selection> selections = List.of();
  private @Nullable Collector collector;
  private @Nullable Pinned region;
  private int filter;
  private @Nullable SeriesCursor cursor;
  private ByteWriter out = new ByteWriter();
  private final List<Integer> finishedInChunk = new ArrayList<>();

  ScanWorker(
      Slice codedTask,
      Queue<Pinned> regions,
      QueryBudget budget,
      ReadSettings settings,
      LongSupplier clock) {
    this.codedTask = codedTask;
    this.regions = regions;
    this.budget = budget;
    this.settings = settings;
    this.clock = clock;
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
        into.finish(out);
        return endChunk(released, true);
      }
      work += advance(into, region.snapshot());
      if (filter == selections.size()) {
        released.add(region.region());
        finishedInChunk.add(region.region());
        region = null;
      }
      if (into.streams()
          && out.size() >= settings.pageBytes() * (region == null ? 1 : CHUNK_PAGES_MAX)) {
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
      ReadTask task = ReadTask.CODEC.decode(codedTask);
      selections = task.filters().stream().map(ReadTask.Filter::compile).toList();
      collector = Collector.of(task, selections, budget);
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
      into.accept(filter, series.key(), points, out);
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
    Slice chunk = out.slice();
    out = new ByteWriter(done ? 0 : settings.pageBytes());
    var progress =
        new Progress(List.copyOf(finishedInChunk), Optional.ofNullable(region).map(Pinned::region));
    finishedInChunk.clear();
    return new Step(released, chunk, progress, done);
  }
}
