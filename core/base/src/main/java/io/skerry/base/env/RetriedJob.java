package io.skerry.base.env;

import io.skerry.base.Invariant;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one blocking job at a time off the loop, tries again after a failure, and ignores a result
 * that nobody waits for any more.
 *
 * <p>A job cannot be stopped, so its owner may have moved on by the time it ends. After {@link
 * #cancel} none of its callbacks runs. For example, a region that is dropped while it loads a
 * manifest cancels the load, and needs no check of its own when the manifest arrives.
 */
public final class RetriedJob {
  /** Hears of each attempt that fails. */
  @FunctionalInterface
  public interface FailureListener {
    /** A lasting fault is logged once by logging only the {@code first} failure in a row. */
    void onFailure(Exception failure, boolean first);
  }

  private final Loop loop;
  private final Loop.Pool pool;

  /** Stands for the attempt or the pause that is under way; null if there is none. */
  private @Nullable Object step;

  private int failuresInARow;

  public RetriedJob(Loop loop, Loop.Pool pool) {
    this.loop = loop;
    this.pool = pool;
  }

  /** How long to wait after so many failures in a row: from 50 ms, doubling up to 2 s. */
  public static Duration pauseAfter(int failures) {
    return Duration.ofMillis(Math.min(50L << Math.clamp(failures - 1, 0, 6), 2_000));
  }

  /** Runs a job until it succeeds. */
  public <T> void run(Callable<T> job, Consumer<T> onDone, FailureListener listener) {
    attempt(job, onDone, listener, () -> run(job, onDone, listener));
  }

  /** Runs a job once. If it fails, runs {@code retry} after a pause, which may plan it anew. */
  public <T> void attempt(
      Callable<T> job, Consumer<T> onDone, FailureListener listener, Runnable retry) {
    Invariant.check(!isBusy(), "a job runs once at a time");
    Object begun = new Object();
    step = begun;
    loop.offload(
        pool,
        job,
        result -> {
          if (end(begun)) {
            failuresInARow = 0;
            onDone.accept(result);
          }
        },
        failure -> {
          if (begun.equals(step)) {
            loop.after(
                pauseAfter(++failuresInARow),
                () -> {
                  if (end(begun)) {
                    retry.run();
                  }
                });
            listener.onFailure(failure, failuresInARow == 1);
          }
        });
  }

  /** Whether an attempt is running, or the pause after it. */
  public boolean isBusy() {
    return step != null;
  }

  public int failuresInARow() {
    return failuresInARow;
  }

  /** Ignores the attempt that is running, and makes no more. Another job may begin at once. */
  public void cancel() {
    step = null;
    failuresInARow = 0;
  }

  private boolean end(Object ended) {
    boolean current = ended.equals(step);
    step = current ? null : step;
    return current;
  }
}
