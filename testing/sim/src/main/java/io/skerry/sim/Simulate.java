package io.skerry.sim;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Runs a range of seeds on all cores and groups the failures; or one seed, with its stack trace.
 */
public final class Simulate {
  private record Failure(long seed, Throwable cause) {
    /** The message without its particulars, so that one bug makes one group. */
    String kind() {
      String general = String.valueOf(cause.getMessage()).replaceAll("[0-9]+", "N");
      Throwable thrown = cause.getCause();
      return general.substring(0, Math.min(general.length(), 70))
          + (thrown == null || thrown.getStackTrace().length < 2 ? "" : thrown.getStackTrace()[1]);
    }
  }

  /** One failure shows that a planted bug is caught, and the other seeds would take minutes. */
  private static final boolean STOPS_AT_FIRST = Boolean.getBoolean("skerry.stopAtFirstFailure");

  private final List<Failure> failures = new ArrayList<>();
  private final Set<Long> running = new ConcurrentSkipListSet<>();
  private Tally total = Tally.ZERO;

  private Simulate() {}

  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length == 0 || arguments.length > 3) {
      System.err.println("usage: simulate SEED [COUNT [splits | SCENARIO]]");
      System.exit(2);
    }
    long first = Long.parseLong(arguments[0]);
    if (arguments.length == 1) {
      System.out.println(Run.of(first));
      return;
    }
    Simulate simulate = new Simulate();
    // Seeds are taken one by one, so that one which takes minutes holds up no others.
    ExecutorService workers =
        Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());
    LongStream.range(first, first + Long.parseLong(arguments[1]))
        .filter(seed -> arguments.length == 2 || isOfKind(seed, arguments[2]))
        .forEach(seed -> workers.execute(() -> simulate.attempt(seed)));
    workers.shutdown();
    while (!workers.awaitTermination(1, TimeUnit.MINUTES)) {
      simulate.showProgress();
    }
    simulate.report();
    System.exit(simulate.failures.isEmpty() ? 0 : 1);
  }

  private static boolean isOfKind(long seed, String kind) {
    Scenario scenario = Scenario.of(seed);
    return kind.equals("splits") ? scenario.splits(seed) : scenario == Scenario.valueOf(kind);
  }

  private void attempt(long seed) {
    running.add(seed);
    try {
      passed(Run.of(seed));
    } catch (RuntimeException | Error e) {
      failed(new Failure(seed, e));
    }
    running.remove(seed);
  }

  private synchronized void passed(Tally tally) {
    total = total.plus(tally);
  }

  private synchronized void showProgress() {
    System.err.printf(
        "%d seeds passed and %d failed so far; running %s%n",
        total.runs(), failures.size(), running);
  }

  private synchronized void failed(Failure failure) {
    System.err.println("seed " + failure.seed + " failed");
    failures.add(failure);
    if (STOPS_AT_FIRST) {
      report();
      System.exit(1);
    }
  }

  private void report() {
    Map<String, List<Failure>> byKind = new TreeMap<>();
    failures.sort(Comparator.comparingLong(Failure::seed));
    failures.forEach(
        failure -> byKind.computeIfAbsent(failure.kind(), _ -> new ArrayList<>()).add(failure));
    List<List<Failure>> groups = new ArrayList<>(byKind.values());
    groups.sort(Comparator.comparingInt(alike -> -alike.size()));
    for (List<Failure> alike : groups) {
      Failure first = alike.getFirst();
      System.out.printf(
          "%d like this, such as %s%n  %s: %.500s%n",
          alike.size(),
          alike.stream().limit(6).map(Failure::seed).toList(),
          Scenario.of(first.seed),
          first.cause.getMessage());
    }
    System.out.println(total);
    System.out.println(total.runs() + " passed, " + failures.size() + " failed");
  }
}
