package io.skerry.bench.day;

import io.skerry.bench.answers.Feed;
import io.skerry.bench.check.Ledger;
import io.skerry.bench.grid.Grid;
import io.skerry.bench.grid.Population;
import io.skerry.bench.grid.Workload;
import io.skerry.bench.load.Schedule;
import io.skerry.bench.load.Tally;
import io.skerry.bench.load.Tempo;
import io.skerry.bench.load.Writer;
import io.skerry.bench.store.StoreClient;
import io.skerry.bench.wire.Encoder;
import io.skerry.bench.wire.GzipEncoder;
import io.skerry.bench.wire.LineProtocolEncoder;
import io.skerry.bench.wire.RemoteWriteEncoder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** One kind of sender, with sites of its own. */
final class Sender implements Writer.Listener {
  private static final int FIELDS = 10;
  private static final int LATE_PERCENT = 3;
  private static final int TARGET_MILLIS = 100;

  /** How a sender packs its points. */
  enum Protocol {
    /** Neighbouring substations in a request, as Telegraf sends them. */
    LINES("grouped lines", 100),
    /** Meters from all over the grid in a request, as a head-end system sends them. */
    GZIP("shuffled gzip", 1000),
    /** One sample of each of 2,000 series, as a shard of Prometheus sends them. */
    REMOTE_WRITE("remote write", 2000);

    private final String label;
    private final int linesPerBatch;

    Protocol(String label, int linesPerBatch) {
      this.label = label;
      this.linesPerBatch = linesPerBatch;
    }
  }

  /** What a sender's devices are. */
  enum Devices {
    METERS,
    SUBSTATIONS,
    BOTH
  }

  /** A sender's traffic at Tidewire's size. A burst takes 2 s of every 10. */
  record Traffic(
      Protocol protocol, Devices devices, long series, long rate, long burstRate, int connections) {
    static List<Traffic> of(Plan plan) {
      if (plan.scenario() == Plan.Scenario.INCIDENT) {
        return List.of(
            new Traffic(Protocol.LINES, Devices.BOTH, 30_000_000, 3_000_000, 3_000_000, 1024));
      }
      return List.of(
          new Traffic(Protocol.LINES, Devices.SUBSTATIONS, 5_000_000, 2_000_000, 2_000_000, 640),
          new Traffic(Protocol.GZIP, Devices.METERS, 20_000_000, 1_000_000, 2_400_000, 96),
          new Traffic(
              Protocol.REMOTE_WRITE, Devices.SUBSTATIONS, 5_000_000, 2_000_000, 2_000_000, 320));
    }
  }

  final Ledger ledger;
  final Feed feed;
  final Tally tally = new Tally();
  final Waits waits;
  private final Schedule schedule;
  private final List<Writer> writers;

  Sender(Plan plan, int number, Start start, StoreClient client) {
    Traffic traffic = Traffic.of(plan).get(number);
    Workload workload = workload(plan, number, start);
    Grid grid = new Grid(workload);
    double pointsPerBatch = (double) workload.pointsPerBatch();
    Tempo tempo =
        new Tempo(
            plan.pointsPerSecond(traffic.rate) / pointsPerBatch,
            plan.pointsPerSecond(traffic.burstRate) / pointsPerBatch);
    ledger = new Ledger(workload);
    // A burst may run ahead of the mean, but by less than ten seconds of it.
    feed = new Feed(grid, (int) (tempo.meanPerSecond() * (plan.seconds() + 10)) + 1);
    waits = new Waits(traffic.protocol.label, TARGET_MILLIS, start.nanos(), plan.seconds());
    schedule =
        new Schedule(
            ledger, tempo, start.nanos(), Duration.ofSeconds(plan.seconds()), Long.MAX_VALUE);
    var shared = new Writer.Shared(client, ledger, true, this);
    writers =
        IntStream.range(0, (int) Math.max(8, plan.pointsPerSecond(traffic.connections)))
            .mapToObj(writer -> new Writer(shared, encoder(traffic.protocol, grid), writer))
            .toList();
  }

  private static Workload workload(Plan plan, int number, Start start) {
    List<Traffic> all = Traffic.of(plan);
    Traffic traffic = all.get(number);
    return new Workload(
        plan.shard().grids(start).get(plan.shard().number()),
        plan.seed(),
        plan.series(traffic.series),
        FIELDS,
        traffic.protocol.linesPerBatch,
        /* shuffled= */ traffic.protocol != Protocol.LINES,
        /* scattered= */ traffic.protocol == Protocol.REMOTE_WRITE,
        /* even= */ traffic.devices == Devices.METERS,
        /* orderly= */ false,
        /* hotPercent= */ 0,
        plan.shard().number() * all.size() + number,
        plan.shard().count() * all.size(),
        start.millis(),
        Schedule.newPointsOf(plan.pointsPerSecond(traffic.rate)),
        /* extraLabels= */ 0,
        new Population(
            traffic.devices == Devices.SUBSTATIONS, LATE_PERCENT, plan.devicesPerZone()));
  }

  private static Encoder encoder(Protocol protocol, Grid grid) {
    return switch (protocol) {
      case LINES -> new LineProtocolEncoder(grid);
      case GZIP -> new GzipEncoder(new LineProtocolEncoder(grid));
      case REMOTE_WRITE -> new RemoteWriteEncoder(grid);
    };
  }

  /** Sends until the run's end. A request that was never sent has failed, and waited until now. */
  CompletableFuture<Void> start() {
    return Writer.startAll(writers, schedule, tally)
        .thenRun(
            () -> {
              writers.forEach(Writer::disconnect);
              for (long dueNanos : schedule.unsentDueNanos()) {
                waits.waited(dueNanos, 0, 1);
              }
            });
  }

  void abortIfOverdue() {
    writers.forEach(writer -> writer.abortIfOverdue(schedule));
  }

  void abortIfUnready() {
    writers.forEach(Writer::abortIfUnready);
  }

  @Override
  public void sending(int batch, boolean correction) {
    feed.sending(batch, correction);
  }

  @Override
  public void acknowledged(int batch, boolean correction) {
    feed.acknowledged(batch, correction);
  }

  @Override
  public void ended(long dueNanos, boolean acknowledged, int refusals, int failures) {
    waits.waited(dueNanos, refusals, failures);
  }
}
