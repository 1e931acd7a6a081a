package io.skerry.query.node;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Loop;
import io.skerry.query.cache.CachedTask;
import io.skerry.query.node.RegionSource.Pinned;
import io.skerry.query.node.ScanPhases.Phase;
import io.skerry.query.node.SliceScheduler.Kind;
import io.skerry.query.protocol.ReadCost;
import io.skerry.query.protocol.ReadMessage;
import io.skerry.query.protocol.Turns;
import io.skerry.series.SeriesSnapshot;
import io.skerry.series.SeriesSnapshot.Prefetch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The work on one set of snapshots for a {@link ScanRun}. Used on the loop. */
final class ScanAttempt {
  /** Hears how it goes, until the attempt is ended. */
  interface Listener {
    void onChunk(Slice chunk, ReadMessage.Progress progress, boolean last);

    void onRefused(List<Integer> regions);

    /** Whether the workers should pause until {@link #resume}. */
    boolean isFull();

    /** May come again, like {@link #onNeedsStore}. */
    void onLong();

    void onNeedsStore();

    void onFailure(Exception failure);
  }

  /**
   * Query threads give way to writes, so a wait for one counts for less than a wait for the loop.
   */
  private static final int THREAD_WAIT_DIVISOR = 8;

  final ScanJob job;
  private final ScanServices services;
  private final Listener listener;
  private final ScanPhases phases;
  private final Kind kind;
  private final int regionCount;
  private final Map<Integer, SeriesSnapshot> snapshots = new LinkedHashMap<>();
  private final List<ScanWorker> workers = new ArrayList<>();

  /** Workers that wait for the gateway to take pages. */
  private final Deque<ScanWorker> paused = new ArrayDeque<>();

  private final Turns<ScanWorker> turns = new Turns<>();
  private @Nullable Allowance helperSource;
  private int helpers;
  private int runningJobs;
  private long scanNanos;
  private long points;
  private boolean ended;
  private boolean placeTakenBack;

  ScanAttempt(
      ScanServices services,
      ScanJob job,
      List<Pinned> regions,
      ScanPhases phases,
      Listener listener) {
    this.phases = phases;
    regionCount = regions.size();
    this.services = services;
    this.job = job;
    this.listener = listener;
    boolean urgent = job.client.rank().isUrgent() && job.scanClass.narrow();
    kind =
        urgent ? Kind.URGENT : regionCount >= job.settings.wideRegions() ? Kind.WIDE : Kind.USUAL;
    for (Pinned pinned : regions) {
      snapshots.put(pinned.region(), pinned.snapshot());
    }
    job.unscanned.addAll(regions);
  }

  void start() {
    phases.enter(Phase.LANE);
    long sliceNanos = isWide() ? SliceScheduler.LONG_SLICE_NANOS : SliceScheduler.FIRST_SLICE_NANOS;
    services
        .scheduler()
        .submit(job.client, new WorkerSlice(newWorker(), sliceNanos), size(), kind, false);
  }

  /** Whether it has the long lane for the number of its regions. */
  boolean isWide() {
    return kind == Kind.WIDE;
  }

  /** How long its slices have taken. */
  long scanNanos() {
    return scanNanos;
  }

  /** Its own work so far, and the waits of the whole run. */
  ReadCost cost() {
    CachedTask cached = job.cachedIfDecoded();
    return new ReadCost(
        regionCount,
        points,
        cached == null ? 0 : cached.hitSteps(),
        cached == null ? 0 : cached.missedSteps(),
        phases.queuedNanos(),
        phases.nanosIn(Phase.STORE),
        job.metRarePolls);
  }

  /** The longest that a worker has been waiting for one fetch from the store. */
  long fetchNanos() {
    long longest = 0;
    for (ScanWorker worker : workers) {
      longest = Math.max(longest, worker.fetchNanos());
    }
    return longest;
  }

  /** The same, or since the node last read anything ahead, if this scan needs the store. */
  long storeSilentNanos() {
    return Math.max(fetchNanos(), job.prefetched ? services.prefetcher().silentNanos() : 0);
  }

  /** Gives up the regions that no worker has begun, and returns them. */
  List<Integer> dropUnbegun() {
    List<Integer> dropped = new ArrayList<>();
    for (Pinned next = job.unscanned.poll(); next != null; next = job.unscanned.poll()) {
      dropped.add(next.region());
    }
    release(dropped);
    return dropped;
  }

