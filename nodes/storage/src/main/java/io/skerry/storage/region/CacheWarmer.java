package io.skerry.storage.region;

import io.skerry.base.env.Loop;
import io.skerry.lsm.FileInfo;
import io.skerry.series.ScanGuard;
import io.skerry.series.SeriesSnapshot.Prefetch;
import io.skerry.storage.services.Services;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the files that rules read while a region that moves here still has its old leader. The
 * move waits for that only briefly, and not at all for a store that is known to be in trouble.
 */
public final class CacheWarmer {
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final int RUNNING_MAX = 4;

  /** One region's fetches. */
  final class Warming {
    private final Deque<Prefetch> waiting;
    private final Runnable onOver;
    private int unfinished;

    /** Null once it is over. */
    private Loop.@Nullable Timer patience;

    private Warming(List<Prefetch> jobs, Runnable onOver) {
      waiting = new ArrayDeque<>(jobs);
      this.onOver = onOver;
      unfinished = jobs.size();
    }

    boolean isOver() {
      return patience == null;
    }

    void cancel() {
      if (patience != null) {
        patience.cancel();
        patience = null;
        queue.remove(this);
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
  private final Loop loop;
  private final BooleanSupplier storeTroubled;
  private final SequencedSet<Warming> queue = new LinkedHashSet<>();
  private int running;
  private long progressNanos;

  public CacheWarmer(Services services, BooleanSupplier storeTroubled) {
    this.services = services;
    this.storeTroubled = storeTroubled;
    loop = services.loop();
  }

  /** Calls {@code onOver} later, unless the result is over already or is cancelled. */
  Warming start(List<FileInfo> files, Runnable onOver) {
    boolean hangs = running > 0 && loop.nowNanos() - progressNanos >= PATIENCE.toNanos();
    List<Prefetch> jobs =
        hangs || storeTroubled.getAsBoolean()
            ? List.of()
            : services.files().prefetchesForRules(files);
    Warming warming = new Warming(jobs, onOver);
    if (!jobs.isEmpty()) {
      warming.patience = loop.after(PATIENCE, warming::end);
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
