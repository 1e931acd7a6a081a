package io.skerry.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.env.Loop;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class NettyLoopTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void onlyScansAndBackgroundWorkGiveWay() throws Exception {
    int own = nice();
    try (var loop = new NettyLoop(1, Throwable::printStackTrace)) {
      for (Loop.Pool pool : Loop.Pool.values()) {
        var seen = new CompletableFuture<Integer>();
        loop.post(
            () ->
                loop.offload(
                    pool, NettyLoopTest::nice, seen::complete, seen::completeExceptionally));
        boolean givesWay =
            pool == Loop.Pool.QUERY
                || pool == Loop.Pool.LONG_QUERY
                || pool == Loop.Pool.BACKGROUND
                || pool == Loop.Pool.REPLAY;
        assertThat(seen.get())
            .as("%s", pool)
            .isEqualTo(givesWay ? Math.max(own, LowPriority.NICE) : own);
      }
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void theOptimizingCompilerGivesWay() throws Exception {
    int own = nice();
    // A stand-in, since the tests' own JVM may run without that compiler.
    var compiler =
        new FutureTask<>(
            () -> {
              LowPriority.lowerCompiler();
              return nice();
            });
    Thread.ofPlatform().name("C2 CompilerThread9").start(compiler);
    assertThat(compiler.get()).isEqualTo(Math.max(own, LowPriority.NICE));
    assertThat(nice()).isEqualTo(own);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void onACrowdedMachineThreadsThatGiveWayKeepToAThirdOfTheCores() throws Exception {
    int own = allowedCores();
    var seen = new FutureTask<>(NettyLoopTest::allowedCores);
    System.setProperty(LowPriority.FEW_CORES_PROPERTY, "true");
    try {
      // As when one such thread starts another, which must not divide them again.
      Thread.ofPlatform().start(LowPriority.of(LowPriority.of(seen)));
      assertThat(seen.get()).isEqualTo(Math.ceilDiv(own, 3));
    } finally {
      System.clearProperty(LowPriority.FEW_CORES_PROPERTY);
    }
    assertThat(allowedCores()).isEqualTo(own);
  }

  /** A child inherits its thread's cores. The mask in /proc may have cores that are offline. */
  private static int allowedCores() throws IOException {
    try (var said = new ProcessBuilder("sh", "-c", "taskset -p $$").start().inputReader()) {
      return new BigInteger(said.readAllAsString().strip().replaceAll(".*\\W", ""), 16).bitCount();
    }
  }

  @Test
  void aPoolReusesAnIdleThreadAndQueuesJobsPastItsSize() throws Exception {
    var pool = WorkerPool.of(2, Thread::new);
    Thread first = pool.submit(Thread::currentThread).get();
    while (first.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    assertThat(pool.submit(Thread::currentThread).get()).isSameAs(first);

    var gate = new CompletableFuture<Boolean>();
    List<Future<Boolean>> jobs = Stream.generate(() -> pool.submit(gate::join)).limit(5).toList();
    assertThat(pool.getPoolSize()).isEqualTo(2);
    gate.complete(true);
    for (Future<Boolean> job : jobs) {
      assertThat(job.get()).isTrue();
    }
    pool.close();
  }

  private static int nice() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }
}
