package io.skerry.systemtests.queries;

import io.skerry.systemtests.harness.Background;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.function.LongFunction;

/** Loads numbered requests of line protocol, timed in seconds, roughly in their order. */
final class Senders {
  private static final Duration AFTER_REFUSAL = Duration.ofMillis(100);

  private Senders() {}

  /** Sends each request that has any lines until it is stored. */
  static void write(URI store, int senders, long requests, LongFunction<String> linesOf)
      throws Exception {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      Background.share(
          senders,
          requests,
          request -> {
            String lines = linesOf.apply(request);
            if (!lines.isEmpty()) {
              send(http, store, lines);
            }
          });
    }
  }

  private static void send(HttpClient http, URI store, String lines)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(store.resolve("/write?precision=s"))
            .POST(HttpRequest.BodyPublishers.ofString(lines))
            .build();
    HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
    while (response.statusCode() == 503) {
      Thread.sleep(AFTER_REFUSAL);
      response = http.send(request, HttpResponse.BodyHandlers.ofString());
    }
    if (response.statusCode() != 204) {
      throw new IOException("a write got " + response.statusCode() + ": " + response.body());
    }
  }
}
