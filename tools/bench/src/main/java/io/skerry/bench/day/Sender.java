package io.skerry.bench.day;

import io.skerry.bench.answers.Feed;
import io.skerry.bench.check.Ledger;
import io.skerry.bench.grid.Grid;
import io.skerry.bench.load.Attempt;
import io.skerry.bench.load.Schedule;
import io.skerry.bench.load.Schedule.Ticket;
import io.skerry.bench.load.Tempo;
import io.skerry.bench.store.ConnectionPool;
import io.skerry.bench.wire.Body;
import io.skerry.bench.wire.Connection;
import io.skerry.bench.wire.Encoder;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;

/**
 * All the senders of one kind. A sender that waited for its last answer would slow down with the
 * store, and hide the very waits in question. So each request leaves when it is due, and is retried
 * as its agent would. If every agent is busy the rest queue, and their waits still count from when
 * they were due.
 */
final class Sender {
  private static final int TARGET_MILLIS = 100;
  private static final int FEWEST_AGENTS = 8;
  private static final Duration RETRIES_AFTER_END = Duration.ofSeconds(15);

  /**
   * By then a reader has seen the points that a correction replaces, and newer ones follow them.
   */
  private static final Duration REPEAT_AFTER = Duration.ofSeconds(15);

  /** A body of this many points takes long enough to render that it is rendered ahead of time. */
  private static final int LARGE_POINTS = 1000;

  private static final Duration LARGE_LEAD = Duration.ofMillis(30);

  /** Requests that fall due within one of these leave together, which spares wake-ups. */
  private static final long BEAT_NANOS = 1_000_000;

  final Ledger ledger;
  final Feed feed;
  final Waits waits;
  final LongAdder points = new LongAdder();
  final Map<String, String> firstErrors = new ConcurrentHashMap<>();

  private final Agent agent;
  private final ConnectionPool proxy;
  private final Waits lateness;
  private final Schedule schedule;
  private final String headers;
  private final int agents;
  private final Semaphore idleAgents;
  private final Semaphore connections;
  private final Deque<Encoder> encoders = new ConcurrentLinkedDeque<>();
  private final AtomicReference<Throwable> crash = new AtomicReference<>();

  /** Adds to {@code lateness} how long each request waited for the generator itself. */
  Sender(Plan plan, Traffic traffic, Grid grid, Start start, ConnectionPool proxy, Waits lateness) {
    this.agent = traffic.agent();
    this.proxy = proxy;
    this.lateness = lateness;
    double pointsPerBatch = (double) grid.workload().pointsPerBatch();
    Tempo tempo =
        new Tempo(
            plan.pointsPerSecond(traffic.rate()) / pointsPerBatch,
            plan.pointsPerSecond(traffic.burstRate()) / pointsPerBatch);
    ledger = new Ledger(grid.workload());
    // A burst may run ahead of the mean, but by less than ten seconds of it.
    feed = new Feed(grid, (int) (tempo.meanPerSecond() * (plan.seconds() + 10)) + 1);
    waits = new Waits(agent.label, TARGET_MILLIS, start.nanos(), plan.seconds());
    schedule =
        new Schedule(
            ledger,
            tempo,
            start.nanos(),
            Duration.ofSeconds(plan.seconds()),
            Long.MAX_VALUE,
            REPEAT_AFTER);
    headers = agent.headers(agent.encoder(grid));
    agents = limit(plan, traffic.agents());
    idleAgents = new Semaphore(agents);
    connections = new Semaphore(limit(plan, traffic.connections()), true);
  }

  private static int limit(Plan plan, int atTidewire) {
    return plan.inFlight() > 0
        ? plan.inFlight()
        : (int) Math.max(FEWEST_AGENTS, plan.pointsPerSecond(atTidewire));
  }

  /** Sends until the run's end. A request that was never sent has failed, and waited until then. */
  CompletableFuture<Void> start() {
    return CompletableFuture.runAsync(
        this::release, task -> Thread.ofPlatform().daemon().name("sender").start(task));
  }

