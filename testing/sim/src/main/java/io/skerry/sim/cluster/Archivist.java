package io.skerry.sim.cluster;

import io.skerry.base.bytes.Slice;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.promql.Query;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.model.Row;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.plan.PushDown;
import io.skerry.promql.syntax.QueryTimes;
import io.skerry.query.fanout.ReadListener;
import io.skerry.query.fanout.ReadRequest;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadTask;
import io.skerry.series.Matcher;
import io.skerry.series.retention.Deletes;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.RetentionChange;
import io.skerry.series.retention.RollupPeriods;
import io.skerry.series.retention.Selector;
import io.skerry.sim.history.History;
import io.skerry.sim.history.Write;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * An operator who has old readings rolled up, and then rolled up again. Whatever happens to the
 * cluster meanwhile, queries of whole buckets must give what the raw points would.
 */
public final class Archivist {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration ROLLING_UP = Duration.ofMinutes(3);
  private static final long DAY = Duration.ofDays(1).toMillis();
  private static final long MILLI = 1_000_000;
  private static final long FINE = 2_000;
  private static final long COARSE = 10_000;
  private static final long INTERVAL = 250;

  /** The readings lie in three of a simulation's months. */
  private static final int BUCKETS = 6;

  static final long START = Writers.NOW_NANOS / MILLI - 3 * DAY - COARSE;
  private static final Selector RULE = Selector.of(List.of(Matcher.metric("a_kwh")));

  private final SimCluster cluster;
  private final SimWorld world;
  private final Operator operator;
  private final Fleet fleet;
  private final History history;
  private final Writers writers;

  /** By device and millisecond. */
  private final Map<Integer, NavigableMap<Long, Integer>> readings = new TreeMap<>();

  /** Counts the changes of those. An answer is judged only if none came while it was asked for. */
  private int changes;

  public Archivist(SimCluster cluster, Operator operator) {
    this.cluster = cluster;
    this.operator = operator;
    world = cluster.world();
    fleet = new Fleet(cluster);
    history = new History(cluster.shape().ranges());
    writers = new Writers(cluster, fleet);
    IntStream.of(everyRegion())
        .forEach(region -> readings.put(fleet.devices(region).getFirst(), new TreeMap<>()));
  }

  /** In a calm cluster. It returns shortly before the regions begin to roll up. */
  public void setRule() {
    write(0.8);
    write(0.2);
    delete(world.random().nextLong(COARSE * BUCKETS), world.random().nextLong(COARSE));
    retain(List.of(new RollupPeriods.Kept(FINE, 10 * DAY)));
    // The latest that a write can end which a gateway took under the old rules.
    world.runFor(Duration.ofSeconds(33));
    write(0.1);
  }

  /** The same, for a coarser resolution. */
  public void setCoarserRule() {
    delete(world.random().nextInt(BUCKETS) * COARSE + 1, COARSE - 1);
    retain(
        List.of(new RollupPeriods.Kept(FINE, 2 * DAY), new RollupPeriods.Kept(COARSE, 10 * DAY)));
    world.runFor(Duration.ofSeconds(33));
  }

  /** Asks again and again, for so long. */
  public void watch(Duration time) {
    for (long end = world.nowNanos() + time.toNanos(); world.nowNanos() < end; ) {
      ask(world.pick(List.of(Question.values())), _ -> {});
      world.runFor(Duration.ofMillis(world.random().nextInt(400)));
    }
  }

  /** Waits until no series shows more points than its buckets can have. */
  public void awaitRolledUp(boolean coarsely) {
    long shownMax = coarsely ? 2 * BUCKETS + 2 * 4 : BUCKETS * COARSE / INTERVAL / 2;
    for (long end = world.nowNanos() + ROLLING_UP.toNanos(); mostShown() > shownMax; ) {
      if (world.nowNanos() > end) {
        throw world.failure("RollupsGetMade: a series still shows " + mostShown() + " points");
      }
      watch(Duration.ofSeconds(1));
      world.runFor(Duration.ofSeconds(4));
    }
    check();
  }

  /** The rollups outlive their rule. */
  public void removeRule() {
    change(new RetentionChange(Optional.of(RULE), Optional.empty(), true, Optional.empty(), false));
    operator.await(new AdminRequest.Purge(), PATIENCE, AdminReply.Done.class::isInstance);
  }

  public void check() {
    for (Question question : Question.values()) {
      Clients.untilSuccess(world, "a query of rollups", PATIENCE, done -> ask(question, done));
    }
  }

  private int[] everyRegion() {
    return IntStream.range(0, cluster.shape().ranges()).toArray();
  }

  private long mostShown() {
    var shown = new History(cluster.shape().ranges());
    Readers readers = new Readers(cluster, fleet, "a_kwh", shown);
    Clients.untilSuccess(
        world, "an export of rollups", PATIENCE, done -> readers.read(everyRegion(), true, done));
    return shown.reads().stream().mapToInt(read -> read.points().size()).max().orElseThrow();
  }

