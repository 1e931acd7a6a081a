package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No copy takes a bucket's last point for all its points, unless it was told to. */
class FlattenedRollupsTest {
  private static final long HOUR = 3_600;
  private static final String SMALL = "--small --storage 1 --regions 2 --deletion-delay 1s";

  private final long now = System.currentTimeMillis() / 1_000 / HOUR * HOUR;
  private final long old = now - 100 * HOUR;

  @TempDir Path dir;

  @Test
  void exportsAndRestoresAreRefusedBeforeTheyGiveAnything() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir.resolve("old"), SMALL);
        LocalCluster other = LocalCluster.start(dir.resolve("new"), SMALL)) {
      for (LocalCluster each : List.of(cluster, other)) {
        each.client().post("/admin/replica-label?interval=1h&name=replica");
      }
      StringBuilder lines = new StringBuilder();
      for (long minute = 1; minute <= 120; minute++) {
        lines.append("m,id=old wh=10,v=230 %d000000000\n".formatted(old + 60 * minute));
      }
      for (int id = 0; id < 5_000; id++) {
        lines.append("m,id=new%d wh=10 %d000000000\n".formatted(id, now));
      }
      assertThat(cluster.write(lines.toString()).statusCode()).isEqualTo(204);
      cluster.client().post("/admin/flush");
      cluster
          .client()
          .post("/admin/retention?period=2d&match=m_wh&rollup=1h:7y&grace=1s&confirm=true");
      Await.until("the rollups", () -> shown(cluster) == 2);

      checkExports(cluster);
      checkRestores(cluster, other);
    }
  }

  private void checkExports(LocalCluster cluster) throws Exception {
    for (String format : List.of("json", "json&exact=true", "csv", "parquet")) {
      assertThatThrownBy(() -> cluster.client().get("/api/v1/export?match=m_wh&format=" + format))
          .hasMessageContainingAll("422", "is rolled up at", "rollups=last");
    }
    Path file = dir.resolve("out.csv");
    String[] insideABucket = {"m_wh", "--start=" + (old + 600), "--end=" + (old + 1200)};
    for (String[] selection : List.of(new String[] {"{id!=''}"}, insideABucket)) {
      assertThatThrownBy(() -> export(cluster, file, selection))
          .hasMessageContaining("--rollups last");
      assertThat(file).doesNotExist();
    }
    assertThatThrownBy(() -> export(cluster, file, "m_wh", "--rollups=whole"))
        .hasMessageContaining("must be last");

    assertThat(export(cluster, file, "m_wh", "--rollups=last")).isEqualTo(5_002);
    assertThat(export(cluster, file, "m_wh", "--start=" + (now - HOUR))).isEqualTo(5_000);
    assertThat(export(cluster, file, "{id=~'new.*'}")).as("nothing so old").isEqualTo(5_000);
    assertThat(export(cluster, file, "{__name__=~'m_v|m_wh',id=~'new1'}", "m_v"))
        .as("old points under no rule")
        .isEqualTo(121);
  }

  private void checkRestores(LocalCluster cluster, LocalCluster other) throws Exception {
    String backups = dir.resolve("backups").toString();
    skerry(cluster, "backup", "--to", backups);
    String[] restore = {
      "restore", "--from", backups, "--older-erasures=ignore", "--match={id!=''}"
    };
    assertThatThrownBy(() -> skerry(other, restore)).hasMessageContaining("--rollups last");
    String[] byReplica = restore.clone();
    byReplica[restore.length - 1] = "--match={id!='',replica!='b'}";
    assertThatThrownBy(() -> skerry(other, byReplica)).hasMessageContaining("--rollups last");
    assertThat(other.client().get("/api/v1/series?match=%7Bid!=''%7D&start=0").path("data"))
        .isEmpty();

    assertThat(skerry(other, with(restore, "--start=" + (now - HOUR)))).contains("5,000 points");
    assertThat(skerry(other, with(restore, "--rollups=last"))).contains("5,122 points");
    assertThat(shown(other)).isEqualTo(2);
  }

  /** Returns the number of points. */
  private static int export(LocalCluster cluster, Path file, String... words) throws Exception {
    skerry(cluster, with(new String[] {"export", "--output=" + file}, words));
    return Files.readAllLines(file).size() - 1;
  }

  private static String skerry(LocalCluster cluster, String... words) throws Exception {
    return Programs.run(
        with(with(new String[] {Programs.skerry()}, words), "--url=" + cluster.url()));
  }

  private static String[] with(String[] words, String... more) {
    return Stream.concat(Stream.of(words), Stream.of(more)).toArray(String[]::new);
  }

  private static int shown(LocalCluster cluster) throws IOException {
    return cluster
        .client()
        .get("/api/v1/query?query=m_wh%7Bid='old'%7D%5B9d%5D")
        .at("/data/result/0/values")
        .size();
  }
}
