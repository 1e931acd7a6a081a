package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.api.console.ConsoleApi;
import io.skerry.control.admin.AdminReply.NodeView;
import io.skerry.control.admin.AdminReply.RegionView;
import io.skerry.control.admin.AdminReply.TopicView;
import io.skerry.control.admin.Problem;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.HttpServer;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import io.skerry.systemtests.harness.Await;
import io.skerry.testkit.Installed;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The console against a made-up gateway, whose answers change, come late or fail. */
class ConsoleStateTest {
  private static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private final BlockingQueue<HttpExchange> searches = new LinkedBlockingQueue<>();
  private volatile Consumer<HttpExchange> problems = http -> answer(http, List.of());
  private volatile Consumer<HttpExchange> topics = http -> answer(http, List.of());
  private volatile List<Map<String, String>> series = List.of(Map.of("__name__", "kwh"));
  private final BlockingQueue<HttpExchange> lookUps = new LinkedBlockingQueue<>();
  private volatile String nodeState = "up";
  private volatile List<NodeView> otherNodes = List.of();
  private final BlockingQueue<HttpExchange> queries = new LinkedBlockingQueue<>();
  private volatile int busiest = 0;
  private HttpServer server;
  private Browser browser;

  @BeforeAll
  static void needsChromium() {
    Installed.require("chromium");
  }

  @BeforeEach
  void openTheConsole(@TempDir Path dir) throws Exception {
    List<Route> routes = new ArrayList<>(ConsoleApi.routes());
    routes.add(admin("problems", http -> problems.accept(http)));
    routes.add(
        admin(
            "nodes",
            http -> answer(http, Stream.concat(Stream.of(node()), otherNodes.stream()).toList())));
    routes.add(
        admin(
            "regions",
            http -> answer(http, IntStream.range(0, 201).mapToObj(this::region).toList())));
    routes.add(admin("topics", http -> topics.accept(http)));
    routes.add(
        Route.get("/api/v1/series", Access.READ, http -> answer(http, Map.of("data", series))));
    routes.add(Route.get("/api/v1/label/U__meter/values", Access.READ, lookUps::add));
    routes.add(admin("moves", http -> answer(http, List.of())));
    routes.add(admin("locate", searches::add));
    routes.add(Route.post("/admin/nodes/s1/undrain", Access.ADMIN, http -> answer(http, Map.of())));
    routes.add(
        Route.post(
            "/admin/nodes/s1/drain",
            Access.ADMIN,
            http -> {
              nodeState = "drained";
              answer(http, Map.of());
            }));
    routes.add(
        Route.post(
            "/admin/nodes/l1/drain",
            Access.ADMIN,
            http -> http.fail(401, "this needs an admin token")));
    routes.add(Route.post("/api/v1/query_range", Access.READ, queries::add));
    routes.add(
        Route.post(
            "/api/v1/parse_query", Access.READ, http -> answer(http, Map.of("data", Map.of()))));
    server = new HttpServer(HttpServer.Options.local(), routes);
    browser = new Browser(dir);
    browser.open(URI.create("http://127.0.0.1:" + server.port() + "/"));
    browser.awaitText("#summary", "201 of 201");
  }

  @AfterEach
  void close() {
    browser.close();
    server.close();
    assertThat(browser.exceptions()).isEmpty();
  }

  @Test
  void aLateAnswerDoesNotReplaceANewerSearch() throws Exception {
    browser.type("#locate", "first");
    HttpExchange first = searches.take();
    browser.type("#locate", "second");
    answer(searches.take(), Map.of("region", 2));
    browser.awaitText("#locate-note", "Region 2,");
    answer(first, Map.of("region", 1));
    browser.awaitRequests("admin/nodes", 2);
    assertThat(browser.text("#locate-note")).startsWith("Region 2,");
    assertThat(browser.value("#region-filter")).isEqualTo("2");
  }

  @Test
  void rowsStayUnderAPointerThatRestsOnAButton() throws Exception {
    browser.mouse("mouseMoved", "#regions tbody tr:nth-child(2) button", 0.5);
    browser.awaitRequests("admin/nodes", 3);
    // The first row drops out of the 200 busiest.
    busiest = 1;
    browser.awaitRequests("admin/regions", 2);
    assertThat(browser.text("#regions tbody tr:nth-child(2) td")).isEqualTo("1");

    browser.mouse("mouseMoved", "h1", 0.5);
    Await.until("the rows follow", () -> browser.text("#regions tbody td").equals("1"));
  }

  @Test
  void saysThatItIsOldBeforeASilentGatewayTimesOut() throws Exception {
    problems = _ -> {};
    browser.awaitText("#problem", "The gateway has not answered yet");
    assertThat(browser.text("#problem")).startsWith("Showing the cluster as of");
    assertThat(browser.count("body.stale")).isOne();
  }

  @Test
  void keepsTheProblemsWithTheTablesWhenTheGatewayFails() throws Exception {
    problems = http -> answer(http, List.of(new Problem(true, "Writes wait.", "why", "remedy")));
    browser.awaitText("#problems", "Writes wait.");
    problems = http -> http.respond(502);
    browser.awaitText("#problem", "status 502");
    assertThat(browser.text("#problems")).contains("Writes wait.");
  }

  @Test
  void saysWhyARefreshFailedBesideAWarning() throws Exception {
    problems = http -> answer(http, List.of(new Problem(false, "A node is down.", "why", "do")));
    topics = http -> http.fail(503, "no controller answers");
    browser.awaitText("#problem", "no controller answers");
  }

