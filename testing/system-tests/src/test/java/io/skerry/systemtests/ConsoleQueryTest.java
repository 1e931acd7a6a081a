package io.skerry.systemtests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.bench.store.StoreClient;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.testkit.Installed;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The console's editor, metric finder and graph, on awkward names and values. */
class ConsoleQueryTest {
  private static final String EDITOR = "#query >> .cm-content";
  private static final String SUGGESTION = "#query >> .cm-completionLabel";
  private static final long END = System.currentTimeMillis() / 1000;

  @TempDir static Path dir;
  private static LocalCluster cluster;
  private Browser browser;

  @BeforeAll
  static void writeAwkwardSeries() throws Exception {
    Installed.require("chromium");
    cluster = LocalCluster.start(dir, "--small --storage 1 --regions 1");
    String many =
        IntStream.range(0, 12_000)
            .mapToObj(i -> "m%d,meter=a%d v=1 TIME\n".formatted(i, i))
            .collect(joining());
    String awkward =
        """
        zebra,meter=zulu v=1 TIME
        odd,sum=a+b,way=nook,name=anna,host.name=web,größe/€=xl v=1 TIME
        """;
    String lines = (many + awkward).replace("TIME", END - 600 + "000000000");
    assertThat(cluster.write(lines).statusCode()).isEqualTo(204);
  }

  @AfterAll
  static void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @BeforeEach
  void startBrowser() throws Exception {
    browser = new Browser(dir);
  }

  @AfterEach
  void stopBrowser() {
    browser.close();
    assertThat(browser.exceptions()).isEmpty();
  }

  /** The cursor is at the first bar. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          odd_v{sum=~"|"};       odd_v{sum=~"a\\\\+b"}
          odd_v{sum="|"};        odd_v{sum="a+b"}
          odd_v{way="no|rth"};   odd_v{way="nook"}
          odd_v{"host.name"="|"}; odd_v{"host.name"="web"}
          odd_v{"größe/€"="|"};  odd_v{"größe/€"="xl"}
          sum(zebr|);            sum(zebra_v)
          sum(zebr|ae_v);        sum(zebra_v)
          odd_v{wa|yy="nook"};   odd_v{way="nook"}
          sum(histogram_q|odd_v); sum(histogram_quantileodd_v)
          odd_v{way=~"n|o|up"};  odd_v{way=~"nook|up"}
          {meter="zul|"};        {meter="zulu"}
          """)
  void aSuggestionSelectsWhatWasPicked(String typed, String completed) throws Exception {
    open(typed.replaceFirst("\\|", ""), 3600);
    browser.click(EDITOR);
    browser.press("End", 35, false);
    for (int at = typed.length() - 1; at > typed.indexOf('|'); at--) {
      browser.press("ArrowLeft", 37, false);
    }
    browser.press(" ", 32, true);
    // A new list lies outside the window until it has been measured.
    Await.until("a suggestion in view", () -> browser.isUncovered(SUGGESTION));
    browser.click(SUGGESTION);
    assertThat(browser.text(EDITOR)).isEqualTo(completed);
  }

  @Test
  void findsAMetricPastTheFirstTenThousand() throws Exception {
    open("vector(1)", 3600);
    browser.click("#find-metric");
    browser.awaitText("#metrics", "m0_v");
    browser.fill("#metric-filter", "BRA ze");
    browser.awaitText("#metric-note", "1 of 10,000 or more metrics");
    assertThat(browser.text("#metrics")).isEqualTo("zebra_v");
  }

  @ParameterizedTest
  @CsvSource({
    "vector(1), zebra_v",
    "sum(a) by (x), zebra_v",
    "a / ON (x), a / ON (x)zebra_v",
    "odd_v{way=\"nook\"}, zebra_v",
    "vector(1) +, vector(1) +zebra_v"
  })
  void aFoundMetricReplacesAFinishedQueryAndContinuesAnother(String typed, String expected)
      throws Exception {
    open("vector(2)", 3600);
    browser.fill(EDITOR, typed);
    browser.click("#find-metric");
    browser.awaitText("#metrics", "m0_v");
    browser.fill("#metric-filter", "zebra");
    browser.awaitText("#metric-note", "1 of 10,000");
    browser.click("#metrics button");

    assertThat(browser.text(EDITOR)).isEqualTo(expected);
  }

  @Test
  void saysWhenThePointsLieBetweenTheSteps() throws Exception {
    open("zebra_v", 7 * 86_400);
    browser.awaitText("#query-note", "between the graph's steps, which are 34 minutes apart");
    browser.type(EDITOR, "last_over_time(zebra_v[2016s])");
    browser.awaitText(".u-legend", "zebra_v");
  }

  @ParameterizedTest
  @CsvSource({"1, +Inf", "-1, -Inf", "0, NaN"})
  void showsValuesThatNoLineCan(int dividend, String value) throws Exception {
    open("vector(" + dividend + ") / 0", 3600);
    assertThat(browser.text("#query-note")).contains(value + " in 1 series");
    browser.mouse("mouseMoved", ".u-over", 0.5);
    browser.awaitText(".u-legend", value);
  }

  @Test
  void aChangeOfZoneKeepsAFixedStartBesideAMovingEnd() throws Exception {
    open("vector(1)", 3600);
    browser.fill("#from", "2026-03-29 12:00");
    browser.fill("#to", "now");
    browser.choose("#zone", "Asia/Tokyo");
    assertThat(browser.value("#from") + " to " + browser.value("#to"))
        .isEqualTo("2026-03-29 21:00:00 to now");
  }

  private void open(String query, int seconds) throws InterruptedException {
    String link =
        "/#query=%s&range=%d&end=%d&zone=UTC".formatted(StoreClient.escape(query), seconds, END);
    browser.open(cluster.url().resolve(link));
    browser.awaitText("#query-note", "series");
    browser.awaitText("#summary", "Regions served");
  }
}
