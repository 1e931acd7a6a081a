package io.skerry.query.node;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryException;
import io.skerry.query.ReadSettings;
import io.skerry.query.node.RegionSource.Pinned;
import io.skerry.query.node.ScanPhases.Phase;
import io.skerry.query.protocol.ReadClient;
import io.skerry.query.protocol.ReadCost;
import io.skerry.query.protocol.ReadIndex;
import io.skerry.query.protocol.ReadMessage;
import io.skerry.query.protocol.SummaryUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a scan on a storage node, from pinning its regions to its last confirmed page.
 *
 * <p>Until it has sent data, a run can drop its {@link ScanAttempt} and begin again on new
 * snapshots. So it holds neither memory nor buffers while it waits in a queue.
 */
final class ScanRun implements ScanAttempt.Listener, ScanQueue.Waiter {
  private static final Logger LOG = LoggerFactory.getLogger(ScanRun.class);

  private static final long QUEUED_AFTER_NANOS = 1_000_000_000;

  private final ScanServices services;
  private final ReadMessage.Open request;
  private final ReadClient client;
  private final long token;
  private final Consumer<ReadMessage> send;
  private final BooleanSupplier crowded;
  private final Runnable onEnd;
  private final PageSender pages;
  private final ScanPhases phases;

  /** The regions that the run has not refused. */
  private RegionSource.Request wanted;

  private @Nullable ScanAttempt attempt;
  private @Nullable ScanQueue waitingIn;
  private boolean cached;
  private boolean prefetched;
  private boolean provedLong;

  /** Or a replay. Either wait takes no core, and so need not hold a turn at the gateway. */
  private boolean neededStore;

  private int silentSeconds;
  private int stalledSeconds;
  private boolean ended;
  private boolean nodeStops;
  private boolean hurried;

  /** While the node is {@code crowded}, the run fails sooner than wait behind long scans. */
  ScanRun(
      ScanServices services,
      ReadMessage.Open request,
      Consumer<ReadMessage> send,
      BooleanSupplier crowded,
      Runnable onEnd) {
    this.services = services;
    this.request = request;
    this.send = send;
    this.crowded = crowded;
    this.onEnd = onEnd;
    // An export goes at its client's pace, and so node by node.
    boolean metered = !request.streamed() && !ScanClass.of(request).narrow();
    phases = new ScanPhases(services.loop(), metered ? services.wideScans() : null);
    cached = request.cached() && services.settings().resultCacheBytes() > 0;
    client = request.client().orElse(ReadClient.UNKNOWN);
    wanted =
        new RegionSource.Request(
            request.regions(),
            request.followerWillDo(),
            request.index().orElse(ReadIndex.NONE),
            request.sought(),
            request.settingsVersion());
    token = services.loop().random().nextLong();
    pages =
        new PageSender(
            request.scan(),
            token,
            services.settings().pageBytes(),
            services::delayMicros,
            this::release,
            send);
  }

  boolean usesCache() {
    return cached;
  }

  long token() {
    return token;
  }

  void begin() {
    begin(null);
  }

  ReadClient client() {
    return client;
  }

  @Override
  public ScanClass scanClass() {
    return ScanClass.of(request);
  }

  @Override
  public void onAdmitted(ScanQueue queue) {
    waitingIn = null;
    services.loop().post(() -> begin(queue));
  }

  private void begin(@Nullable ScanQueue admittedBy) {
    phases.enter(Phase.PINNING);
    services.regions().pin(wanted, answers -> onPinned(answers, admittedBy));
    // Dashboards keep their turns, so that few are open when the replay ends.
    if (client.rank().isUrgent()
        && phases.isIn(Phase.PINNING)
        && services.regions().replaysAny(wanted.regions())) {
      onNeedsStore();
    }
  }

