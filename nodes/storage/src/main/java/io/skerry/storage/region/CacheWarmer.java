package io.skerry.storage.region;

import io.skerry.base.env.Loop;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesSnapshot.Prefetch;
import io.skerry.storage.data.RegionData;
import io.skerry.storage.files.ResultKeeper;
import io.skerry.storage.services.Services;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Fetches the files that rules will read, while a region that comes to this node is being replayed,
 * and for each region that it follows. A move waits for that, or an outage of the store that began
 * just then would fail every rule of the fleet for minutes. A region that is to be led here gets
 * its stored results too, which nothing waits for.
 */
public final class CacheWarmer {
  private static final Duration SILENCE = Duration.ofSeconds(3);
  private static final int RUNNING_MAX = 8;

  /** One region's fetches. */
  final class Warming {
    private final Deque<Prefetch> waiting;
    private final Runnable onDone;
    private int unfinished;
    private boolean failed;
    private boolean cancelled;

    private Warming(List<Prefetch> jobs, Runnable onDone) {
      waiting = new ArrayDeque<>(jobs);
      this.onDone = onDone;
      unfinished = jobs.size();
    }

    boolean isDone() {
      return unfinished == 0;
    }

    /** Whether it is not done for want of the store, and not just because that is slow. */
    boolean isStalled() {
      return failed || (!isDone() && loop.nowNanos() - progressNanos >= SILENCE.toNanos());
    }

    void cancel() {
      cancelled = true;
      queue.remove(this);
    }

    private void onFetched() {
      if (--unfinished == 0 && !cancelled) {
        onDone.run();
      }
    }

    private void onFailed() {
      failed = true;
      cancel();
    }
  }

  private final Services services;
  private final ResultKeeper results;
  private final Loop loop;
  private final SequencedSet<Warming> queue = new LinkedHashSet<>();
  private int running;
  private long progressNanos;

  public CacheWarmer(Services services, ResultKeeper results) {
    this.results = results;
    this.services = services;
    loop = services.loop();
  }

  /** Calls {@code onDone} later, unless the result is done already, stalls or is cancelled. */
  Warming forLeader(RegionData data, boolean withResults, Runnable onDone) {
    if (withResults) {
      results.load(data);
    }
    String manifest = data.checkpoint().key();
    return run(
        services.files().prefetchesForRules(data.manifest().files()).stream()
            .<Prefetch>map(file -> guard -> unlessLost(file, guard, manifest))
            .toList(),
        onDone);
  }

  /** If the store gives the manifest, the fault is the file's, and the old leader has it too. */
  private List<Prefetch> unlessLost(Prefetch file, ScanGuard guard, String manifest) {
    try {
      return file.run(guard);
    } catch (UncheckedIOException failure) {
      try {
        var _ = services.context().store().get(manifest);
        return List.of();
      } catch (IOException _) {
        throw failure;
      }
    }
  }

  /** Nothing waits for this. It also gets the table, which a follower never has to load. */
  Warming forFollower(RegionData data) {
    List<Prefetch> jobs =
        new ArrayList<>(services.files().prefetchesForRules(data.manifest().files()));
    List<String> objects = data.objectsToOpen();
    if (!objects.isEmpty()) {
      jobs.add(_ -> renew(objects));
    }
    return run(jobs, () -> {});
  }

  private List<Prefetch> renew(List<String> objects) {
    try {
      services.files().kept().renew(objects);
      return List.of();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private Warming run(List<Prefetch> jobs, Runnable onDone) {
    Warming warming = new Warming(jobs, onDone);
    if (!warming.isDone()) {
      queue.add(warming);
      fill();
    }
    return warming;
  }

  private void fill() {
    while (running < RUNNING_MAX && !queue.isEmpty()) {
      Warming warming = queue.getFirst();
      Prefetch job = warming.waiting.remove();
      if (warming.waiting.isEmpty()) {
        queue.removeFirst();
      }
      if (running++ == 0) {
        progressNanos = loop.nowNanos();
      }
      loop.offload(
          Loop.Pool.FETCH,
          () -> job.run(ScanGuard.NONE),
          _ -> {
            progressNanos = loop.nowNanos();
            onEnd(warming::onFetched);
          },
          _ -> onEnd(warming::onFailed));
    }
  }

  private void onEnd(Runnable outcome) {
    running--;
    outcome.run();
    fill();
  }
}
