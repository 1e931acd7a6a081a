package io.skerry.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.ObjectStore;
import io.skerry.control.RouteTable;
import io.skerry.logclient.Log;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import io.skerry.query.cache.ResultCache;
import io.skerry.query.fanout.ClusterReader;
import io.skerry.query.fanout.Read;
import io.skerry.query.fanout.ReadListener;
import io.skerry.query.fanout.ReadRequest;
import io.skerry.query.node.ReadService;
import io.skerry.query.node.RegionSource;
import io.skerry.query.protocol.ReadClient;
import io.skerry.query.protocol.ReadCost;
import io.skerry.query.protocol.ReadTask;
import io.skerry.rows.Partitioner;
import io.skerry.series.ChangeLog;
import io.skerry.series.Labels;
import io.skerry.series.MemorySnapshot;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesSnapshot;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A gateway and storage nodes with the real read code, over regions that the test hands around. */
final class ReadWorld {
  static final int REGIONS = 12;
  static final int SERIES = 150;

  /** How a read ended. */
  static final class Outcome implements ReadListener {
    final List<Slice> chunks = new ArrayList<>();
    boolean keepUp = true;
    boolean complete;
    QueryException failure;
    boolean wasQueued;
    boolean canStartOver;
    int startsOver;
    ReadCost cost = ReadCost.NONE;

    /** What to do with a chunk that comes ahead of time. */
    Consumer<Slice> onSurplus = _ -> {};

    Read read;

    @Override
    public void onWorking(boolean queued, long scanNanos) {
      wasQueued |= queued;
    }

    @Override
    public boolean onChunk(Slice chunk) {
      assertThat(over()).isFalse();
      chunks.add(chunk);
      return keepUp;
    }

    @Override
    public boolean onSurplus(Slice chunk) {
      onSurplus.accept(chunk);
      return onChunk(chunk);
    }

    @Override
    public boolean canStartOver() {
      return canStartOver;
    }

    @Override
    public void onStartOver() {
      startsOver++;
      chunks.clear();
    }

    @Override
    public void onCost(ReadCost ofRead) {
      cost = ofRead;
    }

    @Override
    public void onComplete() {
      assertThat(over()).isFalse();
      complete = true;
    }

    @Override
    public void onFailure(QueryException cause) {
      assertThat(over()).isFalse();
      failure = cause;
    }

    boolean over() {
      return complete || failure != null;
    }
  }

  final SimWorld world;
  final List<SimHost> nodes = new ArrayList<>();
  final Map<Labels, Points> series = new TreeMap<>();
  final Set<Integer> unreadable = new TreeSet<>();
  final Set<Integer> replaying = new TreeSet<>();
  private final List<Runnable> hurries = new ArrayList<>();

  /** Regions whose next snapshot is a follower's, with a file that has been deleted. */
  final Set<Integer> outdated = new TreeSet<>();

  /** Regions whose scans need the object store. */
  final Set<Integer> uncached = new TreeSet<>();

  /** The regions whose prefetch has run. */
  final Set<Integer> prefetched = new TreeSet<>();

  /** What scans have asked to read ahead for. */
  final List<Selection> prefetchedFor = new ArrayList<>();

  /** Runs when a scan opens a region. */
  BiConsumer<Integer, ScanGuard> onOpen = (_, _) -> {};

  private final SimHost gateway;
  final ClusterReader reader;
  private final RouteTable routes = new RouteTable(REGIONS);
  private final SimHost[] leaders = new SimHost[REGIONS];
  private final List<SeriesSnapshot> regions = new ArrayList<>();
  private final List<ChangeLog> changes = Stream.generate(ChangeLog::new).limit(REGIONS).toList();
  private final Map<String, int[]> openByNode = new TreeMap<>();
  private final Map<String, ReadService> services = new TreeMap<>();
  private long epoch;

  ReadWorld(long seed) {
    this(seed, false);
  }

