package io.skerry.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.control.admin.AdminReply;
import io.skerry.control.admin.AdminRequest;
import io.skerry.log.store.LogSettings;
import io.skerry.logclient.ManifestKey;
import io.skerry.rows.BatchBuilder;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.StoredRegion;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The store loses or damages each kind of object in turn, and a region with unflushed writes fails
 * over. The readers check every answer against what was acknowledged.
 */
final class LostObjectsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final SimCluster cluster =
      new SimCluster(1, new Shape(3, 2, 1, 1, 1, 1, 0, 1 << 20, 0), LogSettings.defaults());
  private final SimWorld world = cluster.world();
  private final SimStore store = world.store();
  private final Clients clients = new Clients(cluster);
  private final Operator operator = new Operator(cluster);

  static List<String> kinds() throws IOException {
    var test = new LostObjectsTest();
    test.fill();
    List<String> kinds =
        test.store.list("").stream().map(LostObjectsTest::kindOf).distinct().toList();
    assertThat(kinds).contains("manifest", "data", "volume", "list", "table", "log/members");
    return kinds;
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void allReadsOrStatusNamesWhatIsMissing(String kind) throws IOException {
    fill();
    List<String> keys = keysOf(kind);
    SimStore saved = store.copy();
    keys.forEach(store::delete);
    failOverAndCheck(kind, keys);

    keys.forEach(key -> store.put(key, Slice.of(saved.get(key).orElseThrow())));
    clients.readEveryRegion(PATIENCE);
    assertThat(problems()).doesNotContain(keys);
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void allReadsOrStatusNamesWhatIsDamaged(String kind) throws IOException {
    fill();
    List<String> keys = keysOf(kind);
    for (String key : keys) {
      byte[] bytes = store.get(key).orElseThrow().clone();
      for (int at = bytes.length - 1; at >= 0; at -= 16) {
        bytes[at] ^= 1;
      }
      store.put(key, Slice.of(bytes));
    }
    failOverAndCheck(kind, keys);
  }

  private void failOverAndCheck(String kind, List<String> keys) {
    SimHost leader = operator.posts().regionLeaders().getFirst();
    leader.kill();
    world.runFor(Duration.ofSeconds(10));
    List<Boolean> answered = new ArrayList<>();
    clients.readEveryRegion(answered::add);
    world.await("the end of a read", PATIENCE, () -> !answered.isEmpty());
    assertThat(answered)
        .containsExactly(!List.of("manifest", "data", "list", "table").contains(kind));
    if (!answered.getFirst()) {
      assertThat(problems()).containsAnyOf(keys.toArray(String[]::new));
    }
  }

  private String problems() {
    world.runFor(Duration.ofSeconds(5));
    List<AdminReply> replies = new ArrayList<>();
    operator.call(new AdminRequest.ListProblems(), replies::add);
    world.await("the problems", PATIENCE, () -> !replies.isEmpty());
    return replies.toString();
  }

  /** Back-fills months until the region has a list of files and a volume. */
  private void fill() throws IOException {
    world.cluster().format(store);
    cluster.setFlushAge(Duration.ofHours(1));
    world.hosts().forEach(cluster::start);
    cluster.awaitReady(PATIENCE);
    clients.writeEveryRegion(PATIENCE);
    for (int month = 1; month < 100 && !hasListAndVolume(); month++) {
      BatchBuilder points = new BatchBuilder();
      long nanos = Writers.NOW_NANOS - month * 400_000_000_000L;
      for (int point = 0; point < 4_000; point++) {
        points.point(
            "kw", Map.of("device", "d" + point % 100), nanos + point, world.random().nextLong());
      }
      SimCluster.Gateway gateway = cluster.anyGateway().orElseThrow();
      gateway.host().post(() -> gateway.node().write(points.build(), _ -> {}));
      world.runFor(Duration.ofSeconds(1));
      operator.flush(PATIENCE);
    }
    clients.writeEveryRegion(PATIENCE);
  }

  private boolean hasListAndVolume() throws IOException {
    for (ManifestKey key : StoredRegion.of(world.cluster(), 0).newest(store).stream().toList()) {
      Manifest manifest = Manifest.load(store, 0, key.checkpoint());
      if (manifest.list().isPresent() && !manifest.volumes().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private List<String> keysOf(String kind) {
    return store.list("").stream().filter(key -> kindOf(key).equals(kind)).toList();
  }

  /** A region's objects differ by their endings, and the others by their folders. */
  private static String kindOf(String key) {
    return key.contains(".")
        ? key.substring(key.lastIndexOf('.') + 1)
        : key.replaceAll("/[^/]*[0-9].*", "");
  }
}
