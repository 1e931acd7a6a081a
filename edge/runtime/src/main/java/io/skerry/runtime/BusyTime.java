package io.skerry.runtime;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The time that this process has lost to its own work, as opposed to faults around it. */
final class BusyTime {
  /** Linux's count of a thread's nanoseconds on a core, and in the queue for one. */
  private static final Path SCHEDULER = Path.of("/proc/thread-self/schedstat");

  /** A collector that runs beside the program has a second bean, which counts whole cycles. */
  private static final List<GarbageCollectorMXBean> PAUSERS =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(collector -> !collector.getName().endsWith("Cycles"))
          .toList();

  private BusyTime() {}

  /** How long a thread has run, and waited for a core. Outside Linux the second is 0. */
  record ThreadTime(long runNanos, long coreWaitNanos) {}

  static ThreadTime ofThread() {
    try {
      String[] fields = Files.readString(SCHEDULER).split(" ", 3);
      return new ThreadTime(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    } catch (IOException _) {
      return new ThreadTime(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(), 0);
    }
  }

  /** How long the calling thread has run, or waited for a core. */
  static long threadNanos() {
    ThreadTime time = ofThread();
    return time.runNanos + time.coreWaitNanos;
  }

  static long gcPauseMillis() {
    return PAUSERS.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum();
  }

  static long gcPauses() {
    return PAUSERS.stream().mapToLong(GarbageCollectorMXBean::getCollectionCount).sum();
  }
}
