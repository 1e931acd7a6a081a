package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.check.ExportReader;
import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.Background;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Customers are erased amid writes and faults. No file keeps them, and all others stay whole. */
class ErasureUnderLoadTest {
  /** They differ from the first letter on, so that the prefix coding of keys stores them whole. */
  private static final List<String> MARKS = List.of("Aq7Zw9Lx4Kd", "Bv3Yt8Mn2Jc", "Ch5Xr6Pg1Hb");

  private static final String KEPT = "Dk2Wm4Ns7Gf";
  private static final int METERS = 40;
  private static final long START_MILLIS = 1_700_000_000_000L;

  private final Set<String> customers = ConcurrentHashMap.newKeySet();
  private final AtomicInteger rounds = new AtomicInteger();
  private final AtomicBoolean writing = new AtomicBoolean(true);

  @TempDir private Path dir;
  private LocalCluster cluster;

  private interface Step {
    void run() throws Exception;
  }

  @Test
  void noFileKeepsAnErasedCustomer() throws Exception {
    String options = "--small --storage 2 --controllers 2 --regions 4 --deletion-delay 1h";
    try (LocalCluster started = LocalCluster.start(dir, options)) {
      cluster = started;
      customers.addAll(MARKS);
      customers.add(KEPT);
      Future<Integer> load = Background.call(this::keepWriting);
      try {
        eraseAmidMovesAndASplit(MARKS.get(0));
        eraseWhileALeaderIsPaused(MARKS.get(1));
        eraseAmidKills(MARKS.get(2));
      } finally {
        writing.set(false);
      }
      int written = load.get();

      backUp();
      for (String mark : MARKS) {
        assertThat(filesThatHold(mark, cluster.dataDir())).isEmpty();
        assertThat(filesThatHold(mark, backups())).isEmpty();
      }
      assertThat(filesThatHold(KEPT, backups())).isNotEmpty();
      assertOnlyTheKeptAreThere(written);
    }
  }

  private void eraseAmidMovesAndASplit(String mark) throws Exception {
    awaitRounds();
    backUp();
    assertThat(filesThatHold(mark, backups())).anyMatch(name -> name.endsWith(".data, decoded"));
    assertThat(filesThatHold(mark, cluster.dataDir()))
        .anyMatch(name -> name.endsWith(".data, decoded"))
        .anyMatch(name -> name.contains("journal-"))
        .anyMatch(name -> name.contains("cache-"));
    moveAway(1);
    Await.until("region 0 is split", () -> isSplit(0));
    delete(mark);
    purge(mark, () -> moveAway(2));
  }

  /** It is paused with the customer's writes on their way. */
  private void eraseWhileALeaderIsPaused(String mark) throws Exception {
    NodeProcess leader = cluster.regionLeader(1);
    leader.freeze();
    try {
      delete(mark);
      assertThat(isPurged()).isFalse();
    } finally {
      leader.thaw();
    }
    purge(mark, this::backUp);
  }

  private void eraseAmidKills(String mark) throws Exception {
    cluster.awaitHealthy();
    awaitRounds();
    NodeProcess storage = cluster.regionLeader(1);
    NodeProcess log = cluster.topicLeader(0);
    storage.kill();
    log.kill();
    delete(mark);
    purge(
        mark,
        () -> {
          storage.start();
          log.start();
          cluster.awaitHealthy();
          NodeProcess controller = cluster.activeController();
          controller.kill();
          controller.start();
        });
  }

  /**
   * Each round gives every meter of every customer its next point, and is sent until it is taken.
   */
  private int keepWriting() throws InterruptedException {
    while (writing.get()) {
      StringBuilder lines = new StringBuilder();
      int round = rounds.get();
      for (String customer : customers) {
        for (int meter = 0; meter < METERS; meter++) {
          lines.append(
              "meter,customer=%s,id=%d kwh=%d %d000000\n"
                  .formatted(customer, meter, round, START_MILLIS + round));
        }
      }
      Await.until("a write is taken", () -> cluster.write(lines.toString()).statusCode() == 204);
      rounds.incrementAndGet();
    }
    return rounds.get();
  }

  private void awaitRounds() throws InterruptedException {
    int goal = rounds.get() + 10;
    Await.until("more is written", () -> rounds.get() >= goal);
  }

  private void delete(String mark) throws InterruptedException {
    customers.remove(mark);
    awaitRounds();
    String match = StoreClient.escape("{customer=\"" + mark + "\"}");
    Await.until("the delete is done", () -> post("delete_series?match%5B%5D=" + match));
  }

  /** Searches as soon as the purge is done, and again once the faults beside it are over. */
  private void purge(String mark, Step meanwhile) throws Exception {
    Future<List<String>> left =
        Background.call(
            () -> {
              Await.until("the purge is done", this::isPurged);
              return filesThatHold(mark, cluster.dataDir());
            });
    meanwhile.run();
    assertThat(left.get()).isEmpty();
    cluster.awaitHealthy();
    assertThat(cluster.client().get("/admin/deletes").findValuesAsString("state"))
        .containsOnly("purged");
    assertThat(filesThatHold(mark, cluster.dataDir())).isEmpty();
  }

  private boolean isPurged() {
    try {
      return post("clean_tombstones");
    } catch (IOException _) {
      return false;
    }
  }

  private boolean post(String action) throws IOException {
    cluster.client().open("POST", "/api/v1/admin/tsdb/" + action).close();
    return true;
  }

  private boolean isSplit(int region) throws IOException {
    if (!cluster.client().get("/admin/regions").findValuesAsString("id").contains("" + region)) {
      return true;
    }
    cluster.client().post("/admin/regions/" + region + "/split");
    return false;
  }

  private void moveAway(int region) throws InterruptedException {
    Await.until(
        "region " + region + " has moved",
        () -> cluster.client().post("/admin/regions/" + region + "/move").has("leader"));
  }

  private Path backups() {
    return dir.resolve("backups");
  }

  private void backUp() throws IOException, InterruptedException {
    Programs.run(
        Programs.skerry(), "backup", "--url=" + cluster.url(), "--to=" + backups(), "--keep=1");
  }

  private void assertOnlyTheKeptAreThere(int written) throws IOException {
    Map<String, List<Long>> valuesByMeter = new HashMap<>();
    try (ExportReader export = cluster.export("meter_kwh")) {
      while (export.next()) {
        assertThat(export.labels()).containsEntry("customer", KEPT);
        List<Long> values =
            valuesByMeter.computeIfAbsent(export.labels().toString(), _ -> new ArrayList<>());
        for (int index = 0; index < export.size(); index++) {
          assertThat(export.value(index))
              .isEqualTo((double) (export.timestamp(index) - START_MILLIS));
          values.add((long) export.value(index));
        }
      }
    }
    List<Long> all = LongStream.range(0, written).boxed().toList();
    assertThat(valuesByMeter.values()).hasSize(METERS).allMatch(all::equals);
  }

  private List<String> filesThatHold(String mark, Path root) throws IOException {
    return new CustomerSearch(dir).filesThatHold(mark, root);
  }
}
