package io.skerry.systemtests.history;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writers and readers that keep going through whatever happens, and record all of it. */
public final class Recorder {
  private static final Duration WRITE_GAP = Duration.ofMillis(15);
  private static final Duration READ_GAP = Duration.ofMillis(120);
  private static final long PAST_EVERY_LIMIT_MICROS = 11_000_000;
  private static final Duration GLANCE_GAP = Duration.ofMillis(60);
  private static final int RECENT_REQUESTS = 200;
  private static final int ONE_FULL_READ_IN = 40;
  private static final int ONE_COUNT_IN = 8;

  private final History history = new History();
  private final List<URI> urls;
  private final StoreClient client;
  private final List<Probe> probes = new ArrayList<>();
  private final List<Future<Void>> clients = new ArrayList<>();
  private final AtomicLongArray lastAcknowledgedStart;
  private final AtomicLongArray lastAnsweredStart;
  private volatile boolean finishing;

  private interface Step {
    void run(Random random) throws IOException, InterruptedException;
  }

  private interface Reading {
    void run() throws IOException;
  }

  /** Starts so many writers, and three readers for each. */
  public Recorder(List<URI> urls, @Nullable String token, long seed, int writers) {
    this.urls = List.copyOf(urls);
    this.client = new StoreClient(urls, token);
    lastAcknowledgedStart = new AtomicLongArray(writers);
    lastAnsweredStart = new AtomicLongArray(writers);
    String run = Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
    Random seeds = new Random(seed);
    for (int writer = 0; writer < writers; writer++) {
      Probe probe = new Probe(urls, token, history, run, writer);
      Semaphore acknowledged = new Semaphore(0);
      probes.add(probe);
      repeat(seeds.nextLong(), WRITE_GAP, random -> write(probe, acknowledged, random));
      repeat(seeds.nextLong(), READ_GAP, random -> readLeader(probe, acknowledged, random));
      repeat(seeds.nextLong(), READ_GAP, random -> readFollower(probe, random));
      repeat(
          seeds.nextLong(),
          GLANCE_GAP,
          random -> probe.glance(random.nextInt(Probe.DEVICES), from(probe, random)));
    }
  }

  public History history() {
    return history;
  }

  private void repeat(long seed, Duration gap, Step step) {
    Callable<Void> loop =
        () -> {
          Random random = new Random(seed);
          while (!finishing) {
            try {
              step.run(random);
            } catch (IOException failedGlance) {
              // It gives up too soon for that to say anything.
            }
            Thread.sleep(gap);
          }
          return null;
        };
    clients.add(Background.call(loop));
  }

  private void write(Probe probe, Semaphore acknowledged, Random random)
      throws InterruptedException {
    Event.Write write = probe.write(urls.get(random.nextInt(urls.size())));
    lastAnsweredStart.set(write.writer(), write.start());
    if (write.acknowledged()) {
      lastAcknowledgedStart.set(write.writer(), write.start());
      acknowledged.release();
    }
  }

  /** Reads at the instant after an acknowledgement, when a stale answer is most likely. */
  private void readLeader(Probe probe, Semaphore acknowledged, Random random)
      throws InterruptedException {
    acknowledged.drainPermits();
    var _ = acknowledged.tryAcquire(READ_GAP.toMillis(), TimeUnit.MILLISECONDS);
    if (random.nextInt(ONE_COUNT_IN) == 0) {
      attempt(probe, probe::count);
    } else {
      attempt(probe, () -> probe.read(false, from(probe, random)));
    }
  }

  private void readFollower(Probe probe, Random random) {
    attempt(probe, () -> probe.read(true, from(probe, random)));
  }

  private void attempt(Probe probe, Reading reading) {
    long start = history.now();
    try {
      reading.run();
    } catch (IOException failure) {
      history.add(new Event.FailedRead(probe.writer(), start, history.now(), failure.toString()));
    }
  }

  private static int from(Probe probe, Random random) {
    return random.nextInt(ONE_FULL_READ_IN) == 0 ? 1 : Math.max(1, probe.sent() - RECENT_REQUESTS);
  }

  /** Waits until every writer has had a request acknowledged that began after this call. */
  public void awaitWrites() throws InterruptedException {
    long since = history.now();
    Await.until("every writer is acknowledged again", () -> allAcknowledgedSince(since));
  }

  /** Waits until every request that is under way has been answered, or given up. */
  public void awaitAnswers() throws InterruptedException {
    long[] before = IntStream.range(0, probes.size()).mapToLong(lastAnsweredStart::get).toArray();
    Await.until(
        "every writer is answered",
        () ->
            IntStream.range(0, probes.size()).allMatch(w -> lastAnsweredStart.get(w) > before[w]));
  }

  /**
   * Lets a fault last for at least the given time, and then until writes resume in spite of it or
   * every limit on pauses has passed. A fault that ended sooner could hide a missing failover.
   */
  public void endure(Duration atLeast) throws InterruptedException {
    long since = history.now();
    Thread.sleep(atLeast);
    while (!allAcknowledgedSince(since) && history.now() - since < PAST_EVERY_LIMIT_MICROS) {
      Thread.sleep(READ_GAP);
    }
  }

  private boolean allAcknowledgedSince(long time) {
    return IntStream.range(0, probes.size())
        .allMatch(writer -> lastAcknowledgedStart.get(writer) > time);
  }

  /** Stops the clients and reads everything once more, which must in the end succeed. */
  public History finish() throws InterruptedException, ExecutionException {
    finishing = true;
    for (Future<Void> client : clients) {
      client.get();
    }
    readAll(Promise.DURABLE, client);
    return history;
  }

  /** Reads all that was ever written. Whatever is missing then counts against this promise. */
  public void readAll(Promise promise, StoreClient reader) throws InterruptedException {
    long start = history.now();
    for (Probe probe : probes) {
      Await.until(
          "everything is read",
          () -> {
            probe.readAll(reader);
            return true;
          });
    }
    history.add(new Event.Inquest(start, history.now(), promise));
  }
}
