package io.skerry.sim.cluster;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.gateway.WriteListener;
import io.skerry.gateway.WriteResult;
import io.skerry.ingest.WriteParser;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.Precision;
import io.skerry.ingest.request.RequestLabels;
import io.skerry.rows.RoutedRows;
import io.skerry.sim.history.Batch;
import io.skerry.sim.history.Cell;
import io.skerry.sim.history.Write;
import io.skerry.testkit.SimWorld;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sends line protocol in which every value is the write's own id. Each batch adds a new point and
 * overwrites a few contested ones, some of them days old, field by field.
 */
final class Writers {
  /** Like a sender over HTTP whose lines have timestamps. */
  private record OnAnyThread(Consumer<WriteResult> client) implements WriteListener {
    @Override
    public void onResult(WriteResult result) {
      client.accept(result);
    }

    @Override
    public Runnable prepareStored() {
      return () -> onResult(new WriteResult.Stored());
    }
  }

  static final long NOW_NANOS = 1_800_000_000_000_000_000L;
  static final String REPLICA_LABEL = "replica";
  private static final List<Long> CONTESTED_TIMES =
      List.of(NOW_NANOS, NOW_NANOS - 1, NOW_NANOS - 3 * 86_400_000_000_000L);

  private final SimCluster cluster;
  private final SimWorld world;
  private final Fleet fleet;
  private final WriteParser parser;
  private final int longestPadding;

  Writers(SimCluster cluster, Fleet fleet) {
    this.cluster = cluster;
    this.fleet = fleet;
    world = cluster.world();
    parser = new WriteParser(fleet.partitioner());
    parser.setReplicaLabel(REPLICA_LABEL);
    longestPadding = world.pick(List.of(100, 2_000, 12_000));
  }

  void write(int[] regions, Consumer<Write.Outcome> onOutcome) {
    cluster.anyGateway().ifPresent(gateway -> write(gateway, regions, onOutcome));
  }

  void writeOneRowEach(int[] regions) {
    cluster
        .anyGateway()
        .ifPresent(
            gateway -> {
              Write write = cluster.history().begin(gateway.host().id(), world.nowNanos());
              StringBuilder lines = new StringBuilder();
              for (int region : regions) {
                Cell witness = addWitness(write, region, lines);
                cluster.history().add(new Batch(write, region, witness, List.of()));
              }
              send(gateway, write, lines, _ -> {});
            });
  }

  private void write(SimCluster.Gateway gateway, int[] regions, Consumer<Write.Outcome> onOutcome) {
    Write write = cluster.history().begin(gateway.host().id(), world.nowNanos());
    StringBuilder lines = new StringBuilder();
    for (int region : regions) {
      cluster.history().add(addBatch(write, region, lines));
    }
    send(gateway, write, lines, onOutcome);
  }

  void send(
      SimCluster.Gateway gateway,
      Write write,
      StringBuilder lines,
      Consumer<Write.Outcome> onOutcome) {
    Parsed parsed =
        parser.lineProtocol(
            Slice.of(lines.toString().getBytes(StandardCharsets.UTF_8)),
            false,
            Precision.NANOSECONDS,
            RequestLabels.NONE,
            0);
    Invariant.check(parsed.rejected() == 0, "the lines are well formed");
    Consumer<WriteResult> onResult =
        result -> {
          Write.Outcome outcome =
              switch (result) {
                case WriteResult.Stored _ -> Write.Outcome.ACKNOWLEDGED;
                case WriteResult.Refused _ -> Write.Outcome.REFUSED;
                case WriteResult.InDoubt _ -> Write.Outcome.IN_DOUBT;
              };
          write.answer(outcome, world.nowNanos());
          onOutcome.accept(outcome);
        };
    WriteListener listener = write.id() % 4 == 3 ? onResult::accept : new OnAnyThread(onResult);
    RoutedRows rows = parsed.rows();
    write.handTo(gateway.host());
    long sentNanos = world.nowNanos();
    Runnable read =
        () -> {
          Duration held = Duration.ofNanos(world.nowNanos() - sentNanos);
          gateway.node().write(rows, held, listener);
        };
    gateway.host().post(read);
  }

  private Cell addWitness(Write write, int region, StringBuilder lines) {
    Cell witness =
        new Cell("m_w", world.pick(fleet.devices(region)), NOW_NANOS + write.id() * 1_000_000L);
    // Schemas come and go, so that witnesses depend on what the region's table has just gained.
    String more = world.chance(0.5) ? ",new" + write.id() / 16 + "=0" : "";
    addLine(lines, "m", witness.device(), "w=" + write.id() + "i" + more, witness.timestamp());
    return witness;
  }

  private Batch addBatch(Write write, int region, StringBuilder lines) {
    Cell witness = addWitness(write, region, lines);
    List<Cell> shared = new ArrayList<>();
    for (int rows = world.random().nextInt(1, 3); rows > 0; rows--) {
      int device = world.pick(fleet.devices(region));
      long timestamp = world.pick(CONTESTED_TIMES);
      List<String> fields = new ArrayList<>();
      for (String field : world.pick(List.of(List.of("a"), List.of("b"), List.of("a", "b")))) {
        shared.add(new Cell("m_" + field, device, timestamp));
        fields.add(field + "=" + write.id() + (world.chance(0.2) ? "i" : ""));
      }
      addLine(lines, "m", device, String.join(",", fields), timestamp);
    }
    if (world.chance(0.2)) {
      addLine(
          lines,
          "m",
          witness.device(),
          "padding=\"" + "x".repeat(world.random().nextInt(longestPadding)) + '"',
          NOW_NANOS);
    }
    return new Batch(write, region, witness, shared);
  }

  static void addLine(
      StringBuilder lines, String measurement, int device, String fields, long timestamp) {
    lines
        .append(measurement)
        .append(",d=")
        .append(device)
        .append(' ')
        .append(fields)
        .append(' ')
        .append(timestamp)
        .append('\n');
  }
}
