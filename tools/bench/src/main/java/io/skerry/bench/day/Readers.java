package io.skerry.bench.day;

import static io.skerry.bench.answers.Selection.Label.DEVICE;
import static io.skerry.bench.answers.Selection.Label.SITE;
import static io.skerry.bench.answers.Selection.Label.ZONE;

import io.skerry.bench.answers.Query;
import io.skerry.bench.answers.Selection.Label;
import io.skerry.bench.day.Catalogue.Panel;
import io.skerry.bench.day.Plan.Scenario;
import io.skerry.bench.day.ReadClient.Request;
import io.skerry.bench.grid.Mix;
import io.skerry.bench.store.StoreClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * The rules and the engineers. Each group and each board has its own place in its period, and
 * starts on time whatever became of its last turn.
 */
final class Readers implements AutoCloseable {
  private static final Duration RULE_PERIOD = Duration.ofSeconds(15);
  private static final Duration BOARD_PERIOD = Duration.ofSeconds(30);
  private static final Duration ATTENTION_SPAN = Duration.ofMinutes(5);
  private static final int RULES = 2000;
  private static final int RULES_PER_GROUP = 10;
  private static final int FLEET_RULES = 4;
  private static final int ENGINEERS = 300;
  private static final int FLEET_BOARDS = 3;

  /** Each asks once in a rule's period, which with the rules makes 300 reads a second. */
  private static final int INCIDENT_ASKERS = 2500;

  final Waits siteRules;
  final Waits otherRules;
  final Waits groups;
  final Waits boards;
  final Waits fleetBoards;
  final Waits panels;

  private final Plan plan;
  private final Start start;
  private final Catalogue catalogue;
  private final ReadClient vmalert;
  private final ReadClient grafana;
  private final SplittableRandom random;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<CompletableFuture<Void>> readers = new ArrayList<>();

  Readers(Plan plan, Start start, Catalogue catalogue, StoreClient client, AnswerTally answers) {
    this.plan = plan;
    this.start = start;
    this.catalogue = catalogue;
    this.vmalert = new ReadClient(client, answers, plan.healthChecks());
    this.grafana = new ReadClient(client, answers, plan.healthChecks());
    this.random = new SplittableRandom(plan.seed());
    siteRules = waits("a site's rule", 100);
    otherRules = waits("another rule", 1000);
    groups = waits("a whole group", (int) RULE_PERIOD.toMillis());
    boards = waits("a whole board", 1000);
    fleetBoards = waits("a fleet's board", 2000);
    panels = waits("a panel", 1000);
  }

  private Waits waits(String name, int targetMillis) {
    return new Waits(name, targetMillis, start.nanos(), plan.seconds());
  }

  List<Waits> classes() {
    return List.of(siteRules, otherRules, groups, panels, boards, fleetBoards);
  }

  /** Reads until the run's end, and completes when the last read has ended. */
  CompletableFuture<Void> start() {
    double wideShare = plan.scenario() == Scenario.INCIDENT ? 1 / 4.0 : 1 / 8.0;
    startRules(siteRules, plan.siteReaders(RULES * (1 - wideShare)), n -> rule(SITE, n));
    startRules(otherRules, plan.readersOfAllNodes(RULES * wideShare), n -> rule(wide(n), n));
    if (plan.scenario() == Scenario.INCIDENT) {
      repeat(plan.siteReaders(INCIDENT_ASKERS * (1 - wideShare)), _ -> startAsker(SITE));
      repeat(plan.readersOfAllNodes(INCIDENT_ASKERS * wideShare), n -> startAsker(wide(n)));
    } else {
      startRules(otherRules, plan.readersOfAllNodes(FLEET_RULES), catalogue::fleetRule);
      startBoards(1, wideShare, 0, plan.seconds());
    }
    if (plan.scenario() == Scenario.STORM) {
      startBoards(
          plan.stormFactor() - 1, wideShare, plan.measuredFromSecond(), plan.measuredToSecond());
    }
    return CompletableFuture.allOf(readers.toArray(CompletableFuture<?>[]::new));
  }

  private static void repeat(int count, IntConsumer task) {
    IntStream.range(0, count).forEach(task);
  }

  private static Label wide(int number) {
    return number % 2 == 0 ? ZONE : DEVICE;
  }

  private Query rule(Label label, int number) {
    return Catalogue.rule(catalogue.pick(label, random.nextLong()), number);
  }