  void resume() {
    while (!listener.isFull() && !paused.isEmpty()) {
      awaitIfIdle(Phase.LANE);
      schedule(paused.remove());
    }
  }

  /** Drops the work of its one worker, which is not running, and reads ahead for a new attempt. */
  void abandonAndPrefetch(Runnable onDone) {
    workers.forEach(ScanWorker::close);
    workers.clear();
    job.budget.release(job.budget.reservedBytes() - job.compiledBytes);
    job.leaveEarlyPlace();
    prefetch(onDone);
  }

  /** Reads ahead for the regions that are not finished. */
  private void prefetch(Runnable onDone) {
    job.prefetched = true;
    List<Supplier<List<Prefetch>>> regions = new ArrayList<>();
    snapshots.forEach((region, snapshot) -> regions.add(() -> prefetchesOf(region, snapshot)));
    services.prefetcher().start(job.client, regions, job.budget, onDone);
  }

  private List<Prefetch> prefetchesOf(int region, SeriesSnapshot snapshot) {
    CachedTask cached = job.decoded().cached();
    return snapshot.prefetches(
        cached == null
            ? job.decoded().selections()
            : cached.selectionsFor(region, snapshot.version()));
  }

  /** Ends an attempt whose place among the long scans was already taken back. */
  void endWithoutPlace() {
    placeTakenBack = true;
    end();
  }

  /** Stops the work. All that it holds is given back once no slice is running. */
  void end() {
    if (!ended) {
      ended = true;
      job.budget.cancel();
      turns.clear();
      releaseIfIdle();
    }
  }

  private ScanWorker newWorker() {
    var worker = new ScanWorker(job, services.loop());
    workers.add(worker);
    return worker;
  }

  private SliceScheduler.Size size() {
    return job.heavy
        ? SliceScheduler.Size.LONG
        : job.pastGlance ? SliceScheduler.Size.SHORT : SliceScheduler.Size.GLANCE;
  }

  private void schedule(ScanWorker worker) {
    var slice =
        new WorkerSlice(
            worker,
            job.heavy || isWide()
                ? SliceScheduler.LONG_SLICE_NANOS
                : SliceScheduler.SHORT_SLICE_NANOS);
    if (listener.isFull()) {
      awaitIfIdle(Phase.GATEWAY);
      paused.add(worker);
    } else if (!mayBorrowCores() || !services.scheduler().tryBorrowCore(slice)) {
      services.scheduler().submit(job.client, slice, size(), kind, true);
    }
  }

  private boolean mayBorrowCores() {
    return job.admitted && job.readsHistory() && services.idleCores().any();
  }

  private void awaitIfIdle(Phase wait) {
    if (runningJobs == 0 && !ended) {
      phases.enter(wait);
    }
  }

  /**
   * One turn of a worker on a query thread. It is one object and not a chain of lambdas, each of
   * which costs a node microseconds until it is optimized.
   */
  private final class WorkerSlice
      implements SliceScheduler.Job,
          ScanWorker.Slot,
          Callable<ScanWorker.Step>,
          Consumer<ScanWorker.Step> {
    private final Loop loop = services.loop();
    private final ScanWorker worker;
    private final long sliceNanos;
    private final long submittedNanos = loop.nowNanos();
    private SliceScheduler.@Nullable Place place;
    private boolean inLongLane;
    private long startNanos;

    // On its thread.
    private long beganNanos;
    private long endedNanos;

    WorkerSlice(ScanWorker worker, long sliceNanos) {
      this.worker = worker;
      this.sliceNanos = sliceNanos;
    }

    @Override
    public void start(SliceScheduler.Place given) {
      if (ended) {
        given.end();
        return;
      }
      place = given;
      inLongLane = job.heavy || isWide();
      runningJobs++;
      phases.enter(Phase.SCANNING);
      startNanos = loop.nowNanos();
      loop.offload(given.pool(), this, this, this::onFailure);
    }

    @Override
    public ScanWorker.Step call() {
      beganNanos = loop.nowNanos();
      try {
        return worker.step(this);
      } finally {
        endedNanos = loop.nowNanos();
      }
    }

    @Override
    public boolean isOver(long nowNanos) {
      return nowNanos - beganNanos
          >= (place().isWanted() ? sliceNanos : SliceScheduler.UNWANTED_SLICE_NANOS);
    }

    @Override
    public void beforeWaitForStore() {
      place().beginFetching(!job.sent);
      loop.leaveCore();
      loop.post(() -> onWaitForStore(place()));
    }

    @Override
    public void onOutgrown() {
      if (!inLongLane) {
        loop.post(place()::onOutgrown);
      }
    }

    @Override
    public void accept(ScanWorker.Step step) {
      if (countOut()) {
        onStep(worker, step);
      }
      place().end();
    }

    private void onFailure(Exception failure) {
      if (countOut()) {
        listener.onFailure(failure);
      }
      place().end();
    }

    /** Returns whether the attempt goes on. */
    private boolean countOut() {
      long now = loop.nowNanos();
      if (!inLongLane) {
        long threadWaitNanos = beganNanos - submittedNanos;
        services.delay().record(now - endedNanos + threadWaitNanos / THREAD_WAIT_DIVISOR);
        services.idleCores().onShortSlice(beganNanos - startNanos);
      }
      runningJobs--;
      scanNanos += now - startNanos;
      if (ended) {
        releaseIfIdle();
        return false;
      }
      phases.enter(runningJobs == 0 ? Phase.LANE : Phase.SCANNING);
      return true;
    }

    private SliceScheduler.Place place() {
      return Objects.requireNonNull(place);
    }
  }

