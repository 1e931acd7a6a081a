package io.skerry.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** Each instance has a mapping of its own, as each process would. */
class SharedCoresTest {
  private static final Duration NEVER = Duration.ofHours(1);

  private static Path newMemory() {
    assumeTrue(Syscall.AVAILABLE);
    return SharedCores.newMemory().orElseThrow();
  }

  @Test
  void runsNoMoreJobsThanItHasPlacesAndLosesNoWakeUp() throws IOException {
    Path memory = newMemory();
    var running = new AtomicInteger();
    var most = new AtomicInteger();
    var done = new AtomicInteger();
    Runnable job =
        () -> {
          most.accumulateAndGet(running.incrementAndGet(), Math::max);
          LockSupport.parkNanos(20_000);
          running.decrementAndGet();
          done.incrementAndGet();
        };
    try (var threads = Executors.newCachedThreadPool()) {
      for (int node = 0; node < 12; node++) {
        var cores = new SharedCores(memory, 0, 3, NEVER, NEVER);
        threads.execute(
            () -> {
              for (int slice = 0; slice < 200; slice++) {
                cores.run(job);
              }
            });
      }
    }
    assertThat(done).hasValue(2_400);
    assertThat(most).hasValueBetween(1, 3);
  }

  /** The second job runs while the first has begun, as if the first one's process were paused. */
  @Test
  void aHolderThatNeverEndsStopsNobody() throws IOException {
    Path memory = newMemory();
    var patient = new SharedCores(memory, 0, 1, NEVER, NEVER);
    var otherLane = new SharedCores(memory, 1, 1, NEVER, NEVER);
    var impatient = new SharedCores(memory, 0, 1, NEVER, Duration.ofMillis(10));
    var expired = new SharedCores(memory, 0, 1, Duration.ofNanos(-1), NEVER);
    patient.run(() -> runElsewhere(otherLane));
    patient.run(() -> runElsewhere(impatient));
    expired.run(() -> runElsewhere(patient));
    patient.run(
        () -> {
          SharedCores.leave();
          runElsewhere(patient);
        });
  }

  private static void runElsewhere(SharedCores cores) {
    assertThat(CompletableFuture.runAsync(() -> cores.run(() -> {})))
        .succeedsWithin(Duration.ofMinutes(1));
  }
}
