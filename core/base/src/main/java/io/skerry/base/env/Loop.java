package io.skerry.base.env;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The one thread on which a node decides. Every callback runs on it, never inside the call that
 * asked for it. A callback that throws ends the process.
 *
 * <p>Only {@link #post} and the two clocks may be used from other threads.
 */
public interface Loop {
  /** Monotonic time from an arbitrary origin. It may jump ahead, so it proves nothing. */
  long nowNanos();

  /** Time since 1970. It may jump either way. */
  long wallMillis();

  /**
   * A running count of the time that this thread has lost to the process's own load: running,
   * waiting for a core, or stopped by the garbage collector.
   */
  long busyNanos();

  /** The part of {@link #busyNanos} that went on waiting for a core; 0 where that is unknown. */
  default long coreWaitNanos() {
    return 0;
  }

  RandomGenerator random();

  Timer after(Duration delay, Runnable task);

  /**
   * Runs a chore after a delay, or up to a quarter sooner if that saves the thread a wake-up. It is
   * for the few that a process repeats for ever.
   */
  default Timer about(Duration delay, Runnable task) {
    return after(delay, task);
  }

  /**
   * Runs a task after a few milliseconds in which nothing is urgent. The thread may sleep through
   * them, and so wake once for all the messages that came meanwhile.
   */
  default void linger(Duration delay, Runnable task) {
    after(delay, task);
  }

  /** Runs a task soon. Tasks from one thread run in order. */
  void post(Runnable task);

  /** Runs a task once the events at hand are handled, and before what they sent is flushed. */
  void atTurnEnd(Runnable task);

  /**
   * Keeps what this turn sends until a moment that is a few milliseconds off at most. The thread
   * may do nothing else meanwhile.
   */
  default void sendAt(long nanos) {}

  /**
   * Runs a job on another thread, then one of the callbacks here. Jobs run in any order, so the
   * caller orders and bounds them.
   */
  <T> void offload(Pool pool, Callable<T> job, Consumer<T> onDone, Consumer<Exception> onFailure);

  /**
   * Lets other threads have a job's core for a while. For the job's own thread, while it holds no
   * lock: one that loses its core at any other place holds up the collector, and so the loop.
   */
  default void yieldCore() {}

  /** Says that a job is about to wait, so that no core is kept for it. For the job's own thread. */
  default void leaveCore() {}

  /** Runs a task again and again, once in each {@code period}, as a chore. */
  default Timer every(Duration period, Runnable task) {
    return new RepeatingTimer(this, period, task);
  }

  /** A task that has been scheduled. */
  interface Timer {
    /** After this the task does not run. */
    void cancel();
  }

  /** Kinds of work, each with threads of its own so that none starves another. */
  enum Pool {
    /**
     * Local writes and syncs that an acknowledgement waits for, and measuring the room for them.
     */
    JOURNAL,
    /** Short blocking calls to the disk or the object store. */
    IO,
    /** Writing buffers to files, and those to the local disk. A gateway writes its numbers here. */
    FLUSH,

    /** Storing flushed files and their manifests. They mostly wait, so there are many. */
    UPLOAD,
    /**
     * Compaction and clean-up. They give way to other threads. A log node makes no call to the
     * object store here, since it must trim its disk while the store hangs.
     */
    BACKGROUND,
    /** Reads of a log node's entries. They give way to the threads that take appends. */
    REPLAY,
    /** Short scans of a region or two for rules, and loading replayed rows. */
    URGENT_QUERY,
    /** Other short scans. They give way to the threads that take writes. */
    QUERY,
    /** Long scans. They give way to other threads. */
    LONG_QUERY,
    /**
     * Queries' reads ahead from the object store, and a log node's notes to it. They mostly wait,
     * so there are many.
     */
    FETCH,
    /** Loading regions' manifests and tables. A failover may need thousands, so there are many. */
    OPEN
  }
}
