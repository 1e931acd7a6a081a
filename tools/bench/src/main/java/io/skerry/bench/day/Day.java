package io.skerry.bench.day;

import static java.util.Objects.requireNonNull;

import io.skerry.bench.check.Checker;
import io.skerry.bench.check.Verdict;
import io.skerry.bench.day.DayReport.Cost;
import io.skerry.bench.day.DayReport.FaultSpan;
import io.skerry.bench.day.DayReport.Period;
import io.skerry.bench.day.DayReport.Preload;
import io.skerry.bench.day.Waits.Summary;
import io.skerry.bench.load.Mover;
import io.skerry.bench.load.Pacer;
import io.skerry.bench.load.Tally;
import io.skerry.bench.store.ConnectionPool;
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
import java.util.function.Consumer;
import java.util.function.IntPredicate;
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
  private static final Duration SHORTEST_LEAD = Duration.ofSeconds(1);

  /** VictoriaMetrics shows its newest points and series only some seconds after a flush. */
  private static final Duration PEER_SETTLING = Duration.ofSeconds(15);

  private final Plan plan;
  private final Store store;
  private final Start start;
  private final Waits lateness;
  private final List<Sender> senders = new ArrayList<>();
  private final AnswerTally answers;
  private final Readers readers;
  private final Mover mover;

  /** The running totals at the start of some seconds. */
  private final Map<Integer, Cost> totals = new TreeMap<>();

  /** Runs the day, and tells {@code progress} of each period's requests that have ended so far. */
  public static DayReport run(Plan plan, Store store, Consumer<Period> progress)
      throws IOException, InterruptedException {
    if (IntStream.range(0, plan.seconds()).noneMatch(plan::isCalm)) {
      throw new IllegalArgumentException("the measured time needs a second that no fault spans");
    }
    plan.faults().forEach(fault -> fault.victims(store.nodes()));
    // A store that is not there is found now, and not after minutes of retries.
    store.client().get("/api/v1/query?query=1");
    try (var proxy = new ConnectionPool(store.client());
        var answers = new AnswerTally(store.kind() == StoreKind.VICTORIA_METRICS);
        var _ =
            new HealthChecks(
                plan.healthChecks() ? store.client().urls() : List.of(),
                store.client()::setReady)) {
      List<String> grids = plan.shard().grids();
      long beganNanos = System.nanoTime();
      var hour = new HourLoader(plan, grids.get(plan.shard().number()));
      var reads = new ReadClient(store.client(), proxy, answers, plan.healthChecks());
      if (!plan.cold()) {
        hour.load(store, proxy);
        settlePeer(store);
        hour.openBoards(reads);
      }
      var preload = new Preload(hour.points(), (System.nanoTime() - beganNanos) / 1e9);
      store.files().takeCounts();
      return new Day(plan, store, proxy, reads, grids, hour).run(preload, progress);
    }
  }

  private Day(
      Plan plan,
      Store store,
      ConnectionPool proxy,
      ReadClient reads,
      List<String> grids,
      HourLoader hour) {
    this.plan = plan;
    this.store = store;
    System.gc();
    Start earliest = Start.after(SHORTEST_LEAD);
    this.start = plan.shard().startSecond() == 0 ? earliest : Start.at(plan.shard().startSecond());
    long spareMillis = start.millis() - earliest.millis();
    if (spareMillis < 0 || spareMillis > LONGEST_LEAD.toMillis()) {
      throw new IllegalArgumentException(
          "--start must be in the hour from second %d, when this generator was ready"
              .formatted(earliest.millis() / 1000));
    }
    this.lateness = new Waits("lateness", 0, start.nanos(), plan.seconds());
    String name = grids.get(plan.shard().number());
    for (Traffic traffic : Traffic.of(plan)) {
      var grid = traffic.grid(plan, name, start.millis(), hour.hourOf(traffic));
      senders.add(new Sender(plan, traffic, grid, start, proxy, lateness));
    }
    this.answers = reads.answers();
    var catalogue = new Catalogue(senders.stream().map(sender -> sender.feed).toList(), grids);
    this.readers = new Readers(plan, start, catalogue, reads);
    this.mover = new Mover(store.client(), new Tally(), plan.seed(), false);
  }

  private DayReport run(Preload preload, Consumer<Period> progress)
      throws IOException, InterruptedException {
    List<Long> topicsLed;
    try (answers;
        readers) {
      topicsLed = drive(progress);
    }
    Map<String, Long> files = store.files().takeCounts();
    Map<String, Long> residentBytes = store.meter().peakBytesByRole();
    Map<String, String> firstErrors = new TreeMap<>();
    senders.forEach(sender -> sender.firstErrors.forEach(firstErrors::putIfAbsent));
    double flushCpuSeconds = 0;
    Verdict points = new Verdict(0, Map.of(), List.of(), 0);
    String unchecked = "";
    try {
      flushCpuSeconds = flush();
      settlePeer(store);
      points = checkPoints();
    } catch (IOException failure) {
      unchecked = String.valueOf(failure.getMessage());
    }
    Cost cost = cost(plan::isCalm);
    List<Waits> all = Stream.concat(writeClasses().stream(), readers.classes().stream()).toList();
    return new DayReport(
        plan,
        preload,
        cost,
        flushCpuSeconds * cost.seconds() / plan.seconds(),
        residentBytes,
        files,
        topicsLed,
        summaries(writeClasses(), plan::isCalm),
        summaries(readers.classes(), plan::isCalm),
        summaries(all, second -> !plan.inFault(second)),
        lateness.summary(seconds(plan::isCalm)).waits(),
        plan.faults().stream().map(this::span).toList(),
        firstErrors,
        mover.result(),
        answers.result(),
        points,
        unchecked,
        timeline());
  }

  private static void settlePeer(Store store) throws InterruptedException {
    if (store.kind() == StoreKind.VICTORIA_METRICS) {
      Thread.sleep(PEER_SETTLING);
    }
  }

  /** Returns how many topics each log node led at the end, while the load still ran. */
  private List<Long> drive(Consumer<Period> progress) throws IOException {
    CompletableFuture<Void> all =
        CompletableFuture.allOf(
            Stream.concat(senders.stream().map(Sender::start), Stream.of(readers.start()))
                .toArray(CompletableFuture<?>[]::new));
    Start.sleepUntil(start.nanos());
    double movesPerSecond = store.kind() == StoreKind.SKERRY ? plan.movesPerSecond() : 0;
    List<Long> topicsLed;
    try (var _ = new Pacer(movesPerSecond, _ -> mover.moveOne())) {
      int last = 0;
      for (int second : marks()) {
        Start.sleepUntil(start.nanosAt(second));
        totals.put(second, takeTotals());
        for (Fault fault : plan.faults()) {
          if (fault.second() == second) {
            fault.strike(store.nodes());
          }
        }
        if (second > 0) {
          progress.accept(period(last, second));
        }
        last = second;
      }
      topicsLed =
          store.nodes().stream()
              .filter(node -> node.role().equals("log"))
              .map(node -> store.client().metricsOf(node.url()).topicsLed())
              .toList();
    }
    all.join();
    return topicsLed;
  }

  /** The seconds at which totals are taken, or a fault strikes. */
  private int[] marks() {
    return IntStream.rangeClosed(0, plan.seconds())
        .filter(
            second ->
                second % PERIOD_SECONDS == 0
                    || plan.isCalm(second) != plan.isCalm(second - 1)
                    || plan.faults().stream().anyMatch(fault -> fault.second() == second)
                    || second == plan.seconds())
        .toArray();
  }

  private Cost takeTotals() {
    double seconds = (System.nanoTime() - start.nanos()) / 1e9;
    long points = senders.stream().mapToLong(sender -> sender.points.sum()).sum();
    store.meter().sample();
    return new Cost(
        seconds,
        points,
        store.meter().cpuSecondsByRole(),
        ProcessMeter.ownCpuSeconds(),
        ProcessMeter.stolenCpuSeconds(),
        mover.result().completed());
  }

  private Cost cost(int fromSecond, int toSecond) {
    return requireNonNull(totals.get(toSecond)).plus(-1, requireNonNull(totals.get(fromSecond)));
  }

  /** The cost of the periods that begin at such seconds. */
  private Cost cost(IntPredicate chosen) {
    int[] marks = marks();
    return IntStream.range(1, marks.length)
        .filter(index -> chosen.test(marks[index - 1]))
        .mapToObj(index -> cost(marks[index - 1], marks[index]))
        .reduce((sum, next) -> sum.plus(1, next))
        .orElseThrow();
  }

  private Period period(int fromSecond, int toSecond) {
    return new Period(
        fromSecond,
        cost(fromSecond, toSecond),
        writeClasses().stream().map(waits -> waits.summary(fromSecond, toSecond)).toList(),
        readers.siteRules.summary(fromSecond, toSecond),
        readers.otherRules.summary(fromSecond, toSecond),
        readers.fleetRules.summary(fromSecond, toSecond),
        readers.panels.summary(fromSecond, toSecond));
  }

  private List<Period> timeline() {
    int[] marks = marks();
    return IntStream.range(1, marks.length).mapToObj(n -> period(marks[n - 1], marks[n])).toList();
  }

  private FaultSpan span(Fault fault) {
    return new FaultSpan(
        fault,
        summaries(writeClasses(), fault::spans),
        summaries(List.of(readers.siteRules, readers.otherRules, readers.fleetRules), fault::spans),
        summaries(List.of(readers.boards, readers.fleetBoards), fault::spans),
        Recovery.secondsAfter(fault, writeClasses(), plan.seconds()));
  }

  private List<Waits> writeClasses() {
    return senders.stream().map(sender -> sender.waits).toList();
  }

  private IntStream seconds(IntPredicate chosen) {
    return IntStream.range(0, plan.seconds()).filter(chosen);
  }

  private List<Summary> summaries(List<Waits> classes, IntPredicate chosen) {
    return classes.stream()
        .map(waits -> waits.summary(seconds(chosen)))
        .filter(summary -> summary.due() > 0)
        .toList();
  }

  /** Returns the CPU time that the store takes to write out what it still holds in memory. */
  private double flush() throws IOException {
    double before = takeTotals().totalCpuSeconds();
    store.kind().flush(store.client());
    return takeTotals().totalCpuSeconds() - before;
  }

  private Verdict checkPoints() throws IOException, InterruptedException {
    Verdict total = new Verdict(0, Map.of(), List.of(), 0);
    for (Sender sender : senders) {
      Verdict verdict =
          new Checker(store.client(), store.kind(), sender.ledger, sender.feed.grid())
              .check(CHECK_THREADS, plan.checkedSites());
      total = total.plus(verdict, total.seconds() + verdict.seconds());
    }
    return total;
  }
}
