package io.skerry.systemtests;

import static io.skerry.bench.store.StoreClient.escape;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.skerry.bench.check.ExportReader;
import io.skerry.systemtests.faults.PreviousRelease;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A matcher on the replica label acts on a pair's copies, in a cluster that 0.6.0 has written. */
class PairCopiesTest {
  private static final long START_SECONDS = 1_704_153_600;
  private static final List<Integer> OF_A = List.of(100, 101, 103, 104);
  private static final List<Integer> OF_B = List.of(200, 201, 202, 203, 204);

  @TempDir static Path dir;
  private static LocalCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    String saved = "src/test/resources/clusters/0.6.0/saved.tar.gz";
    Programs.run("tar", "-xzf", saved, "-C", dir.toString());
    storeAReplacedPoint();
    cluster = LocalCluster.start(dir, "--small --auto-split off");
    assertThat(export("node_load{job='steady0',replica='b'}")).isNotEmpty();
  }

  /** 0.8.0 is the last release in which a replica's sample replaces a point without the label. */
  private static void storeAReplacedPoint() throws Exception {
    String release = PreviousRelease.launcher("0cf33f38");
    try (var old = LocalCluster.startWith(release, dir, "--small --auto-split off")) {
      cluster = old;
      for (int value : List.of(1, 7)) {
        String line =
            "covered,job=j,zone=z v=%d %d000000000".formatted(value, START_SECONDS + 60L * value);
        assertThat(cluster.write(line).statusCode()).isEqualTo(204);
      }
      cluster.client().post("/admin/flush");
      write("covered", "a", 60 * 7, 8);
      Programs.run(
          release, "backup", "--to=" + dir.resolve("covering-backups"), "--url=" + cluster.url());
    }
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void everyKindOfReadCanTellTheCopiesApart() throws Exception {
    scrape("read");
    assertThat(export("read_v")).isEqualTo(Map.of("", List.of(100, 101, 202, 103, 104)));
    assertThat(export("read_v{replica!='a'}")).isEqualTo(Map.of("b", OF_B));
    assertThat(export("read_v{replica!='a'}", "read_v")).isEqualTo(Map.of("a", OF_A, "b", OF_B));
    assertThat(data("/api/v1/label/replica/values?match[]=read_v")).hasToString("[\"a\",\"b\"]");
    assertThat(data("/api/v1/series?match[]=" + escape("read_v{replica=~'.+'}"))).hasSize(2);
    String lead =
        "count_over_time(read_v[1h]) - ignoring(replica) count_over_time(read_v{replica='a'}[1h])";
    assertThat(
            data("/api/v1/query?query=" + escape(lead) + "&time=" + (START_SECONDS + 100))
                .at("/result/0/value/1")
                .asString())
        .isEqualTo("1");
  }

  @Test
  void aDeleteByALabelThatWasNeverNotedSparesTheReplicaThatItNames() throws Exception {
    scrape("unnoted");
    assertThatIOException()
        .isThrownBy(() -> delete("unnoted_v{former!='a'}"))
        .withMessageContaining("replica a too");
    assertThat(export("unnoted_v{replica='a'}")).isEqualTo(Map.of("a", OF_A));
    delete("unnoted_v{former!='c'}");
    assertThat(export("unnoted_v")).isEmpty();
  }

  @Test
  void aRemoteReadForARateGetsNoResetThatSkewFakes() throws Exception {
    for (int scrape = 0; scrape < 12; scrape++) {
      write("skewed", "b", 15 * scrape + 47, 100 + scrape);
      if (scrape != 6) {
        write("skewed", "a", 15 * scrape, 100 + scrape);
      }
    }
    String fall = " " + 1000 * (START_SECONDS + 92) + ":";
    assertThat(remoteRead("rate", 300_000)).doesNotContain(fall);
    assertThat(remoteRead("min_over_time", 300_000)).contains(fall);
  }

  private static String remoteRead(String function, long rangeMillis) throws Exception {
    var matcher = RemoteReader.message(1, 0, 2, "__name__", 3, "skewed_v");
    var hints = RemoteReader.message(2, function, 7, rangeMillis);
    var query = RemoteReader.message(1, 0, 2, 2000 * START_SECONDS, 3, matcher, 4, hints);
    return RemoteReader.samples(cluster.url() + "/api/v1/read", RemoteReader.message(1, query))
        .getFirst();
  }

  @Test
  void whatTheLastReleaseVoidedIsInNoCopy() throws IOException {
    assertThat(export("node_load{job='deleted0',replica='b'}").get("b"))
        .contains(203, 206)
        .doesNotContain(204, 205);
  }

  @Test
  void noRestoreShowsWhatAnErasedReplicaHadOverwritten() throws Exception {
    String from = "--from=" + dir.resolve("covering-backups");
    skerry("delete", "--yes", "--purge", "--match=covered_v{replica='a'}");
    delete("covered_v");

    skerry("restore", from, "--match=covered_v");
    assertThat(export("covered_v")).isEqualTo(Map.of("", List.of(1)));

    // The next backup tells the store of backups of the erasure.
    skerry("backup", from.replace("--from", "--to"));
    String store = "--store=" + dir.resolve("covered-store");
    Programs.run(Programs.skerry(), "restore", from, store, "--backup=1", "--undo-deletes");
    try (var restored = LocalCluster.start(dir.resolve("covered"), "--small --storage 1 " + store);
        var lines = restored.export("covered_v")) {
      assertThat(lines.next()).isTrue();
      assertThat(lines.size()).isEqualTo(1);
      assertThat(lines.value(0)).isEqualTo(1);
      assertThat(lines.next()).isFalse();
    }
  }

  @Test
  void aDeleteSparesOneReplicaAndARestoreKeepsToThat() throws Exception {
    scrape("erased");
    scrape("mistaken");
    String backups = dir.resolve("later-backups").toString();
    skerry("backup", "--to=" + backups);
    skerry("delete", "--yes", "--purge", "--match=erased_v{replica='b'}");
    delete("mistaken_v{replica!='a'}");
    assertThat(export("erased_v")).isEqualTo(Map.of("", OF_A));
    assertThat(export("mistaken_v")).isEqualTo(Map.of("", OF_A));

    skerry(
        "restore", "--from=" + backups, "--match={__name__=~'erased_v|mistaken_v',replica=~'.*'}");
    assertThat(export("erased_v{replica=~'.*'}")).isEqualTo(Map.of("a", OF_A));
    assertThat(export("mistaken_v{replica=~'.*'}")).isEqualTo(Map.of("a", OF_A, "b", OF_B));
    assertThat(export("mistaken_v")).isEqualTo(Map.of("", List.of(100, 101, 202, 103, 104)));
  }

  @Test
  void weeklyPollsThatAreDaysApartCountOnceWithADeclaredInterval() throws Exception {
    for (int week = 0; week < 3; week++) {
      write("weekly", "a", 604_800 * week, week);
      write("weekly", "b", 604_800 * week + 172_800, week);
    }
    assertThat(export("weekly_v").get("")).hasSize(6);
    String panel =
        "/api/v1/query_range?query=sum(sum_over_time(weekly_v%%5B4w%%5D))&start=%d&end=%d&step=1d"
            .formatted(START_SECONDS, START_SECONDS + 3 * 604_800);
    for (int refresh = 0; refresh < 3; refresh++) {
      assertThat(cluster.client().get(panel).path("warnings").toString()).contains("count twice");
    }
    String to = "--output=" + dir.resolve("weekly.csv");
    assertThat(skerry("export", to, "--match=weekly_v")).contains("count twice");
    // The longer result has begun to stream before the scan ends.
    for (String step : List.of("1d", "1m")) {
      String said =
          skerry(
              "export",
              to,
              "--query=sum_over_time(weekly_v[4w])",
              "--start=" + START_SECONDS,
              "--end=" + (START_SECONDS + 10_000L * (step.equals("1m") ? 60 : 200)),
              "--step=" + step);
      assertThat(said).contains("count twice");
      assertThat(dir.resolve("weekly.csv")).content().doesNotContain("twice").endsWith("\n");
    }
    String plain =
        "/api/v1/export?format=csv&query=sum_over_time(weekly_v%%5B4w%%5D)&start=%d&end=%d&step=1m"
            .formatted(START_SECONDS, START_SECONDS + 600_000);
    assertThatIOException().isThrownBy(() -> linesOf(plain));
    assertThat(linesOf(plain + "&rare_polls=accept")).isGreaterThan(10_000);
    var weekly = RemoteReader.message(2, "__name__", 3, "weekly_v");
    var read =
        RemoteReader.message(1, RemoteReader.message(1, 0, 2, 4_000_000_000_000L, 3, weekly));
    String remote = cluster.url() + "/api/v1/read";
    assertThat(RemoteReader.post(remote, read).statusCode()).isEqualTo(422);
    assertThat(RemoteReader.samples(remote + "?rare_polls=accept", read)).hasSize(1);
    var hints = RemoteReader.message(2, "max_over_time", 7, 1_000);
    var ofPeak = RemoteReader.message(1, 0, 2, 4_000_000_000_000L, 3, weekly, 4, hints);
    assertThat(RemoteReader.samples(remote, RemoteReader.message(1, ofPeak))).hasSize(1);
    assertThatIOException()
        .isThrownBy(() -> skerry("replica-label", "--interval=400d"))
        .withMessageContaining("of up to a year");
    assertThat(skerry("replica-label", "--interval=1m")).contains("1h");
    assertThat(skerry("replica-label", "--interval=7d")).contains("1w");
    assertThat(export("weekly_v").get("")).containsExactly(0, 1, 2);
    assertThat(cluster.client().get(panel).path("warnings").toString()).doesNotContain("twice");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "twin"})
  void aDeleteByAFormerLabelNeverTakesBothCopies(String next) throws Exception {
    scrape(next);
    String metric = next + "_v";
    try {
      cluster.client().post("/admin/replica-label?interval=1h&name=" + next);
      for (String matcher : List.of("replica!='a'", "replica=''", "replica=~'b|'")) {
        assertThatIOException()
            .isThrownBy(() -> delete(metric + "{" + matcher + "}"))
            .withMessageContaining("replica was the replica label");
      }
      write(next, "c", 0, 300);
      delete(metric + "{replica!='a',replica!=''}");
    } finally {
      cluster.client().post("/admin/replica-label?interval=1h&name=replica");
    }
    assertThat(export(metric + "{replica=~'.*'}")).isEqualTo(Map.of("a", OF_A, "b", OF_B));
    delete(metric + "{replica!='a'}");
    assertThat(export(metric)).isEqualTo(Map.of("", OF_A));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSeriesFromBeforeTheLabelWasSetNeverCountsBesideItsCopy(boolean flushed) throws Exception {
    String name = "early" + flushed;
    try {
      cluster.client().post("/admin/replica-label?interval=1h&name=none");
      write(name, "a", 0, 10);
    } finally {
      cluster.client().post("/admin/replica-label?interval=1h&name=replica");
    }
    write(name, "a", 15, 11);
    write(name, "b", 17, 21);
    write(name, "a", 600, 12);
    if (flushed) {
      cluster.client().post("/admin/flush");
    }
    String ofA = name + "_v{replica='a'}";
    for (String query : List.of(ofA, "sum(" + ofA + ")", "sum(count_over_time(" + ofA + "[1m]))")) {
      assertThatIOException()
          .isThrownBy(() -> steps(query, 20, 20))
          .withMessageContaining("both before and after replica became the replica label");
    }
    assertThat(data("/api/v1/series?match[]=" + escape(ofA))).hasSize(1);
    JsonNode raw =
        data("/api/v1/query?query=" + escape(ofA + "[1h]") + "&time=" + (START_SECONDS + 700));
    assertThat(raw.path("result")).hasSize(1);
    assertThat(raw.at("/result/0/values").valueStream().map(point -> point.get(1).asString()))
        .containsExactly("10", "11", "12");
    assertThat(steps(ofA, 5, 605)).containsExactly(List.of(10, 11, 12));
    assertThat(steps("sum(" + ofA + ")", 5, 605)).containsExactly(List.of(10, 11, 12));
    assertThat(steps(name + "_v{replica='b'}", 20, 20)).containsExactly(List.of(21));
  }

  /** Each series' values, five minutes apart. */
  private static List<List<Integer>> steps(String query, int fromSecond, int toSecond)
      throws IOException {
    String path =
        "/api/v1/query_range?step=300&query=%s&start=%d&end=%d"
            .formatted(escape(query), START_SECONDS + fromSecond, START_SECONDS + toSecond);
    return cluster
        .client()
        .get(path)
        .at("/data/result")
        .valueStream()
        .map(
            series ->
                series
                    .path("values")
                    .valueStream()
                    .map(point -> Integer.valueOf(point.get(1).asString()))
                    .toList())
        .toList();
  }

  /** The first replica misses the third scrape. */
  private static void scrape(String measurement) throws Exception {
    for (int value : OF_A) {
      write(measurement, "a", 15 * (value - 100), value);
    }
    for (int value : OF_B) {
      write(measurement, "b", 15 * (value - 200) + 2, value);
    }
  }

  private static void write(String measurement, String replica, int second, int value)
      throws Exception {
    String line =
        "%s,job=j,replica=%s,zone=z v=%d %d000000000"
            .formatted(measurement, replica, value, START_SECONDS + second);
    assertThat(cluster.write(line).statusCode()).isEqualTo(204);
  }

  private static long linesOf(String path) throws IOException {
    try (var body = cluster.client().download(path)) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8).lines().count();
    }
  }

  private static void delete(String selector) throws IOException {
    cluster.client().post("/api/v1/admin/tsdb/delete_series?match[]=" + escape(selector));
  }

  private static JsonNode data(String path) throws IOException {
    return cluster.client().get(path + "&start=0&end=4000000000").path("data");
  }

  /** The values of each series, by its replica. */
  private static Map<String, List<Integer>> export(String... selectors) throws IOException {
    StringBuilder path = new StringBuilder("/api/v1/export?start=0");
    List.of(selectors).forEach(each -> path.append("&match[]=").append(escape(each)));
    Map<String, List<Integer>> found = new TreeMap<>();
    try (var lines = new ExportReader(cluster.client().download(path.toString()))) {
      while (lines.next()) {
        List<Integer> values = new ArrayList<>();
        for (int at = 0; at < lines.size(); at++) {
          values.add((int) lines.value(at));
        }
        assertThat(found.put(lines.labels().getOrDefault("replica", ""), values)).isNull();
      }
    }
    return found;
  }

  private static String skerry(String... words) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(Programs.skerry()));
    command.addAll(List.of(words));
    command.add("--url=" + cluster.url());
    return Programs.run(command.toArray(String[]::new));
  }
}
