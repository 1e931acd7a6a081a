package io.skerry.api.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.skerry.promql.model.QueryException;
import io.skerry.runtime.http.HttpException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/**
 * Draws the parts of requests, with lengths and counts beside every width and limit.
 *
 * @param choices gives a number below its argument
 */
public record WideReads(IntUnaryOperator choices) {
  private static final int[] EDGES = {
    1, 1, 2, 2, 4, 6, 16, 32, 64, 100, 128, 256, 1000, 4096, 8192, 11_000, 20_000, 32_768, 65_536
  };

  /** The most that a form may have. */
  private static final int LENGTH_MAX = 1 << 20;

  /** Code that the fuzzer has rewritten allocates about so many times as much. */
  private static final int FACTOR = "1".equals(System.getenv("JAZZER_FUZZ")) ? 16 : 1;

  private static final long ALLOCATED_BYTES_MAX = FACTOR * (1L << 30);
  private static final Duration CPU_MAX = Duration.ofSeconds(10L * FACTOR);

  public int below(int bound) {
    return choices.applyAsInt(bound);
  }

  public String oneOf(String... texts) {
    return texts[below(texts.length)];
  }

  /** Small more often than not, so that one request has few large ones. */
  public int count() {
    return EDGES[below(below(3) == 0 ? EDGES.length : 5)] + below(3) - 1;
  }

  /** Some copies of a text, in which {@code #} stands for the copy's number. */
  public String many(String text, String separator) {
    return joined(count(), number -> text.replace("#", Integer.toString(number)), separator);
  }

  public static String joined(int count, IntFunction<String> text, String separator) {
    var all = new StringBuilder();
    for (int number = 0; number < count && all.length() < LENGTH_MAX; number++) {
      all.append(number == 0 ? "" : separator).append(text.apply(number));
    }
    return all.toString();
  }

  public String name() {
    return below(6) == 0
        ? many("n", "")
        : oneOf("a", "b", "a#", "site", "replica", "__name__", "U__a_2d_#");
  }

  public String value() {
    return switch (below(8)) {
      case 0 -> many(oneOf("x", "€", "x?", "[a-z]", "(x|#)"), "");
      case 1 -> many("v#", "|");
      case 2 -> "(x{" + count() + "}){" + count() + "}";
      default -> oneOf("", "x", "y", "v#", ".+", "x|y");
    };
  }

  /** Says whether the work was taken. It may only be refused, and must be cheap either way. */
  public static boolean isTakenCheaply(Runnable work) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long bytes = threads.getCurrentThreadAllocatedBytes();
    long nanos = threads.getCurrentThreadCpuTime();
    boolean taken = true;
    try {
      work.run();
    } catch (QueryException | HttpException refusal) {
      assertThat(refusal.getMessage()).isNotBlank();
      taken = false;
    }
    assertThat(threads.getCurrentThreadAllocatedBytes() - bytes).isLessThan(ALLOCATED_BYTES_MAX);
    assertThat(Duration.ofNanos(threads.getCurrentThreadCpuTime() - nanos)).isLessThan(CPU_MAX);
    return taken;
  }
}
