package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.UUID.randomUUID;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Draws pairs and corrections under a changing replica label. Each tool must give back every copy
 * and the joined series, whatever the label is by then.
 */
class PairToolsTest {
  private static final long SEED = Long.getLong("skerry.seed", 1);
  private static final long START_SECONDS = 1_704_153_600;
  private static final int METERS = 60;
  private static final int SCRAPES = 20;

  @TempDir static Path dir;
  private static LocalCluster cluster;
  private static List<String> written;

  private static List<String> plainExport;
  private static int joinedAcrossLabel;

  @BeforeAll
  static void writeAndSave() throws Exception {
    cluster =
        LocalCluster.start(
            dir, "--small --storage 1 --controllers 1 --auto-split off --partition-by site");
    Random random = new Random(SEED);
    int second = 0;
    for (String label : List.of("none", "replica", "twin", "none", "replica")) {
      setLabel(cluster, label);
      List<String> lines = new ArrayList<>();
      for (int meter = 0; meter < METERS; meter++) {
        draw(random, meter, label, second, lines);
      }
      assertThat(cluster.write(String.join("\n", lines)).statusCode()).isEqualTo(204);
      second += 3600;
    }
    plainExport = export(cluster, "m_v{replica='a'}", "&match[]=m_v");
    String join = "count_over_time(m_v{replica='a'}[30m]) and count_over_time(m_v[30m] offset 1h)";
    joinedAcrossLabel =
        cluster
            .client()
            .get("/api/v1/query?time=" + (START_SECONDS + 4000) + "&query=" + escape(join))
            .at("/data/result")
            .size();
    written = contents(cluster);
    skerry("export", "m_v", "-o", dir + "/unmatched.jsonl");
    skerry("export", "m_v{probe=~'.*'}", "-o", dir + "/exported.jsonl");
    setLabel(cluster, "none");
    cluster.killAll();
    Programs.run(
        Programs.skerry(),
        "unflushed",
        "--store=" + cluster.dataDir().resolve("store"),
        "--dir=" + cluster.nodes("log").getFirst().dir(),
        "--export=" + dir + "/unflushed.jsonl");
    cluster.reopen();
    skerry("backup", "--to=" + dir + "/backups");
  }

  private static void draw(Random random, int meter, String label, int from, List<String> lines) {
    String series = "m,meter=m" + meter;
    // Some series have a mark and, as an ordinary label, the name that is declared later.
    String tag =
        !label.equals("twin") ? ",replica=" : meter % 4 == 0 ? ",replica=x,twin=" : ",twin=";
    List<Integer> seconds = new ArrayList<>();
    for (String replica : List.of("a", "b")) {
      int phase = random.nextInt(15);
      for (int scrape = 0; scrape < SCRAPES; scrape++) {
        if (random.nextInt(8) > 0) {
          seconds.add(from + 15 * scrape + phase);
          lines.add(line(series + tag + replica, random, seconds.getLast()));
        }
      }
    }
    for (int left = random.nextInt(4); left > 0; left--) {
      int second = seconds.get(random.nextInt(seconds.size()));
      lines.add(line(series, random, second));
      if (random.nextInt(4) == 0) {
        lines.add(line(series + tag + (random.nextBoolean() ? "a" : "b"), random, second));
      }
    }
  }

