package io.skerry.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * Has the kernel provide a growing heap's pages shortly before the collector needs them. A page's
 * first use takes up to 10 ms a megabyte on a virtual machine, and it would come in a pause, for
 * which every shuffled write waits. The figures are in journal/tail-by-phases.md.
 *
 * <p>The whole heap must be committed. G1 then takes old regions from its start, and young ones
 * from its end. No call here changes a byte, so a wrong guess costs only memory or time.
 */
public final class FreshPages {
  private static final String PROPERTY = "skerry.pagesAhead";
  private static final Duration PERIOD = Duration.ofMillis(250);
  private static final int MADV_POPULATE_WRITE = 23;

  /** A call holds up the process's other changes to its memory, so it takes one large page. */
  private static final long STEP_BYTES = 2 << 20;

  /** Regions are not quite full. */
  private static final int SLACK_DIVISOR = 16;

  record Mapping(long start, long end) {
    long bytes() {
      return end - start;
    }
  }

  private final Mapping heap;
  private final MemoryPoolMXBean old;
  private final long youngBytes;
  private long readyBytes;

  private FreshPages(Mapping heap, MemoryPoolMXBean old, long youngBytes) {
    this.heap = heap;
    this.old = old;
    this.youngBytes = youngBytes;
  }

  /** The JVM option that asks for it. */
  public static String option(long youngBytes) {
    return "-D" + PROPERTY + "=" + youngBytes;
  }

  /** Empty unless this JVM has that option, and runs G1 on Linux. */
  public static Optional<FreshPages> ofThisHeap() throws IOException {
    long youngBytes = Long.getLong(PROPERTY, 0);
    if (youngBytes == 0 || !Syscall.AVAILABLE) {
      return Optional.empty();
    }
    List<String> maps = Files.readAllLines(Path.of("/proc/self/maps"), ISO_8859_1);
    Optional<Mapping> heap = heapIn(maps, Runtime.getRuntime().maxMemory());
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().equals("G1 Old Gen"))
        .findAny()
        .flatMap(old -> heap.map(mapping -> new FreshPages(mapping, old, youngBytes)));
  }

  /** The JVM's cache may have taken a little of its end. */
  static Optional<Mapping> heapIn(List<String> maps, long heapBytes) {
    return maps.stream()
        .map(line -> line.split("[- ]", 3))
        .filter(fields -> fields[2].startsWith("rw"))
        .map(
            fields ->
                new Mapping(
                    Long.parseUnsignedLong(fields[0], 16), Long.parseUnsignedLong(fields[1], 16)))
        .max(Comparator.comparingLong(Mapping::bytes))
        .filter(largest -> largest.bytes() >= heapBytes / 4 * 3);
  }

  /** Provides the young generation's pages, and those of so much of the old one. */
  public void provideFirst(long oldBytes) {
    provide(heap.bytes() - youngBytes - youngBytes / 8, heap.bytes());
    provideOld(oldBytes);
  }

  /**
   * From now on stays ahead by about what two collections keep, or less in an idle node.
   *
   * @param firstBytes so much of the heap, if any, is provided first
   */
  public void keepAhead(long firstBytes) {
    Runnable task =
        () -> {
          if (firstBytes > 0) {
            provideFirst(firstBytes - youngBytes);
          }
          while (readyBytes < heap.bytes()) {
            long used = old.getUsage().getUsed();
            provideOld(used + used / SLACK_DIVISOR + Math.min(used, youngBytes / 3));
            LockSupport.parkNanos(PERIOD.toNanos());
          }
        };
    Thread.ofPlatform().daemon().name("pages").start(task);
  }

  private void provideOld(long bytes) {
    if (bytes > readyBytes) {
      provide(readyBytes, bytes);
      readyBytes = bytes;
    }
  }

  private void provide(long from, long to) {
    long end = Math.min(to, heap.bytes());
    for (long at = Math.max(0, from) / STEP_BYTES * STEP_BYTES; at < end; at += STEP_BYTES) {
      Syscall.MADVISE.attempt(
          heap.start + at, Math.min(STEP_BYTES, heap.bytes() - at), MADV_POPULATE_WRITE);
    }
  }
}
