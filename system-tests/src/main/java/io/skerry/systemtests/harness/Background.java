package io.skerry.systemtests.harness;

import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Runs a blocking call beside the test. */
public final class Background {
  private Background() {}

  public static <T> Future<T> call(Callable<T> call) {
    FutureTask<T> task = new FutureTask<>(call);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }
}