  private void onPinned(List<RegionSource.Answer> answers, @Nullable ScanQueue admittedBy) {
    updateCopies();
    List<Pinned> pinned = new ArrayList<>();
    List<ReadMessage.Refusal> refused = new ArrayList<>();
    for (RegionSource.Answer answer : answers) {
      switch (answer) {
        case Pinned here -> pinned.add(here);
        case RegionSource.NotHere away ->
            refused.add(new ReadMessage.Refusal(away.region(), away.leader(), away.firstChild()));
        case RegionSource.AwaitsStore(int region, String fault) -> failForStore(region, fault);
      }
    }
    if (!refused.isEmpty()) {
      wanted =
          wanted.without(
              refused.stream().map(ReadMessage.Refusal::region).collect(Collectors.toSet()));
    }
    if (pinned.isEmpty()) {
      endEmpty(refused, admittedBy);
      return;
    }
    var job = new ScanJob(request, cached, client, services, admittedBy);
    job.prefetched = prefetched;
    attempt = new ScanAttempt(services, job, pinned, phases, this);
    if (ended) {
      attempt.end();
    } else {
      if (!refused.isEmpty()) {
        pages.refuse(refused, false);
      }
      if (job.streamed) {
        pinned.forEach(each -> each.snapshot().whenWantedBack(this::hurry));
      }
      attempt.start();
    }
  }

  /** The gateway then takes the rest ahead of its client, as it does from a node that stops. */
  private void hurry() {
    if (!hurried && !ended) {
      hurried = true;
      sayWorking();
    }
  }

  private void failForStore(int region, String fault) {
    if (!ended) {
      fail(
          QueryException.Kind.TIMEOUT,
          "region %d cannot be read until the object store or its last leader is back: %s"
              .formatted(region, fault));
    }
  }

  /** The regions have just applied their new keys. */
  private void updateCopies() {
    List<SummaryUpdate> updates = services.regions().updatesFor(request.copiesBehind());
    if (!updates.isEmpty()) {
      send.accept(new ReadMessage.Summaries(request.scan(), updates));
    }
  }

  private void endEmpty(List<ReadMessage.Refusal> refused, @Nullable ScanQueue admittedBy) {
    if (admittedBy != null) {
      admittedBy.leave(scanClass());
    }
    if (!ended) {
      pages.refuse(refused, true);
      services.identical().release(this);
      endIfOnePage();
    }
  }

  /** The node is about to stop, so the regions that are not begun are left to other nodes. */
  void beginNoMore() {
    nodeStops = true;
    refuseUnbegun();
  }

  /** Whether the gateway may have passed on part of a region, and so cannot ask for it again. */
  boolean isHalfSent() {
    return attempt != null && attempt.job.sent;
  }

  /** A run that has sent nothing may yet begin again, with all its regions. */
  private void refuseUnbegun() {
    List<Integer> unbegun =
        isHalfSent() ? Objects.requireNonNull(attempt).dropUnbegun() : List.of();
    if (!unbegun.isEmpty()) {
      onRefused(unbegun);
    }
  }

  @Override
  public void onRefused(List<Integer> regions) {
    wanted = wanted.without(Set.copyOf(regions));
    pages.refuse(
        regions.stream().map(id -> new ReadMessage.Refusal(id, Optional.empty())).toList(), false);
  }

  void onPull(int received, int limit, boolean resend) {
    silentSeconds = 0;
    if (!pages.onPull(received, limit, resend) && resend) {
      sayWorking();
    }
    if (attempt != null) {
      attempt.resume();
    }
  }

  /** Whether it waits behind long scans, which may take minutes, or has long waited for others. */
  private boolean isQueued() {
    return (waitingIn != null && waitingIn != services.shortScans())
        || phases.waitNanos() >= QUEUED_AFTER_NANOS;
  }

  /** Whether it is to end within milliseconds, unless the node is short of CPU. */
  boolean isBrief() {
    return !isLengthy() && (attempt == null || !attempt.isWide());
  }

  private boolean isLengthy() {
    return provedLong || neededStore;
  }

  void sayWorking() {
    ScanRun working = services.identical().workingFor(this);
    long scanNanos = attempt == null ? 0 : attempt.scanNanos();
    send.accept(
        new ReadMessage.Working(
            request.scan(),
            working.isQueued(),
            scanNanos,
            working.isLengthy(),
            services.delayMicros(),
            working.attempt == null ? 0 : working.attempt.storeSilentNanos(),
            nodeStops || hurried,
            working.neededStore && !working.provedLong));
  }

  @Override
  public void onLong() {
    if (!provedLong) {
      provedLong = true;
      sayLengthy();
    }
  }

