package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.skerry.api.console.ConsoleApi;
import io.skerry.bench.store.StoreClient;
import io.skerry.control.admin.AdminReply;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.HttpServer;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import io.skerry.runtime.security.Credentials;
import io.skerry.runtime.security.Tokens;
import io.skerry.systemtests.faults.Reboots;
import io.skerry.systemtests.harness.Await;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.systemtests.harness.Programs;
import io.skerry.testkit.Installed;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The console in Chromium. Pictures of each case are left in {@code target}. */
class ConsoleTest {
  private static final String MARKUP = "<img src=x>";

  private static final String EDITOR = "#query >> .cm-content";

  @TempDir Path dir;

  @BeforeEach
  void needsChromium() {
    Installed.require("chromium", "chromedriver");
  }

  @Test
  void servesAnOperatorOnARunningCluster() throws Exception {
    String shape =
        "--small --storage 2 --regions 9 --topics 3 --balance off --write-buffer 16MiB"
            + " --spill 0 --partition-by site";
    try (var cluster = LocalCluster.start(dir, shape);
        var browser = new Browser(dir)) {
      long now = System.currentTimeMillis() / 1000;
      for (int age = 1; age < 50; age++) {
        String site = MARKUP.replace(" ", "\\ ").replace("=", "\\=");
        long time = now - age * 60L;
        String lines =
            "feeder,site=%s voltage=%s %s000000000\nmeter,site=b total=%s %s000000000"
                .formatted(site, 230 + age % 7, time, 123_456_789_012L - age, time);
        assertThat(cluster.write(lines).statusCode()).isEqualTo(204);
      }
      browser.open(cluster.url());
      browser.awaitText("#summary", "Regions served9 of 9");
      assertThat(browser.count("#storage tbody tr")).isEqualTo(2);
      assertThat(browser.count("#topics tbody tr")).isEqualTo(3);

      findsMetricsAndGraphsThem(browser);
      keepsTimesAndLinks(browser, cluster.url(), now);
      findsMovesAndDrains(browser, cluster);
      namesAFailingStore(browser, cluster);
      namesALostQuorum(browser, cluster);
      keepsTheOutageWhileALogNodeStarts(cluster);

      cluster.node("g1").kill();
      browser.awaitText("#problem", "cannot be reached. Check that it runs");
      assertThat(browser.text("#problem")).startsWith("Showing the cluster as of");
      assertThat(browser.count("img")).isZero();
      assertThat(browser.exceptions()).isEmpty();
      assertThat(browser.requests())
          .allMatch(url -> url.startsWith(cluster.url().toString()) || url.startsWith("data:"));
    }
  }

  private static void findsMetricsAndGraphsThem(Browser browser) throws Exception {
    browser.click("#find-metric");
    browser.awaitText("#metric-note", "2 of 2 metrics");
    browser.fill("#metric-filter", "TOT met");
    browser.click("#metrics button");
    browser.awaitText(".u-legend", "meter_total{site=\"b\"}");
    browser.mouse("mouseMoved", ".u-over", 0.5);
    browser.awaitText("#tip", "1234567889");
    browser.screenshot(Path.of("target/console-long-labels.png"));
    assertThat(browser.evaluate("document.querySelector('.u-over').offsetLeft").asInt())
        .as("room for twelve digits")
        .isGreaterThan(85);

    browser.click("#find-metric");
    browser.awaitText("#metric-note", "of 2 metrics");
    browser.fill("#metric-filter", "volt");
    browser.click("#metrics button");
    browser.awaitText(".u-legend", "feeder_voltage{");
    assertThat(browser.text(EDITOR)).isEqualTo("feeder_voltage");

    browser.type(EDITOR, "rate(feeder_votlage[5m])");
    browser.awaitText(
        "#query-note",
        "No metric named feeder_votlage has points in this range. Did you mean feeder_voltage?");
    browser.fill(EDITOR, "sum(feeder_v");
    browser.awaitText("#query >> .cm-tooltip", "feeder_voltage");
    browser.fill(EDITOR, "feeder_voltage{site=\"<");
    browser.awaitText("#query >> .cm-tooltip", MARKUP);
    browser.type(EDITOR, "sum(");
    browser.await("document.querySelector('#query-note.bad') !== null");
    browser.type(EDITOR, "max by (site) (feeder_voltage)");
    browser.awaitText(".u-legend", "{site=\"" + MARKUP + "\"}");
  }

