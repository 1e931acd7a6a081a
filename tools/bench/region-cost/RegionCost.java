package io.skerry.lsm;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Metrics;
import io.skerry.base.env.ObjectStore;
import io.skerry.promql.function.RangeCall;
import io.skerry.promql.function.RangeFunction;
import io.skerry.promql.function.Reduction;
import io.skerry.promql.model.Aggregator;
import io.skerry.promql.model.Grid;
import io.skerry.promql.model.Grouping;
import io.skerry.promql.model.QueryBudget;
import io.skerry.promql.model.QueryMemory;
import io.skerry.promql.model.Scalars;
import io.skerry.promql.pipeline.Fragment;
import io.skerry.promql.pipeline.FragmentRunner;
import io.skerry.promql.pipeline.Partial;
import io.skerry.promql.pipeline.Pipeline;
import io.skerry.rows.DeltaRowsWriter;
import io.skerry.rows.Digests;
import io.skerry.rows.Keys;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.Schema;
import io.skerry.rows.Spellings;
import io.skerry.rows.Values;
import io.skerry.runtime.store.LocalDisk;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesSnapshot;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * What a storage node's regions cost on one thread: loading the day's rows, replaying them after
 * moves, flushing them, and the day's reads. It prints a digest of all answers, which is the same
 * for every build that is right. The threads that read the disk cache are not counted.
 *
 * <pre>
 * javac -cp edge/cli/target/skerry.jar -d OUT tools/bench/region-cost/RegionCost.java
 * java -cp OUT:edge/cli/target/skerry.jar io.skerry.lsm.RegionCost twelve|full|national [SEED]
 * </pre>
 */
public final class RegionCost {
  private static final ThreadMXBean CPU = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final List<String> FIELDS =
      List.of(
          "voltage",
          "current",
          "power",
          "energy",
          "frequency",
          "power_factor",
          "reactive_power",
          "temperature",
          "energy_exported",
          "status");
  private static final int[] SCALES = {1, 2, 1, 0, 2, 2, 1, 1, 3, 0};
  private static final boolean[] COMPUTED = {
    false, true, true, false, false, true, true, false, false, false
  };
  private static final int TICK_MILLIS = 200;
  private static final int FIRST_READ_TICK = 500;
  private static final int WARM_TICKS = 1500;
  private static final int TICKS = 2500;
  private static final long START_MILLIS = 1_800_000_000_000L;

  /** With {@code -Dreplica=true}, one device in each region is scraped by an HA pair's replica. */
  private static final boolean HAS_REPLICA = Boolean.getBoolean("replica");

  private static final IntUnaryOperator SAME = IntUnaryOperator.identity();

  /**
   * A region has so many sites of each of the three kinds. Its meters have four times as many. The
   * cache of files is these regions' share of a node's.
   */
  private record Shape(
      int regions,
      int sites,
      int intervalMillis,
      int readers,
      int moveSeconds,
      int regionsInAll,
      int flushTicks,
      int cacheMib) {}

  private record Read(
      String kind,
      String metric,
      RangeFunction function,
      int minutes,
      int steps,
      Aggregator by,
      String label,
      double perPeriod) {}

  private record Guard(boolean readsWidely) implements ScanGuard {
    @Override
    public void check() {}

    @Override
    public boolean wantsText() {
      return false;
    }
  }

  private final Shape shape;
  private final SplittableRandom random;
  private final FileStore store;
  private final QueryMemory memory = new QueryMemory(1L << 32);
  private final List<Region> regions = new ArrayList<>();

  /** By name: nanoseconds, allocated bytes and units. */
  private final Map<String, long[]> costs = new TreeMap<>();

  private long nowMillis = START_MILLIS;
  private long digest;
  private long bufferBytes;
  private long fileBytes;
  private long flushedPoints;

