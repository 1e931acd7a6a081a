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
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the files that rules will read, while a region that comes to this node is being replayed,
 * and for each region that it follows. A move waits for that only briefly, and not at all for a
 * store that is known to be in trouble. A region that is to be led here gets its stored results
 * too, which nothing waits for.
 */
public final class CacheWarmer {
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final int RUNNING_MAX = 8;

  /** One region's fetches. */
  final class Warming {
    private final Deque<Prefetch> waiting;
    private final Runnable onOver;
    private int unfinished;

    private boolean over;
    private Loop.@Nullable Timer patience;

    private Warming(List<Prefetch> jobs, Runnable onOver) {
      waiting = new ArrayDeque<>(jobs);
      this.onOver = onOver;
      unfinished = jobs.size();
      over = jobs.isEmpty();
    }

    boolean isOver() {
      return over;
    }

    void cancel() {
      over = true;
      queue.remove(this);
      if (patience != null) {
        patience.cancel();
      }
    }

    private void end() {
      if (!isOver()) {
        cancel();
        onOver.run();
      }
    }
  }

  private final Services services;
  private final ResultKeeper results;
  private final Loop loop;
  private final BooleanSupplier storeTroubled;
  private final SequencedSet<Warming> queue = new LinkedHashSet<>();
  private int running;
  private long progressNanos;

  public CacheWarmer(Services services, ResultKeeper results, BooleanSupplier storeTroubled) {
    this.results = results;
    this.services = services;
    this.storeTroubled = storeTroubled;
    loop = services.loop();
  }

  /** Calls {@code onOver} later, unless the result is over already or is cancelled. */
  Warming beforeMove(RegionData data, Runnable onOver) {
    boolean hangs = running > 0 && loop.nowNanos() - progressNanos >= PATIENCE.toNanos();
    Warming warming =
        hangs || storeTroubled.getAsBoolean() ? run(List.of(), onOver) : start(data, onOver);
    if (!warming.over) {
      warming.patience = loop.after(PATIENCE, warming::end);
    }
    return warming;
  }

  /** Nothing waits for this. */
  Warming afterFailover(RegionData data) {
    return start(data, () -> {});
  }

  /** Nothing waits for this either. It also gets the table, which a follower never has to load. */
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

  private Warming start(RegionData data, Runnable onOver) {
    results.load(data);
    return run(services.files().prefetchesForRules(data.manifest().files()), onOver);
  }

  private Warming run(List<Prefetch> jobs, Runnable onOver) {
    Warming warming = new Warming(jobs, onOver);
    if (!warming.over) {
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
          _ -> onEnd(warming, --warming.unfinished == 0),
          _ -> onEnd(warming, true));
    }
  }

  private void onEnd(Warming warming, boolean isLast) {
    running--;
    progressNanos = loop.nowNanos();
    if (isLast) {
      warming.end();
    }
    fill();
  }
}
