package io.skerry.bench.load;

import io.skerry.bench.check.Ledger;
import io.skerry.bench.load.Schedule.Ticket;
import io.skerry.bench.store.StoreClient;
import io.skerry.bench.wire.Body;
import io.skerry.bench.wire.Connection;
import io.skerry.bench.wire.Encoder;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One sender with one connection, which it keeps from phase to phase. Like a stock agent, it
 * retries what may yet succeed.
 */
public final class Writer {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration RETRIES_AFTER_END = Duration.ofSeconds(10);
  private static final Duration PATIENCE_AFTER_END = Duration.ofSeconds(45);

  /** What all the writers of a run have in common. */
  public record Shared(StoreClient client, Ledger ledger, boolean retry) {}

  private final Shared shared;
  private final Encoder encoder;
  private final String headers;
  private int urlIndex;
  private volatile @Nullable URI url;
  private volatile @Nullable Connection connection;
  private int refusals;
  private int failures;

  public Writer(Shared shared, Encoder encoder, int number) {
    this.shared = shared;
    this.encoder = encoder;
    this.headers = encoder.headers() + shared.client.authorizationHeader();
    this.urlIndex = number;
  }

  /** Gives each writer a thread, which sends requests until the phase has no more. */
  public static CompletableFuture<Void> startAll(
      List<Writer> writers, Schedule schedule, Tally tally) {
    Executor ownThread = task -> Thread.ofPlatform().daemon().name("writer").start(task);
    return CompletableFuture.allOf(
        writers.stream()
            .map(writer -> CompletableFuture.runAsync(() -> writer.run(schedule, tally), ownThread))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void run(Schedule schedule, Tally tally) {
    for (Ticket next = schedule.next(); next != null; next = schedule.next()) {
      deliver(next, schedule, tally);
    }
  }

  /** Breaks off a request that a frozen store has held long past the end of the phase. */
  public void abortIfOverdue(Schedule schedule) {
    if (schedule.nanosPastEnd() > PATIENCE_AFTER_END.toNanos()) {
      disconnect();
    }
  }

  /** Breaks off a request to a gateway that is out of use, so that it is sent to another. */
  public void abortIfUnready() {
    URI current = url;
    if (current != null && !shared.client.urls().contains(current)) {
      disconnect();
    }
  }

  private void deliver(Ticket ticket, Schedule schedule, Tally tally) {
    Body body = encoder.encode(ticket.batch(), ticket.correction());
    long startNanos = schedule.awaitTurn(ticket);
    if (schedule.isCancelled(ticket)) {
      return;
    }
    refusals = 0;
    failures = 0;
    boolean doubted = false;
    Attempt outcome;
    do {
      outcome = attempt(body, tally);
      doubted |= outcome.leavesDoubt();
    } while (pauseForRetry(outcome, schedule));
    boolean acknowledged = outcome == Attempt.ACKNOWLEDGED;
    long points = acknowledged ? shared.ledger.workload().pointsPerBatch() : 0;
    tally.ended((System.nanoTime() - startNanos) / 1000, points, body.length(), refusals, failures);
    schedule.ended(ticket, acknowledged, doubted);
  }

  private boolean pauseForRetry(Attempt outcome, Schedule schedule) {
    boolean again =
        shared.retry
            && outcome.mayYetSucceed()
            && schedule.nanosPastEnd() < RETRIES_AFTER_END.toNanos();
    if (again) {
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
    return again;
  }

  private Attempt attempt(Body body, Tally tally) {
    long sentNanos = System.nanoTime();
    Connection open = null;
    try {
      open = connect();
      Connection.Reply reply = open.post(encoder.path(), headers, body.array(), body.length());
      tally.attempt(Integer.toString(reply.status()), reply.text(), System.nanoTime() - sentNanos);
      if (!reply.keepAlive()) {
        disconnect();
      }
      refusals += reply.status() == 503 ? 1 : 0;
      failures += reply.status() >= 300 && reply.status() != 503 ? 1 : 0;
      return Attempt.ofStatus(reply.status());
    } catch (IOException e) {
      tally.attempt(
          open == null ? "unreachable" : "broken", e.toString(), System.nanoTime() - sentNanos);
      disconnect();
      failures++;
      URI failed = url;
      if (failed != null && shared.client.urls().contains(failed)) {
        urlIndex++;
      }
      return open == null ? Attempt.REFUSED : Attempt.IN_DOUBT;
    }
  }

  /** Like a client behind several addresses, it fails only if none of them takes a connection. */
  private Connection connect() throws IOException {
    Connection open = connection;
    List<URI> urls = shared.client.urls();
    if (open != null && urls.get(urlIndex % urls.size()).equals(url) && !open.isStale()) {
      return open;
    }
    disconnect();
    for (int tried = 1; ; tried++, urlIndex++) {
      try {
        URI chosen = urls.get(urlIndex % urls.size());
        url = chosen;
        open = new Connection(chosen);
        connection = open;
        return open;
      } catch (IOException e) {
        if (tried == urls.size()) {
          throw e;
        }
      }
    }
  }

  /** Closes the connection. The next request opens another. */
  public void disconnect() {
    Connection open = connection;
    connection = null;
    if (open != null) {
      open.close();
    }
  }
}