  private RegionCost(Shape shape, long seed, Path disk) throws IOException {
    this.shape = shape;
    random = new SplittableRandom(seed);
    var settings =
        LsmSettings.defaults()
            .withMemoryCacheBytes((long) shape.cacheMib << 20)
            .withDiskCacheBytes(1L << 30);
    store =
        new FileStore(
            inHeap(), new LocalDisk(disk), Metrics.NONE, settings, () -> 0, () -> nowMillis);
    for (int number = 0; number < shape.regions; number++) {
      regions.add(new Region(number));
    }
  }

  public static void main(String[] arguments) throws IOException {
    Shape shape =
        switch (arguments[0]) {
          case "twelve" -> new Shape(40, 21, 3000, 1, 96, 960, 1000, 128);
          case "full" -> new Shape(400, 2, 3000, 1, 1200, 12_000, 1000, 1024);
          case "national" -> new Shape(10, 111, 8000, 4, 96, 960, 375, 70);
          default -> throw new IllegalArgumentException("no such shape");
        };
    Path disk = Files.createTempDirectory("region-cost");
    try {
      new RegionCost(shape, arguments.length > 1 ? Long.parseLong(arguments[1]) : 1, disk).run();
    } finally {
      try (Stream<Path> cached = Files.list(disk)) {
        cached.forEach(file -> file.toFile().delete());
      }
      Files.delete(disk);
    }
  }

