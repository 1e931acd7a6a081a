package io.skerry.bench.day;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.bench.answers.Query;
import io.skerry.bench.day.Catalogue.Panel;
import io.skerry.bench.store.ConnectionPool;
import io.skerry.bench.store.StoreClient;
import io.skerry.bench.wire.Connection;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** Sends reads as vmalert 1.79 and Grafana 11 do, through the proxy that the senders use. */
final class ReadClient {
  /** Keeps a storm within the machine's ports and descriptors. A further read fails unsent. */
  private static final int MAX_OPEN_READS = 8192;

  /** A read that a live gateway has kept for longer would only add to the load. */
  private static final Duration RETRIES_WITHIN = Duration.ofSeconds(30);

  private static final String VMALERT_HEADERS =
      """
      User-Agent: Go-http-client/1.1\r
      Content-Type: application/json\r
      Accept-Encoding: gzip\r
      """;
  private static final String GRAFANA_HEADERS =
      """
      User-Agent: Grafana/11.2.0\r
      Content-Type: application/x-www-form-urlencoded\r
      Accept-Encoding: gzip\r
      X-Datasource-Uid: tidewire\r
      X-Grafana-Org-Id: 1\r
      """;

  /** A query at each step from one time to another, and the bytes that ask for it. */
  record Request(
      Query query,
      long startMillis,
      long endMillis,
      long stepMillis,
      String path,
      String headers,
      String form) {
    static Request ofRule(Query rule, long nowMillis) {
      long second = nowMillis / 1000;
      String path =
          "/api/v1/query?query=" + StoreClient.escape(rule.text()) + "&step=300s&time=" + second;
      return new Request(rule, second * 1000, second * 1000, 1, path, VMALERT_HEADERS, "");
    }

    /** Grafana's step is at least the scrape interval, and it aligns the range to the step. */
    static Request ofPanel(Panel panel, int number, long nowMillis) {
      Query query = panel.query();
      String headers =
          GRAFANA_HEADERS
              + ("X-Dashboard-Uid: " + query.selection().label() + "\r\n")
              + ("X-Panel-Id: " + (number + 1) + "\r\n");
      String text = "query=" + StoreClient.escape(query.text());
      if (panel.spanMinutes() == 0) {
        String form = text + "&time=" + nowMillis / 1000 + "." + nowMillis / 100 % 10;
        long millis = nowMillis / 100 * 100;
        return new Request(query, millis, millis, 1, "/api/v1/query", headers, form);
      }
      long step = panel.spanMinutes() > 60 ? 30 : 15;
      long end = nowMillis / 1000 / step * step;
      long start = end - panel.spanMinutes() * 60L;
      String form = "end=" + end + "&" + text + "&start=" + start + "&step=" + step;
      return new Request(
          query, start * 1000, end * 1000, step * 1000, "/api/v1/query_range", headers, form);
    }
  }

  private final ConnectionPool connections;
  private final AnswerTally answers;
  private final Semaphore open = new Semaphore(MAX_OPEN_READS);
  private final int attempts;

  /** If {@code balanced}, a read that got no answer goes to another gateway, as nginx sends it. */
  ReadClient(StoreClient client, ConnectionPool proxy, AnswerTally answers, boolean balanced) {
    this.attempts = balanced ? client.urls().size() : 1;
    this.connections = proxy;
    this.answers = answers;
  }

  AnswerTally answers() {
    return answers;
  }

  /** Returns once the whole answer has come. Its values are checked afterwards. */
  Outcome send(Request request) {
    if (!open.tryAcquire()) {
      answers.error("unsent", MAX_OPEN_READS + " reads were waiting already");
      return Outcome.FAILED;
    }
    try {
      long askedNanos = System.nanoTime();
      Connection.Reply reply = post(request);
      if (reply.status() == 200) {
        answers.check(request, askedNanos, reply);
        return Outcome.ANSWERED;
      }
      answers.error(
          Integer.toString(reply.status()), new String(reply.content().readNBytes(300), UTF_8));
      return reply.status() == 429 || reply.status() == 503 ? Outcome.REFUSED : Outcome.FAILED;
    } catch (IOException e) {
      answers.error("broken", e.toString());
      return Outcome.FAILED;
    } finally {
      open.release();
    }
  }

  private Connection.Reply post(Request request) throws IOException {
    byte[] form = request.form.getBytes(UTF_8);
    long beganNanos = System.nanoTime();
    for (int attempt = 1; ; attempt++) {
      try {
        return connections.post(request.path, request.headers, form, form.length);
      } catch (IOException e) {
        if (attempt == attempts || System.nanoTime() - beganNanos > RETRIES_WITHIN.toNanos()) {
          throw e;
        }
      }
    }
  }
}
