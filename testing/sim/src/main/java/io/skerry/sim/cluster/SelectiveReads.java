package io.skerry.sim.cluster;

import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryException;
import io.skerry.query.fanout.ReadListener;
import io.skerry.query.fanout.ReadRequest;
import io.skerry.query.protocol.Chunks;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.WholeSeries;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.Selection;
import io.skerry.sim.history.History;
import io.skerry.sim.history.Write;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Checks that no index or summary changes an answer. It exports and lists by selectors that name no
 * partition label, and compares that with an export that leaves an index nothing to rule out.
 *
 * <p>Under faults it does so for series of its own, nearly each of them new, and mostly at the
 * moment that one is acknowledged. At the end of a run it does so for every series.
 */
public final class SelectiveReads {
  private static final long DAY_NANOS = Duration.ofDays(1).toNanos();
  private static final List<Integer> AGES_IN_DAYS = List.of(0, 0, 0, 1, 3, 40, 400);
  private static final Matcher OWN_SERIES =
      new Matcher(Matcher.Type.REGEX, Labels.METRIC_NAME, "x_.*");

  private record Point(Labels series, long nanos, double value) {
    boolean isIn(Selection selection) {
      return nanos >= selection.minNanos()
          && nanos <= selection.maxNanos()
          && selection.matchers().stream().allMatch(matcher -> matcher.matches(series));
    }
  }

  /** What an export and a listing gave for one selection. */
  private record Found(Selection selection, Set<Point> points, Set<Labels> listed) {}

  private final SimCluster cluster;
  private final SimWorld world;
  private final Fleet fleet;
  private final Writers writers;
  private final History history;
  private final List<Point> written = new ArrayList<>();
  private boolean working;

  public SelectiveReads(SimCluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
    fleet = new Fleet(cluster);
    writers = new Writers(cluster, fleet);
    history = new History(cluster.shape().ranges());
  }

  public void start() {
    working = true;
    writeLater();
  }

  public void stop() {
    working = false;
  }

  /** Compares a few selections exactly. Nothing may change meanwhile. */
  public void compareAtRest(Duration limit) {
    Set<Point> all = await(limit, (onDone, onFailure) -> export(Selection.of(), onDone, onFailure));
    for (int round = 0; round < 4 && !all.isEmpty(); round++) {
      Selection selection = around(world.pick(List.copyOf(all)));
      Found found = await(limit, (onDone, onFailure) -> find(selection, onDone, onFailure));
      checkNoneMissing(found, all, _ -> true);
      checkAllIn(found.points, all, "exported a point that is not there", selection);
      List<Labels> series = all.stream().map(Point::series).distinct().toList();
      checkAllIn(found.listed, series, "listed a series that is not there", selection);
    }
  }

  private <T> T await(Duration limit, BiConsumer<Consumer<T>, Runnable> attempt) {
    List<T> results = new ArrayList<>();
    Clients.untilSuccess(
        world,
        "a selective read",
        limit,
        done ->
            attempt.accept(result -> done.accept(results.add(result)), () -> done.accept(false)));
    return results.getLast();
  }

  private void writeLater() {
    world.after(
        Duration.ofMillis(world.random().nextInt(1_000)),
        () -> {
          if (working) {
            cluster.anyGateway().ifPresent(this::write);
            writeLater();
          }
        });
  }

  private void write(SimCluster.Gateway gateway) {
    Write write = history.begin(gateway.host().id(), world.nowNanos());
    int device = world.pick(fleet.devices(world.random().nextInt(cluster.shape().ranges())));
    String label = world.pick(List.of("n", "n", "z"));
    String value = "v" + (world.chance(0.7) ? write.id() : world.random().nextInt(3));
    String field = "f" + world.random().nextInt(4);
    long nanos = Writers.NOW_NANOS - world.pick(AGES_IN_DAYS) * DAY_NANOS + write.id();
    var series = Labels.of(Labels.METRIC_NAME, "x_" + field, "d", "" + device, label, value);
    var point = new Point(series, nanos, write.id());
    written.add(point);

    var line = new StringBuilder();
    Writers.addLine(line, "x," + label + "=" + value, device, field + "=" + write.id(), nanos);
    writers.send(
        gateway,
        write,
        line,
        _ -> compare(around(world.chance(0.5) ? point : world.pick(written))));
  }

  /** The selective read goes first, since the other has every region apply what is committed. */
  private void compare(Selection selection) {
    long sentNanos = world.nowNanos();
    Predicate<Point> acknowledged =
        point -> history.writes().get((int) point.value).acknowledgedNanos() <= sentNanos;
    Consumer<Found> check =
        found ->
            export(
                Selection.of(OWN_SERIES),
                all -> checkNoneMissing(found, all, acknowledged),
                () -> {});
    find(selection, check, () -> {});
  }

