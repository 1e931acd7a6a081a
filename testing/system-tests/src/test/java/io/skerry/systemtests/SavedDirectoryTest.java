package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Opens a data directory of each release up to 0.5.0. It has {@code lines-flushed.txt} in files,
 * {@code lines-logged.txt} only in the log, and a drained node. If this fails, a stored format
 * changed: teach the code to read the old one, and leave the archive alone.
 */
class SavedDirectoryTest {
  private static final List<String> POINTS =
      List.of(
          "meter_volts a 1800000000000000000 231.0",
          "meter_volts a 1800000060000000001 229.75",
          "meter_amps a 1800000000000000000 4",
          "meter_amps a 1800000060000000001 5",
          "meter_relay a 1800000000000000000 1",
          "meter_note a 1800000000000000000 first",
          "meter_volts Åland 1800000000000000000 0.1",
          "meter_total Åland 1800000000000000000 9007199254740993",
          "meter_volts c 1800000120000000000 -1.0E300",
          "feeder_hertz b 1799990000000000000 50.01",
          "feeder_hertz b 1800000000000000000 " + Double.parseDouble("49.987654321012345"));

  static List<Path> archives() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/resources/saved"))) {
      return files.filter(file -> file.toString().endsWith(".tar.gz")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("archives")
  void opensWithEveryPointAndCarriesOn(Path archive, @TempDir Path dir) throws Exception {
    Programs.run("tar", "-xzf", archive.toString(), "-C", dir.toString());
    try (LocalCluster cluster = LocalCluster.start(dir, "--small")) {
      assertThat(points(cluster)).containsExactlyInAnyOrderElementsOf(POINTS);
      assertThat(cluster.client().get("/admin/nodes"))
          .filteredOn(node -> node.path("state").asString().equals("drained"))
          .extracting(node -> node.path("id").asString())
          .containsExactly("s3");

      assertThat(cluster.write("feeder,site=b hertz=50.5 1").statusCode()).isEqualTo(204);
      cluster.client().post("/admin/flush");
      assertThat(points(cluster))
          .hasSize(POINTS.size() + 1)
          .containsAll(POINTS)
          .contains("feeder_hertz b 1 50.5");

      List<String> before = points(cluster);
      for (String region : cluster.client().get("/admin/regions").findValuesAsString("id")) {
        assertThat(cluster.client().post("/admin/regions/" + region + "/split").path("regions"))
            .hasSize(2);
      }
      assertThat(points(cluster)).containsExactlyInAnyOrderElementsOf(before);
    }
  }

  @Test
  void theStoreOfTheLastReleaseAloneRestoresWhatWasFlushed(@TempDir Path dir) throws Exception {
    Programs.run("tar", "-xzf", archives().getLast().toString(), "-C", dir.toString());
    String store = dir.resolve("restored").toString();
    String from = "--from=" + dir.resolve("cluster/store");
    assertThatThrownBy(() -> Programs.run(Programs.skerry(), "restore", from, "--store=" + store))
        .hasMessageContaining("--accept-data-loss");
    assertThat(
            Programs.run(
                Programs.skerry(),
                "restore",
                from,
                "--store=" + store,
                "--accept-data-loss",
                "--json"))
        .contains("\"positions\":[{\"region\":", "\"newest_point\":\"2");
    try (var cluster = LocalCluster.start(dir.resolve("new"), "--small --store " + store)) {
      for (String line : Files.readAllLines(Path.of("src/test/resources/saved/lines-logged.txt"))) {
        assertThat(cluster.write(line).statusCode()).isEqualTo(204);
      }
      assertThat(points(cluster)).containsExactlyInAnyOrderElementsOf(POINTS);
    }
  }

  @Test
  void aClusterOfAnEarlierLevelIsRaisedOnlyOnceItIsStopped(@TempDir Path dir) throws Exception {
    Programs.run("tar", "-xzf", archives().getLast().toString(), "-C", dir.toString());
    Path store = dir.resolve("cluster/store");
    String[] raise = {Programs.skerry(), "upgrade", "--stopped", "--store=" + store};
    assertThatThrownBy(
            () ->
                Programs.run(
                    Programs.skerry(),
                    "gateway",
                    "--id=g1",
                    "--store=" + store,
                    "--dir=" + dir.resolve("g"),
                    "--listen=127.0.0.1:" + Programs.freePort(),
                    "--peer-listen=127.0.0.1:" + Programs.freePort()))
        .hasMessageContaining("skerry upgrade --stopped");
    assertThat(Programs.run(raise)).contains("from format level 2 to 6", "HA pairs");
    assertThat(Programs.run(raise)).contains("opens the cluster as it is");

    try (LocalCluster cluster = LocalCluster.start(dir, "--small")) {
      assertThat(points(cluster)).containsExactlyInAnyOrderElementsOf(POINTS);
      String[] finish = {Programs.skerry(), "upgrade", "--finalize", "--url=" + cluster.url()};
      assertThat(Programs.run(finish)).contains("level 7", "HA pairs");
      for (NodeProcess node : cluster.nodes()) {
        assertThat(cluster.dataDir().resolve("logs/" + node.id() + ".log"))
            .content()
            .contains("format level is now 7");
      }
      assertThat(Programs.run(finish)).contains("level 7").doesNotContain("HA pairs");

      // With no record of its level, the running cluster passes for one of the first.
      Files.move(store.resolve("formats/levels"), dir.resolve("levels"));
      assertThatThrownBy(() -> Programs.run(raise)).hasMessageContaining("still runs at");
      assertThat(store.resolve("formats/levels")).doesNotExist();
    }
  }

  private static List<String> points(LocalCluster cluster) throws IOException {
    String path = "/api/v1/export?precision=ns&match%5B%5D=%7Bsite!%3D%22%22%7D";
    List<String> points = new ArrayList<>();
    try (InputStream body = cluster.client().open("GET", path)) {
      for (String line : new String(body.readAllBytes(), UTF_8).lines().toList()) {
        JsonNode series = JsonMapper.shared().readTree(line);
        String name = series.at("/metric/__name__").asString();
        for (int index = 0; index < series.path("values").size(); index++) {
          JsonNode value = series.path("values").get(index);
          points.add(
              String.join(
                  " ",
                  name,
                  series.at("/metric/site").asString(),
                  series.path("timestamps").get(index).asString(),
                  name.matches(".*(volts|hertz)")
                      ? Double.toString(value.asDouble())
                      : value.asString()));
        }
      }
    }
    return points;
  }
}