  private void startRules(Waits waits, int count, IntFunction<Query> rule) {
    for (int first = 0; first < count; first += RULES_PER_GROUP) {
      List<Query> group =
          IntStream.range(first, Math.min(count, first + RULES_PER_GROUP)).mapToObj(rule).toList();
      every(
          RULE_PERIOD, plan.firstReadSecond(), plan.seconds(), due -> evaluate(group, waits, due));
    }
  }

  /** A group's rules go one after the other, all for the same time. */
  private void evaluate(List<Query> group, Waits waits, long dueNanos) {
    Outcome worst = Outcome.ANSWERED;
    long ruleDueNanos = dueNanos;
    for (Query rule : group) {
      Outcome outcome = vmalert.send(Request.ofRule(rule, start.millisAt(dueNanos)));
      waits.read(dueNanos, ruleDueNanos, outcome);
      ruleDueNanos = System.nanoTime();
      worst = worst.worse(outcome);
    }
    groups.read(dueNanos, worst);
  }

  /** Asks one small question after another, each about something else. */
  private void startAsker(Label label) {
    long seed = random.nextLong();
    every(
        RULE_PERIOD,
        plan.firstReadSecond(),
        plan.seconds(),
        due -> {
          long draw = Mix.of(seed, due - start.nanos());
          Query query = Catalogue.rule(catalogue.pick(label, draw), Mix.below(draw, 5));
          show(new Panel(query, 0), 0, due);
        });
  }

  private void startBoards(double factor, double wideShare, int fromSecond, int toSecond) {
    double others = factor * (ENGINEERS - FLEET_BOARDS);
    List<LongFunction<List<Panel>>> engineers = new ArrayList<>();
    repeat(plan.siteReaders(others * (1 - wideShare)), _ -> engineers.add(engineer(SITE)));
    repeat(plan.readersOfAllNodes(others * wideShare), n -> engineers.add(engineer(wide(n))));
    for (LongFunction<List<Panel>> engineer : engineers) {
      every(BOARD_PERIOD, fromSecond, toSecond, due -> refresh(engineer.apply(due), boards, due));
    }
    List<Panel> fleetBoard = catalogue.fleetBoard();
    repeat(
        plan.readersOfAllNodes(factor * FLEET_BOARDS),
        _ ->
            every(
                BOARD_PERIOD, fromSecond, toSecond, due -> refresh(fleetBoard, fleetBoards, due)));
  }

  /** Gives the board that is open at a time. An engineer turns to another every few minutes. */
  private LongFunction<List<Panel>> engineer(Label label) {
    long seed = random.nextLong();
    long span = ATTENTION_SPAN.toNanos();
    long began = start.nanos() - random.nextLong(span);
    return due -> Catalogue.board(catalogue.pick(label, Mix.of(seed, (due - began) / span)));
  }

  /** A board sends all its panels at once, and is done when the last one is. */
  private void refresh(List<Panel> board, Waits waits, long dueNanos) {
    List<CompletableFuture<Outcome>> sent =
        IntStream.range(0, board.size())
            .mapToObj(
                n -> CompletableFuture.supplyAsync(() -> show(board.get(n), n, dueNanos), threads))
            .toList();
    waits.read(
        dueNanos,
        sent.stream().map(CompletableFuture::join).reduce(Outcome.ANSWERED, Outcome::worse));
  }

  private Outcome show(Panel panel, int number, long dueNanos) {
    Outcome outcome = grafana.send(Request.ofPanel(panel, number, start.millisAt(dueNanos)));
    panels.read(dueNanos, outcome);
    return outcome;
  }

  private void every(Duration period, int fromSecond, int toSecond, LongConsumer turn) {
    long firstNanos = start.nanosAt(fromSecond) + random.nextLong(period.toNanos());
    Runnable reader =
        () -> {
          List<CompletableFuture<Void>> turns = new ArrayList<>();
          for (long next = firstNanos; next < start.nanosAt(toSecond); next += period.toNanos()) {
            long due = next;
            Start.sleepUntil(due);
            turns.add(CompletableFuture.runAsync(() -> turn.accept(due), threads));
          }
          turns.forEach(CompletableFuture::join);
        };
    readers.add(CompletableFuture.runAsync(reader, threads));
  }

  void abortIfUnready() {
    vmalert.abortIfUnready();
    grafana.abortIfUnready();
  }

  @Override
  public void close() {
    threads.shutdown();
    vmalert.close();
    grafana.close();
  }
}
