package io.skerry.systemtests.benchmarks;

import io.skerry.base.bytes.ByteReader;
import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.bytes.Slice;
import io.skerry.bench.grid.Grid;
import io.skerry.bench.grid.Population;
import io.skerry.bench.grid.Workload;
import io.skerry.bench.wire.Body;
import io.skerry.bench.wire.Encoder;
import io.skerry.bench.wire.LineProtocolEncoder;
import io.skerry.bench.wire.RemoteWriteEncoder;
import io.skerry.ingest.WriteParser;
import io.skerry.ingest.request.Precision;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.lsm.BufferSnapshot;
import io.skerry.lsm.Compaction;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.FileStore;
import io.skerry.lsm.LsmSettings;
import io.skerry.lsm.Merge;
import io.skerry.lsm.MergeChoice;
import io.skerry.lsm.Months;
import io.skerry.lsm.SeriesTable;
import io.skerry.lsm.Settling;
import io.skerry.lsm.WriteBuffer;
import io.skerry.rows.DeltaRowsWriter;
import io.skerry.rows.Digests;
import io.skerry.rows.HashedRows;
import io.skerry.rows.Numbering;
import io.skerry.rows.Partitioner;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.Rows;
import io.skerry.rows.Schema;
import io.skerry.rows.Spellings;
import io.skerry.runtime.PrometheusMetrics;
import io.skerry.runtime.store.DirectoryStore;
import io.skerry.runtime.store.LocalDisk;
import io.skerry.series.Matcher;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.Selection.Need;
import io.skerry.series.SeriesCursor;
import io.skerry.series.retention.Cutoffs;
import io.skerry.series.retention.Policy;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** One storage node's buffers and files on one thread, fed the load generator's traffic. */
@Command(name = "lsm-benchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class LsmBenchmark implements Callable<Integer> {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long MINUTE_NANOS = 60_000_000_000L;

  @Option(names = "--dir", required = true, description = "An empty directory.")
  Path dir;

  @Option(names = "--series")
  long series = 1_000_000;

  @Option(names = "--fields")
  int fields = 10;

  @Option(names = "--labels")
  int labels = Workload.BASE_LABELS;

  @Option(names = "--points")
  long points = 500_000_000;

  @Option(names = "--regions")
  int regionCount = 32;

  @Option(names = "--buffer-mib")
  long bufferMib = 256;

  @Option(names = "--batch", description = "Lines a request.")
  int batch = 1000;

  @Option(names = "--remote-write")
  boolean remoteWrite;

  @Option(names = "--even", description = "All devices report equally often.")
  boolean even;

  @Option(names = "--reads", description = "Time scans too.")
  boolean reads;

  @Option(names = "--unsettled", description = "Keep a file for each day, as format level 3 does.")
  boolean unsettled;

  private final List<Region> regions = new ArrayList<>();
  private final Cost apply = new Cost();
  private final Cost flush = new Cost();
  private final Cost compact = new Cost();
  private DirectoryStore objects;
  private FileStore store;
  private int nextName;
  private long latestNanos;

  private static final class Region {
    final ByteWriter rows = new ByteWriter();
    final SeriesTable table = new SeriesTable(1, new Digests(1));
    final Numbering numbering = Numbering.continuing(table.texts());
    WriteBuffer buffer = new WriteBuffer(table, 0, new Spellings());
    List<FileInfo> files = new ArrayList<>();
  }

  private static final class Cost {
    long nanos;
    long bytes;
  }

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new LsmBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    objects = new DirectoryStore(Files.createDirectories(dir.resolve("store")));
    LocalDisk disk = new LocalDisk(dir.resolve("cache"));
    store =
        new FileStore(
            objects, disk, new PrometheusMetrics(), LsmSettings.defaults(), System::nanoTime);
    for (int region = 0; region < regionCount; region++) {
      regions.add(new Region());
    }
    Grid grid =
        new Grid(
            new Workload(
                "g",
                1,
                series,
                fields,
                batch,
                true,
                remoteWrite,
                even,
                false,
                0,
                0,
                1,
                START_MILLIS,
                series / 6,
                labels - Workload.BASE_LABELS,
                Population.USUAL));
    long written = write(grid);
    System.out.printf(
        "ns a point: apply %.2f, flush %.2f, compact %.2f, all %.2f%n",
        (double) apply.nanos / written,
        (double) flush.nanos / written,
        (double) compact.nanos / written,
        (double) (apply.nanos + flush.nanos + compact.nanos) / written);
    if (reads) {
      read(grid);
    }
    for (Region region : regions) {
      flush(region);
    }
    List<FileInfo> files = regions.stream().flatMap(region -> region.files.stream()).toList();
    long stored = files.stream().mapToLong(FileInfo::points).sum();
    System.out.printf(
        "bytes a point: buffered %.2f, flushed %.3f, kept %.3f in %d files; write amplification"
            + " %.2f%n",
        (double) apply.bytes / written,
        (double) flush.bytes / written,
        (double) files.stream().mapToLong(FileInfo::bytes).sum() / written,
        files.size(),
        (double) (flush.bytes + compact.bytes) / flush.bytes);
    System.out.printf("points written %d, in files %d%n", written, stored);
    return stored == written ? 0 : 1;
  }

  private long write(Grid grid) throws IOException {
    Encoder encoder = remoteWrite ? new RemoteWriteEncoder(grid) : new LineProtocolEncoder(grid);
    Partitioner partitioner = new Partitioner(regionCount, List.of());
    WriteParser parser = new WriteParser(partitioner);
    long written = 0;
    for (long request = 0; written < points; request++) {
      Body encoded = encoder.encode(request, false);
      Slice body = new Slice(encoded.array(), 0, encoded.length());
      RoutedRows rows =
          remoteWrite
              ? parser.remoteWrite(body, false, RequestLabels.NONE).rows()
              : parser
                  .lineProtocol(body, false, Precision.NANOSECONDS, RequestLabels.NONE, 0)
                  .rows();
      written += rows.points();
      split(rows, partitioner);
      long start = cpuNanos();
      for (Region region : regions) {
        if (region.rows.size() > 0) {
          region.buffer.append(IntUnaryOperator.identity(), region.rows.slice());
        }
      }
      apply.nanos += cpuNanos() - start;
      if (regions.stream().mapToLong(r -> r.buffer.memoryBytes()).sum() > bufferMib << 20) {
        flush(
            regions.stream()
                .max(Comparator.comparingLong(r -> r.buffer.memoryBytes()))
                .orElseThrow());
      }
    }
    return written;
  }

  /** Numbers each region's rows, as a gateway and a leader do between them. */
  private void split(RoutedRows rows, Partitioner partitioner) {
    ByteWriter texts = new ByteWriter();
    int[] bodies = new int[rows.count() + 1];
    for (int row = 0; row < rows.count(); bodies[++row] = texts.size()) {
      byte[] out = texts.reserve(Rows.HEADER_BYTES);
      Rows.putHeader(
          out, texts.size(), rows.keyLength(row), rows.valuesLength(row), rows.nanos(row));
      texts.setSize(texts.size() + Rows.HEADER_BYTES);
      texts.write(rows.key(row));
      texts.write(rows.values(row));
    }
    Arrays.stream(rows.schemas()).forEach(schema -> texts.write(schema.bytes()));
    for (int id = 0; id < regions.size(); id++) {
      HashedRows hashed = new HashedRows(new Digests(1));
      int offset = bodies[rows.count()];
      for (Schema schema : rows.schemas()) {
        hashed.addSchema(texts.array(), offset, schema.bytes().length());
        offset += schema.bytes().length();
      }
      for (int row = 0; row < rows.count(); row++) {
        if (partitioner.regionOf(rows.partition(row)) == id) {
          hashed.addRow(rows.schemaIndexes()[row], bodies[row]);
          latestNanos = Math.max(latestNanos, rows.nanos(row));
        }
      }
      Region region = regions.get(id);
      ByteWriter defined = new ByteWriter();
      region.rows.reset();
      ByteWriter plain = new ByteWriter();
      region.numbering.write(hashed, 0, hashed.count(), defined, plain);
      region.rows.write(DeltaRowsWriter.of(plain.slice()));
      for (ByteReader in = new ByteReader(defined.slice()); in.hasRemaining(); ) {
        region.table.texts().intern(in.readSized());
      }
      region.buffer.onTableGrown();
    }
  }

  private void flush(Region region) throws IOException {
    long start = cpuNanos();
    BufferSnapshot frozen = region.buffer.freeze();
    region.buffer = new WriteBuffer(region.table, region.table.heapBytes(), new Spellings());
    region.files.add(store.flush(frozen, "files/" + nextName).withSerial(nextName++));
    flush.nanos += cpuNanos() - start;
    flush.bytes += region.files.getLast().bytes();
    apply.bytes += frozen.memoryBytes();
    start = cpuNanos();
    LsmSettings settings = LsmSettings.defaults();
    var settling =
        new Settling(
            settings,
            Months.of(settings.day()),
            Duration.ofMillis(Policy.FOREVER),
            Cutoffs.NONE,
            latestNanos);
    while (true) {
      var choice =
          new MergeChoice(region.files, List.of(region.files), settling, !unsettled, false);
      Optional<Compaction> plan =
          choice.ofRecent(0).or(() -> choice.ofHistory().stream().findFirst());
      if (plan.isEmpty()) {
        break;
      }
      Merge merge = store.merge(plan.get());
      while (!merge.isDone()) {
        compact.bytes += merge.writeNext("files/" + nextName++).map(FileInfo::bytes).orElse(0L);
      }
      region.files = new ArrayList<>(plan.get().applyTo(region.files, merge.outputs()));
      for (FileInfo input : plan.get().inputs()) {
        store.forget(input.name());
        objects.delete(input.name());
      }
    }
    compact.nanos += cpuNanos() - start;
  }

  private void read(Grid grid) {
    Matcher power = Matcher.metric(even ? "meter_power" : "substation_power");
    String letter = even ? "m" : "f";
    long recent = latestNanos - 5 * MINUTE_NANOS;
    IntFunction<List<Matcher>> device =
        n -> List.of(power, Matcher.equal("device", letter + n * 7));
    IntFunction<List<Matcher>> site = n -> List.of(power, Matcher.equal("site", letter + n % 500));
    IntFunction<List<Matcher>> zone =
        n -> List.of(power, Matcher.equal("zone", "z" + n % grid.zones()));
    time("device, all time", 3000, device, Long.MIN_VALUE, Need.ALL_POINTS);
    time("site, latest", 3000, site, recent, Need.LATEST_NUMBER);
    time("site, 5 minutes", 3000, site, recent, Need.ALL_POINTS);
    time("zone, all time", 100, zone, Long.MIN_VALUE, Need.ALL_POINTS);
    time("fleet, latest", 40, _ -> List.of(power), recent, Need.LATEST_NUMBER);
    time("fleet, 5 minutes", 40, _ -> List.of(power), recent, Need.ALL_POINTS);
    time("fleet, all time", 6, _ -> List.of(power), Long.MIN_VALUE, Need.ALL_POINTS);
  }

  /** Prints the median of the second half of the runs. */
  private void time(
      String name, int runs, IntFunction<List<Matcher>> matchers, long from, Need need) {
    long[] nanos = new long[runs];
    long seriesRead = 0;
    long pointsRead = 0;
    for (int run = 0; run < runs; run++) {
      Selection selection = new Selection(matchers.apply(run), from, latestNanos, need);
      long start = cpuNanos();
      for (Region region : regions) {
        var view =
            store.view(region.files, List.of(region.buffer.snapshot()), Long.MIN_VALUE, () -> {});
        try (SeriesCursor cursor = view.open(selection, ScanGuard.NONE)) {
          while (cursor.next()) {
            seriesRead++;
            pointsRead += cursor.points().size();
          }
        }
      }
      nanos[run] = cpuNanos() - start;
    }
    Arrays.sort(nanos, runs / 2, runs);
    System.out.printf(
        "%-18s %10.3f ms for %d series, %d points%n",
        name, nanos[3 * runs / 4] / 1e6, seriesRead / runs, pointsRead / runs);
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
