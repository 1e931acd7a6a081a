package io.skerry.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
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

/**
 * Has a thread give way to those that take writes, in this process and in others on the machine.
 * The JVM ignores its own priorities on Linux, where a nice value belongs to one thread.
 */
public final class LowPriority {
  /**
   * A tenth of a normal thread's share. Lower still, and a collection waits long for it to stop.
   */
  static final int NICE = 10;

  /**
   * Just over the usual time slice. From Linux 6.12, a thread that wakes takes the core at once
   * from one with a longer slice, and otherwise waits for that slice to end.
   */
  private static final long SLICE_NANOS = 3_100_000;

  /** The number of {@code sched_setattr}, for which most C libraries have no function; else 0. */
  private static final long SET_ATTRIBUTES =
      switch (System.getProperty("os.name") + " " + System.getProperty("os.arch")) {
        case "Linux amd64" -> 314;
        case "Linux aarch64", "Linux riscv64" -> 274;
        default -> 0;
      };

  // Its struct sched_attr.
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int NICE_AT = 16;
  private static final int SLICE_AT = 24;

  private static final int CALLER = 0;
  private static final Path THREADS = Path.of("/proc/self/task");

  /** Linked by the first such thread, and so not by the loop. */
  private static final class Native {
    @SuppressWarnings("restricted")
    static final MethodHandle SYSCALL =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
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

  private static String nameOf(Path thread) {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (IOException ended) {
      return "";
    }
  }

  private static void lower(int thread) {
    if (SET_ATTRIBUTES == 0) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_INT, NICE_AT, NICE);
      attributes.set(JAVA_LONG, SLICE_AT, SLICE_NANOS);
      Native.SYSCALL.invokeExact(SET_ATTRIBUTES, (long) thread, attributes, 0L);
    } catch (Throwable impossible) {
      throw new AssertionError(impossible);
    }
  }
}
