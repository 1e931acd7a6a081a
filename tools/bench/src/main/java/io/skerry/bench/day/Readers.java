package io.skerry.bench.day;

import static io.skerry.bench.answers.Selection.Label.SITE;
import static io.skerry.bench.day.Catalogue.wide;

import io.skerry.bench.answers.Query;
import io.skerry.bench.answers.Selection.Label;
import io.skerry.bench.day.Catalogue.Panel;
import io.skerry.bench.day.Plan.Scenario;
import io.skerry.bench.day.ReadClient.Request;
import io.skerry.bench.grid.Mix;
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
import java.util.stream.IntStream;

/**
 * The rules and the engineers. Each group and each board has its own place in its period, and
 * starts on time whatever became of its last turn.
 */
final class Readers implements AutoCloseable {
  private static final Duration RULE_PERIOD = Duration.ofSeconds(15);
  private static final Duration BOARD_PERIOD = Duration.ofSeconds(30);
  private static final int RULES = 2000;
  private static final int RULES_PER_GROUP = 10;
  private static final int FLEET_RULES = 10;
  private static final int FLEET_RULES_PER_GROUP = 2;

  /** Each asks once in a rule's period, which with the rules makes 300 reads a second. */
  private static final int INCIDENT_ASKERS = 2500;

  final Waits siteRules;
  final Waits otherRules;
  final Waits fleetRules;
  final Waits groups;
  final Waits boards;
  final Waits fleetBoards;
  final Waits panels;

  private final Plan plan;
  private final Start start;
  private final Catalogue catalogue;
  private final ReadClient client;
  private final SplittableRandom random;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<CompletableFuture<Void>> readers = new ArrayList<>();

  Readers(Plan plan, Start start, Catalogue catalogue, ReadClient client) {
    this.plan = plan;
    this.start = start;
    this.catalogue = catalogue;
    this.client = client;
    this.random = new SplittableRandom(plan.seed());
    siteRules = waits("a site's rule", 100);
    otherRules = waits("another rule", 1000);
    fleetRules = waits("a fleet's rule", 1000);
    groups = waits("a whole group", (int) RULE_PERIOD.toMillis());
    boards = waits("a whole board", 1000);
    fleetBoards = waits("a fleet's board", 2000);
    panels = waits("a panel", 1000);
  }

  private Waits waits(String name, int targetMillis) {
    return new Waits(name, targetMillis, start.nanos(), plan.seconds());
  }

  List<Waits> classes() {
    return List.of(siteRules, otherRules, fleetRules, groups, panels, boards, fleetBoards);
  }

  /** Reads until the run's end, and completes when the last read has ended. */
  CompletableFuture<Void> start() {
    double wideShare = plan.wideShare();
    startRules(
        siteRules, plan.siteReaders(RULES * (1 - wideShare)), RULES_PER_GROUP, n -> rule(SITE, n));
    startRules(
        otherRules,
        plan.readersOfAllNodes(RULES * wideShare),
        RULES_PER_GROUP,
        n -> rule(wide(n), n));
    if (plan.scenario() == Scenario.INCIDENT) {
      repeat(plan.siteReaders(INCIDENT_ASKERS * (1 - wideShare)), _ -> startAsker(SITE));
      repeat(plan.readersOfAllNodes(INCIDENT_ASKERS * wideShare), n -> startAsker(wide(n)));
    } else {
      startRules(
          fleetRules,
          plan.readersOfAllNodes(FLEET_RULES),
          FLEET_RULES_PER_GROUP,
          catalogue::fleetRule);
      startBoards(1, 0, plan.seconds());
    }
    if (plan.scenario() == Scenario.STORM) {
      startBoards(plan.stormFactor() - 1, plan.measuredFromSecond(), plan.measuredToSecond());
    }
    return CompletableFuture.allOf(readers.toArray(CompletableFuture<?>[]::new));
  }

  private static void repeat(int count, IntConsumer task) {
    IntStream.range(0, count).forEach(task);
  }

  private Query rule(Label label, int number) {
    return Catalogue.rule(catalogue.pick(label, random.nextLong()), number);
  }

  /** Every other group asks for the start of its period, as vmalert does, and the rest for now. */
  private void startRules(Waits waits, int count, int perGroup, IntFunction<Query> rule) {
    for (int first = 0; first < count; first += perGroup) {
      List<Query> group =
          IntStream.range(first, Math.min(count, first + perGroup)).mapToObj(rule).toList();
      long roundMillis = first / perGroup % 2 == 0 ? 1000 : RULE_PERIOD.toMillis();
      every(
          RULE_PERIOD,
          plan.firstReadSecond(),
          plan.seconds(),
          due -> evaluate(group, waits, due, start.millisAt(due) / roundMillis * roundMillis));
    }
  }

  /** A group's rules go one after the other, all for the same time. */
  private void evaluate(List<Query> group, Waits waits, long dueNanos, long timeMillis) {
    Outcome worst = Outcome.ANSWERED;
    long ruleDueNanos = dueNanos;
    for (Query rule : group) {
      Outcome outcome = client.send(Request.ofRule(rule, timeMillis));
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

  private void startBoards(double factor, int fromSecond, int toSecond) {
    for (Boards.Engineer engineer : Boards.engineers(plan, factor)) {
      every(
          BOARD_PERIOD,
          fromSecond,
          toSecond,
          due ->
              refresh(
                  Catalogue.board(engineer.watches(catalogue, due - start.nanos())), boards, due));
    }
    repeat(
        plan.readersOfAllNodes(factor * Boards.OF_THE_FLEET),
        number ->
            every(
                BOARD_PERIOD,
                fromSecond,
                toSecond,
                due -> refresh(catalogue.fleetBoard(number), fleetBoards, due)));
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
    Outcome outcome = client.send(Request.ofPanel(panel, number, start.millisAt(dueNanos)));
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

  @Override
  public void close() {
    threads.shutdown();
  }
}
