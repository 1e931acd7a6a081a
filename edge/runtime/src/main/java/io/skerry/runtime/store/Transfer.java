package io.skerry.runtime.store;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.Abortable;

/** Watches the bytes of one attempt, and aborts it only once they have stopped. Thread-safe. */
final class Transfer {
  /** Says that a transfer was aborted for lack of progress. */
  static final class StalledException extends InterruptedIOException {
    private static final long serialVersionUID = 1;

    StalledException(long silentNanos, Exception cause) {
      super("no progress for " + silentNanos / 1_000_000 + " ms");
      initCause(cause);
    }
  }

  /** Fewer bytes are no progress, so a drip ends too. */
  private static final int STEP_BYTES = 8 << 10;

  /** Sent bytes may still be in the socket's buffer, so each MiB that it holds earns more time. */
  private static final double BYTES_PER_PATIENCE = 1 << 20;

  private static final long BUFFER_BYTES_MAX = 4 << 20;

  private final ScheduledExecutorService alarms;
  private final long patienceNanos;
  private @Nullable Future<?> alarm;
  private long beganNanos;
  private long movedNanos;
  private long delayNanos;
  private long bufferedBytes;
  private long stepBytes;
  private boolean stalled;

  Transfer(Duration patience, ScheduledExecutorService alarms) {
    this.alarms = alarms;
    patienceNanos = patience.toNanos();
  }

  synchronized void begin(Abortable exchange) {
    beganNanos = System.nanoTime();
    movedNanos = beganNanos;
    arm(exchange);
  }

  synchronized void end() {
    if (alarm != null) {
      alarm.cancel(false);
      alarm = null;
    }
  }

  /** Notes the progress of a request's body, or of a reply's. */
  InputStream watch(InputStream body, boolean outgoing) {
    return new FilterInputStream(body) {
      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        int bytes = super.read(into, offset, length);
        onBytes(Math.max(0, bytes), outgoing);
        return bytes;
      }
    };
  }

  /** The head of the reply has come. */
  synchronized void onAnswered() {
    onMoved();
    bufferedBytes = 0;
  }

  synchronized long silentNanos() {
    return System.nanoTime() - movedNanos;
  }

  /** The longest silence so far, less what the socket's buffer explains. */
  synchronized long delayNanos() {
    return Math.max(delayNanos, (long) (silentNanos() / slack()));
  }

  /** How long it was from its beginning to its latest progress. */
  synchronized long movingNanos() {
    return movedNanos - beganNanos;
  }

  /** Names the true cause of a failure that the abort brought about. */
  synchronized IOException explain(IOException failure) {
    return stalled ? new StalledException(silentNanos(), failure) : failure;
  }

  private synchronized void onBytes(int bytes, boolean outgoing) {
    stepBytes += bytes;
    if (stepBytes >= STEP_BYTES) {
      onMoved();
    }
    bufferedBytes = outgoing ? Math.min(BUFFER_BYTES_MAX, bufferedBytes + bytes) : 0;
  }

  private void onMoved() {
    delayNanos = delayNanos();
    movedNanos = System.nanoTime();
    stepBytes = 0;
  }

  private double slack() {
    return 1 + bufferedBytes / BYTES_PER_PATIENCE;
  }

  private long leftNanos() {
    return (long) (patienceNanos * slack()) - silentNanos();
  }

  private void arm(Abortable exchange) {
    Runnable check =
        () -> {
          if (hasStalled(exchange)) {
            exchange.abort();
          }
        };
    alarm = alarms.schedule(check, Math.min(patienceNanos, leftNanos()), NANOSECONDS);
  }

  private synchronized boolean hasStalled(Abortable exchange) {
    if (alarm != null) {
      stalled = leftNanos() <= 0;
      if (!stalled) {
        arm(exchange);
      }
    }
    return stalled;
  }
}
