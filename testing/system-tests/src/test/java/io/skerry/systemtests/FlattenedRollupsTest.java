package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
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
  void copiesAreWholeOrRefusedBeforeTheyGiveAnything() throws Exception {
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
      checkImports(cluster, other);
      checkLinesOfAnotherSource(other);
      checkCutsAmongAPairsSamples(cluster);
    }
  }

  private void checkExports(LocalCluster cluster) throws Exception {
    for (String format : List.of("json", "csv", "parquet")) {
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

  /** The other cluster has no rule yet, and the buckets' last points. */
  private void checkImports(LocalCluster cluster, LocalCluster other) throws Exception {
    Path file = dir.resolve("all.jsonl");
    assertThatThrownBy(() -> export(cluster, file, "m_wh", "--start=" + (old + 600)))
        .hasMessageContaining("begins at " + Instant.ofEpochSecond(old).plusMillis(1));
    assertThatThrownBy(() -> export(cluster, file, "m_wh", "--end=" + (old + 600)))
        .hasMessageContaining("the end may cut a bucket");
    assertThatThrownBy(() -> export(cluster, file, "m_wh{replica!='a'}"))
        .hasMessageContaining("no one replica");
    export(cluster, file, "{id=~'new.*'}");
    assertThat(file).as("nothing so old").content().doesNotContain("rollups");

    String first = dir.resolve("first.jsonl").toString();
    String rest = dir.resolve("rest.jsonl.gz").toString();
    assertThat(skerry(cluster, "export", "{id!=''}", "--end=" + (old + HOUR), "-o", first))
        .doesNotContain("last point");
    skerry(cluster, "export", "{id!=''}", "--start=%d.001".formatted(old + HOUR), "-o", rest);
    assertThatThrownBy(() -> skerry(other, "import", first))
        .hasMessageContainingAll("nothing was imported", "skerry retention");
    other.client().post("/admin/retention?period=2d&match=m_wh&rollup=1h:7y&confirm=true");
    assertThatThrownBy(() -> skerry(other, "import", first))
        .hasMessageContaining("delete the rest first");
    skerry(other, "delete", "--match={id!=''}", "--yes");
    assertThatThrownBy(() -> skerry(other, "import", first, "--extra-label=db=x"))
        .hasMessageContaining("--extra-label");
    assertThatThrownBy(() -> other.client().post("/api/v1/import/restore?hold=1"))
        .hasMessageContainingAll("400", "hold");

    skerry(other, "import", rest, first);
    for (String function : List.of("sum", "count", "max", "last")) {
      for (String metric : List.of("m_wh", "m_v")) {
        String query =
            "/api/v1/query?time=%d&query=%s_over_time(%s%%5B9d%%5D)"
                .formatted(now, function, metric);
        assertThat(other.client().get(query).at("/data/result"))
            .isNotEmpty()
            .containsExactlyInAnyOrderElementsOf(cluster.client().get(query).at("/data/result"));
      }
    }
    assertThatThrownBy(() -> skerry(other, "import", first))
        .hasMessageContaining("delete the rest first");
  }

  /** They would be acknowledged, and hidden in the buckets that the cluster has by now. */
  private void checkLinesOfAnotherSource(LocalCluster other) throws Exception {
    Path file = dir.resolve("joined.jsonl");
    String begin = "{\"rollups\":{\"match\":[\"m_wh{id='none'}\"]}}\n";
    String end = "{\"rollups\":\"end\"}\n";
    String late =
        "{\"metric\":{\"__name__\":\"m_wh\",\"id\":\"old\"},\"values\":[7],\"timestamps\":[%d000]}\n"
            .formatted(old + 90);
    Map.of(
            begin + end + late,
            "left out 1",
            begin + late + end,
            "does not select this series",
            begin,
            "lacks its last line",
            begin + begin + end,
            "lacks its last line")
        .forEach(
            (lines, error) ->
                assertThatThrownBy(
                        () -> skerry(other, "import", Files.writeString(file, lines).toString()))
                    .hasMessageContaining(error));
  }

  /** One scrape lies on both sides of an hour's end, and its rollup waits for the grace. */
  private void checkCutsAmongAPairsSamples(LocalCluster cluster) throws Exception {
    String sample = "pair,replica=%s v=1 %d000000000\n";
    String scrapes =
        sample.formatted("a", old - 5 * HOUR)
            + sample.formatted("b", old - 1)
            + sample.formatted("a", old + 1);
    assertThat(cluster.write(scrapes).statusCode()).isEqualTo(204);
    String revised =
        "{\"metric\":{\"__name__\":\"pair_v\",\"id\":\"lone\"},\"values\":[2],\"timestamps\":[%d000]}\n"
            .formatted(old - 9 * HOUR);
    Path lines = Files.writeString(dir.resolve("revised.jsonl"), revised);
    skerry(cluster, "import", "--revision=1", lines.toString());
    cluster
        .client()
        .post("/admin/retention?period=2d&match=pair_v&rollup=1h:7y&grace=1d&confirm=true");
    Path file = dir.resolve("pair.jsonl");
    for (String cut : List.of("--end=" + old, "--start=%d.001".formatted(old))) {
      assertThatThrownBy(() -> export(cluster, file, "pair_v", cut))
          .hasMessageContaining("a scrape could count in both pieces");
    }
    skerry(cluster, "export", "pair_v", "--end=" + (old - 2 * HOUR), "-o", file.toString());
    assertThat(file).content().contains("\"replica\":\"a\"").endsWith("{\"rollups\":\"end\"}\n");

    skerry(cluster, "export", "pair_v", "--end=" + (old - 9 * HOUR), "-o", file.toString());
    assertThat(file).as("a revision is no replica").content().contains("lone");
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
