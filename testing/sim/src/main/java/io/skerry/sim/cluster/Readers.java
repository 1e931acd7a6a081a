package io.skerry.sim.cluster;

import io.skerry.base.bytes.Slice;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import io.skerry.query.fanout.ReadListener;
import io.skerry.query.fanout.ReadRequest;
import io.skerry.query.protocol.ReadTask;
import io.skerry.query.protocol.Sought;
import io.skerry.query.protocol.WholeSeries;
import io.skerry.series.Labels;
import io.skerry.series.Matcher;
import io.skerry.series.Points;
import io.skerry.series.Selection;
import io.skerry.sim.history.Cell;
import io.skerry.sim.history.FailedRead;
import io.skerry.sim.history.History;
import io.skerry.sim.history.Read;
import io.skerry.testkit.SimWorld;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exports whole regions through the gateways' read path, and records what each read shows. */
final class Readers {
  private static final Logger LOG = LoggerFactory.getLogger(Readers.class);

  private final SimCluster cluster;
  private final SimWorld world;
  private final Fleet fleet;
  private final Slice export;
  private final List<Sought> sought;
  private final History history;

  /** Reads the metrics that match a regular expression. */
  Readers(SimCluster cluster, Fleet fleet, String metrics, History history) {
    this(
        cluster,
        fleet,
        Selection.of(new Matcher(Matcher.Type.REGEX, "__name__", metrics)),
        history);
  }

  Readers(SimCluster cluster, Fleet fleet, Selection selection, History history) {
    this.history = history;
    export = Slice.of(ReadTask.CODEC.encode(ReadTask.StreamPoints.of(selection)));
    sought = Sought.by(ReadTask.StreamPoints.of(selection));
    this.cluster = cluster;
    this.fleet = fleet;
    world = cluster.world();
  }

  void read(int[] regions, boolean fromLeaders, Consumer<Boolean> onEnd) {
    int[] formatted = Arrays.stream(regions).map(cluster.shape()::regionOf).distinct().toArray();
    int[] partitions = Arrays.stream(regions).map(fleet::partitionIn).toArray();
    ReadRequest request =
        new ReadRequest(
            export,
            sought,
            formatted,
            partitions,
            world.chance(0.5),
            true,
            !fromLeaders,
            ReadRequest.GATEWAY,
            0,
            false);
    cluster
        .anyGateway()
        .ifPresent(
            gateway -> start(gateway, request, () -> new Answer(regions, fromLeaders, onEnd)));
  }

  static void start(
      SimCluster.Gateway gateway, ReadRequest request, Supplier<ReadListener> listener) {
    QueryBudget budget = new QueryMemory(64 << 20).newBudget();
    gateway.host().post(() -> gateway.reader().start(request, budget, listener.get()));
  }

  private final class Answer implements ReadListener {
    private final long sentNanos = world.nowNanos();
    private final Map<Integer, Map<Cell, Integer>> byRegion = new LinkedHashMap<>();
    private final WholeSeries series = new WholeSeries(this::onSeries);
    private final boolean fromLeaders;
    private final Consumer<Boolean> onEnd;

    Answer(int[] regions, boolean fromLeaders, Consumer<Boolean> onEnd) {
      this.fromLeaders = fromLeaders;
      this.onEnd = onEnd;
      for (int region : regions) {
        byRegion.put(region, new LinkedHashMap<>());
      }
    }

    @Override
    public boolean onChunk(Slice chunk) {
      series.read(chunk);
      return true;
    }

    private void onSeries(Labels labels, Points points) {
      int device = Integer.parseInt(labels.get("d"));
      int range = fleet.regionOf(device);
      Shape shape = cluster.shape();
      if (byRegion.keySet().stream()
          .noneMatch(asked -> shape.regionOf(asked) == shape.regionOf(range))) {
        throw world.failure("OnlyAskedRegionsShow: a read returned device " + device);
      }
      // A region that is not split all the way has more ranges than were asked for.
      Map<Cell, Integer> cells = byRegion.getOrDefault(range, new HashMap<>());
      for (int i = 0; i < points.size(); i++) {
        Cell cell = new Cell(labels.metric(), device, points.timestamps()[i]);
        if (cells.put(cell, (int) points.number(i)) != null) {
          throw world.failure("EachPointShowsOnce: one read returned " + cell + " twice");
        }
      }
    }

    @Override
    public void onComplete() {
      shown().forEach(history::add);
      onEnd.accept(true);
    }

    @Override
    public void onFailure(QueryException failure) {
      LOG.info("READ FAILED: {}", failure.getMessage());
      history.add(new FailedRead(shown(), String.valueOf(failure.getMessage())));
      onEnd.accept(false);
    }

    private List<Read> shown() {
      return byRegion.entrySet().stream()
          .map(it -> new Read(it.getKey(), fromLeaders, sentNanos, world.nowNanos(), it.getValue()))
          .toList();
    }
  }
}