  /** Writes or corrects a share of the readings, beside a metric that no rule covers. */
  private void write(double share) {
    StringBuilder lines = new StringBuilder();
    readings.forEach(
        (device, points) -> {
          for (long time = START + INTERVAL; time <= START + BUCKETS * COARSE; time += INTERVAL) {
            if (world.chance(share)) {
              points.put(time, world.random().nextInt(100));
              Writers.addLine(lines, "a", device, "kwh=" + points.get(time) + ",v=1", time * MILLI);
            }
          }
        });
    changes++;
    Clients.untilSuccess(
        world,
        "a write of old readings",
        PATIENCE,
        done -> {
          SimCluster.Gateway gateway = cluster.anyGateway().orElseThrow();
          Write write = history.begin(gateway.host().id(), world.nowNanos());
          writers.send(
              gateway, write, lines, outcome -> done.accept(outcome == Write.Outcome.ACKNOWLEDGED));
        });
  }

  private void delete(long offset, long length) {
    long first = START + offset;
    changes++;
    readings.values().forEach(points -> points.subMap(first, true, first + length, true).clear());
    var deletion = new Deletion(List.of(RULE), first * MILLI, (first + length) * MILLI);
    operator.await(
        new AdminRequest.Delete(deletion, Deletes.Reach.EVERYWHERE),
        PATIENCE,
        AdminReply.Done.class::isInstance);
  }

  private void retain(List<RollupPeriods.Kept> kept) {
    change(
        new RetentionChange(
            Optional.of(RULE),
            Optional.of(DAY),
            false,
            Optional.of(1_000L),
            false,
            Optional.of(RollupPeriods.after(DAY, kept))));
  }

  private void change(RetentionChange change) {
    operator.await(
        new AdminRequest.ChangeRetention(change, true, false),
        PATIENCE,
        AdminReply.RetentionState.class::isInstance);
  }

  private enum Question {
    SUM_OVER_TIME,
    COUNT_OVER_TIME,
    MIN_OVER_TIME,
    MAX_OVER_TIME,
    INCREASE;

    String text() {
      return "%s(a_kwh[%dms]%s)"
          .formatted(name().toLowerCase(Locale.ROOT), COARSE, this == INCREASE ? " anchored" : "");
    }

    OptionalDouble answer(NavigableMap<Long, Integer> points, long end) {
      Collection<Integer> window = points.subMap(end - COARSE, false, end, true).values();
      IntSummaryStatistics all = window.stream().mapToInt(each -> each).summaryStatistics();
      return window.isEmpty()
          ? OptionalDouble.empty()
          : OptionalDouble.of(
              switch (this) {
                case SUM_OVER_TIME -> (double) all.getSum();
                case COUNT_OVER_TIME -> window.size();
                case MIN_OVER_TIME -> all.getMin();
                case MAX_OVER_TIME -> all.getMax();
                case INCREASE ->
                    rise(
                        Objects.requireNonNullElse(
                                points.floorEntry(end - COARSE), points.firstEntry())
                            .getValue(),
                        window);
              });
    }

    private static int rise(int anchor, Collection<Integer> values) {
      int rise = 0;
      int last = anchor;
      for (int value : values) {
        rise += value < last ? value : value - last;
        last = value;
      }
      return rise;
    }
  }

  private void ask(Question question, Consumer<Boolean> onEnd) {
    QueryBudget budget = new QueryMemory(64 << 20).newBudget();
    var times = new QueryTimes(START + COARSE, START + BUCKETS * COARSE, COARSE);
    Query query =
        Query.plan(question.text(), times, DAY, new PushDown(true, List.of(), ""), budget);
    var request = ReadRequest.of(ReadTask.Evaluate.of(query.fragments()), world.cluster(), false);
    int changesBefore = changes;
    List<Slice> chunks = new ArrayList<>();
    ReadListener listener =
        new ReadListener() {
          @Override
          public boolean onChunk(Slice chunk) {
            chunks.add(chunk);
            return false;
          }

          @Override
          public void onComplete() {
            if (changes == changesBefore) {
              judge(question, Chunks.readPartials(chunks, 1, budget).getFirst());
            }
            onEnd.accept(true);
          }

          @Override
          public void onFailure(QueryException failure) {
            onEnd.accept(false);
          }
        };
    cluster
        .anyGateway()
        .ifPresent(
            gateway ->
                gateway.host().post(() -> gateway.reader().start(request, budget, listener)));
  }

  private void judge(Question question, List<Partial> answer) {
    Map<String, Double> expected = new TreeMap<>();
    Map<String, Double> given = new TreeMap<>();
    for (int step = 0; step < BUCKETS; step++) {
      String place = "@" + step;
      long end = START + (step + 1) * COARSE;
      readings.forEach(
          (device, points) ->
              question.answer(points, end).ifPresent(value -> expected.put(device + place, value)));
      for (Partial series : answer) {
        if (Row.present(series.values()[step])) {
          given.merge(
              series.labels().get("d") + place, series.values()[step], (_, _) -> Double.NaN);
        }
      }
    }
    if (!given.equals(expected)) {
      throw world.failure(
          "RollupsAnswerAsRawPoints: %s gives %s, not %s"
              .formatted(question.text(), given, expected));
    }
  }
}
