package io.skerry.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.skerry.bench.check.Verdict.Violation;
import io.skerry.bench.day.DayReport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** A sound store passes the day in {@code skerry train}, which every full build runs. */
class DayTest {
  private final Set<String> requests = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Set<String>> agentsByPort = new ConcurrentHashMap<>();
  private final AtomicReference<String> refusedBody = new AtomicReference<>();
  private final AtomicInteger resends = new AtomicInteger();

  @Test
  void failsAStoreThatKeepsNothingAndCountsItsRefusals() throws Exception {
    var store = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    store.createContext("/", this::answer);
    store.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    store.start();
    try {
      DayReport report =
          DayCommand.run(
              "--url=http://127.0.0.1:" + store.getAddress().getPort(),
              "--scale=0.003",
              "--slice",
              "--warmup=0s",
              "--duration=4s");

      assertThat(report.passed()).isFalse();
      assertThat(report.answers().firstWrong()).contains("is missing");
      assertThat(report.points().violations()).containsOnlyKeys(Violation.MISSING);
      assertThat(report.writes()).hasSize(6).allMatch(sender -> sender.waits().count() > 0);
      assertThat(report.reads())
          .filteredOn(reads -> reads.name().equals("a whole board"))
          .singleElement()
          .matches(boards -> boards.refused() == boards.due() && !boards.meetsTarget());
      assertThat(resends).hasValue(1);
      assertThat(report.writes())
          .filteredOn(sender -> sender.refused() > 0)
          .singleElement()
          .matches(sender -> sender.name().equals("Influx client") && sender.waits().max() >= 1000);
      assertThat(agentsByPort.values())
          .anyMatch(agents -> agents.containsAll(Set.of("Grafana", "Telegraf")));
      assertThat(report.text().substring(report.text().indexOf("calm, ms"))).hasSizeLessThan(1500);
      assertThat(requests)
          .contains(
              "POST /api/v1/query Go-http-client/1.1",
              "POST /api/v1/query Grafana/11.2.0",
              "POST /api/v1/query_range Grafana/11.2.0");
    } finally {
      store.stop(0);
    }
  }

  private void answer(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    String agent = exchange.getRequestHeaders().getFirst("User-Agent");
    requests.add(exchange.getRequestMethod() + " " + path + " " + agent);
    agentsByPort
        .computeIfAbsent(exchange.getRemoteAddress().getPort(), _ -> ConcurrentHashMap.newKeySet())
        .add(agent.split("/", -1)[0]);
    String sent = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    // The earlier hour is flushed before the day begins.
    boolean live = path.equals("/write") && requests.stream().anyMatch(r -> r.contains("/flush"));
    resends.addAndGet(live && sent.equals(refusedBody.get()) ? 1 : 0);
    boolean refused = live && refusedBody.compareAndSet(null, sent);
    exchange.getResponseHeaders().set("Retry-After", "1");
    String body =
        switch (path) {
          case "/api/v1/query" -> "{\"status\":\"success\",\"data\":{\"result\":[]}}";
          case "/admin/regions", "/admin/nodes" -> "[]";
          default -> "";
        };
    exchange.sendResponseHeaders(refused || path.equals("/api/v1/query_range") ? 503 : 200, 0);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.close();
  }
}
