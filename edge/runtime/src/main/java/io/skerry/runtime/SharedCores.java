package io.skerry.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Lets the nodes of a crowded machine run only as many slices of scans at once as there are cores
 * for them. The others sleep, and do not queue for a core.
 *
 * <p>A collection waits for every thread that is in Java code, and a write for the slowest node.
 * When 150 nodes scan on ten cores, a scan that loses its core gets it back after fourteen others,
 * and its node stands still for as long. A sleeping thread holds up no collection. The figures are
 * in journal/slowest-writes.md.
 *
 * <p>The places are leases in shared memory, and no wait for one is long. So a process that dies or
 * is paused while it has one stops no other.
 */
public final class SharedCores {
  private static final String PROPERTY = "skerry.sharedCores";
  private static final String PLACES_PROPERTY = PROPERTY + ".places";

  /** Three times as long as a slice goes on. */
  private static final Duration LEASE = Duration.ofMillis(100);

  private static final Duration PATIENCE = Duration.ofSeconds(1);

  // The memory of one lane: two counters, and for each place the time at which its lease ends.
  private static final int LANE_BYTES = 4096;
  private static final long RELEASES_AT = 0;
  private static final long SLEEPERS_AT = 4;
  private static final long PLACES_AT = 8;
  private static final long NO_PLACE = -1;

  private static final VarHandle INT = JAVA_INT.varHandle();
  private static final VarHandle LONG = JAVA_LONG.varHandle();
  private static final int FUTEX_WAIT = 0;
  private static final int FUTEX_WAKE = 1;
  private static final int MFD_CLOEXEC = 1;

  private static final ThreadLocal<@Nullable Lease> HELD = new ThreadLocal<>();

  private record Lease(SharedCores cores, long place, long endNanos) {}

  private final MemorySegment memory;
  private final long placesEnd;
  private final long leaseNanos;
  private final long patienceNanos;

  SharedCores(Path file, int lane, int places, Duration lease, Duration patience)
      throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      memory =
          channel.map(
              FileChannel.MapMode.READ_WRITE, (long) lane * LANE_BYTES, LANE_BYTES, Arena.ofAuto());
    }
    placesEnd = Math.min(LANE_BYTES, PLACES_AT + (long) Long.BYTES * places);
    leaseNanos = lease.toNanos();
    patienceNanos = patience.toNanos();
  }

  /** The JVM options for nodes that are to share cores, in memory that ends with their last. */
  public static List<String> newOptions() {
    int places = LowPriority.fewOf(Runtime.getRuntime().availableProcessors());
    return newMemory()
        .map(file -> List.of("-D" + PROPERTY + "=" + file, "-D" + PLACES_PROPERTY + "=" + places))
        .orElse(List.of());
  }

  static Optional<Path> newMemory() {
    try (Arena arena = Arena.ofConfined()) {
      long name = arena.allocateFrom(PROPERTY).address();
      long file = Syscall.AVAILABLE ? Syscall.MEMFD_CREATE.call(name, MFD_CLOEXEC, 0, 0) : -1;
      return file < 0
          ? Optional.empty()
          : Optional.of(Path.of("/proc/" + ProcessHandle.current().pid() + "/fd/" + file));
    }
  }

  /** Each lane has a place for each core of {@link LowPriority}, if this node shares any. */
  static @Nullable SharedCores ofLane(int lane) {
    String file = System.getProperty(PROPERTY);
    try {
      int places = Integer.getInteger(PLACES_PROPERTY, 1);
      return file == null ? null : new SharedCores(Path.of(file), lane, places, LEASE, PATIENCE);
    } catch (IOException e) {
      LoggerFactory.getLogger(SharedCores.class)
          .warn("scans will not take turns with other nodes': {}", e.toString());
      return null;
    }
  }

  /** Runs a job once it has a place, or has waited too long for one. */
  void run(Runnable job) {
    long place;
    long nowNanos = System.nanoTime();
    for (long giveUpNanos = nowNanos + patienceNanos; ; nowNanos = System.nanoTime()) {
      int releases = (int) INT.getVolatile(memory, RELEASES_AT);
      place = take(nowNanos);
      if (place != NO_PLACE || giveUpNanos - nowNanos <= 0) {
        break;
      }
      sleep(releases, giveUpNanos - nowNanos);
    }
    HELD.set(place == NO_PLACE ? null : new Lease(this, place, nowNanos + leaseNanos));
    try {
      job.run();
    } finally {
      leave();
    }
  }

  /** Gives up the calling thread's place, if it has one. */
  static void leave() {
    Lease lease = HELD.get();
    if (lease != null) {
      HELD.set(null);
      lease.cores.release(lease.place, lease.endNanos);
    }
  }

  private long take(long nowNanos) {
    for (long place = PLACES_AT; place < placesEnd; place += Long.BYTES) {
      long endNanos = (long) LONG.getVolatile(memory, place);
      if ((endNanos == 0 || endNanos - nowNanos < 0)
          && LONG.compareAndSet(memory, place, endNanos, nowNanos + leaseNanos)) {
        return place;
      }
    }
    return NO_PLACE;
  }

  /** A lease that has ended may be another's by now. */
  private void release(long place, long endNanos) {
    var _ = (boolean) LONG.compareAndSet(memory, place, endNanos, 0L);
    add(RELEASES_AT, 1);
    if ((int) INT.getVolatile(memory, SLEEPERS_AT) != 0) {
      Syscall.FUTEX.attempt(memory.address() + RELEASES_AT, FUTEX_WAKE, 1);
    }
  }

  /** Returns at once if there has been another release. */
  private void sleep(int releases, long nanos) {
    add(SLEEPERS_AT, 1);
    try (Arena arena = Arena.ofConfined()) {
      long timeout =
          arena.allocateFrom(JAVA_LONG, nanos / 1_000_000_000, nanos % 1_000_000_000).address();
      var _ = Syscall.FUTEX.call(memory.address() + RELEASES_AT, FUTEX_WAIT, releases, timeout);
    }
    add(SLEEPERS_AT, -1);
  }

  private void add(long counter, int change) {
    var _ = (int) INT.getAndAdd(memory, counter, change);
  }
}