  ReadWorld(long seed, boolean onOneMachine) {
    world =
        new SimWorld(
            seed, new ClusterSpec("test", REGIONS, List.of("site"), List.of(List.of("l1"))));
    gateway = world.addHost(Role.GATEWAY, "g1");
    reader =
        gateway.start(
            context ->
                new ClusterReader(
                    context,
                    routes,
                    (asked, onConfirmed) ->
                        context
                            .loop()
                            .post(
                                () ->
                                    onConfirmed.accept(
                                        new Log.Confirmation(
                                            new long[asked.length],
                                            new long[asked.length],
                                            new long[asked.length]))),
                    ReadSettings.tiny(),
                    () -> 0,
                    () -> {}));
    for (int i = 1; i <= 4; i++) {
      nodes.add(world.addHostOn(onOneMachine ? "g1" : "s" + i, Role.STORAGE, "s" + i));
      start(nodes.getLast());
    }
    for (int id = 0; id < SERIES; id++) {
      var points = new Points();
      for (int i = 0; i <= id % 40; i++) {
        points.add(1_000_000_000L * i + id, i % 2 == 0 ? Points.INTEGER : Points.UNSIGNED, id);
      }
      points.addString(100_000_000_000L, "note " + id);
      // Some series are long enough to go in parts, and some have more text than a page.
      for (int i = 1; id % 15 == 0 && i <= 2 * id; i++) {
        if (id % 2 == 0) {
          points.addFloat(100_000_000_000L + (long) i * i, i);
        } else {
          points.addString(100_000_000_000L + 1_000_000L * i * i, "note " + i);
        }
      }
      series.put(Labels.of("__name__", "m", "site", "s" + id % 50, "id", "" + id), points);
    }
    for (int region = 0; region < REGIONS; region++) {
      regions.add(snapshotOf(region));
      move(region, nodes.get(region % nodes.size()), Duration.ZERO);
    }
    world.runFor(Duration.ofMillis(1));
  }

  private SeriesSnapshot snapshotOf(int region) {
    Map<Labels, Points> held = new TreeMap<>(series);
    held.keySet().removeIf(labels -> regionOf(labels) != region);
    return new MemorySnapshot(held);
  }

  /** Adds or replaces points, by their nanoseconds, of a series that has only numbers. */
  void write(Labels labels, Map<Long, Double> written) {
    Points before = series.getOrDefault(labels, new Points());
    Map<Long, Double> values = new TreeMap<>(written);
    for (int i = 0; i < before.size(); i++) {
      values.putIfAbsent(before.timestamps()[i], before.number(i));
    }
    var points = new Points();
    values.forEach(points::addFloat);
    series.put(labels, points);
    int region = regionOf(labels);
    regions.set(region, snapshotOf(region));
    changes.get(region).record(times -> written.keySet().forEach(at -> times.add(at, at)));
  }

  int regionOf(Labels labels) {
    return new Partitioner(world.cluster()).regionOf(Slice.of(labels.key()));
  }

  /** Starts a node. A new process holds no snapshots. */
  void start(SimHost node) {
    int[] open = new int[1];
    openByNode.put(node.id(), open);
    ReadService service =
        node.start(
            context ->
                new ReadService(
                    context,
                    sourceOf(node, context, open),
                    new ResultCache(
                        ReadSettings.tiny().resultCacheBytes(),
                        context.loop()::nowNanos,
                        context.metrics()),
                    ReadSettings.tiny()));
    services.put(node.id(), service);
  }

  private RegionSource sourceOf(SimHost node, NodeContext context, int[] open) {
    return new RegionSource() {
      @Override
      public void pin(Request asked, Consumer<List<Answer>> onDone) {
        context
            .loop()
            .after(
                Duration.ofMillis(replaysAny(asked.regions()) ? 3_000 : 1),
                () ->
                    onDone.accept(
                        ReadWorld.this.pin(node, context.store(), asked.regions(), open)));
      }

      @Override
      public boolean replaysAny(int[] regions) {
        return Arrays.stream(regions).anyMatch(replaying::contains);
      }
    };
  }

  /** Stops a node as SIGTERM does, once its regions have been moved. */
  void stop(SimHost node) {
    node.post(
        () ->
            services
                .get(node.id())
                .prepareToStop(() -> world.after(Duration.ofMillis(100), node::kill)));
  }