  private static void keepsTimesAndLinks(Browser browser, URI url, long now) throws Exception {
    assertThat(linked(browser, "end")).isGreaterThanOrEqualTo(now);
    browser.evaluate("window.unreloaded = true; location.reload()");
    browser.await("!window.unreloaded && document.querySelector('.u-legend') !== null");
    browser.awaitText("#summary", "Regions served");
    assertThat(browser.value("#from") + " to " + browser.value("#to")).isEqualTo("now-1h to now");
    browser.mouse("mousePressed", ".u-over", 0.5);
    browser.mouse("mouseMoved", ".u-over", 0.6);
    browser.mouse("mouseMoved", ".u-over", 0.75);
    browser.mouse("mouseReleased", ".u-over", 0.75);
    assertThat(linked(browser, "range")).isBetween(850L, 950L);

    browser.choose("#zone", "Europe/Oslo");
    browser.fill("#from", "2026-03-29 01:00");
    browser.type("#to", "2026-03-29 04:00");
    assertThat(linked(browser, "range")).as("across a change of clocks").isEqualTo(7200);
    browser.choose("#zone", "UTC");
    assertThat(browser.value("#to")).isEqualTo("2026-03-29 02:00:00");
    browser.type("#from", "2026-02-30");
    browser.awaitText("#query-note", "is not a time");

    // Only the fragment differs, so the page is not loaded again.
    browser.open(url.resolve("/#query=vector(7)&range=600&end=1700000000&zone=Asia%2FTokyo"));
    browser.awaitText(EDITOR, "vector(7)");
    browser.awaitText("#query-note", "1 series");
    assertThat(browser.value("#to")).isEqualTo("2023-11-15 07:13:20");
    browser.mouse("mouseMoved", ".u-over", 0.5);
    browser.awaitText("#tip", "7 at 2023-11-15 07:08:");
    browser.open(url.resolve("/#query=feeder_voltage&range=3600"));
    browser.awaitText(".u-legend", "feeder_voltage{");
  }

  private static long linked(Browser browser, String name) {
    return browser
        .evaluate("Number(new URLSearchParams(location.hash.slice(1)).get('" + name + "'))")
        .asLong();
  }

  private static void findsMovesAndDrains(Browser browser, LocalCluster cluster) throws Exception {
    int region =
        cluster
            .client()
            .get("/admin/locate?series=" + StoreClient.escape("{site=\"b\"}"))
            .path("region")
            .asInt();
    String from = cluster.regionLeader(region).id();
    String to = from.equals("s1") ? "s2" : "s1";
    browser.type("#locate", "meter_total");
    browser.awaitText("#locate-note", "Region " + region + ", on " + from);
    browser.click("#regions [data-action=move]");
    browser.click("#confirm-yes");
    browser.awaitText("#action-note", to + " leads region " + region);
    browser.awaitText("#moves", from + to + "operatordone");
    browser.awaitText("#locate-note", "Region " + region + ", on " + to);
    browser.type("#locate", "nothing_stored");
    browser.awaitText("#locate-note", "no such series is stored");
    browser.screenshot(Path.of("target/console-small.png"));

    cluster.node(to).kill();
    browser.awaitText("#storage tbody tr", to + "down");
    browser.awaitText("#moves", "failover");
    browser.awaitText("#problems", "runs without node " + to);
    cluster.node(to).start();
    browser.awaitText("#storage", to + "up");

    browser.click("[data-action=drain][data-subject=" + from + "]");
    browser.click("#confirm-yes");
    browser.awaitText("#storage", from + "drained0");
    browser.click("[data-action=drain][data-subject=" + to + "]");
    browser.click("#confirm-yes");
    browser.awaitText("#action-note", "failed: draining " + to + " needs 1 other storage");
    browser.click("[data-action=undrain]");
    browser.awaitText("#storage", from + "up");
  }

  private static void namesAFailingStore(Browser browser, LocalCluster cluster) throws Exception {
    Path store = cluster.dataDir().resolve("store");
    Path away = Files.move(store, store.resolveSibling("away"));
    Files.createFile(store);
    // One region takes every write, and can flush none of them.
    // Text that packs well would shrink to nothing in its local files.
    Random random = new Random(1);
    byte[] padding = new byte[750];
    long[] row = {0};
    Await.until(
        "the region is hot",
        () -> {
          StringBuilder lines = new StringBuilder();
          for (int i = 0; i < 12_000; i++) {
            random.nextBytes(padding);
            lines.append(
                "log,site=b line=\"%s\" %d\n"
                    .formatted(Base64.getEncoder().encodeToString(padding), row[0]++));
          }
          cluster.write(lines.toString());
          return cluster.client().get("/admin/problems").toString().contains("hot region");
        });
    browser.awaitText("#problems", "Writes to hot region");
    browser.awaitText("#problems", "The object store is failing for node");
    browser.screenshot(Path.of("target/console-store.png"));
    Files.delete(store);
    Files.move(away, store);
    browser.await("document.querySelector('#problems li, #storage .bad') === null");
  }