  @Override
  public void onNeedsStore() {
    boolean wasLengthy = isLengthy();
    neededStore = true;
    if (!wasLengthy) {
      sayLengthy();
    }
  }

  /** The gateway is told at once, so that it lets its next read begin. */
  private void sayLengthy() {
    sayWorking();
    services.identical().behind(this).forEach(ScanRun::sayWorking);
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
    if (hurried || (nodeStops && isHalfSent())) {
      sayWorking();
    }
    if (pages.full()) {
      services.identical().release(this);
    }
    stalledSeconds = pages.awaitsGateway() ? 0 : stalledSeconds + 1;
    if (++silentSeconds > ReadService.SILENT_SECONDS_MAX) {
      end();
    } else if (stalledSeconds > ReadService.STALLED_SECONDS_MAX) {
      fail(
          QueryException.Kind.TIMEOUT,
          "a scan sent nothing for " + ReadService.STALLED_SECONDS_MAX + " s");
    } else if (attempt != null
        && attempt.fetchNanos() >= ReadSettings.PATIENCE.toNanos()
        && attempt.job.streamsPoints()) {
      // Other reads have timeouts of their own.
      fail(
          QueryException.Kind.TIMEOUT,
          "the object store has not answered for " + ReadSettings.PATIENCE.toSeconds() + " s");
    }
  }

  void end() {
    if (!ended) {
      ended = true;
      phases.end();
      services.slow().onEnded(client, phases, cost());
      if (waitingIn != null) {
        waitingIn.cancel(this);
      }
      services.identical().onEnded(this);
      onEnd.run();
      if (attempt != null) {
        attempt.end();
      }
    }
  }

  private ReadCost cost() {
    return attempt == null ? ReadCost.NONE : attempt.cost();
  }

  @Override
  public void onChunk(Slice chunk, ReadMessage.Progress progress, boolean last) {
    stalledSeconds = 0;
    pages.add(chunk, progress, last ? Optional.of(cost()) : Optional.empty());
    if (last) {
      services.identical().release(this);
      endIfOnePage();
    } else if (nodeStops) {
      refuseUnbegun();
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
      if (putOff.queue == null) {
        onNeedsStore();
        phases.enter(Phase.STORE);
        failed.abandonAndPrefetch(() -> onPrefetched(failed));
      } else {
        waitForTurn(failed, putOff.queue);
      }
    } else if (!(failure instanceof QueryException known)) {
      LOG.warn("A scan of regions {} failed", wanted.regions(), failure);
      fail(QueryException.Kind.UNAVAILABLE, "stored data cannot be read: " + failure);
    } else if (cached && !failed.job.sent && failed.job.budget.takeOutgrown()) {
      // It may fit if it need not hold each region's results.
      cached = false;
      waitForTurn(failed, services.longScans());
    } else if (known.kind() != QueryException.Kind.UNAVAILABLE || !waitForMemory(failed)) {
      fail(known.kind(), known.getMessage());
    }
  }

  private void waitForTurn(ScanAttempt failed, ScanQueue queue) {
    failed.end();
    attempt = null;
    if (queue != services.shortScans() && crowded.getAsBoolean()) {
      fail(QueryException.Kind.UNAVAILABLE, "too many long scans are waiting");
      return;
    }
    phases.enter(Phase.ADMISSION);
    waitingIn = queue;
    queue.enqueue(this);
    if (isQueued()) {
      // At once, since the gateway bounds the number of queued reads.
      provedLong = true;
      sayLengthy();
    }
  }

  /** Returns whether the scan can begin again once others have given back memory. */
  private boolean waitForMemory(ScanAttempt failed) {
    if (failed.job.sent || failed.job.streamsPoints()) {
      return false;
    } else if (!failed.job.admitted) {
      waitForTurn(failed, services.longScans());
      return true;
    } else if (services.longScans().stepBack(this)) {
      phases.enter(Phase.ADMISSION);
      waitingIn = services.longScans();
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

  void fail(QueryException.Kind kind, String message) {
    send.accept(new ReadMessage.Failed(request.scan(), token, kind, message));
    services.identical().release(this);
    end();
  }
}