  private static String line(String series, Random random, int second) {
    return "%s v=%d %d000000000".formatted(series, random.nextInt(1000), START_SECONDS + second);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "replica"})
  void anExportIsImported(String label) throws Exception {
    assertBringsAllBack(label, "import", dir + "/exported.jsonl");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "replica"})
  void unflushedPointsAreImported(String label) throws Exception {
    assertBringsAllBack(label, "import", dir + "/unflushed.jsonl");
  }

  @ParameterizedTest
  @ValueSource(strings = {"twin", "replica"})
  void pointsAreRestored(String label) throws Exception {
    assertBringsAllBack(
        label, "restore", "--from=" + dir + "/backups", "--match=m_v{" + label + "=~'.*'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "replica"})
  void withNoMatcherOnTheLabelTheCopiesAreRestoredAndExportedToo(String label) throws Exception {
    assertBringsAllBack(label, "restore", "--from=" + dir + "/backups", "--match=m_v");
    assertBringsAllBack(label, "import", dir + "/unmatched.jsonl");
  }

  @Test
  void aClusterIsRestored() throws Exception {
    String store = "--store=" + dir.resolve("restored-store");
    Programs.run(
        Programs.skerry(), "restore", "--from=" + dir + "/backups", store, "--undo-deletes");
    String options = "--small --storage 1 --controllers 1 " + store;
    try (var restored = LocalCluster.start(dir.resolve("restored"), options)) {
      assertThat(contents(restored)).isEqualTo(written);
    }
  }

  /**
   * Those releases saved pairs with gaps, corrections and deletes. A whole restore is the model.
   */
  @ParameterizedTest
  @ValueSource(strings = {"0.6.0-unfinalized", "0.6.0", "0.7.0"})
  void thePairsOfAnOlderBackupAreRestored(String release) throws Exception {
    Path saved = Files.createDirectory(dir.resolve(release));
    Programs.run(
        "tar",
        "-xzf",
        "src/test/resources/clusters/" + release + "/saved.tar.gz",
        "-C",
        saved.toString());
    String from = "--from=" + saved + "/backups";
    String erasures = "--erasures-from=" + saved + "/cluster/store";
    String store = "--store=" + saved + "/store";
    Programs.run(Programs.skerry(), "restore", from, store, erasures, "--undo-deletes");
    List<String> shown;
    List<String> copies;
    try (var whole =
        LocalCluster.start(
            saved.resolve("whole"), "--small --storage 1 --controllers 1 " + store)) {
      whole.client().post("/admin/upgrade/finalize");
      setLabel(whole, "probe");
      shown = export(whole, "node_load", "");
      copies = export(whole, "node_load{probe=~'.+'}", "");
    }
    assertThat(shown).isNotEmpty();
    for (String selector : List.of("node_load", "node_load{replica=~'.*'}")) {
      deleteAgain("node_load");
      setLabel(cluster, "replica");
      skerry("restore", from, erasures, "--match=" + selector);
      setLabel(cluster, "probe");
      assertThat(export(cluster, "node_load", "")).isEqualTo(shown);
      assertThat(export(cluster, "node_load{probe=~'.+'}", "")).isEqualTo(copies);
    }
  }

  @Test
  void aRestoreSelectsByTheReceiversLabelThoughTheBackupHasNone() throws Exception {
    clear("replica");
    skerry("restore", "--from=" + dir + "/backups", "--match=m_v{replica!='a',replica!='x'}");
    List<String> restored = export(cluster, "m_v{replica=~'.+'}", "");
    assertThat(restored).isNotEmpty().allMatch(line -> line.contains("\"replica\":\"b\""));
  }

  @Test
  void aPlainExportGivesEachSeriesOnce() {
    assertThat(plainExport)
        .map(line -> line.substring(0, line.indexOf('}')))
        .hasSizeGreaterThan(2 * METERS)
        .doesNotHaveDuplicates();
  }

  @Test
  void aCopyFindsItsPartnerFromBeforeTheLabel() {
    assertThat(joinedAcrossLabel).isEqualTo(METERS);
  }

  @Test
  void anImportKeepsCorrectionsAfterTheirPairs() throws Exception {
    setLabel(cluster, "replica");
    String format =
        "{'metric':{'__name__':'kwh','m':'%d'%s},'values':[%d],'timestamps':[%d]}"
            .replace('\'', '"');
    List<String> lines = new ArrayList<>();
    for (int point = 0; point < 20 * METERS; point++) {
      long millis = 1000 * (START_SECONDS + point / METERS);
      lines.add(String.format(format, point % METERS, ",\"replica\":\"a\"", 1, millis));
    }
    for (int meter = 0; meter < METERS; meter++) {
      lines.add(String.format(format, meter, "", 7, 1000 * START_SECONDS));
    }
    skerry("import", Files.write(dir.resolve("corrected.jsonl"), lines).toString());
    assertThat(export(cluster, "kwh", ""))
        .hasSize(METERS)
        .allMatch(line -> line.contains("\"values\":[7,"));
  }

  private static void assertBringsAllBack(String label, String... command) throws Exception {
    clear(label);
    skerry(command);
    assertThat(contents(cluster)).containsExactlyElementsOf(written);
  }

  private static void deleteAgain(String metric) throws IOException {
    cluster
        .client()
        .post("/api/v1/admin/tsdb/delete_series?match[]=" + metric + "&request_id=" + randomUUID());
  }

  private static void clear(String label) throws IOException {
    deleteAgain("m_v");
    setLabel(cluster, label);
  }

  /** The joined series, and every copy under a label that no series has. */
  private static List<String> contents(LocalCluster of) throws IOException {
    setLabel(of, "probe");
    List<String> all = new ArrayList<>(export(of, "m_v", ""));
    all.addAll(export(of, "m_v", "&exact=true"));
    all.addAll(export(of, "m_v{probe=~'.*'}", "&exact=true"));
    return all;
  }

  private static List<String> export(LocalCluster of, String selector, String more)
      throws IOException {
    try (InputStream in =
        of.client().download("/api/v1/export?match[]=" + escape(selector) + more)) {
      return new String(in.readAllBytes(), UTF_8).lines().sorted().toList();
    }
  }

  private static String escape(String text) {
    return URLEncoder.encode(text, UTF_8);
  }

  private static void setLabel(LocalCluster of, String name) throws IOException {
    of.client().post("/admin/replica-label?interval=1m&name=" + name);
  }

  private static void skerry(String... words) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(words));
    command.addFirst(Programs.skerry());
    command.add("--url=" + cluster.url());
    Programs.run(command.toArray(String[]::new));
  }
}
