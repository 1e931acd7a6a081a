package io.skerry.bench.day;

import static java.util.Objects.requireNonNull;

import io.skerry.bench.check.Checker;
import io.skerry.bench.check.Verdict;
import io.skerry.bench.day.DayReport.Cost;
import io.skerry.bench.day.DayReport.Period;
import io.skerry.bench.load.Mover;
import io.skerry.bench.load.Pacer;
import io.skerry.bench.store.HealthChecks;
import io.skerry.bench.store.ProcessMeter;
import io.skerry.bench.store.Store;
import io.skerry.bench.store.StoreKind;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One run of the day. The load follows one unbroken schedule from the first second to the last, so
 * any backlog of the warm-up is carried into the measured time.
 */
public final class Day {
  private static final int PERIOD_SECONDS = 5;
  private static final int CHECK_THREADS = 4;
  private static final Duration LONGEST_LEAD = Duration.ofHours(1);

  /** VictoriaMetrics shows its newest points and series only some seconds after a flush. */
  private static final Duration PEER_SETTLING = Duration.ofSeconds(15);

  /** The running totals at the start of a second. */
  private record Totals(
      long nanos, long points, Map<String, Double> cpuSeconds, double generatorCpu, long moves) {}

  private final Plan plan;
  private final Store store;
  private final Start start;
  private final List<Sender> senders;
  private final AnswerTally answers;
  private final Readers readers;
  private final Mover mover;
  private final Map<Integer, Totals> totals = new TreeMap<>();

  public Day(Plan plan, Store store) {
    this.plan = plan;
    this.store = store;
    // Each of the writers renders its first request meanwhile.
    Start earliest = Start.after(Duration.ofMillis(500 + plan.pointsPerSecond(5000)));
    this.start = plan.shard().startSecond() == 0 ? earliest : Start.at(plan.shard().startSecond());
    long spareMillis = start.millis() - earliest.millis();
    if (spareMillis < 0 || spareMillis > LONGEST_LEAD.toMillis()) {
      throw new IllegalArgumentException(
          "--start must be in the hour from second " + earliest.millis() / 1000);
    }
    this.senders =
        IntStream.range(0, Sender.Traffic.of(plan).size())
            .mapToObj(number -> new Sender(plan, number, start, store.client()))
            .toList();
    this.answers = new AnswerTally(start, store.kind() == StoreKind.VICTORIA_METRICS);
    var catalogue =
        new Catalogue(
            senders.stream().map(sender -> sender.feed).toList(), plan.shard().grids(start));
    this.readers = new Readers(plan, start, catalogue, store.client(), answers);
    this.mover = new Mover(store.client(), senders.getFirst().tally, plan.seed(), false);
  }

  /** Runs the load, and tells {@code progress} of each period's requests that have ended so far. */
  public DayReport run(Consumer<Period> progress) throws IOException, InterruptedException {
    // A store that is not there is found now, and not after minutes of retries.
    store.client().get("/api/v1/query?query=1");
    store.files().takeCounts();
    try (answers;
        readers;
        var _ = checkHealth()) {
      drive(progress);
    }
    Map<String, Long> files = store.files().takeCounts();
    Cost cost = cost(plan.measuredFromSecond(), plan.measuredToSecond());
    Map<String, Long> residentBytes = store.meter().peakBytesByRole();
    Map<String, String> firstErrors = new TreeMap<>();
    senders.forEach(sender -> sender.tally.firstErrors().forEach(firstErrors::putIfAbsent));
    double flushCpuSeconds = 0;
    Verdict points = new Verdict(0, Map.of(), List.of(), 0);
    String unchecked = "";
    try {
      flushCpuSeconds = flush();
      if (store.kind() == StoreKind.VICTORIA_METRICS) {
        Thread.sleep(PEER_SETTLING);
      }
      points = checkPoints();
    } catch (IOException failure) {
      unchecked = String.valueOf(failure.getMessage());
    }
    return new DayReport(
        plan,
        cost,
        flushCpuSeconds * plan.duration().toSeconds() / plan.seconds(),
        residentBytes,
        files,
        summaries(writeClasses(), plan.measuredFromSecond(), plan.measuredToSecond()),
        summaries(readers.classes(), plan.measuredFromSecond(), plan.measuredToSecond()),
        firstErrors,
        mover.result(),
        answers.result(),
        points,
        unchecked,
        timeline());
  }

