package io.skerry.runtime.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.runtime.security.Access;
import io.skerry.runtime.security.Credentials;
import io.skerry.runtime.security.Tokens;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Requests with one URL share its parse, and nothing else. */
@Timeout(60)
class KnownTargetsTest {
  private static final String TOKEN = "w".repeat(16);

  private final AtomicInteger readings = new AtomicInteger();
  private final AtomicReference<Tokens> tokens = new AtomicReference<>(Tokens.NONE);

  @SuppressWarnings("UnnecessaryLambda") // Results are kept for one reader object.
  private final Function<HttpExchange, String> reader =
      exchange -> {
        readings.incrementAndGet();
        return exchange.caller().db() + exchange.parameters("q");
      };

  private final HttpServer.Options local = HttpServer.Options.local();
  private final HttpServer server =
      new HttpServer(
          new HttpServer.Options(
              local.address(), 2, local.limits(), () -> Credentials.withoutTls(tokens.get())),
          List.of(
              Route.postForm(
                  "/w",
                  Access.WRITE,
                  call -> call.respond(200, "text/plain", call.derive(reader)))));

  @AfterEach
  void stop() {
    server.close();
  }

  @Test
  void aRepeatedUrlIsReadOnceForEachDb() throws IOException {
    assertThat(post("/w?q=1", "", "")).endsWith("null[1]");
    assertThat(post("/w?q=1", "", "")).endsWith("null[1]");
    assertThat(readings).hasValue(1);
    for (String db : List.of("a", "b", "a")) {
      assertThat(post("/w?q=1", "X-Scope-OrgID: " + db + "\r\n", "")).endsWith(db + "[1]");
    }
    assertThat(post("/w?q=1", "", "")).endsWith("null[1]");
  }

  @Test
  void aFormAddsToItsOwnRequestAlone() throws IOException {
    String form = "Content-Type: application/x-www-form-urlencoded\r\n";
    assertThat(post("/w?q=1", form, "q=2")).endsWith("[1, 2]");
    assertThat(post("/w?q=1", form, "q=3")).endsWith("[1, 3]");
    assertThat(post("/w?q=1", "", "")).endsWith("[1]");
  }

  @Test
  void urlsWithOneHashStayApart() throws IOException {
    for (String value : List.of("Aa", "BB", "Aa")) {
      assertThat(post("/w?q=" + value, "", "")).endsWith("[" + value + "]");
    }
  }

  @Test
  void aTokenInAKnownUrlEndsWhenItIsRevoked() throws IOException {
    tokens.set(Tokens.parse("test", "write " + TOKEN + "\n"));
    assertThat(post("/w?p=" + TOKEN, "", "")).startsWith("HTTP/1.1 200");
    tokens.set(Tokens.parse("test", "write other-" + TOKEN + "\n"));
    assertThat(post("/w?p=" + TOKEN, "", "")).startsWith("HTTP/1.1 401");
  }

  private String post(String target, String headers, String body) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      String request =
          "POST %s HTTP/1.1\r\n%sContent-Length: %d\r\nConnection: close\r\n\r\n%s"
              .formatted(target, headers, body.length(), body);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
