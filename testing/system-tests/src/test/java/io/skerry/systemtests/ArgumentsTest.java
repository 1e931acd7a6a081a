package io.skerry.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import io.skerry.testkit.Installed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command does what was typed or refuses, whatever its settings and its shell's surroundings. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ArgumentsTest {
  @TempDir private static Path dir;

  private static LocalCluster cluster;

  private record Outcome(int code, String output) {}

  @BeforeAll
  static void start() throws Exception {
    cluster = LocalCluster.start(dir, "--small --storage 1 --controllers 1 --regions 2");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aSwitchThatIsOnInTheSettingsStaysOnWithItsFlag() throws Exception {
    write("dry,site=a v=1");
    Files.writeString(dir.resolve("dry.conf"), "yes = true\ndry-run = true\n");
    succeeds("skerry delete --config dry.conf --match dry_v --dry-run");
    succeeds("SKERRY_DRY_RUN=true skerry delete --yes --match dry_v --dry-run");
    assertThat(sites("dry_v")).containsExactly("a");
    succeeds(
        "SKERRY_DRY_RUN=true SKERRY_YES=true skerry delete --yes --match dry_v --dry-run=false");
    assertThat(sites("dry_v")).isEmpty();
  }

  @Test
  void theEnvironmentMayChooseTheCollectorAndAJvmsErrorIsShown() throws Exception {
    String node = " skerry gateway --small --id g9 --dir g9 --store .";
    assertThat(shell("JAVA_TOOL_OPTIONS=-XX:+UseParallelGC" + node).output())
        .contains("holds no cluster");
    assertThat(shell("JAVA_TOOL_OPTIONS='-XX:+UseG1GC -XX:+UseZGC'" + node).output())
        .contains("Multiple garbage collectors");
  }

  @Test
  void settingsAreTakenAsTheyStand() throws Exception {
    write("plain,site=a$$b v=1\nplain,site=a$b v=1\nplain,site=${HOME} v=1");
    Files.writeString(dir.resolve("template.conf"), "start = ${FROM}\n");
    Outcome unfilled = shell("skerry delete --config template.conf --match plain_v --yes");
    assertThat(unfilled.code()).isNotZero();
    assertThat(unfilled.output()).contains("${FROM}");
    succeeds("SKERRY_MATCH='plain_v{site=\"a$$b\"}' skerry delete --yes");
    succeeds("SKERRY_MATCH='plain_v{site=\"${HOME}\"}' skerry delete --yes");
    assertThat(sites("plain_v")).containsExactly("a$b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"LANG=zz_ZZ.UTF-8", "LANG=C.UTF-8 LC_TIME=zz_ZZ.UTF-8", "LANG=C"})
  void selectorsAreUtf8InALocaleThatIsMissing(String locale) throws Exception {
    write("city,site=Köln v=1\ncity,site=Bonn v=1");
    succeeds(
        "unset LC_ALL LC_CTYPE; "
            + locale
            + " skerry delete --yes --match $'city_v{site!=\"K\\xc3\\xb6ln\"}'");
    assertThat(sites("city_v")).containsExactly("Köln");
  }

  @Test
  void relativePathsHoldInAFolderThatCannotBeListed() throws Exception {
    Installed.require("setpriv");
    write("drop,site=a v=1");
    // Root has to give up its right to read everything.
    succeeds(
        """
        mkdir -m 300 drop && cd drop && mkdir copies && trap 'chmod 700 .' EXIT
        [[ $EUID != 0 ]] || as='setpriv --inh-caps=-all --bounding-set=-dac_override,-dac_read_search'
        $as skerry export drop_v -o out.jsonl && $as skerry backup --to copies/b
        """);
    assertThat(dir.resolve("drop/out.jsonl")).content().contains("drop_v");
    assertThat(dir.resolve("drop/copies")).isNotEmptyDirectory();
  }

  @Test
  void textThatTheLocaleCannotDecodeIsRefused() throws Exception {
    String latin1 = "$'latin_v{site!=\"K\\xf6ln\"}'";
    for (String command :
        List.of(
            "skerry delete --yes --match " + latin1,
            "SKERRY_MATCH=" + latin1 + " skerry delete --yes")) {
      Outcome outcome = shell("LC_ALL=C.UTF-8 " + command);
      assertThat(outcome.code()).isEqualTo(2);
      assertThat(outcome.output()).contains("is not text in this locale's encoding");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "retention 7y --yes --match a --match b",
        "delete --yes --match a --start 1 --end 2 --match b --start 3 --end 4"
      })
  void aRepeatedFlagIsNotDropped(String words) throws Exception {
    Outcome outcome = shell("skerry " + words);
    assertThat(outcome.code()).isEqualTo(2);
    assertThat(outcome.output()).contains("should be specified only once");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "skerry --config node.conf gateway",
        "skerry --config=node.conf gateway",
        "JAVA_TOOL_OPTIONS=-verbose:gc skerry gateway --config node.conf"
      })
  void aNodeGetsItsHeapHoweverItIsStarted(String command) throws Exception {
    Path home = Files.createTempDirectory(dir, "node");
    Files.writeString(
        dir.resolve("node.conf"),
        "id = %s\nstore = cluster/store\ndir = %s\nlisten = 127.0.0.1:%d\npeer-listen = 127.0.0.1:%d\nheap = 600MiB\ngateway-buffer = 32MiB\n"
            .formatted(home.getFileName(), home, Programs.freePort(), Programs.freePort()));
    try (var node =
        Programs.start(
            home.resolve("../" + home.getFileName() + ".log").normalize(),
            bash(command.replace("skerry ", "exec skerry ")))) {
      Await.until(
          "the launcher has become the JVM",
          () -> {
            node.checkAlive();
            // For a moment during the exec, a process has no arguments.
            return node.process()
                .info()
                .arguments()
                .map(List::of)
                .orElse(List.of())
                .contains("-jar");
          });
      assertThat(node.process().info().arguments().orElseThrow())
          .contains("-Xmx600m", "-XX:+ExitOnOutOfMemoryError");
    }
  }

  @Test
  void aNodeRefusesSettingsThatItCouldReadOnlyOnce() throws Exception {
    Outcome outcome =
        shell("skerry gateway --config <(echo 'tokens-file = t') --id g9 --store absent --dir g9");
    assertThat(outcome.code()).isEqualTo(2);
    assertThat(outcome.output()).contains("must be a regular file");
  }

  @Test
  void anExportToStandardOutputByNameHoldsOnlyItsData() throws Exception {
    write("named,site=a v=1");
    succeeds("skerry export named_v -o /dev/stdout > by-name && skerry export named_v > plain");
    assertThat(dir.resolve("by-name"))
        .isNotEmptyFile()
        .hasSameBinaryContentAs(dir.resolve("plain"));
  }

  @Test
  void anExportToADescriptorKeepsWhatItsFileHolds() throws Exception {
    write("added,site=a v=1");
    succeeds(
        "echo first > added && skerry export added_v -o /dev/stdout >> added"
            + " && skerry export added_v -o /dev/fd/3 3>> added");
    assertThat(Files.readAllLines(dir.resolve("added"))).hasSize(3).startsWith("first");
  }

  @Test
  void anImportTakesWhateverAnExportWrote() throws Exception {
    Installed.require("curl");
    String tags = IntStream.range(0, 255).mapToObj(",t%d=x"::formatted).collect(joining());
    String longName = "n".repeat(1024);
    Files.write(
        dir.resolve("odd.lp"),
        List.of(
            "unset_clock v=0 1728000000000000",
            "m".repeat(1024) + " " + "f".repeat(1024) + "=1",
            "many," + longName + "=own" + tags + " v=1"));
    String export = "skerry export '{db=\"odd\"}'";
    succeeds(
        "curl -sSf --data-binary @odd.lp \"$SKERRY_URL/write?db=odd&precision=ns&extra_label=%s=x\" && %s -o odd"
            .formatted(longName, export));
    succeeds("skerry delete --yes --match '{db=\"odd\"}' && skerry import odd");
    succeeds(export + " -o copy");
    assertThat(Files.readAllLines(dir.resolve("copy")))
        .hasSize(3)
        .containsExactlyInAnyOrderElementsOf(Files.readAllLines(dir.resolve("odd")));
  }

  @Test
  void anImportNamesEachLineThatItLeftOut() throws Exception {
    int lines = 25_000;
    String bad = "{\"metric\":{\"__name__\":\"bad\"},\"values\":[\"1\"],\"timestamps\":[1]}\n";
    Files.writeString(dir.resolve("bad"), bad.repeat(lines));
    Outcome outcome = shell("skerry import bad");
    assertThat(outcome.code()).isOne();
    assertThat(
            Pattern.compile("bad, line (\\d+): ")
                .matcher(outcome.output())
                .results()
                .map(line -> line.group(1))
                .distinct()
                .count())
        .isEqualTo(lines);
  }

  private static void write(String lines) throws Exception {
    assertThat(cluster.write(lines).statusCode()).isEqualTo(204);
  }

  private static List<String> sites(String metric) throws IOException {
    return cluster.client().get("/api/v1/series?match=" + metric).findValuesAsString("site");
  }

  private static void succeeds(String line) throws Exception {
    Outcome outcome = shell(line);
    assertThat(outcome.code()).as(outcome.output()).isZero();
  }

  private static Outcome shell(String line) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(bash(line)).redirectErrorStream(true).start();
    process.getOutputStream().close();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Outcome(process.waitFor(), output);
  }

  private static List<String> bash(String line) {
    return List.of(
        "bash",
        "-c",
        "cd \"$1\"; PATH=$2:$PATH; export SKERRY_URL=$3; " + line,
        "-",
        dir.toString(),
        Path.of(Programs.skerry()).getParent().toString(),
        cluster.url().toString());
  }
}
