package io.skerry.systemtests.history;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** For each promise, how often it was put to the test, and how often it broke. */
public final class Findings {
  private static final int MAX_EXAMPLES = 5;

  private final List<Event.Fault> faults;
  private final Map<Promise, Long> tests = new EnumMap<>(Promise.class);
  private final Map<Promise, Long> breaks = new EnumMap<>(Promise.class);
  private final Map<Promise, List<String>> examples = new EnumMap<>(Promise.class);

  Findings(List<Event.Fault> faults) {
    this.faults = faults;
  }

  void test(Promise promise, boolean kept, long at, Supplier<String> what) {
    tests.merge(promise, 1L, Long::sum);
    if (!kept && breaks.merge(promise, 1L, Long::sum) <= MAX_EXAMPLES) {
      String example = "at %.3f s%s: %s".formatted(at / 1e6, context(at), what.get());
      examples.computeIfAbsent(promise, _ -> new ArrayList<>()).add(example);
    }
  }

  private String context(long at) {
    return faults.reversed().stream()
        .filter(fault -> fault.start() <= at)
        .findFirst()
        .map(fault -> (at <= fault.end() ? ", in " : ", after ") + fault.name())
        .orElse("");
  }

  public Set<Promise> broken() {
    return breaks.keySet();
  }

  public String text() {
    List<String> lines = new ArrayList<>();
    for (Promise promise : Promise.values()) {
      long tested = tests.getOrDefault(promise, 0L);
      String verdict = breaks.containsKey(promise) ? "BROKEN" : tested == 0 ? "untried" : "kept";
      lines.add(
          "%-7s %s (%,d of %,d tests failed)"
              .formatted(verdict, promise.text(), breaks.getOrDefault(promise, 0L), tested));
      examples.getOrDefault(promise, List.of()).forEach(line -> lines.add("        " + line));
    }
    return String.join("\n", lines);
  }
}
