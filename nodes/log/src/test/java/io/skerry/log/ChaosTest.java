package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.Collections;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** {@code -Dskerry.seeds=FIRST-LAST} runs other seeds. */
class ChaosTest {
  @Test
  void nothingToldIsEverContradictedAndTheLogComesBack() {
    String range = System.getProperty("skerry.seeds", "1-150");
    long first = Long.parseLong(range.substring(0, range.indexOf('-')));
    long last = Long.parseLong(range.substring(range.indexOf('-') + 1));
    Collection<String> failures = Collections.synchronizedCollection(new TreeSet<>());
    long committed =
        LongStream.rangeClosed(first, last).parallel().map(seed -> run(seed, failures)).sum();
    assertThat(failures).isEmpty();
    assertThat(committed).isGreaterThan(100 * (last - first));
  }

  private static long run(long seed, Collection<String> failures) {
    try {
      return new Chaos(seed).run();
    } catch (AssertionError e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      failures.add(e.getMessage() + " " + Stream.of(cause.getStackTrace()).limit(6).toList());
      return 0;
    }
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(new Chaos(3).run()).isEqualTo(new Chaos(3).run());
  }
}
