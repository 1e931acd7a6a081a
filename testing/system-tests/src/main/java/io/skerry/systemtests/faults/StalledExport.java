package io.skerry.systemtests.faults;

import io.skerry.bench.check.ExportReader;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;

/**
 * An export whose client reads the first bytes quickly, and then slowly until it is released. That
 * keeps the storage nodes in the middle of a series while a fault strikes.
 */
final class StalledExport {
  private static final int SLOW_READ_BYTES = 8 << 10;
  private static final Duration SLOW_READ_GAP = Duration.ofMillis(40);

  private final long quickBytes;
  private final Future<Optional<IOException>> outcome;
  private volatile long bytes;
  private volatile boolean released;

  /** Checks {@code body} in the background, against the ledger's states from {@code oldest} on. */
  StalledExport(Ledger ledger, int oldest, InputStream body, long quickBytes) {
    this.quickBytes = quickBytes;
    this.outcome = Background.call(() -> check(ledger, oldest, new Paced(body)));
  }

  private static Optional<IOException> check(Ledger ledger, int oldest, Paced body) {
    try (ExportReader export = new ExportReader(body)) {
      ledger.check(export, oldest);
      return Optional.empty();
    } catch (IOException e) {
      if (!body.broken) {
        throw new AssertionError("an export was cut or garbled, and HTTP did not show it", e);
      }
      return Optional.of(e);
    }
  }

  void awaitSlowPart() throws InterruptedException {
    Await.until("an export is under way", () -> bytes > quickBytes || outcome.isDone());
  }

  void release() {
    released = true;
  }

  /** Waits for the end, and returns how the connection broke, if it did. A wrong answer throws. */
  Optional<IOException> awaitEnd() throws InterruptedException {
    Await.until("an export has ended", outcome::isDone);
    try {
      return outcome.get();
    } catch (ExecutionException e) {
      throw new AssertionError("WRONG ANSWER: " + e.getCause(), e);
    }
  }

  private final class Paced extends FilterInputStream {
    private boolean broken;

    Paced(InputStream body) {
      super(body);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      boolean slow = !released && bytes >= quickBytes;
      if (slow) {
        LockSupport.parkNanos(SLOW_READ_GAP.toNanos());
      }
      try {
        int count = in.read(into, offset, slow ? Math.min(length, SLOW_READ_BYTES) : length);
        long total = bytes + Math.max(0, count);
        bytes = total;
        return count;
      } catch (IOException e) {
        broken = true;
        throw e;
      }
    }
  }
}
