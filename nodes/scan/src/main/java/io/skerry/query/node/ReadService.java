package io.skerry.query.node;

import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.Network;
import io.skerry.promql.model.QueryException;
import io.skerry.query.ReadSettings;
import io.skerry.query.cache.ResultCache;
import io.skerry.query.protocol.ReadMessage;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Answers gateways' scans on a storage node. Lives on the node's loop. */
public final class ReadService {
  /** For the requests of all open scans. The last quarter is kept for those that need not queue. */
  private static final long OPEN_BYTES_MAX = 32 << 20;

  private static final long CROWDED_BYTES = OPEN_BYTES_MAX / 4 * 3;

  /** A larger task gets none of the last quarter. */
  private static final int SMALL_TASK_BYTES = 64 << 10;

  /** What a scan counts for beyond its task. */
  private static final int SCAN_BYTES = 8 << 10;

  private static final String STOPS = "the storage node is stopping";

  private static final Duration PROBE = Duration.ofMillis(20);

  /** Scans that match nothing end at once, but can swamp the loop too. One in so many probes it. */
  private static final int UNPROBED_SCANS_MAX = 8;

  static final int SILENT_SECONDS_MAX = 10;
  static final int STALLED_SECONDS_MAX = 300;

  private final ScanServices shared;
  private final Network.Channel<ReadMessage> channel;
  private final SequencedMap<Long, ScanRun> runs = new LinkedHashMap<>();
  private final Metrics.Counter started;
  private final Metrics.Gauge active;
  private final Runnable onProbe = this::onProbe;
  private long openBytes;
  private boolean ticking;
  private int unprobedScans;
  private long probeDueNanos;
  private Loop.@Nullable Timer probe;
  private @Nullable Runnable onStopped;
  private boolean stopped;

  public ReadService(
      NodeContext context, RegionSource regions, ResultCache results, ReadSettings settings) {
    shared = ScanServices.of(context, regions, results, settings);
    started = context.metrics().counter("skerry_storage_scans_total", "Scans started");
    active = context.metrics().gauge("skerry_storage_scans_running", "Scans in progress");
    channel = context.network().open(ReadMessage.PROTOCOL, this::onMessage);
  }

  /** The memory that scans hold now. */
  public long usedBytes() {
    return shared.memory().usedBytes();
  }

  public WideScanMeter wideScans() {
    return shared.wideScans();
  }

  /** Calls back once no region is half sent. Gateways can ask other nodes for all the rest. */
  public void prepareToStop(Runnable done) {
    onStopped = done;
    runs.values().forEach(ScanRun::beginNoMore);
    stopIfNothingIsHalfSent();
  }

  private void stopIfNothingIsHalfSent() {
    if (onStopped != null && !stopped && runs.values().stream().noneMatch(ScanRun::isHalfSent)) {
      stopped = true;
      List.copyOf(runs.values()).forEach(run -> run.fail(QueryException.Kind.UNAVAILABLE, STOPS));
      onStopped.run();
    }
  }

  private void onMessage(Address from, ReadMessage message) {
    if (probe != null && shared.loop().nowNanos() - probeDueNanos > 0) {
      // Messages go ahead of timers, and an answer at once should tell of the delay too.
      probe.cancel();
      onProbe();
    }
    ScanRun run = runs.get(message.scan());
    switch (message) {
      case ReadMessage.Open open when run == null -> open(from, open);
      case ReadMessage.Open _ when run != null -> run.onPull(0, 0, true);
      case ReadMessage.Pull pull when run != null && run.token() == pull.run() ->
          run.onPull(pull.received(), pull.limit(), pull.resend());
      case ReadMessage.Pull pull ->
          refuse(from, pull.scan(), pull.run(), "the storage node lost the scan");
      case ReadMessage.Close _ when run != null -> run.end();
      default -> {}
    }
  }

  private void open(Address from, ReadMessage.Open open) {
    int taskBytes = open.task().length();
    if (stopped || taskBytes == 0) {
      refuse(from, open.scan(), 0, stopped ? STOPS : "the storage node lost the scan");
      return;
    }
    if (taskBytes > SMALL_TASK_BYTES
        ? openBytes + taskBytes > CROWDED_BYTES
        : openBytes >= OPEN_BYTES_MAX) {
      refuse(from, open.scan(), 0, "the storage node is running " + runs.size() + " scans");
      return;
    }
    var run =
        new ScanRun(
            shared,
            open,
            reply -> channel.send(from, reply),
            () -> openBytes > CROWDED_BYTES,
            () -> forget(open));
    openBytes += SCAN_BYTES + open.task().length();
    runs.put(open.scan(), run);
    started.increment();
    active.set(runs.size());

    if (run.usesCache()) {
      shared.identical().begin(run, open);
    } else {
      run.begin();
    }
    unprobedScans += hasBriefRun() ? 0 : 1;
    keepTicking();
    keepProbing();
  }

  private void refuse(Address to, long scan, long run, String reason) {
    channel.send(to, new ReadMessage.Failed(scan, run, QueryException.Kind.UNAVAILABLE, reason));
  }

  private void forget(ReadMessage.Open open) {
    runs.remove(open.scan());
    openBytes -= SCAN_BYTES + open.task().length();
    active.set(runs.size());
    if (probe != null && !needsProbe()) {
      probe.cancel();
      probe = null;
      shared.timerDelay().record(0);
    }
    stopIfNothingIsHalfSent();
  }

  /** A swamped loop finishes no slice, so slices alone would not show its delay. */
  private void keepProbing() {
    if (probe == null && needsProbe()) {
      probeDueNanos = shared.loop().nowNanos() + PROBE.toNanos();
      probe = shared.loop().after(PROBE, onProbe);
    }
  }

  private boolean needsProbe() {
    return unprobedScans >= UNPROBED_SCANS_MAX || hasBriefRun();
  }

  /** The others have left their gateway's window, or would keep a probe going for long. */
  private boolean hasBriefRun() {
    for (ScanRun run : runs.reversed().values()) {
      if (run.isBrief()) {
        return true;
      }
    }
    return false;
  }

  private void onProbe() {
    probe = null;
    unprobedScans = 0;
    if (runs.isEmpty()) {
      // Otherwise the last slices' delay would be reported for as long as nothing matches.
      shared.delay().record(0);
    }
    shared.timerDelay().recordLateTimer(shared.loop().nowNanos() - probeDueNanos, PROBE);
    keepProbing();
  }

  private void keepTicking() {
    if (!ticking && !runs.isEmpty()) {
      ticking = true;
      shared
          .loop()
          .after(
              Duration.ofSeconds(1),
              () -> {
                ticking = false;
                List.copyOf(runs.values()).forEach(ScanRun::onSecond);
                shared.longScans().admitNext();
                keepTicking();
              });
    }
  }
}
