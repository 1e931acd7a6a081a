package io.skerry.systemtests.harness;

import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Runs blocking calls beside the test. */
public final class Background {
  /** One of many numbered steps. */
  public interface Step {
    void take(long number) throws Exception;
  }

  private Background() {}

  public static <T> Future<T> call(Callable<T> call) {
    FutureTask<T> task = new FutureTask<>(call);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }

  /** Has some threads take the steps from 0 up to {@code steps}, and waits for them. */
  public static void share(int threads, long steps, Step step)
      throws ExecutionException, InterruptedException {
    AtomicLong next = new AtomicLong();
    Callable<Boolean> worker =
        () -> {
          for (long number = next.getAndIncrement();
              number < steps;
              number = next.getAndIncrement()) {
            step.take(number);
          }
          return true;
        };
    for (Future<Boolean> done : Stream.generate(() -> call(worker)).limit(threads).toList()) {
      done.get();
    }
  }
}