  private void release() {
    long leadNanos = ledger.workload().pointsPerBatch() >= LARGE_POINTS ? LARGE_LEAD.toNanos() : 0;
    long heldUntilNanos = System.nanoTime();
    for (Ticket next = schedule.next(); next != null; next = schedule.next()) {
      Ticket ticket = next;
      Start.sleepUntil(Math.ceilDiv(ticket.dueNanos() - leadNanos, BEAT_NANOS) * BEAT_NANOS);
      if (!idleAgents.tryAcquire()) {
        idleAgents.acquireUninterruptibly();
        heldUntilNanos = System.nanoTime();
      }
      long freeNanos = Math.max(ticket.dueNanos(), heldUntilNanos);
      Thread.ofVirtual()
          .uncaughtExceptionHandler((_, bug) -> crash.set(bug))
          .start(() -> deliver(ticket, freeNanos));
    }
    for (long dueNanos : schedule.unsentDueNanos()) {
      // The last beat's requests were held up by the generator alone.
      if (dueNanos < heldUntilNanos) {
        waits.waited(dueNanos, 0, 1);
      }
    }
    idleAgents.acquireUninterruptibly(agents);
    if (crash.get() != null) {
      throw new IllegalStateException("a sender broke down", crash.get());
    }
  }

  private void deliver(Ticket ticket, long freeNanos) {
    try {
      byte[] body = render(ticket);
      Start.sleepUntil(ticket.dueNanos());
      lateness.read(ticket.dueNanos(), freeNanos, Outcome.ANSWERED);
      feed.sending(ticket.batch(), ticket.correction());
      sendAndRetry(ticket, body);
    } finally {
      idleAgents.release();
    }
  }

  private byte[] render(Ticket ticket) {
    Encoder idle = encoders.pollFirst();
    Encoder encoder = idle != null ? idle : agent.encoder(feed.grid());
    Body body = encoder.encode(ticket.batch(), ticket.correction());
    byte[] bytes = Arrays.copyOf(body.array(), body.length());
    encoders.addFirst(encoder);
    return bytes;
  }

  private void sendAndRetry(Ticket ticket, byte[] body) {
    int refusals = 0;
    int failures = 0;
    boolean doubted = false;
    Result last;
    do {
      last = attempt(body);
      refusals += last.attempt == Attempt.REFUSED ? 1 : 0;
      failures += last.attempt.leavesDoubt() ? 1 : 0;
      doubted |= last.attempt.leavesDoubt();
    } while (pauseForRetry(last, refusals + failures));
    boolean acknowledged = last.attempt == Attempt.ACKNOWLEDGED;
    if (acknowledged) {
      feed.acknowledged(ticket.batch(), ticket.correction());
      points.add(ledger.workload().pointsPerBatch());
    }
    waits.waited(ticket.dueNanos(), refusals, failures);
    schedule.ended(ticket, acknowledged, doubted);
  }

  private record Result(Attempt attempt, int retryAfterSeconds) {}

  private Result attempt(byte[] body) {
    connections.acquireUninterruptibly();
    try {
      if (schedule.nanosPastEnd() > RETRIES_AFTER_END.toNanos()) {
        throw new IOException("the run ended before a connection was free");
      }
      Connection.Reply reply =
          proxy.post(agent.path, headers, body, body.length, agent.retries.timeout());
      if (reply.status() >= 300) {
        firstErrors.putIfAbsent(Integer.toString(reply.status()), reply.text());
      }
      return new Result(Attempt.ofStatus(reply.status()), reply.retryAfterSeconds());
    } catch (IOException e) {
      firstErrors.putIfAbsent("broken", e.toString());
      return new Result(Attempt.IN_DOUBT, 0);
    } finally {
      connections.release();
    }
  }

  private boolean pauseForRetry(Result last, int failedAttempts) {
    if (!last.attempt.mayYetSucceed()) {
      return false;
    }
    long pauseNanos = agent.retries.pause(failedAttempts, last.retryAfterSeconds).toNanos();
    long leftNanos = RETRIES_AFTER_END.toNanos() - schedule.nanosPastEnd();
    Start.sleepUntil(System.nanoTime() + Math.min(pauseNanos, leftNanos));
    return pauseNanos < leftNanos;
  }
}
