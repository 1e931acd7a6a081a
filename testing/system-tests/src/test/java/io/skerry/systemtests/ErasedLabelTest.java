package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.check.ExportReader;
import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A customer's label is put in every kind of place that can have one, and a purge leaves none. */
class ErasedLabelTest {
  /** They differ from the first letter on, so that the prefix coding of keys stores them whole. */
  private static final String ERASED = "Aq7Zw9Lx4Kd";

  private static final String KEPT = "Dk2Wm4Ns7Gf";
  private static final int DAYS = 70;
  private static final int READINGS_A_DAY = 6;

  @TempDir private Path dir;
  private LocalCluster cluster;

  @Test
  void neitherTheStoreNorADiskKeepsIt() throws Exception {
    String options = "--small --storage 2 --regions 1 --deletion-delay 1h";
    try (LocalCluster started = LocalCluster.start(dir, options)) {
      cluster = started;
      writeHistory();
      rollUpByARuleOfItsOwn();
      Await.until("a volume has it", () -> isIn(".*\\.volume, decoded"));
      cluster.client().post("/admin/regions/0/split");
      Await.until(
          "a child's table has it", () -> writeLive() && isIn(".*/regions/[1-9].*\\.table"));
      cluster.client().post("/admin/retention?remove=true&confirm=true&match=" + match(ERASED));
      assertThat(
              List.of(
                  ".*\\.data, decoded",
                  ".*\\.manifest.*",
                  ".*/cluster/settings/.*",
                  ".*/journal-.*",
                  ".*cache-.*"))
          .allSatisfy(place -> assertThat(isIn(place)).as(place).isTrue());

      cluster
          .client()
          .open("POST", "/api/v1/admin/tsdb/delete_series?match%5B%5D=" + match(ERASED))
          .close();
      cluster.client().open("POST", "/api/v1/admin/tsdb/clean_tombstones").close();
      assertThat(holders(ERASED)).isEmpty();
      assertThat(holders(KEPT)).anyMatch(name -> name.endsWith(".data, decoded"));
      assertThat(readingsOf(KEPT)).isEqualTo(DAYS * READINGS_A_DAY);
    }
  }

  private void writeHistory() throws Exception {
    long today = Duration.ofDays(Duration.ofMillis(System.currentTimeMillis()).toDays()).toNanos();
    StringBuilder lines = new StringBuilder();
    for (String customer : List.of(ERASED, KEPT)) {
      for (int reading = 0; reading < DAYS * READINGS_A_DAY; reading++) {
        Duration age =
            Duration.ofDays(10 + reading / READINGS_A_DAY)
                .plusMinutes(1 + reading % READINGS_A_DAY);
        lines.append(
            "meter,customer=%s kwh=%d %d\n".formatted(customer, reading, today - age.toNanos()));
      }
    }
    Await.until("the history is taken", () -> cluster.write(lines.toString()).statusCode() == 204);
    cluster.client().post("/admin/flush");
  }

  private void rollUpByARuleOfItsOwn() throws Exception {
    cluster
        .client()
        .post(
            "/admin/retention?period=3d&rollup=1h:2y&grace=1s&confirm=true&match=" + match(ERASED));
    Await.until("it is rolled up", () -> readingsOf(ERASED) == DAYS);
  }

  /** Only a flush that nobody has asked for stores a table, so these have to fill a buffer. */
  private boolean writeLive() throws IOException, InterruptedException {
    StringBuilder lines = new StringBuilder();
    String text = "x".repeat(1_000);
    for (int id = 0; id < 2_000; id++) {
      lines.append(
          "event,customer=%s,id=%d text=\"%s\"\n".formatted(id % 2 == 0 ? ERASED : KEPT, id, text));
    }
    return cluster.write(lines.toString()).statusCode() == 204;
  }

  private int readingsOf(String customer) throws IOException {
    int readings = 0;
    try (ExportReader export = cluster.export("meter_kwh{customer=\"" + customer + "\"}")) {
      while (export.next()) {
        readings += export.size();
      }
    }
    return readings;
  }

  private boolean isIn(String place) throws IOException {
    return holders(ERASED).stream().anyMatch(name -> name.matches(place));
  }

  private List<String> holders(String customer) throws IOException {
    return new CustomerSearch(dir).filesThatHold(customer, cluster.dataDir());
  }

  private static String match(String customer) {
    return StoreClient.escape("{customer=\"" + customer + "\"}");
  }
}
