package io.skerry.storage.region;

import io.skerry.base.env.Loop;
import io.skerry.base.env.StoreNeed;
import io.skerry.logclient.Checkpoint;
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
import java.util.function.UnaryOperator;

/**
 * Fetches the files that rules will read, while a region that comes to this node is being replayed,
 * and for each region that it follows. A move waits for that, or an outage of the store that began
 * just then would fail every rule of the fleet for minutes. A region that is to be led here gets
 * its stored results too, which nothing waits for.
 *
 * <p>A failover can take all that the store has. So an heir asks for tables first, then for these
 * files, then for the results, and only then lets dashboards fetch. See journal/heirs-reads.md.
 */
public final class CacheWarmer {
  private static final Duration SILENCE = Duration.ofSeconds(3);
  private static final int PLACES = 32;

  /** A small file's fetch is mostly latency, and takes one place. */
  private static final int SMALL_BYTES = 256 << 10;

  private static final int PLACES_OF_LARGE = 4;

  /** Results do not wait for so few files, which may hang. */
  private static final int LAST_FETCHES = 2;

  private record Job(Prefetch fetch, int places) {}

  /** One region's fetches. */
  final class Warming {
    private final Deque<Job> waiting;
    private final Runnable onDone;
    private final boolean ofHeir;
    private int unfinished;
    private boolean failed;
    private boolean cancelled;

    private Warming(List<Job> jobs, boolean ofHeir, Runnable onDone) {
      this.ofHeir = ofHeir;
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
      queue().remove(this);
    }

    private SequencedSet<Warming> queue() {
      return ofHeir ? ofHeirs : others;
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
  private final TableLoads tables;
  private final Loop loop;
  private final SequencedSet<Warming> ofHeirs = new LinkedHashSet<>();
  private final SequencedSet<Warming> others = new LinkedHashSet<>();
  private final Deque<Runnable> resultLoads = new ArrayDeque<>();
  private int placesTaken;
  private int heirsFetches;

  /** When a region last failed over to this node, or one of its files came. */
  private long inheritedNanos;

  private long progressNanos;

  public CacheWarmer(Services services, ResultKeeper results, TableLoads tables) {
    this.tables = tables;
    tables.whenNoneWaits(this::fill);
    this.results = results;
    this.services = services;
    loop = services.loop();
    inheritedNanos = loop.nowNanos() - SILENCE.toNanos();
  }

  /** Calls {@code onDone} later, unless the result is done already, stalls or is cancelled. */
  Warming forMove(RegionData data, Runnable onDone) {
    return run(jobsOfLeader(data), false, onDone);
  }

  /** For a region that was not warmed before its claim. */
  Warming forLeader(RegionData data, boolean failedOver) {
    if (failedOver) {
      inheritedNanos = loop.nowNanos();
      Checkpoint checkpoint = data.checkpoint();
      resultLoads.add(
          () -> {
            if (checkpoint.equals(data.checkpoint())) {
              results.load(data, true);
            }
          });
    } else {
      results.load(data, false);
    }
    return run(jobsOfLeader(data), failedOver, () -> {});
  }

  /** Whether it is fetching for regions that have failed over, and is getting somewhere. */
  public boolean isRecovering() {
    return (heirsFetches > 0 || !resultLoads.isEmpty() || results.isLoading())
        && loop.nowNanos() - inheritedNanos < SILENCE.toNanos();
  }

  private List<Job> jobsOfLeader(RegionData data) {
    String manifest = data.checkpoint().key();
    return jobsFor(data, file -> guard -> unlessLost(file, guard, manifest));
  }

  private List<Job> jobsFor(RegionData data, UnaryOperator<Prefetch> wrap) {
    return services
        .files()
        .prefetchesForRules(data.manifest().files(), data.manifest().volumes())
        .stream()
        .map(
            file ->
                new Job(wrap.apply(file), file.wholeBytes() < SMALL_BYTES ? 1 : PLACES_OF_LARGE))
        .toList();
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
    List<Job> jobs = new ArrayList<>(jobsFor(data, UnaryOperator.identity()));
    List<String> objects = data.objectsToOpen();
    if (!objects.isEmpty()) {
      jobs.add(new Job(_ -> renew(objects), PLACES_OF_LARGE));
    }
    return run(jobs, false, () -> {});
  }

  private List<Prefetch> renew(List<String> objects) {
    try {
      services.files().kept().renew(objects);
      return List.of();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private Warming run(List<Job> jobs, boolean ofHeir, Runnable onDone) {
    Warming warming = new Warming(jobs, ofHeir, onDone);
    if (!warming.isDone()) {
      warming.queue().add(warming);
    }
    fill();
    return warming;
  }

  /** Tables go first, since their regions' keys are spelled out until they have come. */
  private void fill() {
    while (placesTaken < PLACES
        && !(ofHeirs.isEmpty() && others.isEmpty())
        && !tables.keepsSomeWaiting()) {
      SequencedSet<Warming> queue = ofHeirs.isEmpty() ? others : ofHeirs;
      Warming warming = queue.getFirst();
      Job job = warming.waiting.remove();
      if (warming.waiting.isEmpty()) {
        queue.removeFirst();
      }
      if (placesTaken == 0) {
        progressNanos = loop.nowNanos();
      }
      placesTaken += job.places;
      heirsFetches += warming.ofHeir ? 1 : 0;
      loop.offload(
          Loop.Pool.FETCH,
          (warming.ofHeir ? StoreNeed.READ : StoreNeed.SPARE)
              .of(() -> job.fetch.run(ScanGuard.NONE)),
          _ -> {
            progressNanos = loop.nowNanos();
            inheritedNanos = warming.ofHeir ? progressNanos : inheritedNanos;
            onEnd(warming, job, warming::onFetched);
          },
          _ -> onEnd(warming, job, warming::onFailed));
    }
    while (!resultLoads.isEmpty()
        && ofHeirs.isEmpty()
        && heirsFetches <= LAST_FETCHES
        && !tables.isLoading()) {
      resultLoads.remove().run();
    }
  }

  private void onEnd(Warming warming, Job job, Runnable outcome) {
    heirsFetches -= warming.ofHeir ? 1 : 0;
    placesTaken -= job.places;
    outcome.run();
    fill();
  }
}