  private void onWaitForStore(SliceScheduler.Place place) {
    place.giveUp();
    job.leaveEarlyPlace();
    if (!ended) {
      phases.enter(Phase.STORE);
      listener.onNeedsStore();
      if (!job.prefetched) {
        prefetch(() -> {});
      }
    }
  }

  private void onStep(ScanWorker worker, ScanWorker.Step step) {
    worker.endFetch();
    points += worker.takePoints();
    release(step.released());
    if (!step.refused().isEmpty()) {
      listener.onRefused(step.refused());
    }
    if (job.admitted || step.chunk() != null) {
      job.leaveEarlyPlace();
    }
    if (step.chunk() == null) {
      if (job.heavy) {
        listener.onLong();
      }
      proceed(worker, step);
    } else {
      job.sent = true;
      turns.add(worker, step.insideSeries(), () -> proceed(worker, step));
    }
  }

  private void release(List<Integer> regions) {
    for (Integer region : regions) {
      Objects.requireNonNull(snapshots.remove(region)).close();
    }
  }

  private void proceed(ScanWorker worker, ScanWorker.Step step) {
    if (step.done()) {
      workers.remove(worker);
      if (workers.isEmpty()) {
        giveBackPlaces();
        awaitIfIdle(Phase.GATEWAY);
      }
    }
    if (step.chunk() != null) {
      listener.onChunk(step.chunk(), step.progress(), workers.isEmpty());
    }
    if (!step.done()) {
      addHelpers();
      schedule(worker);
    }
  }

  /** Called between two slices of a worker, which is therefore unfinished. */
  private void addHelpers() {
    if (job.admitted || (job.heavy && job.streamsPoints())) {
      helperSource = job.streamsPoints() ? services.exportHelpers() : services.helpers();
      int threads = job.settings.parallelism();
      boolean borrows = mayBorrowCores();
      int wanted = usefulWorkers(borrows ? 2 * threads : threads) - workers.size();
      int added = helperSource.takeUpTo(wanted, borrows || job.streamsPoints() ? 0 : threads);
      helpers += added;
      for (int i = 0; i < added; i++) {
        schedule(newWorker());
      }
    }
  }

  /** Workers that share a region each hold a series and its aggregates, so there must be room. */
  private int usefulWorkers(int threads) {
    boolean hasRoom = job.budget.reservedBytes() < job.budget.bytesMax() / (2L * threads);
    return job.shared.isEmpty() || !hasRoom ? snapshots.size() : threads;
  }

  private void giveBackPlaces() {
    job.leaveEarlyPlace();
    if (helperSource != null) {
      helperSource.giveBack(helpers);
      helpers = 0;
    }
    if (job.admitted && !placeTakenBack) {
      job.admitted = false;
      services.longScans().leave(job.scanClass);
    }
  }

  private void releaseIfIdle() {
    if (runningJobs == 0) {
      workers.forEach(ScanWorker::close);
      workers.clear();
      snapshots.values().forEach(SeriesSnapshot::close);
      snapshots.clear();
      job.budget.close();
      giveBackPlaces();
    }
  }
}
