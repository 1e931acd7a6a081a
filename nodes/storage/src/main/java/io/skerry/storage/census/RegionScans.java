package io.skerry.storage.census;

import io.skerry.base.env.Loop;
import io.skerry.query.node.RegionSource;
import io.skerry.series.SeriesSnapshot;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs jobs on regions' snapshots, off the loop and a few at a time. The caller bounds them. */
final class RegionScans {
  private static final Logger LOG = LoggerFactory.getLogger(RegionScans.class);
  static final int RUNNING_MAX = 4;

  /** Slow jobs leave a place to the others. */
  private static final int SLOW_RUNNING_MAX = RUNNING_MAX - 1;

  private record Queued(boolean slow, Runnable start) {}

  private final Loop loop;
  private final RegionSource regions;
  private final Queue<Queued> queued = new ArrayDeque<>();
  private int running;
  private int slowRunning;

  RegionScans(Loop loop, RegionSource regions) {
    this.loop = loop;
    this.regions = regions;
  }

  int pending() {
    return running + queued.size();
  }

  /**
   * Calls back later, with nothing if the region is not led here or cannot be read.
   *
   * @param onBegun runs when the job has got its place
   */
  <T> void run(
      int region,
      boolean slow,
      Runnable onBegun,
      Function<SeriesSnapshot, T> job,
      Consumer<Optional<T>> onDone) {
    Consumer<Optional<T>> finish =
        result -> {
          running--;
          slowRunning -= slow ? 1 : 0;
          onDone.accept(result);
          startNext();
        };
    Runnable start =
        () -> {
          onBegun.run();
          regions.pin(new int[] {region}, false, all -> scan(all.getFirst(), job, finish));
        };
    queued.add(new Queued(slow, start));
    startNext();
  }

  private void startNext() {
    for (Iterator<Queued> jobs = queued.iterator(); running < RUNNING_MAX && jobs.hasNext(); ) {
      Queued next = jobs.next();
      if (!next.slow || slowRunning < SLOW_RUNNING_MAX) {
        jobs.remove();
        running++;
        slowRunning += next.slow ? 1 : 0;
        loop.post(next.start);
      }
    }
  }

  private <T> void scan(
      RegionSource.Answer answer, Function<SeriesSnapshot, T> job, Consumer<Optional<T>> finish) {
    if (!(answer instanceof RegionSource.Pinned(int region, SeriesSnapshot snapshot, _))) {
      finish.accept(Optional.empty());
      return;
    }
    loop.offload(
        Loop.Pool.FETCH,
        () -> job.apply(snapshot),
        result -> {
          snapshot.close();
          finish.accept(Optional.of(result));
        },
        failure -> {
          snapshot.close();
          LOG.debug("cannot read the series of region {}", region, failure);
          finish.accept(Optional.empty());
        });
  }
}