  private HealthChecks checkHealth() {
    return new HealthChecks(
        plan.healthChecks() ? store.client().urls() : List.of(),
        (url, ready) -> {
          store.client().setReady(url, ready);
          senders.forEach(Sender::abortIfUnready);
          readers.abortIfUnready();
        });
  }

  private void drive(Consumer<Period> progress) {
    CompletableFuture<Void> all =
        CompletableFuture.allOf(
            Stream.concat(senders.stream().map(Sender::start), Stream.of(readers.start()))
                .toArray(CompletableFuture<?>[]::new));
    // The writers' buffers leave the young generation now, while no request is waiting.
    Start.sleepUntil(start.nanos() - plan.pointsPerSecond(1_500_000_000));
    System.gc();
    Start.sleepUntil(start.nanos());
    double movesPerSecond = store.kind() == StoreKind.SKERRY ? plan.movesPerSecond() : 0;
    try (var _ = new Pacer(movesPerSecond, _ -> mover.moveOne())) {
      int last = 0;
      for (int second : marks()) {
        Start.sleepUntil(start.nanosAt(second));
        totals.put(second, takeTotals());
        if (second > 0) {
          progress.accept(period(last, second));
        }
        last = second;
      }
    }
    while (!all.isDone()) {
      senders.forEach(Sender::abortIfOverdue);
      all.copy().completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
    }
    all.join();
  }

  /** The seconds at which totals are taken. */
  private int[] marks() {
    return IntStream.rangeClosed(0, plan.seconds())
        .filter(
            second ->
                second % PERIOD_SECONDS == 0
                    || second == plan.measuredFromSecond()
                    || second == plan.measuredToSecond()
                    || second == plan.seconds())
        .toArray();
  }

  private Totals takeTotals() {
    long nanos = System.nanoTime();
    long points = senders.stream().mapToLong(sender -> sender.tally.points()).sum();
    store.meter().sample();
    return new Totals(
        nanos,
        points,
        store.meter().cpuSecondsByRole(),
        ProcessMeter.ownCpuSeconds(),
        mover.result().completed());
  }

  private Cost cost(int fromSecond, int toSecond) {
    Totals before = requireNonNull(totals.get(fromSecond));
    Totals after = requireNonNull(totals.get(toSecond));
    Map<String, Double> cpuSeconds = new TreeMap<>(after.cpuSeconds);
    before.cpuSeconds.forEach((role, used) -> cpuSeconds.merge(role, -used, Double::sum));
    return new Cost(
        (after.nanos - before.nanos) / 1e9,
        after.points - before.points,
        cpuSeconds,
        after.generatorCpu - before.generatorCpu,
        after.moves - before.moves);
  }

  private Period period(int fromSecond, int toSecond) {
    return new Period(
        fromSecond,
        cost(fromSecond, toSecond),
        summaries(writeClasses(), fromSecond, toSecond),
        readers.siteRules.summary(fromSecond, toSecond),
        readers.otherRules.summary(fromSecond, toSecond),
        readers.panels.summary(fromSecond, toSecond));
  }

  private List<Period> timeline() {
    int[] marks = marks();
    List<Period> periods = new ArrayList<>();
    for (int index = 1; index < marks.length; index++) {
      periods.add(period(marks[index - 1], marks[index]));
    }
    return periods;
  }

  private List<Waits> writeClasses() {
    return senders.stream().map(sender -> sender.waits).toList();
  }

  private static List<Waits.Summary> summaries(List<Waits> classes, int fromSecond, int toSecond) {
    return classes.stream()
        .map(waits -> waits.summary(fromSecond, toSecond))
        .filter(summary -> summary.due() > 0)
        .toList();
  }

  /** Returns the CPU time that the store takes to write out what it still holds in memory. */
  private double flush() throws IOException {
    double before = cpuSecondsSoFar();
    store.kind().flush(store.client());
    return cpuSecondsSoFar() - before;
  }

  private double cpuSecondsSoFar() {
    return takeTotals().cpuSeconds.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  private Verdict checkPoints() throws IOException, InterruptedException {
    Verdict total = new Verdict(0, Map.of(), List.of(), 0);
    for (Sender sender : senders) {
      Verdict verdict =
          new Checker(store.client(), store.kind(), sender.ledger)
              .check(CHECK_THREADS, plan.checkedSites());
      total = total.plus(verdict, total.seconds() + verdict.seconds());
    }
    return total;
  }
}
