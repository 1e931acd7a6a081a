package io.skerry.storage.files;

import io.skerry.base.Spelling;
import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Loop;
import io.skerry.lsm.BufferSnapshot;
import io.skerry.storage.data.Buffer;
import io.skerry.storage.data.FrozenEntries;
import io.skerry.storage.services.Backoff;
import io.skerry.storage.services.Services;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes frozen buffers to files, a few at a time. Regions share the bandwidth by start-time fair
 * queuing, and none takes a second slot while others wait, so a hot one delays the others little.
 */
public final class Flusher {
  private static final Logger LOG = LoggerFactory.getLogger(Flusher.class);
  private static final int SLOTS = 4;
  private static final int SLOTS_PER_REGION = 2;

  /**
   * After so many failures in a row the store is taken to be down, and tried by one at a time,
   * unless all were of one region.
   */
  private static final int FAILURES_UNTIL_OUTAGE = 8;

  /** Fewer failures in a row than this are an ordinary store's errors. */
  private static final int FAILURES_UNTIL_FAILING = 3;

  private static final int FAILURES_PER_TURN = 8;
  private static final long SLOW_NANOS = 1_000_000_000;

  /** One region's place in the queue. */
  static final class Turn {
    /** The last sequences of the frozen entries that are being written. */
    private final Set<Long> running = new TreeSet<>();

    private final Backoff backoff = new Backoff();
    private long servedBytes;
    private long startedNanos;
    private int failuresInARow;

    /** The count of settled doubts when its last failed attempt began. */
    private long failedAfterDoubts;

    private boolean queued;
    private boolean resting;

    /** Whether its last upload took so long that a manifest must not queue behind another. */
    private boolean slow;
  }

  private final Services services;
  private final List<Checkpointer> queue = new ArrayList<>();
  private final Set<Turn> retrying = new LinkedHashSet<>();
  private long servedBytes;
  private int running;
  private long heapBytes;
  private int failuresInARow;
  private int lastFailedRegion;
  private boolean severalFailed;

  /** Counts the times that a region has begun to fail, each of which may be an outage. */
  private long doubts;

  /** Their count at the last flush that succeeded. */
  private long settledDoubts;

  public Flusher(Services services) {
    this.services = services;
  }

  /** Sees to it that all of a region's frozen entries get flushed. */
  public void offer(Checkpointer region) {
    region.publish();
    if (!region.turn().queued && nextOf(region) != null) {
      region.turn().queued = true;
      queue.add(region);
      fillSlots();
    }
  }

  /** Whether any frozen entries are not yet in a file. */
  public boolean busy() {
    return running > 0 || !queue.isEmpty();
  }

  /** Whether flushes keep failing, so that no memory is about to be freed. */
  public boolean failing() {
    return busy() && failuresInARow >= FAILURES_UNTIL_FAILING;
  }

  /** Whether a region's own flushes keep failing. */
  public boolean fails(Checkpointer region) {
    return region.turn().failuresInARow >= FAILURES_UNTIL_FAILING;
  }

  /**
   * Whether the store has taken others' files since this region began to fail, and still not its.
   */
  public boolean failsAlone(Checkpointer region) {
    return fails(region) && region.turn().failedAfterDoubts == doubts;
  }

  /** Whether no flush has succeeded since a region last began to fail. */
  public boolean doubtsStore() {
    return settledDoubts < doubts;
  }

  private boolean isOutage() {
    return severalFailed && failuresInARow >= FAILURES_UNTIL_OUTAGE;
  }

  private int slots() {
    return isOutage() ? 1 : SLOTS;
  }

  void fillSlots() {
    while (running < slots()) {
      Checkpointer next = leastServed();
      if (next == null) {
        return;
      }
      FrozenEntries frozen = Objects.requireNonNull(nextOf(next));
      long needed = Objects.requireNonNull(frozen.buffer()).flushBytes();
      if (heapBytes > 0 && heapBytes + needed > services.memory().flushHeapBytes()) {
        return;
      }
      heapBytes += needed;
      start(next, frozen);
    }
  }

  private @Nullable Checkpointer leastServed() {
    queue.removeIf(
        region -> {
          region.turn().queued = nextOf(region) != null;
          return !region.turn().queued;
        });
    // Retries barely move the clock, so they get the last slot only if nothing else can use it.
    retrying.removeIf(turn -> turn.running.isEmpty() || turn.failuresInARow == 0);
    int retries = retrying.stream().mapToInt(turn -> turn.running.size()).sum();
    Checkpointer sound = retries >= slots() - 1 ? leastServed(false) : null;
    return sound != null ? sound : leastServed(true);
  }

  private @Nullable Checkpointer leastServed(boolean evenFailed) {
    Checkpointer best = null;
    for (Checkpointer region : queue) {
      Turn turn = region.turn();
      if (!turn.resting
          && (evenFailed || turn.failuresInARow == 0)
          && !(turn.slow && region.publishing())
          && turn.running.size() < (queue.size() > 1 ? 1 : SLOTS_PER_REGION)
          && (best == null || startOf(turn) < startOf(best.turn()))) {
        best = region;
      }
    }
    return best;
  }

