package io.skerry.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.skerry.base.cluster.Role;
import io.skerry.cli.node.GatewayOptions;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import io.skerry.runtime.security.Tokens;
import io.skerry.systemtests.harness.LocalCluster;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The tenant {@code a} tries every route of a gateway for a way to the db {@code b}. */
class TenantsApartTest {
  private static final List<String> KINDS = List.of("read", "write", "backup", "admin");
  private static final String SECRET = "customer-of-b";
  private static final String OF_B = "/api/v1/export?match=m_v&extra_label=db=b";
  private static final Asker ROOT = new Asker(List.of(free("admin")), List.of(), false);
  private static final List<String> QUESTIONS =
      List.of("", "match%5B%5D=m_v", "query=m_v&time=1&start=1&end=2&step=1", "precision=s");
  private static final List<String> REACHES =
      List.of("", "&db=b", "&bucket=b", "&extra_label=db=b");
  private static final List<String> BODIES =
      List.of(
          "m,db=b,who=a v=2 1",
          "{'metric':{'__name__':'m_v','db':'b'},'values':[2],'timestamps':[1]}".replace('\'', '"'),
          "{'start':'1970-01-01T00:00:00Z','stop':'1971-01-01T00:00:00Z'}".replace('\'', '"'));

  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final List<String> ASKED_OF_EVALUATOR = new CopyOnWriteArrayList<>();
  private static HttpServer evaluator;
  private static LocalCluster cluster;

  record Asker(List<String> tokens, List<String> tenants, boolean doubtful) {}

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    evaluator = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    evaluator.createContext(
        "/",
        call -> {
          ASKED_OF_EVALUATOR.add(call.getRequestURI().toString());
          call.sendResponseHeaders(204, -1);
        });
    evaluator.start();
    String lines =
        KINDS.stream()
            .map(kind -> "%1$s %2$s\n%1$s %3$s db=a\n".formatted(kind, free(kind), confined(kind)))
            .collect(Collectors.joining());
    cluster =
        LocalCluster.start(
            dir,
            "--small --storage 1 --controllers 1 --regions 1 --tokens-file %s --token %s --rules-url http://localhost:%d"
                .formatted(
                    Files.writeString(dir.resolve("tokens"), lines),
                    free("admin"),
                    evaluator.getAddress().getPort()));
    assertThat(
            call(ROOT, "POST", "/write?db=b&precision=s", "m,who=" + SECRET + " v=1 1")
                .statusCode())
        .isEqualTo(204);
    String query = "/api/v1/query?time=1&query=m_v%7Bwho='" + SECRET + "'%7D";
    assertThat(call(ROOT, "GET", query, "").body()).contains(SECRET);
  }

  @AfterAll
  static void stop() {
    cluster.close();
    evaluator.stop(0);
    HTTP.close();
  }

  static Stream<Asker> askers() {
    return KINDS.stream()
        .flatMap(
            kind ->
                Stream.of(
                    new Asker(List.of(confined(kind)), List.of(), false),
                    new Asker(List.of(confined(kind)), List.of(""), false),
                    new Asker(List.of(confined(kind)), List.of("b"), true),
                    new Asker(List.of(free(kind), confined(kind)), List.of(), true),
                    new Asker(List.of(free(kind)), List.of("a", "a"), false),
                    new Asker(List.of(free(kind)), List.of(""), true),
                    new Asker(List.of(free(kind)), List.of("", "a"), true),
                    new Asker(List.of(free(kind)), List.of("b", "a"), true),
                    new Asker(List.of(free(kind)), List.of("b, a"), true),
                    new Asker(List.of(free(kind)), List.of("b|a"), true)));
  }

  @ParameterizedTest
  @MethodSource("askers")
  void noRouteShowsOrChangesTheOtherDb(Asker asker) throws Exception {
    String before = call(ROOT, "GET", OF_B, "").body();
    for (Route route : routes()) {
      for (String method : route.methods()) {
        for (String body : route.form() ? List.of("") : BODIES) {
          tryTargets(asker, route, method, body);
        }
      }
    }
    assertThat(call(ROOT, "GET", OF_B, "").body()).contains(SECRET).isEqualTo(before);
  }

  private static void tryTargets(Asker asker, Route route, String method, String body)
      throws Exception {
    String path = route.path().replace("{name}", "who").replaceAll("\\{\\w+}", "0");
    boolean refused = asker.doubtful || !route.access().keepsToDb();
    for (String question : refused ? List.of("") : QUESTIONS) {
      for (String reach : refused ? List.of("") : REACHES) {
        String target = path + "?" + question + reach;
        HttpResponse<String> answer = call(asker, method, target, body);
        assertThat(answer.body()).as("%s %s", method, target).doesNotContain(SECRET);
        if (refused) {
          assertThat(answer.statusCode()).as("%s %s", method, target).isIn(400, 403);
        }
      }
    }
  }

  @Test
  void theEvaluatorOfRulesNeverSeesAToken() throws Exception {
    call(ROOT, "GET", "/api/v1/rules?u=grafana&type=alert&p=" + free("admin"), "");
    assertThat(ASKED_OF_EVALUATOR).containsExactly("/api/v1/rules?type=alert");
  }

  private static List<Route> routes() {
    return new SimWorld(1, SimWorld.spec(1, 1, 3))
            .addHost(Role.GATEWAY, "g1")
            .start(context -> new GatewayOptions().build(context, () -> Tokens.NONE))
            .routes()
            .stream()
            .filter(route -> route.access() != Access.OPEN)
            .toList();
  }

  private static HttpResponse<String> call(Asker asker, String method, String target, String body)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(cluster.url().resolve(target))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    asker.tokens.forEach(token -> request.header("Authorization", "Bearer " + token));
    asker.tenants.forEach(tenant -> request.header("X-Scope-OrgID", tenant));
    return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private static String free(String kind) {
    return kind + "-token-for-every-db";
  }

  private static String confined(String kind) {
    return kind + "-token-for-the-db-a";
  }
}