  private static ObjectStore inHeap() {
    Map<Object, byte[]> objects = new HashMap<>();
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, values) -> {
              if (method.getName().equals("put")) {
                objects.put(values[0], ((Slice) values[1]).toArray());
                return null;
              }
              int from = ((Number) values[1]).intValue();
              int length = ((Number) values[2]).intValue();
              return Arrays.copyOfRange(objects.get(values[0]), from, from + length);
            });
  }

  private void run() throws IOException {
    for (int tick = 0; tick < TICKS; tick++) {
      if (tick == WARM_TICKS) {
        costs.clear();
      }
      for (Region region : regions) {
        region.tick(tick);
      }
      nowMillis += TICK_MILLIS;
      for (Read read : reads()) {
        double due = read.perPeriod * shape.readers * TICK_MILLIS / 15_000;
        for (due -= random.nextDouble(); due > 0 && tick > FIRST_READ_TICK; due--) {
          if (read.kind.startsWith("a site")) {
            readSite(read);
          } else if (read.kind.contains("latest")) {
            readLatest(read);
          } else {
            read(read);
          }
        }
      }
    }
    double share = (double) shape.regions / shape.regionsInAll;
    double seconds = (TICKS - WARM_TICKS) * TICK_MILLIS / 1e3;
    costs.forEach(
        (name, cost) ->
            System.out.printf(
                "%-34s %7.1f ns %6.0f bytes %6.0f millicores%n",
                name,
                (double) cost[0] / cost[2],
                (double) cost[1] / cost[2],
                cost[0] / 1e6 / seconds / share));
    System.out.printf(
        "bytes a point: %.1f in buffers, %.2f in files; digest %x%n",
        (double) bufferBytes / flushedPoints, (double) fileBytes / flushedPoints, digest);
  }

  private List<Read> reads() {
    String latest = "fleet, latest: a series";
    String range = "fleet, ranges: a series";
    String site = "a site: a read";
    var last = RangeFunction.LATEST;
    var sum = Aggregator.SUM;
    var min = Aggregator.MIN;
    // Each zone has 80 sites, and a read by zone or device is about as much work as 40 of a site.
    double ofSites = (3000 + 210 * 40.0) / 5 * shape.regions / shape.regionsInAll;
    return List.of(
        new Read(latest, "substation_power", last, 5, 1, sum, "grid", 1),
        new Read(latest, "substation_reactive_power", last, 5, 1, sum, "zone", 1),
        new Read(latest, "substation_frequency", last, 5, 1, min, "zone", 1),
        new Read(latest, "substation_voltage", last, 5, 1, min, "zone", 3),
        new Read(latest, "substation_status", last, 5, 1, Aggregator.COUNT, "grid", 4),
        new Read(latest, "substation_power_factor", last, 5, 1, Aggregator.AVG, "grid", 1),
        new Read(latest, "meter_status", last, 5, 1, Aggregator.COUNT, "grid", 1),
        new Read(latest, "meter_power", last, 5, 1, sum, "grid", 4),
        new Read(range, "substation_voltage", RangeFunction.MIN_OVER_TIME, 1, 1, min, "zone", 1),
        new Read(
            range, "substation_temperature", RangeFunction.MAX_OVER_TIME, 1, 1, min, "zone", 1),
        new Read(range, "substation_energy", RangeFunction.RATE, 1, 1, sum, "zone", 1),
        new Read(range, "substation_power", last, 5, 3, sum, "grid", 1.5),
        new Read(range, "substation_current", last, 5, 3, Aggregator.MAX, "grid", 1.5),
        new Read(
            site, "substation_voltage", RangeFunction.MIN_OVER_TIME, 1, 1, min, "device", ofSites),
        new Read(
            site,
            "substation_power_factor",
            RangeFunction.AVG_OVER_TIME,
            5,
            1,
            sum,
            "device",
            ofSites),
        new Read(site, "substation_frequency", last, 5, 1, min, "device", ofSites),
        new Read(site, "substation_power", last, 5, 1, sum, "grid", ofSites),
        new Read(site, "substation_energy", RangeFunction.RATE, 5, 1, sum, "grid", ofSites));
  }

  /** These two are for profiles to tell the kinds apart. */
  private void readSite(Read read) {
    read(read);
  }

  private void readLatest(Read read) {
    read(read);
  }

  private void read(Read read) {
    boolean wide = read.kind.startsWith("fleet");
    List<Region> asked = wide ? regions : List.of(regions.get(random.nextInt(regions.size())));
    List<SeriesSnapshot> views = asked.stream().map(Region::view).toList();
    long round = read.steps > 1 || random.nextBoolean() ? 15_000 : 1000;
    long end = nowMillis / round * round;
    var grid = new Grid(end - 15_000L * (read.steps - 1), 15_000, read.steps);
    var call =
        new RangeCall(
            read.function, grid, grid, 60_000L * read.minutes, Scalars.UNUSED, Scalars.UNUSED);
    var grouping = new Grouping(false, List.of(read.label));
    var pipeline =
        Pipeline.of(call).yielding(new Pipeline.Aggregation(read.by, grouping, Scalars.UNUSED));
    Matcher metric = Matcher.metric(read.metric);
    int site = random.nextInt(2 * shape.sites);
    List<Matcher> matchers =
        wide
            ? List.of(metric, new Matcher(Matcher.Type.REGEX, "grid", "g0|g1|g2|g3|g4|g5"))
            : List.of(
                metric,
                Matcher.equal("grid", gridOf(site)),
                Matcher.equal("site", asked.getFirst().nameOf(site)));
    Selection selection = pipeline.reading(new Fragment(matchers, pipeline).selection());
    List<Partial> answer = new ArrayList<>();
    Partial.Sink sink = (_, partial) -> answer.add(partial);
    long series = (long) asked.size() * shape.sites * (read.metric.startsWith("meter") ? 100 : 50);
    long[] began = begin();
    try (QueryBudget budget = memory.newBudget()) {
      var runner = new FragmentRunner(List.of(pipeline), budget, new Guard(wide));
      for (SeriesSnapshot view : views) {
        runner.scan(0, view, selection, sink);
        runner.endRegion(sink);
      }
      runner.drain(sink);
    }
    end(began, wide ? series : 1, read.kind, wide ? "fleet: a series" : "");
    for (Partial partial : answer) {
      for (int step = 0; step < read.steps; step++) {
        float value = (float) Reduction.of(read.by).result(partial.values(), step);
        digest +=
            (Float.floatToIntBits(value) + step) * (long) partial.labels().toString().hashCode();
      }
    }
  }

  private static long[] begin() {
    return new long[] {CPU.getCurrentThreadAllocatedBytes(), CPU.getCurrentThreadCpuTime()};
  }

  private void end(long[] began, long units, String... names) {
    long nanos = CPU.getCurrentThreadCpuTime() - began[1];
    long bytes = CPU.getCurrentThreadAllocatedBytes() - began[0];
    for (String name : names) {
      if (!name.isEmpty()) {
        long[] cost = costs.computeIfAbsent(name, _ -> new long[3]);
        cost[0] += nanos;
        cost[1] += bytes;
        cost[2] += units;
      }
    }
  }

  private String gridOf(int site) {
    return "g" + (site / shape.sites * 2 + site % 2);
  }

  private static int mix(long first, long second, int bound) {
    long mixed = (first * 0x9E37_79B9_7F4A_7C15L + second) * 0xC2B2_AE3D_27D4_EB4FL;
    return (int) ((mixed ^ mixed >>> 29) * 0x9E37_79B9_7F4A_7C15L >>> 33) % bound;
  }

  /** Its sites push lines, or are scraped, or have meters. */
  private final class Region {
    private final int number;
    private final List<Slice> texts = new ArrayList<>();
    private final List<FileInfo> files = new ArrayList<>();
    private final List<Slice> unflushed = new ArrayList<>();

    /** By site, device and field. Zero until the key has a number. */
    private final int[] keys = new int[3 * shape.sites * 250];

    private final DeltaRowsWriter part = new DeltaRowsWriter();
    private final byte[] values = new byte[128];
    private SeriesTable table = new SeriesTable(1, new Digests(0));
    private WriteBuffer live = new WriteBuffer(table, 0, new Spellings());
    private long points;
    private int rows;
    private int unflushedRows;

    Region(int number) {
      this.number = number;
      FIELDS.forEach(field -> define(Schema.of("substation_" + field).bytes()));
      define(Schema.of("substation_", FIELDS).bytes());
      define(Schema.of("meter_", FIELDS).bytes());
    }

    private int define(Slice text) {
      texts.add(text);
      return table.texts().intern(text);
    }

    String nameOf(int site) {
      return "s" + (number * 3 * shape.sites + site);
    }

    SeriesSnapshot view() {
      long[] began = begin();
      var snapshot = live.snapshot().load();
      end(began, 0, "loading: a row");
      return store.view(List.copyOf(files), List.of(snapshot), Long.MIN_VALUE, () -> {});
    }

    void tick(int tick) throws IOException {
      rows = 0;
      for (int site = 0; site < 3 * shape.sites; site++) {
        write(site);
      }
      Slice written = Slice.of(part.finish().toArray());
      if (rows > 0) {
        long[] began = begin();
        live.append(SAME, written);
        end(began, rows, "loading: a row");
        unflushed.add(written);
        unflushedRows += rows;
      }
      if ((tick + number * shape.flushTicks / shape.regions + 1) % shape.flushTicks == 0) {
        flush();
      } else if (random.nextInt(shape.moveSeconds * 1000 / TICK_MILLIS) == 0) {
        move();
      }
    }

    private void flush() throws IOException {
      long[] began = begin();
      FileInfo file = store.flush(live.freeze(), number + "-" + files.size());
      end(began, points, "flushing: a point");
      files.add(file.withSerial(files.size()).withTable(table.id()));
      if (files.size() > 1) {
        bufferBytes += live.memoryBytes();
        fileBytes += file.bytes();
        flushedPoints += points;
      }
      live = new WriteBuffer(table, table.heapBytes(), new Spellings());
      unflushed.clear();
      unflushedRows = 0;
      points = 0;
    }

    private void move() {
      store.releaseLists(files);
      table = new SeriesTable(1, new Digests(0));
      texts.forEach(table.texts()::intern);
      live = new WriteBuffer(table, table.heapBytes(), new Spellings());
      long[] began = begin();
      unflushed.forEach(each -> live.append(SAME, each));
      live.snapshot().load();
      end(began, unflushedRows, "replaying: a row");
    }

    /** A site's lines come together. Samples and meters come one by one, over their interval. */
    private void write(int site) {
      int kind = site / shape.sites;
      int id = number * 3 * shape.sites + site;
      boolean busy = kind < 2 && mix(id, -1, 400) == 0;
      int interval =
          kind == 2 ? shape.intervalMillis * 20 / 3 : shape.intervalMillis / (busy ? 100 : 1);
      int lines = kind == 0 ? 25 : kind == 1 ? 250 : 100;
      int burst = kind == 0 ? lines : 1;
      long since = nowMillis - START_MILLIS + mix(id, -2, interval);
      long end = (since + TICK_MILLIS) * (lines / burst) / interval * burst;
      for (long line = since * (lines / burst) / interval * burst; line < end; line++) {
        long pass = line / lines;
        int place = (int) (kind == 0 ? line % lines : (line * 37 + pass * 11) % lines);
        long millis = START_MILLIS + pass * interval + (kind == 2 ? 0 : -mix(id, -2, interval));
        millis +=
            kind == 2
                ? -interval
                : mix(
                    id + (kind == 0 ? place : 0),
                    pass,
                    kind == 0 ? Math.min(100, interval / 2) : 8);
        millis =
            mix(id, pass / 8, 33) == 0 ? START_MILLIS - 3 * 3_600_000 - pass * interval : millis;
        add(site, kind, place, pass, millis * 1_000_000);
      }
    }

    private void add(int site, int kind, int place, long pass, long nanos) {
      int device = kind == 1 ? place / 10 : place;
      int at = site * 250 + place;
      // One device in a hundred gets new series every 16 readings.
      boolean upgrades = mix(site + 1000L * number, device, 100) == 0;
      if (keys[at] == 0 || (upgrades && pass % 16 == 0)) {
        Map<String, String> labels = new TreeMap<>();
        labels.put("device", nameOf(site) + "d" + device);
        labels.put("firmware", "" + (upgrades ? pass : 1));
        labels.put("grid", gridOf(site));
        labels.put("site", nameOf(site));
        labels.put(
            "zone", "z" + mix(number, site, Math.max(100, shape.regions * shape.sites / 10)));
        if (kind == 1) {
          labels.put("instance", "rtu.grid.internal:" + mix(number, site, 60_000));
          labels.put("job", "scada-" + site % 12);
          labels.put("point", "" + (mix(at / 10, 0, 16_000) + place % 10));
        }
        Slice key = Keys.encode(labels);
        if (HAS_REPLICA && site == shape.sites && device == 0) {
          labels.put("replica", "a");
          key = ReplicaMarks.replaceLabel("replica".getBytes(UTF_8), Keys.encode(labels));
        }
        keys[at] = define(key);
      }
      int length = 0;
      int last = kind == 1 ? place % 10 : 9;
      for (int field = kind == 1 ? last : 0; field <= last; field++) {
        long level = 2000 + mix(at, field, 4000);
        long scaled = field == 3 || field == 8 ? 1000 * level + 30 * pass : level;
        scaled += random.nextInt(field == 9 ? 2 : 12);
        double value = Values.toDouble(scaled, SCALES[field]);
        length =
            COMPUTED[field] && kind < 2
                ? Values.putDouble(values, length, value + random.nextDouble() / 100)
                : kind == 1
                    ? Values.putDouble(values, length, value)
                    : Values.putDecimal(values, length, scaled, SCALES[field]);
        points++;
      }
      part.add(kind == 1 ? last : 10 + kind / 2, keys[at], nanos, values, 0, length);
      rows++;
    }
  }
}
