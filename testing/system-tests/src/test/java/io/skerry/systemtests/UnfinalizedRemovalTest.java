package io.skerry.systemtests;

import static io.skerry.bench.store.StoreClient.escape;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** While a node can be rolled back, no delete or rule is stored that it could not compile. */
class UnfinalizedRemovalTest {
  private static final List<String> REMOVALS =
      List.of(
          "/api/v1/admin/tsdb/delete_series?match=",
          "/admin/retention?period=30d&confirm=true&match=");

  @Test
  void aNewerExpressionWaitsForTheUpgradeToBeFinalized(@TempDir Path dir) throws Exception {
    try (var cluster = LocalCluster.start(dir, "--small --storage 1 --controllers 1 --regions 1")) {
      reopenUnfinalized(cluster);
      String newer = escape("m{id=~`\\p{Adlam}+`}");

      for (String removal : REMOVALS) {
        HttpResponse<String> refused = post(cluster, removal + newer);
        assertThat(refused.statusCode()).isEqualTo(409);
        assertThat(refused.body()).contains("Adlam", "upgrade --finalize");
        assertThat(post(cluster, removal + escape("m{id=~`\\p{Greek}+`}")).statusCode())
            .isIn(200, 204);
      }
      assertThat(cluster.client().get("/admin/deletes").toString()).doesNotContain("Adlam");
      assertThat(cluster.client().get("/admin/retention").toString()).doesNotContain("Adlam");

      cluster.client().post("/admin/upgrade/finalize");
      for (String removal : REMOVALS) {
        assertThat(post(cluster, removal + newer).statusCode()).isIn(200, 204);
      }
    }
  }

  @Test
  void theAuditHidesTheExpressionOfADeleteJustAfterTheFinalize(@TempDir Path dir) throws Exception {
    try (var cluster = LocalCluster.start(dir, "--small --storage 1 --controllers 1 --regions 1")) {
      reopenUnfinalized(cluster);
      cluster.client().post("/admin/upgrade/finalize");
      assertThat(post(cluster, REMOVALS.getFirst() + escape("m{id=~`alice.*`}")).statusCode())
          .isEqualTo(204);
      assertThat(post(cluster, "/api/v1/admin/tsdb/clean_tombstones").statusCode()).isEqualTo(204);
      assertThat(cluster.client().get("/admin/deletes/audit").toString())
          .contains("H{")
          .doesNotContain("alice");
    }
  }

  @Test
  void aBucketThatIsRenamedKeepsItsPeriod(@TempDir Path dir) throws Exception {
    try (var cluster = LocalCluster.start(dir, "--small --storage 1 --controllers 1 --regions 1")) {
      cluster
          .client()
          .post("/admin/retention?period=1h&confirm=true&match=" + escape("{db='grid'}"));
      // As 0.4.0 stored the bucket grid/billing.
      assertThat(cluster.write("bill,db=grid/billing kwh=1").statusCode()).isEqualTo(204);
      reopenUnfinalized(cluster);

      Await.until(
          "the new name has a rule",
          () -> cluster.client().get("/admin/retention").path("rules").size() == 2);
      assertThat(cluster.client().get("/admin/retention").path("rules").get(1).toString())
          .contains("billing", "forever");
    }
  }

  private static void reopenUnfinalized(LocalCluster cluster) throws Exception {
    cluster.killAll();
    // A cluster with no record of its level is at the first.
    try (Stream<Path> steps = Files.list(cluster.dataDir().resolve("store/formats/levels"))) {
      for (Path step : steps.toList()) {
        Files.delete(step);
      }
    }
    cluster.reopen();
    cluster.awaitHealthy();
  }

  private static HttpResponse<String> post(LocalCluster cluster, String target) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(
          HttpRequest.newBuilder(cluster.url().resolve(target))
              .POST(HttpRequest.BodyPublishers.noBody())
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
