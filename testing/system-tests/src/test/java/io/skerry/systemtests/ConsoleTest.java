package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.api.console.ConsoleApi;
import io.skerry.control.admin.AdminReply;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.HttpServer;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import io.skerry.runtime.security.Tokens;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.testkit.Installed;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The console in Chromium. Pictures of each case are left in {@code target}. */
class ConsoleTest {
  private static final String MARKUP = "<img src=x>";

  @TempDir Path dir;

  @BeforeEach
  void needsChromium() {
    Installed.require("chromium", "chromedriver");
  }

  @Test
  void showsARunningClusterAndGraphsAQuery() throws Exception {
    try (var cluster = LocalCluster.start(dir, "--small --storage 2 --regions 8 --balance off");
        var browser = new Browser(dir)) {
      long now = System.currentTimeMillis();
      for (int age = 1; age < 50; age++) {
        String line =
            "feeder,site=%s voltage=%s %s000000"
                .formatted(
                    MARKUP.replace(" ", "\\ ").replace("=", "\\="),
                    230 + age % 7,
                    now - age * 60_000L);
        assertThat(cluster.write(line).statusCode()).isEqualTo(204);
      }
      cluster.move(cluster.regionsLedBy(cluster.node("s1")).getFirst(), cluster.node("s2"));

      browser.open(cluster.url());
      browser.awaitText("#summary", "Regions served8 of 8");
      assertThat(browser.count("#storage tbody tr")).isEqualTo(2);
      assertThat(browser.text("#moves")).contains("s1s2operatordone");
      assertThat(browser.text("#topics")).contains("l1", "l2", "l3");

      browser.type("#query", "max by (site) (feeder_voltage)");
      browser.awaitText("#legend", "{site=\"" + MARKUP + "\"}");
      assertThat(
              browser.evaluate("document.querySelector('#graph path').getTotalLength()").asDouble())
          .isGreaterThan(500);
      browser.screenshot(Path.of("target/console-small.png"));
      browser.type("#query", "sum(");
      browser.await("document.querySelector('#query-note.bad') !== null");

      cluster.node("s1").kill();
      browser.awaitText("#storage tbody tr", "s1down");
      browser.awaitText("#moves", "failover");
      assertThat(browser.count("img")).isZero();
      assertThat(browser.exceptions()).isEmpty();
      assertThat(browser.requests())
          .allMatch(url -> url.startsWith(cluster.url().toString()) || url.startsWith("data:"));
    }
  }

  @Test
  void staysUsableAtFullSizeBehindAToken() throws Exception {
    var local = HttpServer.Options.local();
    Tokens tokens = Tokens.parse("tokens", "admin 0123456789abcdef0123");
    var options = new HttpServer.Options(local.address(), 1, local.limits(), tokens, null);
    try (var server = new HttpServer(options, largeCluster());
        var browser = new Browser(dir)) {
      browser.open(URI.create("http://127.0.0.1:" + server.port() + "/"));
      browser.awaitText("#problem", "needs an admin token");
      browser.type("#token", "0123456789abcdef0123");
      browser.awaitText("#summary", "12,000 of 12,000");
      assertThat(browser.text("#problem")).isEmpty();
      assertThat(browser.count("#storage tbody tr")).isEqualTo(150);
      assertThat(browser.count("*")).isLessThan(10_000);
      assertThat(browser.text("#storage tbody tr")).startsWith("s77" + MARKUP + "down");
      assertThat(browser.evaluate("document.documentElement.scrollWidth <= innerWidth").asBoolean())
          .isTrue();
      browser.screenshot(Path.of("target/console-large.png"));

      browser.click("#storage tbody tr:nth-child(2) button");
      assertThat(browser.count("#regions tbody tr")).isEqualTo(80);
      browser.type("#region-filter", "11999");
      assertThat(browser.text("#regions tbody")).startsWith("11999actives149");
      assertThat(browser.count("img")).isZero();
      assertThat(browser.exceptions()).isEmpty();
    }
  }

  /** The console's own files, with made-up listings of 150 nodes, 12,000 regions and 60 topics. */
  private static List<Route> largeCluster() {
    Random random = new Random(1);
    List<AdminReply.RegionView> regions = new ArrayList<>();
    List<AdminReply.NodeView> nodes = new ArrayList<>();
    for (int node = 0; node < 150; node++) {
      long total = 0;
      for (int id = node * 80; id < node * 80 + 80; id++) {
        long rate = (long) (3_000 * Math.exp(1.2 * random.nextGaussian()));
        total += rate;
        regions.add(
            new AdminReply.RegionView(
                id, "s" + node, List.of(), 3, id / 200, "active", rate * 900, rate, ""));
      }
      String zone = node == 77 ? MARKUP : "zone-" + node % 3;
      String state = node == 77 ? "down" : "up";
      nodes.add(
          new AdminReply.NodeView(
              "s" + node,
              "storage",
              state,
              zone,
              "host:1",
              80,
              0,
              total,
              total * 900,
              2L << 30,
              ""));
    }
    List<String> replicas = List.of("l1", "l2", "l3");
    List<AdminReply.TopicView> topics =
        IntStream.range(0, 60)
            .mapToObj(
                id ->
                    new AdminReply.TopicView(
                        id, "l1", replicas, replicas, 1L << 30, List.of(id * 200), ""))
            .toList();
    var move = new AdminReply.MoveView(7, "s0", "s1", "balance", "aborted", 0, 40, 0, MARKUP);
    List<Route> routes = new ArrayList<>(ConsoleApi.routes());
    routes.add(listing("nodes", nodes));
    routes.add(listing("regions", regions));
    routes.add(listing("topics", topics));
    routes.add(listing("moves", Collections.nCopies(200, move)));
    return routes;
  }

  private static Route listing(String name, List<?> items) {
    String json =
        JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build()
            .writeValueAsString(items);
    return Route.get(
        "/admin/" + name, Access.ADMIN, http -> http.respond(200, HttpExchange.JSON, json));
  }
}
