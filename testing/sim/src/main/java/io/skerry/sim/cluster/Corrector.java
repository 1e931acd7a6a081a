package io.skerry.sim.cluster;

import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Retention;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.Selector;
import io.skerry.sim.history.Cell;
import io.skerry.sim.history.History;
import io.skerry.sim.history.Write;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Corrects old points in a few flushes of different sizes, lets them expire past their grace, and
 * lengthens retention again. None of them may show, since some may be gone. Those that are then
 * written again must, through flushes, merges and moves, until they too have lapsed.
 *
 * <p>A third of the runs lengthen retention with no lapse, as in the restore of a backup that
 * missed one. Each point may then be gone, but none may show a value that was corrected.
 */
public final class Corrector {
  private static final Duration PATIENCE = Duration.ofSeconds(40);
  private static final Duration LONG_PERIOD = Duration.ofDays(10);
  private static final Duration SHORT_PERIOD = Duration.ofDays(5);
  private static final long OLD_NANOS = Writers.NOW_NANOS - Duration.ofDays(7).toNanos();

  private final SimCluster cluster;
  private final SimWorld world;
  private final Operator operator;
  private final Fleet fleet;
  private final History history;
  private final Writers writers;
  private final Map<Cell, Integer> latest = new HashMap<>();

  public Corrector(SimCluster cluster, Operator operator) {
    this.cluster = cluster;
    this.operator = operator;
    world = cluster.world();
    fleet = new Fleet(cluster);
    history = new History(cluster.shape().ranges());
    writers = new Writers(cluster, fleet);
  }

  public void run() {
    Optional<Selector> rule =
        Optional.of(Selector.of(List.of(Matcher.metric("c_old")))).filter(_ -> world.chance(0.5));
    if (world.chance(1 / 3.0)) {
      runWithoutLapses(rule);
      return;
    }

    retain(Optional.empty(), LONG_PERIOD);
    for (int round = 0; round < 2; round++) {
      writeOld();
      check();

      expireAndLengthen(rule);
      check();

      if (world.chance(0.5)) {
        operator.await(new AdminRequest.Purge(), PATIENCE, AdminReply.Done.class::isInstance);
        check();
      }
    }
    writeOld();
    check();
  }

  private void runWithoutLapses(Optional<Selector> rule) {
    retain(Optional.empty(), LONG_PERIOD);
    for (int flushes = world.random().nextInt(2, 6); flushes > 0; flushes--) {
      write(true);
      operator.flush(PATIENCE);
    }
    retain(rule, SHORT_PERIOD);
    world.runFor(Duration.ofSeconds(3));
    for (int flushes = world.random().nextInt(1, 4); flushes > 0; flushes--) {
      write(false);
      operator.flush(PATIENCE);
    }
    world.runFor(Duration.ofMillis(world.random().nextInt(2_000)));
    operator.await(
        AdminRequest.Configure.of(Retention.SETTING, Retention.KEEP_ALL),
        PATIENCE,
        AdminReply.Done.class::isInstance);
    Map<Cell, Integer> shown = read();
    latest.keySet().removeIf(cell -> cell.metric().equals("c_old") && !shown.containsKey(cell));
    check(shown);
  }

  /** The last of them may stay in buffers. */
  private void writeOld() {
    for (int flushes = world.random().nextInt(2, 6); flushes > 0; flushes--) {
      write(true);
      if (flushes > 1 || world.chance(0.5)) {
        operator.flush(PATIENCE);
      }
    }
  }

  private void expireAndLengthen(Optional<Selector> rule) {
    retain(rule, SHORT_PERIOD);
    // The longer wait gives files more time to be dropped.
    world.runFor(Duration.ofSeconds(world.chance(0.5) ? 5 : 12));
    // Each flush has the files looked at, and may bring a merge of the newest few.
    for (int flushes = world.random().nextInt(4); flushes > 0; flushes--) {
      write(false);
      operator.flush(PATIENCE);
    }
    world.runFor(Duration.ofMillis(world.random().nextInt(2_000)));
    retain(rule, LONG_PERIOD);
    latest.keySet().removeIf(cell -> cell.metric().equals("c_old"));
    operator.moveAnyRegion();
    operator.awaitSettled(PATIENCE);
  }

  private void retain(Optional<Selector> rule, Duration period) {
    var change =
        new RetentionChange(
            rule, Optional.of(period.toMillis()), false, Optional.of(1_000L), false);
    operator.await(
        new AdminRequest.ChangeRetention(change, true, false),
        PATIENCE,
        reply -> reply instanceof AdminReply.RetentionState);
  }

  private void write(boolean withOld) {
    SimCluster.Gateway gateway = cluster.anyGateway().orElseThrow();
    Write write = history.begin(gateway.host().id(), world.nowNanos());
    List<Cell> cells = new ArrayList<>();
    for (int region : everyRegion()) {
      int device = fleet.devices(region).getFirst();
      for (int offset = withOld ? world.random().nextInt(3) : -1; offset >= 0; offset--) {
        cells.add(new Cell("c_old", device, OLD_NANOS + offset));
      }
      int recent = withOld ? world.pick(List.of(0, 1, 5, 60)) : 1;
      for (int offset = 0; offset < recent; offset++) {
        cells.add(new Cell("c_new", device, Writers.NOW_NANOS + offset));
      }
    }
    StringBuilder lines = new StringBuilder();
    for (Cell cell : cells) {
      String field = cell.metric().substring("c_".length()) + "=" + write.id();
      Writers.addLine(lines, "c", cell.device(), field, cell.timestamp());
      latest.put(cell, write.id());
    }
    writers.send(gateway, write, lines, _ -> {});
    world.await("a write", PATIENCE, () -> write.outcome() == Write.Outcome.ACKNOWLEDGED);
  }

  private void check() {
    check(read());
  }

  private Map<Cell, Integer> read() {
    int earlier = history.reads().size();
    Readers readers = new Readers(cluster, fleet, "c_.*", history);
    Clients.untilSuccess(
        world, "a read of corrections", PATIENCE, done -> readers.read(everyRegion(), true, done));
    Map<Cell, Integer> shown = new HashMap<>();
    history.reads().stream().skip(earlier).forEach(read -> shown.putAll(read.points()));
    return shown;
  }

  private void check(Map<Cell, Integer> shown) {
    latest.forEach(
        (cell, write) -> {
          if (!write.equals(shown.get(cell))) {
            throw world.failure(
                "CorrectionsStay: %s shows write %s, not %d"
                    .formatted(cell, shown.get(cell), write));
          }
        });
    shown.keySet().removeAll(latest.keySet());
    if (!shown.isEmpty()) {
      throw world.failure("NoLeftovers: a longer retention shows " + shown);
    }
  }

  private int[] everyRegion() {
    return IntStream.range(0, cluster.shape().ranges()).toArray();
  }
}
