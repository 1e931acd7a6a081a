package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.NodeProcess;
import io.skerry.systemtests.harness.Programs;
import io.skerry.testkit.Installed;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The alert rules that ship in {@code deploy}. */
class ExampleAlertsTest {
  private static final Path RULES = Path.of("../../deploy/alerts.yml");

  @Test
  void promtoolAcceptsThem() throws Exception {
    Installed.require("promtool");
    assertThat(Programs.run("promtool", "check", "rules", RULES.toString())).contains("SUCCESS");
  }

  @Test
  void theyFireForALostTopicAndForDamageAtAStart() throws Exception {
    Installed.require("promtool");
    assertThat(Programs.run("promtool", "test", "rules", "src/test/resources/example-alerts.yml"))
        .contains("SUCCESS");
  }

  @Test
  void eachHasAFaultInAlertsFireTest() throws Exception {
    assertThat(Files.readString(Path.of("src/test/java/io/skerry/systemtests/AlertsFireTest.java")))
        .contains(
            Pattern.compile("alert: Skerry(\\w+)")
                .matcher(Files.readString(RULES))
                .results()
                .map(alert -> '"' + alert.group(1) + '"')
                .toList());
  }

  @Test
  void aRunningClusterHasEveryMetricThatTheyName(@TempDir Path dir) throws Exception {
    List<String> named =
        Pattern.compile("skerry_\\w+")
            .matcher(Files.readString(RULES))
            .results()
            .map(MatchResult::group)
            .toList();
    try (var cluster = LocalCluster.start(dir, "--small --storage 1 --regions 2")) {
      StringBuilder all = new StringBuilder();
      for (NodeProcess node : cluster.nodes()) {
        try (InputStream body =
            new StoreClient(List.of(node.url()), null).open("GET", "/metrics")) {
          all.append(new String(body.readAllBytes(), StandardCharsets.UTF_8));
        }
      }
      assertThat(all.toString().lines().map(line -> line.split("[ {]", 2)[0]).distinct())
          .containsAll(named);
    }
  }
}