  /** From now on its loop gets a core only for moments, too short for a scan. */
  void starve(SimHost host) {
    host.starve(Duration.ofMillis(25));
    world.after(Duration.ofMillis(25).plusNanos(100_000), () -> starve(host));
  }

  /** Has each node want back the memory of the snapshots that it has given out. */
  void wantSnapshotsBack() {
    hurries.forEach(Runnable::run);
    hurries.clear();
  }

  /** What all nodes' scans hold of their memory. */
  long scanBytes() {
    return services.values().stream().mapToLong(ReadService::usedBytes).sum();
  }

  int openSnapshots() {
    return nodes.stream().mapToInt(this::openSnapshots).sum();
  }

  int openSnapshots(SimHost node) {
    return node.running() ? openByNode.get(node.id())[0] : 0;
  }

  /** Changes a region's leader now, and tells the gateway later. */
  void move(int region, SimHost to, Duration routeDelay) {
    leaders[region] = to;
    long movedAt = ++epoch;
    world.after(routeDelay, () -> routes.hint(region, movedAt, to.info().address()));
  }

  SimHost leader(int region) {
    return leaders[region];
  }

  Outcome read(ReadTask task) {
    return read(task, ReadRequest.GATEWAY, 0);
  }

  Outcome read(ReadTask task, ReadClient client, int concurrentMax) {
    return read(ReadRequest.of(task, world.cluster(), false).by(client, concurrentMax));
  }

  Outcome read(ReadRequest request) {
    var outcome = new Outcome();
    gateway.post(
        () -> outcome.read = reader.start(request, new QueryMemory(64 << 20).newBudget(), outcome));
    return outcome;
  }

  SimHost gateway() {
    return gateway;
  }

  void await(Outcome outcome) {
    world.await("the read to end", Duration.ofSeconds(60), outcome::over);
  }

  private List<RegionSource.Answer> pin(SimHost node, ObjectStore store, int[] asked, int[] open) {
    List<RegionSource.Answer> answers = new ArrayList<>();
    for (int region : asked) {
      if (!leaders[region].id().equals(node.id())) {
        answers.add(
            new RegionSource.NotHere(
                region,
                world.chance(0.5)
                    ? Optional.of(leaders[region].info().address())
                    : Optional.empty(),
                RegionLayout.UNSPLIT));
        continue;
      } else if (replaying.contains(region)) {
        answers.add(RegionSource.NotHere.replayedBy(node.info().address(), region));
        continue;
      }
      open[0]++;
      boolean ofFollower = outdated.remove(region);
      SeriesSnapshot data = regions.get(region);
      ChangeLog.Version version = changes.get(region).now(0);
      answers.add(
          new RegionSource.Pinned(
              region,
              new SeriesSnapshot() {
                private boolean closed;

                @Override
                public SeriesCursor open(Selection selection, ScanGuard guard) {
                  assertThat(closed).isFalse();
                  if (ofFollower) {
                    throw new UncheckedIOException(new IOException("a file is gone"));
                  }
                  if (unreadable.contains(region)) {
                    throw new UncheckedIOException(new IOException("a file is corrupt"));
                  }
                  if (uncached.contains(region)) {
                    guard.beforeFetch();
                    fetch(store);
                  }
                  onOpen.accept(region, guard);
                  return data.open(selection, guard);
                }

                @Override
                public void whenWantedBack(Runnable hurry) {
                  hurries.add(() -> node.post(hurry));
                }

                @Override
                public ChangeLog.Version version() {
                  return version;
                }

                @Override
                public List<Prefetch> prefetches(List<Selection> selections) {
                  prefetchedFor.addAll(selections);
                  return List.of(
                      _ ->
                          List.of(
                              _ -> {
                                prefetched.add(region);
                                return List.of();
                              }));
                }

                @Override
                public void close() {
                  assertThat(closed).isFalse();
                  closed = true;
                  version.release();
                  open[0]--;
                }
              },
              ofFollower));
    }
    return answers;
  }

  private static void fetch(ObjectStore store) {
    try {
      var _ = store.get("a file");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
