package io.skerry.storage.files;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Loop;
import io.skerry.lsm.FileInfo;
import io.skerry.storage.data.FrozenEntries;
import io.skerry.storage.services.Backoff;
import io.skerry.storage.services.LocalFile;
import io.skerry.storage.services.Services;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies leaders' local files to the object store, as many at a time as the {@link UploadWindow}
 * allows. Regions share the bandwidth by start-time fair queuing, and each has a share of the
 * slots, so a hot one delays the others little.
 */
public final class Uploader {
  private static final Logger LOG = LoggerFactory.getLogger(Uploader.class);

  /** While so many of a region's files wait for a manifest, its others wait here to be merged. */
  private static final int AHEAD_OF_MANIFEST_MAX = 16;

  /**
   * After so many failures in a row the store is taken to be down, and tried by one at a time,
   * unless all were of one region.
   */
  private static final int FAILURES_UNTIL_OUTAGE = 8;

  /** Fewer failures in a row than this are an ordinary store's errors. */
  private static final int FAILURES_UNTIL_FAILING = 3;

  private static final int FAILURES_PER_TURN = 8;
  private static final long SLOW_NANOS = 1_000_000_000;

  /** An empty put that takes longer shows a store with nothing to spare, for a while. */
  private static final long FULL_STORE_NANOS = 2 * SLOW_NANOS;

  private static final long FULL_STORE_MEMORY_NANOS = 30 * SLOW_NANOS;

  /** One region's place in the queue. */
  static final class Turn {
    private final Set<LocalFile> running = new LinkedHashSet<>();

    private final Backoff backoff = new Backoff();
    private long servedBytes;
    private long startedNanos;
    private int failuresInARow;

    /** The count of settled doubts when its last failed attempt began. */
    private long failedAfterDoubts;

    private boolean queued;
    private boolean hasUploaded;
    private boolean resting;

    /** Whether its last upload took so long that a manifest must not queue behind another. */
    private boolean slow;
  }

  private final Services services;
  private final UploadWindow window = new UploadWindow();
  private final List<Checkpointer> queue = new ArrayList<>();
  private final Set<Turn> retrying = new LinkedHashSet<>();
  private long servedBytes;
  private int running;
  private long runningBytes;

  /** What a put takes apart from its bytes. That much of an upload's time fills no link. */
  private long latencyNanos;

  private long fullUntilNanos;

  private int failuresInARow;
  private int lastFailedRegion;
  private boolean severalFailed;

  /** Counts the times that a region has begun to fail, each of which may be an outage. */
  private long doubts;

  /** Their count at the last upload that succeeded. */
  private long settledDoubts;

  public Uploader(Services services) {
    this.services = services;
    fullUntilNanos = services.loop().nowNanos();
  }

  /** Sees to it that all of a region's local files get uploaded. */
  void offer(Checkpointer region) {
    region.publish();
    if (!region.turn().queued && nextOf(region) != null) {
      region.turn().queued = true;
      queue.add(region);
      fillSlots();
    }
  }

  /** Far back in the queue a region stays with nothing to upload, so its next offer starts none. */
  public void tick() {
    if (queue.size() > UploadWindow.SLOTS_MAX) {
      fillSlots();
    }
  }

  /** Times the put of an empty object, until the result is run. */
  Runnable timeEmptyPut() {
    long startNanos = services.loop().nowNanos();
    boolean alone = running == 0;
    return () -> {
      long nanos = services.loop().nowNanos() - startNanos;
      if (nanos > FULL_STORE_NANOS) {
        fullUntilNanos = services.loop().nowNanos() + FULL_STORE_MEMORY_NANOS;
      }
      latencyNanos = alone && running == 0 ? nanos : Math.min(latencyNanos, nanos);
    };
  }

  /** Whether files wait for a slot or the store is behind, so that it should be left to them. */
  public boolean lags() {
    return ((running >= slots() || !hasHeap()) && !queue.isEmpty())
        || services.loop().nowNanos() - fullUntilNanos < 0;
  }

  /** Whether any leader's file is not yet in the store. */
  public boolean busy() {
    return running > 0 || !queue.isEmpty();
  }

  /** Whether uploads keep failing. */
  boolean failing() {
    return busy() && failuresInARow >= FAILURES_UNTIL_FAILING;
  }

  /** Whether a region's own uploads keep failing. */
  public boolean fails(Checkpointer region) {
    return region.turn().failuresInARow >= FAILURES_UNTIL_FAILING;
  }

  /**
   * Whether the store has taken others' files since this region began to fail, and still not its.
   */
  boolean failsAlone(Checkpointer region) {
    return fails(region) && region.turn().failedAfterDoubts == doubts;
  }

  /** Whether no upload has succeeded since a region last began to fail. */
  boolean doubtsStore() {
    return settledDoubts < doubts;
  }

  private boolean isOutage() {
    return severalFailed && failuresInARow >= FAILURES_UNTIL_OUTAGE;
  }

  private int slots() {
    return isOutage() ? 1 : window.slots();
  }

