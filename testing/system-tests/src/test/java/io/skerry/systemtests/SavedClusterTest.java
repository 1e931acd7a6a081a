package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.RegionLayout;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.bench.store.StoreClient;
import io.skerry.logclient.ManifestKey;
import io.skerry.runtime.store.DirectoryStore;
import io.skerry.series.retention.AuditLog;
import io.skerry.storage.manifest.Manifest;
import io.skerry.storage.manifest.StoredTable;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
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
        "0.7.0-upgraded",
        "0.8.0",
        "0.8.0-finalized",
        "0.8.0-upgraded",
        "0.9.0",
        "0.9.0-finalized",
        "0.9.0-upgraded"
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
    "0.7.0-upgraded, 6",
    "0.8.0, 1",
    "0.8.0, 2",
    "0.8.0-upgraded, 6",
    "0.9.0, 1",
    "0.9.0, 2",
    "0.9.0-upgraded, 6"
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
        "--undo-deletes",
        "--store=" + store);
    try (var cluster = LocalCluster.start(dir.resolve("new"), OPTIONS + " --store " + store)) {
      check(cluster, answers, "as restored");
      cluster.client().post("/admin/upgrade/finalize");
      cluster.client().post("/api/v1/admin/tsdb/clean_tombstones");
      check(cluster, answers, "once finalized and purged");
    }
  }

  @Test
  void aSeriesWithNoRecordedSpellingIsKeptApartFromAnother() throws Exception {
    unpack("0.7.0");
    try (LocalCluster cluster = LocalCluster.start(dir, OPTIONS)) {
      cluster.client().post("/admin/flush");
      assertThat(cluster.write("net,day=0,site=s0 rx_bytes=9 1704067200000000000").statusCode())
          .isEqualTo(204);
      String query =
          "/api/v1/query?time=1704067200&query="
              + StoreClient.escape("{__name__=~'net_.+',site='s0'}");
      assertThat(ask(cluster, query))
          .extracting(
              row -> row.at("/metric/__name__").asString() + "=" + row.at("/value/1").asString())
          .containsExactlyInAnyOrder("net_rx_bytes=1", "net_rx_bytes::net=9");
    }
  }

  /** 0.7.0 stored all that is in this cluster, but for a few writes since 0.8.0 finalized it. */
  @Test
  void theFinalizeLeavesNoOldTableEntryOrPageInUse() throws Exception {
    unpack("0.8.0-finalized");
    ObjectStore store = new DirectoryStore(dir.resolve("cluster/store"));
    assertThat(tablesIn(store)).anyMatch(StoredTable::hasSingleCopy);
    assertThat(chainedPages(store)).hasSizeLessThan(AuditLog.pages(store).size());
    assertThat(unflushedLines()).isNotEmpty();
    try (LocalCluster cluster = LocalCluster.start(dir, OPTIONS)) {
      cluster.client().post("/admin/upgrade/finalize");
    }
    assertThat(tablesIn(store)).noneMatch(StoredTable::hasSingleCopy);
    assertThat(chainedPages(store)).hasSameElementsAs(AuditLog.pages(store));
    assertThat(unflushedLines()).isEmpty();
  }

  /** Those of the live regions' latest manifests. */
  private static List<StoredTable> tablesIn(ObjectStore store) throws IOException {
    RegionLayout layout =
        RegionLayout.of(ClusterSpec.load(store).orElseThrow(), SettingsStore.load(store));
    Map<Integer, ManifestKey> latest = new TreeMap<>();
    for (ManifestKey key : ManifestKey.among(store.list("manifests/"))) {
      if (key.region() < layout.idLimit() && layout.isLive(key.region())) {
        latest.merge(
            key.region(),
            key,
            BinaryOperator.maxBy(comparingLong(each -> each.checkpoint().version())));
      }
    }
    List<StoredTable> tables = new ArrayList<>();
    for (ManifestKey key : latest.values()) {
      Manifest.load(store, key.region(), key.checkpoint()).table().ifPresent(tables::add);
    }
    return tables;
  }

  private static List<String> chainedPages(ObjectStore store) throws IOException {
    List<String> keys = new ArrayList<>();
    String key = SettingsStore.load(store).get(AuditLog.RECENT).previous();
    for (; !key.isEmpty(); key = AuditLog.pageAt(store, key).previous()) {
      keys.add(key);
    }
    return keys;
  }

  private List<String> unflushedLines() throws IOException, InterruptedException {
    Path lines = Files.createTempDirectory(dir, "unflushed").resolve("lines.jsonl");
    Programs.run(
        Programs.skerry(),
        "unflushed",
        "--store=" + dir.resolve("cluster/store"),
        "--dir=" + dir.resolve("cluster/l1"),
        "--export=" + lines);
    return Files.exists(lines) ? Files.readAllLines(lines) : List.of();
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
    boolean statesSpellings = Files.readString(answers).contains("\"spelling\"");
    for (var saved : read(answers).entrySet()) {
      softly
          .assertThat(ask(cluster, saved.getKey()))
          .map(row -> asSaved(row, statesSpellings))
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
        current.add(asSaved(withWholeBuckets(JsonMapper.shared().readTree(line)), true));
      } else {
        current = new ArrayList<>();
        rows.put(line, current);
      }
    }
    assertThat(rows).isNotEmpty();
    return rows;
  }

  private static List<JsonNode> ask(LocalCluster cluster, String question) throws IOException {
    try (InputStream body = cluster.client().open("GET", asAskedNow(question))) {
      Stream<JsonNode> lines =
          new String(body.readAllBytes(), UTF_8).lines().map(JsonMapper.shared()::readTree);
      if (question.contains("/export?")) {
        return lines.toList();
      }
      String rows = question.contains("/query?") ? "/data/result" : "/data";
      return lines.flatMap(answer -> answer.at(rows).valueStream()).toList();
    }
  }

  /** Until 0.8.0 an export gave each bucket's last point unasked, and an exact one joined pairs. */
  private static String asAskedNow(String question) {
    if (!question.contains("/export?")) {
      return question;
    }
    return (question.contains("node_") ? question.replace("&exact=true", "") : question)
        + "&rollups=last";
  }

  /** Until 0.7.0 a line stated no spelling, nor that all its labels are ordinary ones. */
  private static JsonNode asSaved(JsonNode line, boolean statesSpellings) {
    // Only an exact export does, and pairs are read from a plain one.
    if (!statesSpellings || line.at("/metric/__name__").asString("").startsWith("node_")) {
      ((ObjectNode) line).remove("spelling");
    }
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
