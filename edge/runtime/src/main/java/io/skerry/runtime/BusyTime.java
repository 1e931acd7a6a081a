package io.skerry.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;

/** The time that this process has lost to its own work, as opposed to faults around it. */
final class BusyTime {
  /** Linux's count of a thread's nanoseconds on a core, and in the queue for one. */
  private static final String SCHEDULER = "/proc/thread-self/schedstat";

  /** Opening the file costs several times as much as reading it, so each thread keeps its own. */
  private static final ThreadLocal<RandomAccessFile> OPENED = new ThreadLocal<>();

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
      RandomAccessFile file = OPENED.get();
      if (file == null) {
        file = new RandomAccessFile(SCHEDULER, "r");
        OPENED.set(file);
      }
      byte[] line = new byte[64];
      file.seek(0);
      String[] fields = new String(line, 0, file.read(line), ISO_8859_1).split(" ", 3);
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
    long millis = 0;
    for (GarbageCollectorMXBean collector : PAUSERS) {
      millis += collector.getCollectionTime();
    }
    return millis;
  }

  static long gcPauses() {
    return PAUSERS.stream().mapToLong(GarbageCollectorMXBean::getCollectionCount).sum();
  }
}
