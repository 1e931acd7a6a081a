package io.skerry.cli.admin;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * How long to wait for the parts of an export. It may rightly be silent for hours, so without a
 * timeout the wait ends only once the gateway has long answered nothing else either.
 */
final class Patience {
  /** So that a gateway that works gives its own reason first. */
  private static final Duration GRACE = Duration.ofSeconds(2);

  private static final int PROBES_MAX = 6;

  private final Optional<Duration> timeout;
  private final Duration probeInterval;
  private final BooleanSupplier gatewayAnswers;
  private final long startNanos = System.nanoTime();

  Patience(Optional<Duration> timeout, Duration probeInterval, BooleanSupplier gatewayAnswers) {
    this.timeout = timeout;
    this.probeInterval = probeInterval;
    this.gatewayAnswers = gatewayAnswers;
  }

  /** Runs a step that waits for a socket. Interrupting a virtual thread closes that socket. */
  <T> T await(Callable<T> step) throws IOException {
    var result = new FutureTask<>(step);
    Thread.startVirtualThread(result);
    try {
      for (int unanswered = 0; unanswered < PROBES_MAX; ) {
        try {
          return result.get(nextWait().toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException silent) {
          if (timeout.isPresent()) {
            throw new IOException("the export took more than its --timeout", silent);
          }
          unanswered = gatewayAnswers.getAsBoolean() ? 0 : unanswered + 1;
        }
      }
      throw new IOException(
          "the gateway has answered nothing for %d s"
              .formatted(probeInterval.multipliedBy(PROBES_MAX).toSeconds()));
    } catch (ExecutionException failed) {
      throw failed.getCause() instanceof IOException cause
          ? cause
          : new IOException(failed.getCause());
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } finally {
      result.cancel(true);
    }
  }

  private Duration nextWait() {
    return timeout
        .map(all -> all.plus(GRACE).minusNanos(System.nanoTime() - startNanos))
        .orElse(probeInterval);
  }
}