  private static void namesALostQuorum(Browser browser, LocalCluster cluster) throws Exception {
    cluster.awaitHealthy();
    browser.evaluate("getSelection().selectAllChildren(document.body)");
    cluster.node("l1").sendKill();
    cluster.node("l2").kill();
    // Nothing can be recorded now, so this move stays under way.
    browser.click("#regions [data-action=move]");
    browser.click("#confirm-yes");
    browser.awaitText("#summary", "Moves under way1");
    browser.awaitText("#problems .blocking", "log nodes l1, l2 are down");
    browser.awaitText("#summary", "Regions served0 of 9");
    browser.awaitText("#summary", "Writes0 B/s");
    assertThat(browser.text("#problems")).contains("All writes", "Start l1, l2 again");
    browser.screenshot(Path.of("target/console-no-quorum.png"));
    assertThat(Programs.run(Programs.skerry(), "status", "--url", cluster.url().toString()))
        .contains(
            "BLOCKED", "log nodes l1, l2 are down", "Start l1, l2 again", "9 regions: 9 blocked");
    for (JsonNode node : cluster.client().get("/admin/nodes")) {
      if (node.path("role").asString().equals("storage")) {
        assertThat(cluster.regionsLedBy(cluster.node(node.path("id").asString())))
            .hasSize(node.path("leads").asInt());
      }
    }
  }

  private static void keepsTheOutageWhileALogNodeStarts(LocalCluster cluster) throws Exception {
    // With its marker it would rejoin at once, and the outage would be over.
    Reboots.loseMarker(cluster.node("l1"));
    cluster.node("l1").start();
    Await.until(
        "the controller has heard l1's replicas",
        () -> {
          assertThat(cluster.client().get("/admin/problems").toString()).contains("are blocked");
          return cluster.client().get("/admin/topics").toString().contains("l1: recovering");
        });
  }

  @Test
  void aFirstSplitIsNoOutageAndIsListed() throws Exception {
    try (var cluster = LocalCluster.start(dir, "--small --storage 1 --regions 2");
        var browser = new Browser(dir)) {
      var split =
          CompletableFuture.runAsync(
              () ->
                  assertThatNoException()
                      .isThrownBy(() -> cluster.client().post("/admin/regions/0/split")));
      while (!split.isDone()) {
        assertThat(cluster.client().get("/admin/problems").toString())
            .doesNotContain("\"blocking\":true");
      }
      split.join();
      browser.open(cluster.url());
      browser.awaitText("#moves", "into 3 and 4, since an operator asked");
    }
  }

  @Test
  void staysUsableAtFullSizeBehindAToken() throws Exception {
    var local = HttpServer.Options.local();
    Tokens tokens = Tokens.parse("tokens", "admin 0123456789abcdef0123\n");
    var options =
        new HttpServer.Options(
            local.address(), 1, local.limits(), () -> Credentials.withoutTls(tokens));
    try (var server = new HttpServer(options, largeCluster());
        var browser = new Browser(dir)) {
      browser.open(URI.create("http://127.0.0.1:" + server.port() + "/"));
      browser.awaitText("#problem", "needs an admin token");
      browser.type("#token", "0123456789abcdef0123");
      browser.awaitText("#summary", "12,000 of 12,000");
      assertThat(browser.text("#problem")).isEmpty();
      assertThat(browser.count("#storage tbody tr")).isEqualTo(150);
      assertThat(browser.text("#storage tbody tr:nth-child(2)"))
          .startsWith("s78")
          .contains("slow", "340 ms");
      assertThat(browser.count("*")).isLessThan(10_000);
      assertThat(browser.text("#storage tbody tr")).startsWith("s77" + MARKUP + "down");
      assertThat(browser.evaluate("document.documentElement.scrollWidth <= innerWidth").asBoolean())
          .isTrue();
      browser.screenshot(Path.of("target/console-large.png"));

      keepsFocusSelectionAndClicks(browser);
      assertThat(browser.count("#regions tbody tr")).isEqualTo(80);
      browser.type("#region-filter", "11999");
      assertThat(browser.text("#regions tbody")).startsWith("11999actives149");

      browser.setSize(1500, 700);
      browser.evaluate(
          "window.unreloaded = true; location.href = '/?again#query=vector(7)&range=600'");
      browser.await("!window.unreloaded && document.querySelector('#storage canvas') !== null");
      browser.await(
          "scrollY > 0 && document.querySelector('#query-section').getBoundingClientRect().bottom"
              + " <= innerHeight");
      assertThat(browser.count("img")).isZero();
      assertThat(browser.exceptions()).isEmpty();
    }
  }

