package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.LevelStore;
import io.skerry.runtime.store.DirectoryStore;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Opens and restores what {@code save-cluster} saved, and wants the answers that the release gave.
 * If this fails, teach the code to read the old data, and leave the saved files alone.
 */
class SavedClusterTest {
  private static final Path SAVED = Path.of("src/test/resources/clusters");
  private static final String OPTIONS = "--small --auto-split off";

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0.6.0",
        "0.6.0-unfinalized",
        "0.6.0-upgraded",
        "0.7.0",
        "0.7.0-unfinalized",
        "0.7.0-upgraded"
      })
  void aClusterAnswersAsItDid(String name) throws Exception {
    Path answers = unpack(name).resolve("cluster.txt");
    try (LocalCluster cluster = LocalCluster.start(dir, OPTIONS)) {
      check(cluster, answers, "as opened");
      cluster.client().post("/admin/upgrade/finalize");
      check(cluster, answers, "once finalized");
      cluster.client().post("/admin/flush");
      check(cluster, answers, "once flushed");
      cluster.client().post("/api/v1/admin/tsdb/clean_tombstones");
      check(cluster, answers, "once purged");
      assertThat(auditPagesThatHold("jane-doe", cluster.dataDir())).isEmpty();
      for (String region : cluster.client().get("/admin/regions").findValuesAsString("id")) {
        cluster.client().post("/admin/regions/" + region + "/split");
      }
      check(cluster, answers, "once split");
    }
  }

  /** The first backup is from before the erasures, which a restore has to leave out. */
  @ParameterizedTest
  @CsvSource({
    "0.6.0, 1",
    "0.6.0, 2",
    "0.6.0-unfinalized, 4",
    "0.6.0-upgraded, 1",
    "0.6.0-upgraded, 6",
    "0.7.0, 1",
    "0.7.0, 2",
    "0.7.0-upgraded, 6"
  })
  void aBackupRestoresAsItDid(String name, int backup) throws Exception {
    Path answers = unpack(name).resolve("backup-" + backup + ".txt");
    Path store = dir.resolve("restored");
    Programs.run(
        Programs.skerry(),
        "restore",
        "--from=" + dir.resolve("backups"),
        "--backup=" + backup,
        "--erasures-from=" + dir.resolve("cluster/store"),
        "--store=" + store);
    try (var cluster = LocalCluster.start(dir.resolve("new"), OPTIONS + " --store " + store)) {
      check(cluster, answers, "as restored");
      cluster.client().post("/admin/upgrade/finalize");
      cluster.client().post("/api/v1/admin/tsdb/clean_tombstones");
      check(cluster, answers, "once finalized and purged");
    }
  }

  @Test
  void beforeTheFinalizeARestoreStatesNoSpellings() throws Exception {
    unpack("0.7.0");
    try (LocalCluster cluster = LocalCluster.start(dir, OPTIONS)) {
      String url = "--url=" + cluster.url();
      String backup = dir.resolve("of-spellings").toString();
      String line =
          "{'metric':{'__name__':'x_y_z::x','k':'v'},'values':[1],'timestamps':[%d]}"
              .formatted(System.currentTimeMillis());
      Path file = dir.resolve("lines.jsonl");
      Files.writeString(file, line.replace('\'', '"'));
      Programs.run(Programs.skerry(), "import", url, file.toString());
      Programs.run(Programs.skerry(), "backup", url, "--to", backup);
      Programs.run(Programs.skerry(), "restore", url, "--from", backup, "--match", "{k='v'}");
      Programs.run(Programs.skerry(), "export", url, "{k='v'}", "-o", file.toString());
      assertThat(Files.readAllLines(file)).singleElement().asString().contains("x_y_z::x");
    }
  }

  @Test
  void aDeleteKnowsOfAFinalizeThatDiedHalfway() throws Exception {
    unpack("0.7.0");
    try (LocalCluster cluster = LocalCluster.start(dir, OPTIONS);
        HttpClient http = HttpClient.newHttpClient()) {
      assertThat(cluster.write("grid,db=d power_max=2 1").statusCode()).isEqualTo(204);
      String body =
          "{'start':'1970-01-01T00:00:00Z','stop':'1971-01-01T00:00:00Z','predicate':'_measurement=grid_power"
              + " AND _field=max'}";
      HttpRequest delete =
          HttpRequest.newBuilder(cluster.url().resolve("/api/v2/delete?db=d"))
              .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
              .build();
      new LevelStore(new DirectoryStore(dir.resolve("cluster/store"))).raise(5);
      assertThat(http.send(delete, HttpResponse.BodyHandlers.ofString()).body())
          .contains("lines of another measurement");
    }
  }

  private Path unpack(String name) throws IOException, InterruptedException {
    Path saved = SAVED.resolve(name);
    Programs.run("tar", "-xzf", saved.resolve("saved.tar.gz").toString(), "-C", dir.toString());
    return saved;
  }

  private static List<Path> auditPagesThatHold(String text, Path folder) throws IOException {
    List<Path> holders = new ArrayList<>();
    try (Stream<Path> files = Files.walk(folder.resolve("store/cluster/audit"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, ISO_8859_1).contains(text)) {
          holders.add(file);
        }
      }
    }
    return holders;
  }

  private static void check(LocalCluster cluster, Path answers, String when) throws IOException {
    SoftAssertions softly = new SoftAssertions();
    for (var saved : read(answers).entrySet()) {
      softly
          .assertThat(ask(cluster, saved.getKey()))
          .as("%s, %s", saved.getKey(), when)
          .containsExactlyInAnyOrderElementsOf(saved.getValue());
    }
    softly.assertAll();
  }

  /** The rows of each question's answer, which follow it on indented lines. */
  private static Map<String, List<JsonNode>> read(Path answers) throws IOException {
    Map<String, List<JsonNode>> rows = new LinkedHashMap<>();
    List<JsonNode> current = new ArrayList<>();
    for (String line : Files.readAllLines(answers)) {
      if (line.startsWith(" ")) {
        current.add(withWholeBuckets(JsonMapper.shared().readTree(line)));
      } else {
        current = new ArrayList<>();
        rows.put(line, current);
      }
    }
    assertThat(rows).isNotEmpty();
    return rows;
  }

  private static List<JsonNode> ask(LocalCluster cluster, String question) throws IOException {
    try (InputStream body = cluster.client().open("GET", question)) {
      Stream<JsonNode> lines =
          new String(body.readAllBytes(), UTF_8).lines().map(JsonMapper.shared()::readTree);
      if (question.contains("/export?")) {
        return lines.map(SavedClusterTest::asSaved).toList();
      }
      String rows = question.contains("/query?") ? "/data/result" : "/data";
      return lines.flatMap(answer -> answer.at(rows).valueStream()).toList();
    }
  }

  /** Until 0.7.0 a line did not say that all its labels are ordinary ones. */
  private static JsonNode asSaved(JsonNode line) {
    // No earlier release stated it.
    ((ObjectNode) line).remove("spelling");
    return line.path("replica_label").asString("").isEmpty()
        ? ((ObjectNode) line).without("replica_label")
        : line;
  }

  /**
   * An export has each bucket's last point. 0.7.0 took the bucket that ends a month for two, and so
   * also gave the reading before midnight.
   */
  private static JsonNode withWholeBuckets(JsonNode row) {
    long beforeMidnight = Instant.parse("2023-12-31T23:55:00Z").toEpochMilli();
    int extra =
        row.path("timestamps").valueStream().map(JsonNode::asLong).toList().indexOf(beforeMidnight);
    if (extra >= 0) {
      row.withArrayProperty("timestamps").remove(extra);
      row.withArrayProperty("values").remove(extra);
    }
    return row;
  }
}
