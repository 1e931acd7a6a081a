package io.skerry.query.node;

import io.skerry.base.Invariant;
import io.skerry.base.env.Loop;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import io.skerry.query.ReadSettings;
import io.skerry.query.node.RegionSource.Pinned;
import io.skerry.query.protocol.ReadMessage;
import io.skerry.query.protocol.Turns;
import io.skerry.series.SeriesSnapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a scan on a storage node, from pinning its regions to its last confirmed page. */
final class ScanRun {
  private static final Logger LOG = LoggerFactory.getLogger(ScanRun.class);

  /**
   * What the runs of one node share.
   *
   * @param exportHelpers the workers that exports may have beyond one each. They keep their memory
   *     while clients read, so there are no more than could run at once
   */
  record Shared(
      Loop loop,
      ReadSettings settings,
      SliceScheduler scheduler,
      QueryMemory memory,
      Allowance exportHelpers) {}

  private final Shared shared;
  private final ReadMessage.Open request;
  private final long token;
  private final Consumer<ReadMessage> send;
  private final Runnable onEnd;
  private final QueryBudget budget;
  private final PageSender pages;
  private final Map<Integer, SeriesSnapshot> snapshots = new LinkedHashMap<>();
  private final ScanJob job;
  private final List<ScanWorker> workers = new ArrayList<>();

  /** Workers that wait for the gateway to take pages. */
  private final Deque<ScanWorker> paused = new ArrayDeque<>();

  private final Turns<ScanWorker> turns = new Turns<>();
  private int exportHelpers;
  private int runningJobs;
  private int silentSeconds;
  private int stalledSeconds;
  private boolean ended;

  ScanRun(Shared shared, ReadMessage.Open request, Consumer<ReadMessage> send, Runnable onEnd) {
    this.shared = shared;
    this.request = request;
    this.send = send;
    this.onEnd = onEnd;
    token = shared.loop.random().nextLong();
    budget = shared.memory.newBudget();
    job = new ScanJob(request.task(), budget, shared.settings);
    pages = new PageSender(request.scan(), token, shared.settings.pageBytes(), budget, send);
  }

  long token() {
    return token;
  }

  void onPinned(List<RegionSource.Answer> answers) {
    List<ReadMessage.Refusal> refused = new ArrayList<>();
    for (RegionSource.Answer answer : answers) {
      switch (answer) {
        case Pinned pinned -> {
          snapshots.put(pinned.region(), pinned.snapshot());
          job.unscanned.add(pinned);
        }
        case RegionSource.NotHere away ->
            refused.add(new ReadMessage.Refusal(away.region(), away.leader()));
      }
    }
    Invariant.check(answers.size() == request.regions().length, "one answer for each region");
    if (ended) {
      releaseIfIdle();
    } else if (snapshots.isEmpty()) {
      pages.refuse(refused, true);
      end();
    } else {
      if (!refused.isEmpty()) {
        pages.refuse(refused, false);
      }
      schedule(newWorker(), true);
    }
  }

  void onPull(int received, int limit, boolean resend) {
    silentSeconds = 0;
    pages.onPull(received, limit, resend);
    while (!pages.full() && !paused.isEmpty()) {
      schedule(paused.remove(), false);
    }
  }

  /**
   * Snapshots hold write buffers, so neither a dead gateway nor a stuck scan may keep them. A slow
   * client is the gateway's to judge: it alone knows whether these pages merely wait their turn.
   */
  void onSecond() {
    stalledSeconds = pages.awaitsGateway() ? 0 : stalledSeconds + 1;
    if (++silentSeconds > ReadService.SILENT_SECONDS_MAX) {
      end();
    } else if (stalledSeconds > ReadService.STALLED_SECONDS_MAX) {
      fail(
          new QueryException(
              QueryException.Kind.TIMEOUT,
              "a scan sent nothing for " + ReadService.STALLED_SECONDS_MAX + " s"));
    }
  }

  void end() {
    if (!ended) {
      ended = true;
      budget.close();
      turns.clear();
      shared.exportHelpers.giveBack(exportHelpers);
      onEnd.run();
      releaseIfIdle();
    }
  }

  private ScanWorker newWorker() {
    var worker = new ScanWorker(job, shared.loop::nowNanos);
    workers.add(worker);
    return worker;
  }

  private void schedule(ScanWorker worker, boolean first) {
    long sliceNanos = first ? SliceScheduler.FIRST_SLICE_NANOS : SliceScheduler.LATER_SLICE_NANOS;
    shared.scheduler.submit(
        first,
        onJobEnd -> {
          if (ended) {
            onJobEnd.run();
            return;
          }
          runningJobs++;
          shared.loop.offload(
              Loop.Pool.QUERY,
              () -> worker.step(sliceNanos),
              step -> afterJob(onJobEnd, () -> onStep(worker, step, first)),
              failure -> afterJob(onJobEnd, () -> fail(failure)));
        });
  }

  private void afterJob(Runnable onJobEnd, Runnable outcome) {
    runningJobs--;
    if (ended) {
      releaseIfIdle();
    } else {
      outcome.run();
    }
    onJobEnd.run();
  }

  private void onStep(ScanWorker worker, ScanWorker.Step step, boolean first) {
    step.released().forEach(region -> Objects.requireNonNull(snapshots.remove(region)).close());
    if (step.chunk() == null) {
      proceed(worker, step, first);
    } else {
      turns.add(worker, step.insideSeries(), () -> proceed(worker, step, first));
    }
  }

  private void proceed(ScanWorker worker, ScanWorker.Step step, boolean first) {
    if (step.done()) {
      workers.remove(worker);
    }
    if (step.chunk() != null) {
      stalledSeconds = 0;
      pages.add(step.chunk(), step.progress(), workers.isEmpty());
    }
    if (step.done()) {
      if (workers.isEmpty() && pages.created() == 1) {
        end();
      }
      return;
    }
    int helpers = first ? helpers() : 0;
    resume(worker);
    for (int i = 0; i < helpers; i++) {
      resume(newWorker());
    }
  }

  private int helpers() {
    int wanted = Math.max(0, Math.min(shared.settings.parallelism(), snapshots.size()) - 1);
    if (!job.streamsPoints()) {
      return wanted;
    }
    exportHelpers = shared.exportHelpers.takeUpTo(wanted);
    return exportHelpers;
  }

  private void resume(ScanWorker worker) {
    if (pages.full()) {
      paused.add(worker);
    } else {
      schedule(worker, false);
    }
  }

  private void fail(Exception failure) {
    var kind = QueryException.Kind.UNAVAILABLE;
    String message = "stored data cannot be read: " + failure;
    if (failure instanceof QueryException known) {
      kind = known.kind();
      message = known.getMessage();
    } else {
      LOG.warn("A scan of regions {} failed", snapshots.keySet(), failure);
    }
    send.accept(new ReadMessage.Failed(request.scan(), token, kind, message));
    end();
  }

  private void releaseIfIdle() {
    if (runningJobs == 0) {
      workers.forEach(ScanWorker::close);
      workers.clear();
      snapshots.values().forEach(SeriesSnapshot::close);
      snapshots.clear();
    }
  }
}