  /** Draws a selection that takes in the point. */
  private Selection around(Point point) {
    List<Matcher> matchers = new ArrayList<>();
    for (String label : List.of("n", "z", Labels.METRIC_NAME)) {
      String value = point.series.get(label);
      boolean needed = !value.isEmpty() && matchers.stream().allMatch(Matcher::matchesEmpty);
      if (world.chance(0.4) || (needed && label.equals(Labels.METRIC_NAME))) {
        matchers.add(accepting(label, value));
      }
    }
    long reachNanos = world.pick(List.of(0L, DAY_NANOS, 1_000 * DAY_NANOS));
    return new Selection(
        matchers, point.nanos - reachNanos, point.nanos + reachNanos, Selection.Need.ALL_POINTS);
  }

  private Matcher accepting(String label, String value) {
    return switch (world.random().nextInt(8)) {
      case 0 -> new Matcher(Matcher.Type.REGEX, label, value + "|v1");
      case 1 -> new Matcher(Matcher.Type.REGEX, label, value + ".*");
      case 2 -> new Matcher(Matcher.Type.REGEX, label, value + "[0-9]?");
      case 3 ->
          label.equals(Labels.METRIC_NAME)
              ? Matcher.metric(value)
              : new Matcher(Matcher.Type.NOT_EQUAL, label, value.isEmpty() ? "v0" : "");
      default -> Matcher.equal(label, value);
    };
  }

  private void checkNoneMissing(Found found, Set<Point> all, Predicate<Point> due) {
    Selection selection = found.selection;
    List<Point> expected = all.stream().filter(point -> point.isIn(selection)).filter(due).toList();
    checkAllIn(expected, found.points, "did not export", selection);
    checkAllIn(
        expected.stream().map(Point::series).toList(), found.listed, "did not list", selection);
    List<Point> matching = found.points.stream().filter(point -> point.isIn(selection)).toList();
    checkAllIn(found.points, new LinkedHashSet<>(matching), "exported, unasked,", selection);
  }

  private <T> void checkAllIn(
      Collection<T> some, Collection<T> all, String otherwise, Selection selection) {
    for (T each : some) {
      if (!all.contains(each)) {
        throw world.failure(
            "IndexesChangeNoAnswer: a read %s %s, for %s".formatted(otherwise, each, selection));
      }
    }
  }

  /** Exports and lists at once. */
  private void find(Selection selection, Consumer<Found> onFound, Runnable onFailure) {
    var found = new Found(selection, new LinkedHashSet<>(), new LinkedHashSet<>());
    int[] unanswered = {2};
    Runnable onAnswer =
        () -> {
          if (--unanswered[0] == 0) {
            onFound.accept(found);
          }
        };
    export(
        selection,
        points -> {
          found.points.addAll(points);
          onAnswer.run();
        },
        onFailure);
    var filter = ReadTask.Filter.of(selection.withNeed(Selection.Need.LABELS));
    read(
        new ReadTask.ListSeries(List.of(filter)),
        chunk -> found.listed.addAll(Chunks.readLabels(chunk)),
        onAnswer,
        onFailure);
  }

  private void export(Selection selection, Consumer<Set<Point>> onDone, Runnable onFailure) {
    Set<Point> shown = new LinkedHashSet<>();
    var series =
        new WholeSeries(
            (labels, points) -> {
              for (int i = 0; i < points.size(); i++) {
                double value = points.kinds()[i] == Points.STRING ? 0 : points.number(i);
                shown.add(new Point(labels, points.timestamps()[i], value));
              }
            });
    read(ReadTask.StreamPoints.of(selection), series::read, () -> onDone.accept(shown), onFailure);
  }

  void read(ReadTask task, Consumer<Slice> chunks, Runnable onComplete, Runnable onFailure) {
    ReadRequest request = ReadRequest.of(task, world.cluster(), false).by(cluster.querier, 0);
    var listener =
        new ReadListener() {
          @Override
          public boolean onChunk(Slice chunk) {
            chunks.accept(chunk);
            return true;
          }

          @Override
          public void onComplete() {
            onComplete.run();
          }

          @Override
          public void onFailure(QueryException failure) {
            onFailure.run();
          }
        };
    ReadRequest sent =
        new ReadRequest(
            request.task(),
            request.sought(),
            request.regions(),
            request.partitions(),
            world.chance(0.5),
            request.splitsSeries(),
            false,
            request.client(),
            0,
            request.cached());
    cluster.anyGateway().ifPresent(gateway -> Readers.start(gateway, sent, () -> listener));
  }
}