  private long startOf(Turn turn) {
    return Math.max(turn.servedBytes, servedBytes);
  }

  private static @Nullable FrozenEntries nextOf(Checkpointer region) {
    if (!region.closed()) {
      for (FrozenEntries frozen : region.data().buffers().frozen()) {
        if (!region.isFlushed(frozen) && !region.turn().running.contains(frozen.lastSequence())) {
          return frozen;
        }
      }
    }
    return null;
  }

  private void start(Checkpointer region, FrozenEntries frozen) {
    Turn turn = region.turn();
    servedBytes = startOf(turn);
    turn.servedBytes = servedBytes + frozen.bytes();
    turn.startedNanos = services.loop().nowNanos();
    turn.running.add(frozen.lastSequence());
    running++;
    if (turn.failuresInARow > 0) {
      retrying.add(turn);
    }
    write(region, frozen);
  }

  private void write(Checkpointer region, FrozenEntries frozen) {
    int lapsesBefore = services.removals().stamp();
    Turn turn = region.turn();
    Buffer buffer = Objects.requireNonNull(frozen.buffer());
    buffer.pin();
    BufferSnapshot content = frozen.rows();
    String key = region.objects().reserveFile(lapsesBefore);
    Optional<String> flag = region.objects().flagFor(key);
    Loop loop = services.loop();
    long startNanos = loop.nowNanos();
    long settledAtStart = settledDoubts;
    Runnable naming = region.data().decidingNames(buffer);
    // Gateways may hear of the finalize before this node does.
    boolean withSpellings =
        services.context().formats().level() >= Spelling.LEVEL
            || !region.data().spellings().areOfLevel4();
    region.upload(
        Loop.Pool.FLUSH,
        () -> {
          naming.run();
          if (flag.isPresent()) {
            services.context().store().put(flag.get(), Slice.EMPTY);
          }
          return services.files().flush(content, key, withSpellings).withTable(buffer.table().id());
        },
        file -> {
          heapBytes -= buffer.flushBytes();
          buffer.unpin();
          services.metrics().flushes.increment();
          services.metrics().flushedBytes.add(file.bytes());
          services.metrics().flushTime.recordNanos(loop.nowNanos() - startNanos);
          if (failing()) {
            // The store is back, and writes may be waiting for the other regions' memory.
            queue.forEach(other -> other.turn().resting = false);
          }
          failuresInARow = 0;
          turn.slow = loop.nowNanos() - startNanos > SLOW_NANOS;
          turn.failuresInARow = 0;
          settledDoubts = doubts;
          turn.backoff.reset();
          turn.running.remove(frozen.lastSequence());
          region.onFlushed(frozen, file);
          freeSlot();
        },
        failure -> {
          heapBytes -= buffer.flushBytes();
          buffer.unpin();
          turn.running.remove(frozen.lastSequence());
          turn.failedAfterDoubts = settledAtStart;
          region.abandon(key);
          onFailure(region, "flush to " + key, failure);
        });
  }

  private void onFailure(Checkpointer region, String attempt, Exception failure) {
    Turn turn = region.turn();
    services.metrics().storeFailures.increment();
    if (!turn.backoff.failing()) {
      LOG.warn("region {}: cannot {}: {}", region.region(), attempt, failure.toString());
    }
    if (++turn.failuresInARow == FAILURES_UNTIL_FAILING) {
      doubts++;
    }
    requeue(region);
    turn.resting = true;
    var rest = turn.backoff.next();
    services
        .loop()
        .after(
            rest,
            () -> {
              turn.resting = false;
              offer(region);
              fillSlots();
            });
    severalFailed = failuresInARow++ > 0 && (severalFailed || region.region() != lastFailedRegion);
    lastFailedRegion = region.region();
    if (!isOutage()) {
      freeSlot();
    } else {
      services.loop().after(rest.dividedBy(8), this::freeSlot);
    }
  }

  /** The first quick failures cost the others little, so they do not cost the region its turn. */
  private void requeue(Checkpointer region) {
    Turn turn = region.turn();
    boolean keepsTurn =
        turn.failuresInARow <= FAILURES_PER_TURN
            && services.loop().nowNanos() - turn.startedNanos < SLOW_NANOS / 4
            && !isOutage();
    turn.servedBytes = Math.min(turn.servedBytes, keepsTurn ? servedBytes : endOfQueue());
    // Once the clock has passed several, their order in the queue decides.
    queue.remove(region);
    queue.add(keepsTurn ? 0 : queue.size(), region);
    turn.queued = true;
  }

  /**
   * Where a region goes after a failure. Charged in full, it would wait for as many bytes of small
   * flushes. Not charged at all, a few that fail slowly would keep every slot.
   */
  private long endOfQueue() {
    return 1
        + queue.stream()
            .map(Checkpointer::turn)
            .filter(turn -> turn.failuresInARow == 0)
            .mapToLong(turn -> turn.servedBytes)
            .reduce(servedBytes, Math::max);
  }

  private void freeSlot() {
    running--;
    fillSlots();
  }
}