  void fillSlots() {
    services.metrics().uploadSlots.set(slots());
    while (running < slots() && hasHeap()) {
      Checkpointer next = leastServed();
      if (next == null) {
        return;
      }
      start(next, Objects.requireNonNull(nextOf(next)));
    }
  }

  /** An upload has its whole file in the heap, and only small ones gain from many slots. */
  private boolean hasHeap() {
    return running < UploadWindow.SLOTS_MIN || runningBytes <= services.memory().waitingFileBytes();
  }

  private @Nullable Checkpointer leastServed() {
    dropFinished();
    // Retries barely move the clock, so they get more than three slots only if nothing else can use
    // them.
    retrying.removeIf(turn -> turn.running.isEmpty() || turn.failuresInARow == 0);
    int retries = retrying.stream().mapToInt(turn -> turn.running.size()).sum();
    Checkpointer sound =
        retries >= Math.min(slots(), UploadWindow.SLOTS_MIN) - 1 ? leastServed(false) : null;
    return sound != null ? sound : leastServed(true);
  }

  /** It looks no further than the length at which each region's share of the slots is one. */
  private void dropFinished() {
    for (int at = 0; at < Math.min(queue.size(), UploadWindow.SLOTS_MAX); ) {
      if (nextOf(queue.get(at)) == null) {
        queue.remove(at).turn().queued = false;
      } else {
        at++;
      }
    }
  }

  private @Nullable Checkpointer leastServed(boolean evenFailed) {
    Checkpointer best = null;
    long bestStart = Long.MAX_VALUE;
    for (int at = 0; at < queue.size() && bestStart > servedBytes; at++) {
      Checkpointer region = queue.get(at);
      if (startOf(region.turn()) < bestStart && mayStart(region, evenFailed)) {
        best = region;
        bestStart = startOf(region.turn());
      }
    }
    return best;
  }

  private boolean mayStart(Checkpointer region, boolean evenFailed) {
    Turn turn = region.turn();
    return !turn.resting
        && (evenFailed || turn.failuresInARow == 0)
        && !(region.publishing() && (turn.slow || region.uploadedCount() >= AHEAD_OF_MANIFEST_MAX))
        && turn.running.size() < Math.max(1, window.slots() / 2 / queue.size())
        && (turn.running.isEmpty() || mayRunSeveral(region))
        && nextOf(region) != null;
  }

  /**
   * On a full link each further file puts off the manifest that frees the earlier ones' memory. So
   * the first goes alone, and a file that has overtaken a slow one is not followed by another.
   */
  private static boolean mayRunSeveral(Checkpointer region) {
    Turn turn = region.turn();
    return turn.hasUploaded && !(turn.slow && region.uploadedCount() > 0);
  }

  private long startOf(Turn turn) {
    return Math.max(turn.servedBytes, servedBytes);
  }

  private static @Nullable LocalFile nextOf(Checkpointer region) {
    if (!region.closed()) {
      for (FrozenEntries frozen : region.data().buffers().frozen()) {
        LocalFile file = frozen.file();
        if (file != null
            && !file.isMerging()
            && !region.isUploaded(file)
            && !region.turn().running.contains(file)) {
          return file;
        }
      }
    }
    return null;
  }

  private void start(Checkpointer region, LocalFile file) {
    Turn turn = region.turn();
    servedBytes = startOf(turn);
    turn.servedBytes = servedBytes + file.info().bytes();
    turn.startedNanos = services.loop().nowNanos();
    turn.running.add(file);
    running++;
    runningBytes += file.info().bytes();
    if (turn.failuresInARow > 0) {
      retrying.add(turn);
    }
    file.claimForUpload();
    upload(region, file);
  }

  private void upload(Checkpointer region, LocalFile file) {
    Turn turn = region.turn();
    FileInfo local = file.info();
    String key = region.objects().reserveFile(local.lapsesBefore());
    Optional<String> flag = region.objects().flagFor(key);
    long startNanos = services.loop().nowNanos();
    long settledAtStart = settledDoubts;
    int runningAtStart = running;
    region.upload(
        Loop.Pool.UPLOAD,
        () -> {
          if (flag.isPresent()) {
            services.context().store().put(flag.get(), Slice.EMPTY);
          }
          return services.files().upload(local, key);
        },
        stored -> {
          long nanos = services.loop().nowNanos() - startNanos;
          services.metrics().flushes.increment();
          services.metrics().flushedBytes.add(stored.bytes());
          window.onUploaded(nanos, runningAtStart);
          if (failing()) {
            // The store is back, and writes may be waiting for the other regions' memory.
            queue.forEach(other -> other.turn().resting = false);
          }
          failuresInARow = 0;
          turn.hasUploaded = true;
          turn.slow = nanos > latencyNanos + SLOW_NANOS;
          turn.failuresInARow = 0;
          settledDoubts = doubts;
          turn.backoff.reset();
          turn.running.remove(file);
          runningBytes -= local.bytes();
          region.onUploaded(file, stored);
          freeSlot();
        },
        failure -> {
          window.onFailed();
          file.releaseFromUpload();
          turn.running.remove(file);
          runningBytes -= local.bytes();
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