  /** Every refresh changes each node's rate, and so the order of the rows. */
  private static void keepsFocusSelectionAndClicks(Browser browser) throws Exception {
    browser.evaluate(
        "document.querySelector('#storage"
            + " [data-subject=s5]').focus();getSelection().selectAllChildren(document.querySelector('#storage"
            + " [data-key=s9] td:nth-child(6)'))");
    String selected = browser.evaluate("getSelection().toString()").asString();
    String before = browser.text("#storage");
    Await.until("a refresh", () -> !browser.text("#storage").equals(before));
    assertThat(browser.evaluate("getSelection().toString()").asString())
        .endsWith("/s")
        .isEqualTo(selected);
    assertThat(browser.evaluate("document.activeElement.textContent").asString()).isEqualTo("s5");

    String button = "#storage tbody tr:nth-child(3) button";
    browser.mouse("mouseMoved", button, 0.5);
    browser.mouse("mousePressed", button, 0.5);
    String pressed = browser.text(button);
    browser.awaitRequests("admin/nodes", 2);
    browser.mouse("mouseReleased", button, 0.5);
    assertThat(browser.value("#region-filter")).isEqualTo(pressed);
  }

  /** The console's own files, with made-up listings of 150 nodes, 12,000 regions and 60 topics. */
  private static List<Route> largeCluster() {
    Random random = new Random(1);
    List<AdminReply.RegionView> regions = new ArrayList<>();
    for (int id = 0; id < 12_000; id++) {
      long rate = (long) (3_000 * Math.exp(1.2 * random.nextGaussian()));
      regions.add(
          new AdminReply.RegionView(
              id, "s" + id / 80, List.of(), 3, id / 200, "active", rate * 900, rate, ""));
    }
    List<String> replicas = List.of("l1", "l2", "l3");
    List<AdminReply.TopicView> topics =
        IntStream.range(0, 60)
            .mapToObj(
                id ->
                    new AdminReply.TopicView(
                        id,
                        "l1",
                        replicas,
                        replicas,
                        1L << 30,
                        List.of(id * 200),
                        "",
                        false,
                        0,
                        false))
            .toList();
    List<AdminReply.MoveView> moves =
        IntStream.range(0, 200)
            .mapToObj(
                id ->
                    new AdminReply.MoveView(id, "s0", "s1", "balance", "aborted", 0, 40, 0, MARKUP))
            .toList();
    List<Route> routes = new ArrayList<>(ConsoleApi.routes());
    routes.add(
        listing(
            "nodes",
            () ->
                IntStream.range(0, 150)
                    .mapToObj(node -> storageNode(node, random.nextInt(1 << 20)))
                    .toList()));
    routes.add(listing("problems", List::of));
    routes.add(listing("regions", () -> regions));
    routes.add(listing("topics", () -> topics));
    routes.add(listing("moves", () -> moves));
    return routes;
  }

  private static AdminReply.NodeView storageNode(int number, long rate) {
    String zone = number == 77 ? MARKUP : "zone-" + number % 3;
    String state = number == 77 ? "down" : number == 78 ? "slow" : "up";
    long bytes = number == 78 ? 0 : rate + 1;
    return new AdminReply.NodeView(
        "s" + number,
        "storage",
        state,
        zone,
        "host:1",
        80,
        0,
        bytes,
        rate * 900,
        2L << 30,
        "",
        number == 78 ? 340_000 : 21_000);
  }

  private static Route listing(String name, Supplier<List<?>> items) {
    JsonMapper json =
        JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
    return Route.get(
        "/admin/" + name,
        Access.ADMIN,
        http -> http.respond(200, HttpExchange.JSON, json.writeValueAsString(items.get())));
  }
}
