package io.skerry.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Has a thread give way to those that take writes, in this process and in others on the machine.
 * The JVM ignores its own priorities on Linux, where a nice value belongs to one thread.
 */
public final class LowPriority {
  static final String FEW_CORES_PROPERTY = "skerry.lowPriorityOnFewCores";

  /**
   * The JVM option that also keeps such threads to a third of the process's cores. The kernel wakes
   * a thread on an idle core if it finds one. When hundreds of scans leave none, it queues the
   * threads that take writes behind each other, whatever the scans' nice value.
   */
  public static final String ON_FEW_CORES = "-D" + FEW_CORES_PROPERTY + "=true";

  /**
   * A tenth of a normal thread's share. Lower still, and a collection waits long for it to stop.
   */
  static final int NICE = 10;

  /**
   * Just over the usual time slice. From Linux 6.12, a thread that wakes takes the core at once
   * from one with a longer slice, and otherwise waits for that slice to end.
   */
  private static final long SLICE_NANOS = 3_100_000;

  /** A bit for each core that Linux can have. */
  private static final long MASK_BYTES = 1024;

  // The struct sched_attr.
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int NICE_AT = 16;
  private static final int SLICE_AT = 24;

  /**
   * A few leases bound the scans that run, and nothing bounds the compilers. On the same cores 150
   * of them left a tenth to the scans, for as long as a start lasted.
   */
  private static final int SCANS_THIRD = 0;

  private static final int COMPILERS_THIRD = 1;

  private static final int SCHED_BATCH = 3;
  private static final int CALLER = 0;
  private static final Path THREADS = Path.of("/proc/self/task");

  private LowPriority() {}

  /** The task lowers its thread's priority for good. */
  public static Runnable of(Runnable task) {
    return () -> {
      lower(CALLER, SCANS_THIRD);
      task.run();
    };
  }

  /**
   * Lowers the optimizing compiler's threads, on Linux. A failover runs code that no node has
   * compiled yet, so every node's compiler wants a whole core just when the loops need it.
   */
  public static void lowerCompiler() throws IOException {
    for (Path thread : compilers()) {
      lower(Integer.parseInt(thread.getFileName().toString()), COMPILERS_THIRD);
    }
  }

  /**
   * Whether the optimizing compiler runs, or waits for a core. Where it cannot tell, it says no.
   */
  public static boolean compilerHasWork() {
    try {
      return compilers().stream().anyMatch(thread -> read(thread, "stat").contains(") R "));
    } catch (IOException unknown) {
      return false;
    }
  }

  private static List<Path> compilers() throws IOException {
    if (!Files.isDirectory(THREADS)) {
      return List.of();
    }
    try (Stream<Path> threads = Files.list(THREADS)) {
      return threads.filter(thread -> read(thread, "comm").startsWith("C2 Compiler")).toList();
    }
  }

  /**
   * With {@link #ON_FEW_CORES}, the caller and the threads that it starts no longer take the core
   * from a thread that wakes them. A gateway then finishes sending a tick's frames.
   */
  public static void deferToWakers() {
    if (!Syscall.AVAILABLE || !Boolean.getBoolean(FEW_CORES_PROPERTY)) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      Syscall.SCHED_SETSCHEDULER.attempt(CALLER, SCHED_BATCH, arena.allocate(JAVA_INT).address());
    }
  }

  private static String read(Path thread, String file) {
    try {
      return Files.readString(thread.resolve(file));
    } catch (IOException ended) {
      return "";
    }
  }

  private static void lower(int thread, int third) {
    if (!Syscall.AVAILABLE) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_INT, NICE_AT, NICE);
      attributes.set(JAVA_LONG, SLICE_AT, SLICE_NANOS);
      Syscall.SCHED_SETATTR.attempt(thread, attributes.address(), 0L);
      if (Boolean.getBoolean(FEW_CORES_PROPERTY)) {
        MemorySegment mask = arena.allocate(MASK_BYTES, Long.BYTES);
        long process = ProcessHandle.current().pid();
        Syscall.SCHED_GETAFFINITY.attempt(process, MASK_BYTES, mask.address());
        keepThird(mask, third);
        Syscall.SCHED_SETAFFINITY.attempt(thread, MASK_BYTES, mask.address());
      }
    }
  }

  /** How many of the process's cores such threads keep to. */
  static int fewOf(int cores) {
    return Math.ceilDiv(cores, 3);
  }

  private static void keepThird(MemorySegment mask, int third) {
    int[] all = BitSet.valueOf(mask.toArray(JAVA_LONG)).stream().toArray();
    BitSet cores = new BitSet();
    for (int index = 0; index < fewOf(all.length); index++) {
      cores.set(all[(third * fewOf(all.length) + index) % all.length]);
    }
    mask.fill((byte) 0).copyFrom(MemorySegment.ofArray(cores.toLongArray()));
  }
}