  @Test
  void aTopicThatASplitIsStartingRaisesNoAlarm() throws Exception {
    List<String> logs = List.of("l1", "l2", "l3");
    var first = new TopicView(0, "l1", logs, logs, 0, List.of(), "", false, 0, false);
    var added = new TopicView(1, "", logs, List.of(), 0, List.of(), "", false, 0, true);
    topics = http -> answer(http, List.of(first, added));
    browser.awaitText("#topics", "starting");
    assertThat(browser.count("#topics .bad, #summary .bad")).isZero();
  }

  @Test
  void offersNoMoveForASeriesThatIsNotStored() throws Exception {
    series = List.of();
    browser.type("#locate", "meter_voltage{site=\"nroth\"}");
    answer(searches.take(), Map.of("region", 2));
    browser.awaitText("#locate-note", "No such series is stored");
    assertThat(browser.value("#region-filter")).isEmpty();
  }

  @Test
  void suggestionsLookDisabledWhileTheirSuccessorsAreFetched() throws Exception {
    browser.fill("#query >> .cm-content", "kwh{meter=\"");
    browser.press(" ", 32, true);
    answer(
        lookUps.take(), Map.of("data", IntStream.range(0, 10_000).mapToObj(n -> "m" + n).toList()));
    Await.until("a suggestion", () -> browser.isUncovered("#query >> .cm-completionLabel"));
    browser.insert("m");
    lookUps.take();
    browser.await(
        "getComputedStyle(query.shadowRoot.querySelector('.cm-tooltip-autocomplete')).opacity < 1");
  }

  @Test
  void stopsSayingThatANodeMayStopOnceItIsUndrained() throws Exception {
    browser.click("[data-action=drain]");
    // The note would fade by itself.
    browser.evaluate(
        "const later = setTimeout; window.setTimeout = (...all) => all[1] < 20000 &&"
            + " later(...all)");
    browser.click("#confirm-yes");
    browser.awaitText("#storage", "s1drained");
    browser.awaitText("#action-note", "may be stopped");
    nodeState = "up";
    browser.awaitText("#storage", "s1up");
    assertThat(browser.text("#action-note")).isEmpty();
  }

  @Test
  void doesNotSayThatAnUndrainedNodeRuns() throws Exception {
    nodeState = "drained";
    browser.awaitText("#storage", "s1drained");
    browser.click("[data-action=undrain]");
    browser.awaitText("#action-note", "may take work whenever it is up");
  }

  @Test
  void aRefusedActionLeavesTheTokenFieldInView() throws Exception {
    problems = http -> http.fail(401, "give a token");
    browser.awaitText("#problem", "give a token");
    problems = http -> answer(http, List.of());
    browser.type("#token", "revoked-later");
    otherNodes = List.of(logNode("up", ""));
    browser.awaitText("#others", "l1");
    browser.click("#others [data-action=drain]");
    browser.click("#confirm-yes");
    browser.awaitText("#action-note", "admin token");

    assertThat(browser.isUncovered("#token")).isTrue();
  }

  @Test
  void aLogNodesDrainButtonFitsALaptopsScreen() throws Exception {
    browser.setSize(1280, 800);
    otherNodes = List.of(logNode("up", ""));
    browser.awaitText("#others", "l1");

    assertThat(browser.isUncovered("#others [data-action=drain]")).isTrue();
    assertThat(browser.isUncovered("#others tbody td:nth-last-child(2)")).isTrue();
  }

  @Test
  void aNodeThatWasDrainedAndStoppedDoesNotLookCrashed() throws Exception {
    otherNodes = List.of(logNode("down", "drained"));
    browser.awaitText("#others", "l1");

    assertThat(browser.text("#others")).contains("drained and stopped");
    assertThat(browser.count("#others .bad, #summary .bad")).isZero();
    assertThat(browser.text("#summary")).contains("Nodes running1 of 1");
  }

  @Test
  void anEmptyAnswerKeepsItsWarningsAndInfosBesideTheConsolesHint() throws Exception {
    browser.evaluate("location.hash = 'query=kwh&range=604800'");
    answer(
        queries.take(),
        Map.of(
            "data",
            Map.of("result", List.of()),
            "warnings",
            List.of("retention has removed points"),
            "infos",
            List.of("kwh might not be a counter")));
    answer(queries.take(), Map.of("data", Map.of("result", List.of(Map.of()))));

    browser.awaitText("#query-note", "between the graph's steps");
    assertThat(browser.text("#query-note"))
        .contains("retention has removed points", "kwh might not be a counter");
  }

  private static NodeView logNode(String state, String reason) {
    return new NodeView(
        "l1",
        "log",
        state,
        "eu-north-1a",
        "log-1.skerry.grid.example:9401",
        12,
        24,
        0,
        0,
        0,
        reason,
        1500);
  }

  private NodeView node() {
    return new NodeView("s1", "storage", nodeState, "", "host:1", 201, 0, 0, 0, 1 << 20, "", 0);
  }

  private RegionView region(int id) {
    long rate = 1000L - Math.floorMod(id - busiest, 201);
    return new RegionView(id, "s1", List.of(), 1, 0, "active", 0, rate, "");
  }

  private static Route admin(String name, Consumer<HttpExchange> handler) {
    return Route.get("/admin/" + name, Access.ADMIN, handler::accept);
  }

  private static void answer(HttpExchange http, Object body) {
    http.respond(200, HttpExchange.JSON, JSON.writeValueAsString(body));
  }
}
