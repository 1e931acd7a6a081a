package io.skerry.query.node;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryException;
import io.skerry.query.node.RegionSource.Pinned;
import io.skerry.query.protocol.ReadMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a scan on a storage node, from pinning its regions to its last confirmed page.
 *
 * <p>Until it has sent data, a run can drop its {@link ScanAttempt} and begin again on new
 * snapshots. So it holds neither memory nor buffers while it waits behind other long scans.
 */
final class ScanRun implements ScanAttempt.Listener, LongScans.Waiter {
  private static final Logger LOG = LoggerFactory.getLogger(ScanRun.class);

  private final ScanServices services;
  private final ReadMessage.Open request;
  private final long token;
  private final Consumer<ReadMessage> send;
  private final Runnable onEnd;
  private final PageSender pages;

  /** Those that the run has not refused. */
  private int[] regions;

  private @Nullable ScanAttempt attempt;
  private boolean prefetched;
  private int silentSeconds;
  private int stalledSeconds;
  private boolean ended;

  ScanRun(
      ScanServices services, ReadMessage.Open request, Consumer<ReadMessage> send, Runnable onEnd) {
    this.services = services;
    this.request = request;
    this.send = send;
    this.onEnd = onEnd;
    regions = request.regions();
    token = services.loop().random().nextLong();
    pages =
        new PageSender(request.scan(), token, services.settings().pageBytes(), this::release, send);
  }

  long token() {
    return token;
  }

  void begin() {
    begin(false);
  }

  @Override
  public void onAdmitted() {
    services.loop().post(() -> begin(true));
  }

  private void begin(boolean admitted) {
    services
        .regions()
        .pin(regions, request.followerWillDo(), answers -> onPinned(answers, admitted));
  }

  private void onPinned(List<RegionSource.Answer> answers, boolean admitted) {
    Invariant.check(answers.size() == regions.length, "one answer for each region");
    List<Pinned> pinned = new ArrayList<>();
    List<ReadMessage.Refusal> refused = new ArrayList<>();
    for (RegionSource.Answer answer : answers) {
      switch (answer) {
        case Pinned here -> pinned.add(here);
        case RegionSource.NotHere away ->
            refused.add(new ReadMessage.Refusal(away.region(), away.leader(), away.firstChild()));
      }
    }
    regions = pinned.stream().mapToInt(Pinned::region).toArray();
    var job = new ScanJob(request.task(), services);
    job.admitted = admitted;
    job.prefetched = prefetched;
    attempt = new ScanAttempt(services, job, pinned, this);
    if (ended) {
      attempt.end();
    } else if (pinned.isEmpty()) {
      pages.refuse(refused, true);
      endIfOnePage();
      attempt.end();
    } else {
      if (!refused.isEmpty()) {
        pages.refuse(refused, false);
      }
      attempt.start();
    }
  }

  void onPull(int received, int limit, boolean resend) {
    silentSeconds = 0;
    if (!pages.onPull(received, limit, resend) && resend) {
      long scanNanos = attempt == null ? 0 : attempt.scanNanos();
      send.accept(
          new ReadMessage.Working(request.scan(), services.longScans().isQueued(this), scanNanos));
    }
    if (attempt != null) {
      attempt.resume();
    }
  }

  private void release(long pageBytes) {
    if (attempt != null) {
      attempt.job.budget.release(pageBytes);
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
          QueryException.Kind.TIMEOUT,
          "a scan sent nothing for " + ReadService.STALLED_SECONDS_MAX + " s");
    }
  }

  void end() {
    if (!ended) {
      ended = true;
      services.longScans().cancel(this);
      onEnd.run();
      if (attempt != null) {
        attempt.end();
      }
    }
  }

  @Override
  public void onChunk(Slice chunk, ReadMessage.Progress progress, boolean last) {
    stalledSeconds = 0;
    pages.add(chunk, progress, last);
    if (last) {
      endIfOnePage();
    }
  }

  private void endIfOnePage() {
    if (pages.created() == 1) {
      end();
    }
  }

  @Override
  public boolean isFull() {
    return pages.full();
  }

  @Override
  public void onFailure(Exception failure) {
    ScanAttempt failed = Objects.requireNonNull(attempt);
    if (failure instanceof ScanPutOff putOff) {
      Invariant.check(
          !failed.job.sent && !failed.job.admitted,
          "only a short scan that sent nothing is put off");
      switch (putOff.reason) {
        case LONG -> waitForTurn(failed);
        case COLD -> failed.abandonAndPrefetch(() -> onPrefetched(failed));
      }
    } else if (!(failure instanceof QueryException known)) {
      LOG.warn("A scan of regions {} failed", regions, failure);
      fail(QueryException.Kind.UNAVAILABLE, "stored data cannot be read: " + failure);
    } else if (known.kind() != QueryException.Kind.UNAVAILABLE || !waitForMemory(failed)) {
      fail(known.kind(), known.getMessage());
    }
  }

  private void waitForTurn(ScanAttempt failed) {
    failed.end();
    attempt = null;
    services.longScans().enqueue(this);
  }

  /** Returns whether the scan can begin again once others have given back memory. */
  private boolean waitForMemory(ScanAttempt failed) {
    if (failed.job.sent || failed.job.streamsPoints()) {
      return false;
    } else if (!failed.job.admitted) {
      waitForTurn(failed);
      return true;
    } else if (services.longScans().stepBack(this)) {
      failed.endWithoutPlace();
      attempt = null;
      return true;
    }
    return false;
  }

  private void onPrefetched(ScanAttempt abandoned) {
    abandoned.end();
    prefetched = true;
    if (!ended) {
      begin();
    }
  }

  private void fail(QueryException.Kind kind, String message) {
    send.accept(new ReadMessage.Failed(request.scan(), token, kind, message));
    end();
  }
}
