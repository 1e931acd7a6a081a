package io.skerry.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Has a thread give way to those that take writes, in this process and in others on the machine.
 * The JVM ignores its own priorities on Linux, where a nice value belongs to one thread.
 */
public final class LowPriority {
  static final String FEW_CORES_PROPERTY = "skerry.lowPriorityOnFewCores";

  /**
   * The JVM option that also keeps such threads to the first third of the process's cores. The
   * kernel wakes a thread on an idle core if it finds one. When hundreds of scans leave none, it
   * queues the threads that take writes behind each other, whatever the scans' nice value.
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

  /** Numbers of system calls. Most C libraries have no function for {@code sched_setattr}. */
  private record Calls(long setAttributes, long setPolicy, long setAffinity, long getAffinity) {}

  private static final @Nullable Calls CALLS =
      switch (System.getProperty("os.name") + " " + System.getProperty("os.arch")) {
        case "Linux amd64" -> new Calls(314, 144, 203, 204);
        case "Linux aarch64", "Linux riscv64" -> new Calls(274, 119, 122, 123);
        default -> null;
      };

  /** A bit for each core that Linux can have. */
  private static final long MASK_BYTES = 1024;

  // The struct sched_attr.
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int NICE_AT = 16;
  private static final int SLICE_AT = 24;

  private static final int SCHED_BATCH = 3;
  private static final int CALLER = 0;
  private static final Path THREADS = Path.of("/proc/self/task");

  /** Linked by the first such thread, and so not by the loop. */
  private static final class Native {
    @SuppressWarnings("restricted")
    static final MethodHandle SYSCALL =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
  }

  private LowPriority() {}

  /** The task lowers its thread's priority for good. */
  public static Runnable of(Runnable task) {
    return () -> {
      lower(CALLER);
      task.run();
    };
  }

  /**
   * Lowers the optimizing compiler's threads, on Linux. A failover runs code that no node has
   * compiled yet, so every node's compiler wants a whole core just when the loops need it.
   */
  public static void lowerCompiler() throws IOException {
    if (!Files.isDirectory(THREADS)) {
      return;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS)) {
      for (Path thread : threads) {
        if (nameOf(thread).startsWith("C2 Compiler")) {
          lower(Integer.parseInt(thread.getFileName().toString()));
        }
      }
    }
  }

  /**
   * With {@link #ON_FEW_CORES}, the caller and the threads that it starts no longer take the core
   * from a thread that wakes them. A gateway then finishes sending a tick's frames.
   */
  public static void deferToWakers() {
    if (CALLS == null || !Boolean.getBoolean(FEW_CORES_PROPERTY)) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      call(CALLS.setPolicy, CALLER, SCHED_BATCH, arena.allocate(JAVA_INT).address());
    }
  }

  private static String nameOf(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException ended) {
      return "";
    }
  }

  private static void lower(int thread) {
    if (CALLS == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_INT, NICE_AT, NICE);
      attributes.set(JAVA_LONG, SLICE_AT, SLICE_NANOS);
      call(CALLS.setAttributes, thread, attributes.address(), 0L);
      if (Boolean.getBoolean(FEW_CORES_PROPERTY)) {
        MemorySegment mask = arena.allocate(MASK_BYTES, Long.BYTES);
        long process = ProcessHandle.current().pid();
        call(CALLS.getAffinity, process, MASK_BYTES, mask.address());
        keepFirstThird(mask);
        call(CALLS.setAffinity, thread, MASK_BYTES, mask.address());
      }
    }
  }

  private static void call(long number, long first, long second, long third) {
    try {
      Native.SYSCALL.invokeExact(number, first, second, third);
    } catch (Throwable impossible) {
      throw new AssertionError(impossible);
    }
  }

  private static void keepFirstThird(MemorySegment mask) {
    BitSet cores = BitSet.valueOf(mask.toArray(JAVA_LONG));
    for (int dropped = cores.cardinality() * 2 / 3; dropped > 0; dropped--) {
      cores.clear(cores.length() - 1);
    }
    mask.fill((byte) 0).copyFrom(MemorySegment.ofArray(cores.toLongArray()));
  }
}
