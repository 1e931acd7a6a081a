package io.skerry.sim.cluster;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.Role;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.WriteResult;
import io.skerry.log.store.LogSettings;
import io.skerry.promql.model.QueryException;
import io.skerry.promql.model.QueryMemory;
import io.skerry.query.fanout.ReadListener;
import io.skerry.query.fanout.ReadRequest;
import io.skerry.query.protocol.ReadTask;
import io.skerry.rows.BatchBuilder;
import io.skerry.series.Matcher;
import io.skerry.series.Selection;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A region is flooded on a slow store, and changes its leader. Its light clients must not notice.
 */
@ParameterizedClass
@ValueSource(longs = {0, Writers.NOW_NANOS})
final class FloodTest {
  private static final int BUFFER_BYTES = 4 << 20;
  private static final int REGIONS = 12;
  private static final int HOT = 0;
  private static final Duration PATIENCE = ofSeconds(20);

  /** Far less than a flush takes on this store. */
  private static final Duration BRIEF = ofMillis(200);

  /** Gateways pace old points as back-fill, and let live ones through. */
  @Parameter private long timestamp;

  private SimCluster cluster;
  private SimWorld world;
  private Operator operator;
  private long longestWaitNanos;
  private long longestReadNanos;
  private final Set<Class<?>> floodAnswers = new HashSet<>();
  private final List<Object> failures = new ArrayList<>();

  /** The flood's requests are a thousandth or a hundredth of the write buffer. */
  @ParameterizedTest
  @CsvSource({
    "0, 0, 5, 40, 320", "1, 0, 50, 1, 320", "2, 1, 5, 1, 320", "3, 1, 50, 40, 320",
    "0, 0, 5, 40, 128", "1, 0, 50, 1, 128", "2, 1, 5, 1, 128", "3, 1, 50, 40, 128"
  })
  void lightClientsGoOnThroughMovesAndFailovers(
      long seed, int followers, int rows, int keys, int linkKib) {
    start(seed, followers, rows, keys, linkKib);
    assertThatOnlyTheFloodWaits("at first", ofSeconds(25), BRIEF);
    List<AdminReply> moves = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      List<SimHost> nodes = world.hosts(Role.STORAGE);
      SimHost target = nodes.get((nodes.indexOf(leader()) + 1) % nodes.size());
      operator.call(new AdminRequest.Move(HOT, target.id()), moves::add);
      assertThatOnlyTheFloodWaits("after a move", ofSeconds(12), BRIEF);

      SimHost victim = leader();
      victim.kill();
      world.after(ofSeconds(8), () -> cluster.start(victim));
      // With no follower, the next leader may have to flush before it can replay everything.
      Duration longestRead = followers == 0 ? ofSeconds(10) : BRIEF;
      assertThatOnlyTheFloodWaits("after a failover", ofSeconds(20), longestRead);
    }
    assertThat(moves).hasSize(2).hasOnlyElementsOfType(AdminReply.Moved.class);
  }

  private void assertThatOnlyTheFloodWaits(String when, Duration length, Duration longestRead) {
    longestWaitNanos = 0;
    longestReadNanos = 0;
    floodAnswers.clear();
    world.runFor(length);
    assertThat(failures).as(when).isEmpty();
    assertThat(Duration.ofNanos(longestWaitNanos)).as(when).isLessThan(BRIEF);
    assertThat(Duration.ofNanos(longestReadNanos)).as(when).isLessThan(longestRead);
    assertThat(floodAnswers)
        .as(when)
        .containsOnly(WriteResult.Stored.class, WriteResult.Refused.class);
  }

  private void start(long seed, int followers, int floodRows, int floodKeys, int linkKib) {
    cluster =
        new SimCluster(
            seed,
            new Shape(3, 3, 2, 1, REGIONS, 1, followers, BUFFER_BYTES, 0),
            LogSettings.defaults());
    cluster.setFlushAge(Duration.ofHours(1));
    world = cluster.world();
    operator = new Operator(cluster);
    world.hosts(Role.STORAGE).forEach(host -> world.store().limitUploads(host.id(), linkKib << 10));
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    // The other regions fill the buffers to the level at which they rest.
    for (int region = 1; region < REGIONS; region++) {
      var key = keysIn(region, "cold", 1).getFirst();
      for (int i = 0; i < 4; i++) {
        write(batch(key, 100), _ -> {});
        world.runFor(ofMillis(20));
      }
    }
    world.runFor(ofSeconds(15));
    writeLightly(keysIn(HOT, "light", 1).getFirst());
    readLightly();
    var keys = keysIn(HOT, "flood", floodKeys);
    for (int connection = 0; connection < 40; connection++) {
      flood(keys, floodRows);
    }
  }

  private void writeLightly(Map<String, String> key) {
    long startNanos = world.nowNanos();
    write(
        batch(key, 1),
        result -> {
          longestWaitNanos = Math.max(longestWaitNanos, world.nowNanos() - startNanos);
          if (!(result instanceof WriteResult.Stored)) {
            failures.add(result);
          }
        });
    world.after(ofMillis(50), () -> writeLightly(key));
  }

  private void readLightly() {
    long startNanos = world.nowNanos();
    ReadTask task = ReadTask.StreamPoints.of(Selection.of(Matcher.equal("id", "absent")));
    ReadListener listener =
        new ReadListener() {
          @Override
          public boolean onChunk(Slice chunk) {
            return true;
          }

          @Override
          public void onComplete() {
            longestReadNanos = Math.max(longestReadNanos, world.nowNanos() - startNanos);
          }

          @Override
          public void onFailure(QueryException failure) {
            failures.add(failure);
          }
        };
    var request = ReadRequest.of(task, world.cluster(), false);
    var gateway = cluster.anyGateway().orElseThrow();
    gateway
        .host()
        .post(
            () -> gateway.reader().start(request, new QueryMemory(64 << 20).newBudget(), listener));
    world.after(ofMillis(500), this::readLightly);
  }

  private void flood(List<Map<String, String>> keys, int rows) {
    write(
        batch(world.pick(keys), rows),
        result -> {
          floodAnswers.add(result.getClass());
          world.after(ofMillis(10), () -> flood(keys, rows));
        });
  }

  /** Each row has a kilobyte of text that does not compress much. */
  private Slice batch(Map<String, String> key, int rows) {
    BatchBuilder batch = new BatchBuilder();
    for (int row = 0; row < rows; row++) {
      byte[] noise = new byte[750];
      world.random().nextBytes(noise);
      batch.point("m", key, ++timestamp, Base64.getEncoder().encodeToString(noise));
    }
    return batch.build();
  }

  private void write(Slice batch, Consumer<WriteResult> onResult) {
    SimHost host = world.pick(world.hosts(Role.GATEWAY));
    host.post(() -> ((GatewayNode) cluster.node(host)).write(batch, onResult::accept));
  }

  private List<Map<String, String>> keysIn(int region, String name, int count) {
    var gateway = (GatewayNode) cluster.node(world.hosts(Role.GATEWAY).getFirst());
    return IntStream.iterate(0, id -> id + 1)
        .mapToObj(id -> Map.of("id", name + id))
        .filter(key -> gateway.partitioner().regionOf(key) == region)
        .limit(count)
        .toList();
  }

  private SimHost leader() {
    List<AdminReply> replies = new ArrayList<>();
    operator.call(new AdminRequest.ListRegions(), replies::add);
    world.await("the regions", PATIENCE, () -> !replies.isEmpty());
    return world.host(((AdminReply.Regions) replies.getFirst()).regions().get(HOT).leader());
  }
}
