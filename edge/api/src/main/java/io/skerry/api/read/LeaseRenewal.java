package io.skerry.api.read;

import io.skerry.control.SettingsLease;
import io.skerry.promql.model.QueryException;
import io.skerry.runtime.http.HttpException;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;

/**
 * The renewal of the lease that one read waits for. A gateway that was suspended holds its lease by
 * its own clock, so nothing is answered until a question that followed the read has renewed it.
 *
 * <p>A query need not wait to begin. If the renewal finds the version of the settings that it began
 * with, it has done just what it would have done afterwards. If not, it runs again.
 */
final class LeaseRenewal {
  /** One run of a read, which takes the settings as they are when it begins. */
  @FunctionalInterface
  interface Attempt {
    /** Calls {@code beforeAnswer} before it sends anything, and passes on what that throws. */
    void run(Runnable beforeAnswer) throws IOException;
  }

  private static final class OutdatedException extends RuntimeException {
    OutdatedException() {
      super(null, null, false, false);
    }
  }

  private final long heldVersion;

  /** The version that the renewal vouched for; empty if the gateway has no lease. */
  private final CompletableFuture<OptionalLong> renewed;

  private final long deadlineNanos = System.nanoTime() + SettingsLease.CONFIRM_LIMIT.toNanos();

  LeaseRenewal(long heldVersion, CompletableFuture<OptionalLong> renewed) {
    this.heldVersion = heldVersion;
    this.renewed = renewed;
  }

  /**
   * Asks once the lease is held, or throws the refusal.
   *
   * @param version of the settings that attempts take, for any thread
   */
  static LeaseRenewal ask(SettingsLease lease, LongSupplier version) {
    if (!new LeaseWait(lease).until(System.nanoTime() + SettingsLease.TERM.toNanos())) {
      throw notHeld();
    }
    var renewal = new LeaseRenewal(version.getAsLong(), new CompletableFuture<>());
    lease.confirm(
        () ->
            renewal.renewed.complete(
                lease.held() ? OptionalLong.of(version.getAsLong()) : OptionalLong.empty()));
    return renewal;
  }

  void runAfter(Attempt attempt) throws IOException {
    var _ = awaitVersion();
    attempt.run(() -> {});
  }

  /**
   * For an attempt that leaves no trace until it answers. Its refusals wait for the renewal too.
   */
  void runBeside(Attempt attempt) throws IOException {
    try {
      attempt.run(this::checkNotOutdated);
    } catch (OutdatedException _) {
      runAfter(attempt);
    } catch (QueryException | HttpException failure) {
      if (awaitVersion() == heldVersion) {
        throw failure;
      }
      runAfter(attempt);
    }
  }

  private void checkNotOutdated() {
    if (awaitVersion() != heldVersion) {
      throw new OutdatedException();
    }
  }

  /** Every call has the same outcome. */
  private long awaitVersion() {
    try {
      var _ = renewed.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (TimeoutException | ExecutionException _) {
      // It counts as lost below.
    }
    renewed.complete(OptionalLong.empty());
    return renewed.join().orElseThrow(LeaseRenewal::notHeld);
  }

  private static QueryException notHeld() {
    return new QueryException(QueryException.Kind.UNAVAILABLE, SettingsLease.NOT_HELD);
  }
}
