package io.skerry.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.NameKeptApart;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.WriteResult;
import io.skerry.ingest.WriteParser;
import io.skerry.ingest.request.BodyException;
import io.skerry.log.store.LogSettings;
import io.skerry.rows.Keys;
import io.skerry.rows.Partitioner;
import io.skerry.rows.ReplicaMarks;
import io.skerry.rows.RoutedRows;
import io.skerry.rows.ValueReader;
import io.skerry.rows.Values;
import io.skerry.series.Points;
import io.skerry.series.ScanGuard;
import io.skerry.series.Selection;
import io.skerry.series.SeriesCursor;
import io.skerry.series.SeriesKey;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes a {@link WideRequest} through a gateway, the log, a replay and two flushes. It is refused,
 * or what was parsed is read back after each step.
 */
final class WideWrite {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int[] REGIONS = {0, 1};
  private static final List<String> PARTITION_BY = List.of("site");

  /** Larger requests are only parsed, since the simulated disks are in the heap. */
  private static final int ROWS_BYTES_MAX = 6 << 20;

  /** Its texts are hashed, since long ones would fill the heap. */
  private record Point(int metric, long key, long nanos) {}

  private final WideRequest request;
  private final SimCluster cluster;
  private final SimWorld world;
  private final Map<Point, Object> sent = new HashMap<>();

  /** A read then chooses among what was sent. */
  private boolean hasCopies;

  private WideWrite(WideRequest request) {
    this.request = request;
    var spec = new ClusterSpec("test", 2, PARTITION_BY, SimWorld.spec(2, 1, 3).founders());
    cluster =
        new SimCluster(
            1, new Shape(3, 1, 1, 1, 2, 1, 0, 256 << 20, 0), LogSettings.defaults(), spec);
    cluster.setFlushAge(Duration.ofHours(1));
    cluster.settleNothing();
    world = cluster.world();
  }

  /** Says whether there was anything to store. */
  static boolean check(byte[] choices) {
    WideRequest request;
    try {
      request = new WideRequest(choices);
      RoutedRows rows = parse(request, new WriteParser(new Partitioner(2, PARTITION_BY)));
      if (rows.count() == 0 || rows.bytes() > ROWS_BYTES_MAX) {
        return false;
      }
    } catch (BodyException _) {
      return false;
    }
    new WideWrite(request).run();
    return true;
  }

  private static RoutedRows parse(WideRequest request, WriteParser parser) {
    parser.setReplicaLabel(request.replicaLabel);
    parser.setRevision(request.revision);
    return request.parse.apply(parser).rows();
  }

  private void run() {
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    SimHost host = world.hosts(Role.GATEWAY).getFirst();
    var gateway = (GatewayNode) cluster.node(host);
    var parser = new WriteParser(gateway.partitioner());
    parser.setKnownKeys(gateway.knownKeys());
    RoutedRows rows = parse(request, parser);
    note(rows);
    write(host, rows);
    Map<Point, Object> shown = read();
    if (hasCopies) {
      assertThat(sent.keySet().containsAll(shown.keySet())).as("only what was sent").isTrue();
    } else {
      assertThat(shown.equals(sent)).as("what was sent").isTrue();
    }

    world.host("s1").losePower();
    cluster.start(world.host("s1"));
    assertThat(read().equals(shown)).as("after a replay").isTrue();
    flush();
    assertThat(read().equals(shown)).as("after a flush").isTrue();

    // The first teaches the gateway the new leader's numbers, and the second uses them.
    write(host, parse(request, parser));
    write(host, parse(request, parser));
    flush();
    assertThat(read().equals(shown)).as("after resends").isTrue();
  }

  private void note(RoutedRows rows) {
    var values = new ValueReader();
    for (int row = 0; row < rows.count(); row++) {
      Slice key = ReplicaMarks.seriesOf(rows.key(row));
      hasCopies |= key.length() < rows.keyLength(row);
      if (row == 0 || rows.keyHashLow(row) != rows.keyHashLow(row - 1)) {
        Map<String, String> labels = Keys.decode(key);
        assertThat(Keys.encode(labels)).isEqualTo(key);
        assertThat(labels).containsEntry("db", "a");
      }
      long hash = Partitioner.hash(key.array(), key.offset(), key.length());
      values.reset(rows.bodies(), rows.valuesOffset(row));
      for (String name : rows.schema(row).names()) {
        Object value =
            switch (values.next()) {
              case Values.STRING -> new String(values.string().toArray(), UTF_8).hashCode();
              case Values.INTEGER, Values.UNSIGNED -> values.number();
              default -> values.floatValue();
            };
        sent.put(new Point(NameKeptApart.asSent(name).hashCode(), hash, rows.nanos(row)), value);
      }
    }
  }

  private void write(SimHost host, RoutedRows rows) {
    List<WriteResult> results = new ArrayList<>();
    host.post(() -> ((GatewayNode) cluster.node(host)).write(rows, results::add));
    world.await("an answer", PATIENCE, () -> !results.isEmpty());
    assertThat(results).singleElement().isInstanceOf(WriteResult.Stored.class);
    world.runFor(Duration.ofMillis(100));
  }

  private void flush() {
    new Operator(cluster)
        .await(new AdminRequest.FlushAll(true), PATIENCE, AdminReply.Flushed.class::isInstance);
  }

  private Map<Point, Object> read() {
    Map<Point, Object> shown = new HashMap<>();
    List<Integer> regions = new ArrayList<>();
    for (int tries = 0; regions.size() < REGIONS.length; tries++) {
      assertThat(tries).as("tries until both regions are led").isLessThan(100);
      world.runFor(Duration.ofMillis(tries == 0 ? 0 : 200));
      regions.clear();
      Leaders.forEachRegion(
          cluster,
          REGIONS,
          (region, snapshot) -> {
            regions.add(region);
            try (SeriesCursor cursor = snapshot.open(Selection.of(), ScanGuard.NONE)) {
              while (cursor.next()) {
                do {
                  add(cursor.key(), cursor.points(), shown);
                } while (cursor.nextPart());
              }
            }
          });
    }
    return shown;
  }

  private static void add(SeriesKey key, Points points, Map<Point, Object> shown) {
    int metric = NameKeptApart.asSent(key.metric()).hashCode();
    long hash = Partitioner.hash(key.bytes(), key.offset(), key.length());
    for (int at = 0; at < points.size(); at++) {
      Object value =
          switch (points.kinds()[at]) {
            case Points.STRING -> points.string(at).hashCode();
            case Points.FLOAT -> points.number(at);
            default -> points.values()[at];
          };
      shown.put(new Point(metric, hash, points.timestamps()[at]), value);
    }
  }
}
