package io.skerry.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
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

  private static final int PRIO_PROCESS = 0;
  private static final int CALLER = 0;
  private static final Path THREADS = Path.of("/proc/self/task");

  /** Linked by the first such thread, and so not by the loop. */
  private static final class Native {
    @SuppressWarnings("restricted")
    static final MethodHandle SET_PRIORITY =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT));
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
    try {
      Native.SET_PRIORITY.invokeExact(PRIO_PROCESS, thread, NICE);
    } catch (Throwable impossible) {
      throw new AssertionError(impossible);
    }
  }
}
