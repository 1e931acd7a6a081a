package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An import sends over several connections, and a series' later line must win all the same. */
class ImportOrderTest {
  private static final int METERS = 500;
  private static final String ADMIN = "a-test-token-for-root";
  private static final String CONFINED = "a-test-token-for-grid";

  /** Labels of an earlier line and of a later one, which are stored alike. */
  private static final List<List<String>> SPELLINGS =
      List.of(
          List.of(",'phase':''", ""),
          List.of("", ",'site':'s1'"),
          List.of(",'site':'s2'", ",'site':'s1','exported_site':'s2'"),
          List.of(",'db':'grid'", ""),
          List.of(",'db':'old'", ",'exported_db':'old'"));

  @Test
  void theEarlierOfTwoSpellingsGetsTheName(@TempDir Path dir) throws Exception {
    List<String> lines = new ArrayList<>();
    String line =
        "{'metric':{'__name__':'%s','k':'v'},'spelling':'%s','values':[1],'timestamps':[1700000000000]}"
            .replace('\'', '"');
    for (int name = 0; name < 100; name++) {
      lines.add(line.formatted("grid_power_max" + name, "grid_power"));
      lines.add(line.formatted("grid_power_max" + name + "::grid", "::grid"));
    }
    Path file = Files.write(dir.resolve("lines.jsonl"), lines);
    try (LocalCluster cluster = LocalCluster.start(dir, "--small --storage 1 --controllers 1")) {
      String url = "--url=" + cluster.url();
      Programs.run(Programs.skerry(), "import", url, file.toString());
      Path back = dir.resolve("back.jsonl");
      Programs.run(Programs.skerry(), "export", url, "{k='v'}", "-o", back.toString());
      assertThat(Files.readAllLines(back)).hasSize(200).noneMatch(each -> each.contains("::grid_"));
    }
  }

  /** Long labels make the import cut its requests every 200 points, and so within some line. */
  @Test
  void twoValuesForOneTimestampAreRefusedWhereverARequestEnds(@TempDir Path dir) throws Exception {
    String line =
        "{'metric':{'__name__':'m','pad':'%s'},'values':[1,2%s],'timestamps':[%d,%3$d%s]}"
            .replace('\'', '"');
    List<String> lines = new ArrayList<>();
    for (int time = 0; time < 600; time++) {
      boolean longer = time % 50 == 0;
      lines.add(
          line.formatted("x".repeat(15_000), longer ? ",3" : "", time, longer ? "," + time : ""));
    }
    String file = Files.write(dir.resolve("lines.jsonl"), lines).toString();
    try (LocalCluster cluster = LocalCluster.start(dir, "--small --storage 1 --controllers 1")) {
      String url = "--url=" + cluster.url();
      assertThatThrownBy(() -> Programs.run(Programs.skerry(), "import", url, file))
          .hasMessageContaining("line 600: it has two values");
      assertThat(cluster.client().open("GET", "/api/v1/export?match=m")).isEmpty();
    }
  }

  @Test
  void aRestoredSeriesJoinsItsOwnSpelling(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, "--small --storage 1 --controllers 1")) {
      String url = "--url=" + cluster.url();
      String backup = dir.resolve("backup").toString();
      cluster.write("a_b,k=v c=1 1000000\na,k=v b_c=2 1000000");
      Programs.run(Programs.skerry(), "backup", url, "--to", backup);
      cluster
          .client()
          .open("POST", "/api/v1/admin/tsdb/delete_series?match=a_b_c&match=a_b_c::a")
          .close();
      cluster.write("a,k=v b_c=2 2000000\na_b,k=v c=1 2000000");
      Programs.run(Programs.skerry(), "restore", url, "--from", backup, "--match", "{k='v'}");
      Path back = dir.resolve("back.jsonl");
      Programs.run(Programs.skerry(), "export", url, "{k='v'}", "-o", back.toString());
      assertThat(Files.readString(back).replace(".0", "")).contains("[1,1]", "[2,2]");
    }
  }

  @Test
  void anImportedSeriesKeepsItsSpelling(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(dir, "--small --storage 1 --controllers 1")) {
      String url = "--url=" + cluster.url();
      Path file = dir.resolve("lines.jsonl");
      cluster.write("a_b,k=flushed c=1 1000000\na,k=corrected b_c=1 1000000");
      cluster.client().open("POST", "/admin/flush").close();
      cluster.write("a_b,k=buffered c=1 1000000");
      Programs.run(Programs.skerry(), "export", url, "a_b_c", "-o", file.toString());
      Programs.run(Programs.skerry(), "import", url, "--extra-label=copy=yes", file.toString());
      for (String key : List.of("flushed", "corrected", "buffered")) {
        cluster.write("a,copy=yes,k=" + key + " b_c=2 1000000");
      }
      Path back = dir.resolve("back.jsonl");
      Programs.run(Programs.skerry(), "export", url, "{copy='yes'}", "-o", back.toString());
      assertThat(Files.readAllLines(back))
          .hasSize(5)
          .filteredOn(line -> line.contains("a_b_c::a"))
          .hasSize(2)
          .noneMatch(line -> line.contains("corrected") || line.contains("spelling"));
    }
  }

  @Test
  void whicheverWayItsLabelsAreSpelled(@TempDir Path dir) throws Exception {
    List<String> lines = new ArrayList<>();
    for (int value = 0; value < 2; value++) {
      for (int way = 0; way < SPELLINGS.size(); way++) {
        for (int meter = 0; meter < METERS; meter++) {
          lines.add(
              "{'metric':{'__name__':'kwh','way':'%d','m':'%d'%s},'values':[%d],'timestamps':[1700000000000]}"
                  .formatted(way, meter, SPELLINGS.get(way).get(value), value)
                  .replace('\'', '"'));
        }
      }
    }
    Path file = Files.write(dir.resolve("lines.jsonl"), lines);
    Path tokens =
        Files.writeString(
            dir.resolve("tokens"), "admin " + ADMIN + "\nwrite " + CONFINED + " db=grid\n");
    String options =
        "--small --storage 1 --controllers 1 --tokens-file %s --token %s".formatted(tokens, ADMIN);
    try (LocalCluster cluster = LocalCluster.start(dir, options)) {
      String url = "--url=" + cluster.url();
      Programs.run(
          Programs.skerry(),
          "import",
          url,
          "--token=" + CONFINED,
          "--extra-label=site=s1",
          file.toString());
      Path back = dir.resolve("back.jsonl");
      Programs.run(
          Programs.skerry(), "export", url, "--token=" + ADMIN, "kwh", "-o", back.toString());
      assertThat(Files.readAllLines(back))
          .hasSize(SPELLINGS.size() * METERS)
          .filteredOn(line -> !line.contains("\"values\":[1"))
          .size()
          .isZero();
    }
  }
}
