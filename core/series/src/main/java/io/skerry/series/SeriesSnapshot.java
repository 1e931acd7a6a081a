package io.skerry.series;

import io.skerry.base.bytes.Slice;
import java.util.List;
import java.util.function.Consumer;

/**
 * One region's data at one moment. Immutable and safe to read from several threads. Reads may block
 * on the object store, so they never run on a deciding loop.
 *
 * <p>A read that cannot see everything throws; it never returns less.
 */
public interface SeriesSnapshot extends AutoCloseable {
  /** Starts a scan of the series that match and have a point in the selection's time range. */
  SeriesCursor open(Selection selection, ScanGuard guard);

  /** Reports the label names of the selected series, {@code __name__} too, maybe repeatedly. */
  default void labelNames(Selection selection, ScanGuard guard, LabelSink names) {
    DistinctLabels.names(this, selection, guard, names);
  }

  /** Reports the values that one label has among the selected series, maybe repeatedly. */
  default void labelValues(String name, Selection selection, ScanGuard guard, LabelSink values) {
    DistinctLabels.values(this, name, selection, guard, values);
  }

  /**
   * Reports each selected series with the {@linkplain SeriesKey#spelling spelling} that each of its
   * files and buffers records. Points that have expired but are still stored count too.
   */
  default void spellings(Selection selection, ScanGuard guard, Consumer<SeriesKey> found) {
    try (SeriesCursor series = open(selection, guard)) {
      while (series.next()) {
        found.accept(series.key());
      }
    }
  }

  /** Whether a selected series has a point in the range, even one that has expired. */
  default boolean storesAny(Selection selection, ScanGuard guard) {
    try (SeriesCursor series = open(selection, guard)) {
      return series.next();
    }
  }

  /**
   * The state of the region that this shows, held until it is closed. By default, like no other.
   */
  default ChangeLog.Version version() {
    return new ChangeLog().now(0);
  }

  /**
   * Has the node's loop run this once if the node wants the snapshot's memory back, and may soon
   * end its reads. Call it on that loop.
   */
  default void whenWantedBack(Runnable hurry) {}

  /** How far a snapshot reached. It pins none of the snapshot's data. */
  interface Extent {
    Extent NOTHING = new Extent() {};
  }

  /**
   * Reports, maybe repeatedly, each series that has a point from {@code sinceNanos} on and that an
   * earlier snapshot of the region may have lacked. It may report others that have lately been
   * written, too. Returns what to pass to a later snapshot.
   */
  default Extent seriesBeyond(Extent earlier, long sinceNanos, Consumer<SeriesKey> found) {
    var recent = new Selection(List.of(), sinceNanos, Long.MAX_VALUE, Selection.Need.LABELS);
    try (SeriesCursor series = open(recent, ScanGuard.NONE)) {
      while (series.next()) {
        found.accept(series.key());
      }
    }
    return Extent.NOTHING;
  }

  /**
   * Reports the labels and the metric names of each series that has a point from {@code sinceNanos}
   * on, and maybe others, without reading a file. Returns false if it cannot.
   */
  default boolean outline(long sinceNanos, Consumer<Slice> keys, Consumer<Slice> metrics) {
    return false;
  }

  /** No more series have a point from {@code sinceNanos} on. It reads no file. */
  default long seriesAtMost(long sinceNanos) {
    return Long.MAX_VALUE;
  }

  /** A blocking job that brings into the caches what some scans will read from one file. */
  @FunctionalInterface
  interface Prefetch {
    /** Returns the jobs that it has found to be needed too. */
    List<Prefetch> run(ScanGuard guard);

    /** How much of the cache it fills, from 0 to 1, if that is known. */
    default double cacheShare() {
      return 0;
    }

    /** The size of the part of a file that it fetches, if that is known. */
    default long rangeBytes() {
      return 0;
    }

    /** If it fetches a whole file, the size of its requests. Of equal such jobs, one will do. */
    default long wholeBytes() {
      return 0;
    }
  }

  /** Jobs, to be run side by side, after which these scans seldom wait for the object store. */
  default List<Prefetch> prefetches(List<Selection> selections) {
    return List.of();
  }

  /** Counts work towards the region's load, in points read or the like. For any thread. */
  default void charge(long work) {}

  /** Releases the buffers and files that this snapshot pins. Called once, from any thread. */
  @Override
  void close();
}
