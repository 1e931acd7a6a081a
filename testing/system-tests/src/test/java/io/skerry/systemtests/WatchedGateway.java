package io.skerry.systemtests;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** A proxy before a gateway, which holds each import that has lines while it runs a step. */
final class WatchedGateway implements AutoCloseable {
  interface Step {
    void run() throws Exception;
  }

  private final HttpClient http = HttpClient.newHttpClient();
  private final HttpServer server;

  WatchedGateway(URI gateway, Step step) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> passOn(exchange, gateway, step));
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void passOn(HttpExchange exchange, URI gateway, Step step) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      if (exchange.getRequestURI().getPath().contains("/import") && body.length > 0) {
        step.run();
      }
      HttpRequest.Builder request =
          HttpRequest.newBuilder(gateway.resolve(exchange.getRequestURI()))
              .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body));
      String type = exchange.getRequestHeaders().getFirst("content-type");
      if (type != null) {
        request.header("content-type", type);
      }
      var answer = http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      int length = answer.body().length;
      exchange.sendResponseHeaders(answer.statusCode(), length == 0 ? -1 : length);
      exchange.getResponseBody().write(answer.body());
    } catch (Exception failure) {
      throw new IOException(failure);
    }
  }

  @Override
  public void close() {
    server.stop(0);
    http.close();
  }
}
