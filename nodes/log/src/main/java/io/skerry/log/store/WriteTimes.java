package io.skerry.log.store;

import io.skerry.base.env.Loop;
import java.io.IOException;

/**
 * How long the journal's writes take at present. Appends wait for the disk and for the node's own
 * work alike, but only the disk's part says that the machine is at fault.
 */
final class WriteTimes {
  private static final long SLOW_NANOS = 20_000_000;
  private static final long LATELY_NANOS = 500_000_000;

  /** Until a write ends, what held it up is unknown. After this long it is taken to be the disk. */
  private static final long HUNG_NANOS = 1_000_000_000;

  /** Asking what a thread has been doing costs system calls, so only follows a slow write. */
  private static final long SCRUTINY_NANOS = 5_000_000_000L;

  /** The blocking calls of one write. */
  interface Calls {
    void run() throws IOException;
  }

  /** What a write took on its own thread, and how much of that is the disk's. */
  record Took(long nanos, long diskNanos) {}

  private record Write(long waitNanos, long diskNanos, long endedNanos) {
    /** A longer write was told of while it ran, unless the whole process was paused. */
    long tellsForNanos() {
      return Math.min(diskNanos, HUNG_NANOS);
    }
  }

  private final Loop loop;
  private Write telling;
  private volatile long scrutinyEndsNanos;
  private long beganNanos;
  private boolean writing;

  WriteTimes(Loop loop) {
    this.loop = loop;
    telling = new Write(0, 0, loop.nowNanos());
    scrutinyEndsNanos = loop.nowNanos();
  }

  boolean writing() {
    return writing;
  }

  void begin() {
    writing = true;
    beganNanos = loop.nowNanos();
  }

  /** Called on the writing thread. Running, waiting for a core and collecting are not the disk. */
  Took time(Calls calls) throws IOException {
    boolean scrutinized = loop.nowNanos() - scrutinyEndsNanos < 0;
    long busyNanos = scrutinized ? loop.busyNanos() : 0;
    long startNanos = loop.nowNanos();
    calls.run();
    long nanos = loop.nowNanos() - startNanos;
    long ownNanos = scrutinized && nanos > SLOW_NANOS ? loop.busyNanos() - busyNanos : 0;
    return new Took(nanos, Math.max(1, nanos - ownNanos));
  }

  /**
   * A slow write tells the time for as long again as it took, up to a second. Otherwise a disk that
   * takes turns at slow and quick writes would show the quick ones nearly all the time.
   */
  void end(Took took) {
    long nowNanos = loop.nowNanos();
    writing = false;
    if (took.nanos > SLOW_NANOS) {
      scrutinyEndsNanos = nowNanos + SCRUTINY_NANOS;
    }
    if (took.diskNanos >= telling.diskNanos
        || nowNanos - telling.endedNanos >= telling.tellsForNanos()) {
      telling = new Write(nowNanos - beganNanos, took.diskNanos, nowNanos);
    }
  }

  /** Whether the write under way, or one that has just ended, has kept its appends waiting. */
  boolean slow() {
    return Math.max(ageNanos(), lately() ? telling.waitNanos : 0) > SLOW_NANOS;
  }

  /** The disk's part of a write, or 0 if there has been none lately. */
  long diskNanos() {
    return Math.max(ageNanos() > HUNG_NANOS ? ageNanos() : 0, lately() ? telling.diskNanos : 0);
  }

  private long ageNanos() {
    return writing ? loop.nowNanos() - beganNanos : 0;
  }

  private boolean lately() {
    return loop.nowNanos() - telling.endedNanos < Math.max(LATELY_NANOS, telling.tellsForNanos());
  }
}
