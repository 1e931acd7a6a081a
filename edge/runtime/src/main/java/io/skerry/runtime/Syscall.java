package io.skerry.runtime;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Linux's calls that Java lacks. They go by number, since most C libraries lack some too. */
enum Syscall {
  SCHED_SETATTR(314, 274),
  SCHED_SETSCHEDULER(144, 119),
  SCHED_SETAFFINITY(203, 122),
  SCHED_GETAFFINITY(204, 123),
  MADVISE(28, 233),
  FUTEX(202, 98),
  MEMFD_CREATE(319, 279),
  OPENAT2(437, 437),
  CACHESTAT(451, 451),
  PREADV2(327, 286),
  CLOSE(3, 57);

  private static final String ARCHITECTURE = System.getProperty("os.arch");
  private static final boolean AMD64 = ARCHITECTURE.equals("amd64");

  static final boolean AVAILABLE =
      System.getProperty("os.name").equals("Linux")
          && (AMD64 || ARCHITECTURE.equals("aarch64") || ARCHITECTURE.equals("riscv64"));

  /** Linked by the first caller, and so not by the loop. */
  private static final class Native {
    @SuppressWarnings("restricted")
    static final MethodHandle SYSCALL =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(
                    JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG,
                    JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
  }

  private final long onAmd64;
  private final long elsewhere;

  Syscall(long onAmd64, long elsewhere) {
    this.onAmd64 = onAmd64;
    this.elsewhere = elsewhere;
  }

  /** For a call whose failure does no harm. */
  void attempt(long first, long second, long third) {
    var _ = call(first, second, third, 0);
  }

  /** Returns -1 if it fails. */
  long call(long first, long second, long third, long fourth) {
    return call(first, second, third, fourth, 0, 0);
  }

  long call(long first, long second, long third, long fourth, long fifth, long sixth) {
    try {
      long number = AMD64 ? onAmd64 : elsewhere;
      return (long) Native.SYSCALL.invokeExact(number, first, second, third, fourth, fifth, sixth);
    } catch (Throwable impossible) {
      throw new AssertionError(impossible);
    }
  }
}
