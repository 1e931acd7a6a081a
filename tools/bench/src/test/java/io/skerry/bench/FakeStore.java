package io.skerry.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;

/** A tiny line protocol store that can be told to misbehave, to show that the checker notices. */
final class FakeStore implements AutoCloseable {
  enum Flaw {
    NONE,
    REFUSES_SOME,
    DOUBTS_SOME,
    LOSES_A_BATCH,
    KEEPS_REFUSED,
    KEEPS_DUPLICATES,
    FIRST_WRITE_WINS,
    DROPS_A_DIGIT
  }

  private final Flaw flaw;
  private final HttpServer server;
  private final Map<String, Map<Long, List<String>>> series = new TreeMap<>();
  private final Set<InetSocketAddress> senders = ConcurrentHashMap.newKeySet();
  private int requests;

  FakeStore(Flaw flaw) throws IOException {
    this.flaw = flaw;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/write", exchange -> answer(exchange, write(exchange)));
    server.createContext("/admin/flush", exchange -> answer(exchange, 204));
    server.createContext("/ready", exchange -> answer(exchange, 204));
    server.createContext("/api/v1/export", this::export);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  int connectionsThatWrote() {
    return senders.size();
  }

  private int write(HttpExchange exchange) throws IOException {
    senders.add(exchange.getRemoteAddress());
    InputStream body = exchange.getRequestBody();
    boolean gzip = exchange.getRequestHeaders().containsKey("Content-Encoding");
    String text = new String((gzip ? new GZIPInputStream(body) : body).readAllBytes(), UTF_8);
    boolean chosen = ++requests % 40 == 0;
    if (!(chosen && (flaw == Flaw.LOSES_A_BATCH || flaw == Flaw.REFUSES_SOME))) {
      text.lines().forEach(this::store);
    }
    return switch (chosen ? flaw : Flaw.NONE) {
      case REFUSES_SOME, KEEPS_REFUSED -> 503;
      case DOUBTS_SOME -> 504;
      default -> 204;
    };
  }

  private void store(String line) {
    String[] parts = line.split(" ", -1);
    String[] key = parts[0].split(",", 2);
    String tags = key[1].replace("=", "\":\"").replace(",", "\",\"");
    for (String field : parts[1].split(",", -1)) {
      String[] pair = field.split("=", -1);
      String labels = "{\"__name__\":\"%s_%s\",\"%s\"}".formatted(key[0], pair[0], tags);
      List<String> values =
          series
              .computeIfAbsent(labels, _ -> new TreeMap<>())
              .computeIfAbsent(Long.parseLong(parts[2]) / 1_000_000, _ -> new ArrayList<>());
      if (flaw != Flaw.KEEPS_DUPLICATES && flaw != Flaw.FIRST_WRITE_WINS) {
        values.clear();
      }
      if (values.isEmpty() || flaw == Flaw.KEEPS_DUPLICATES) {
        String value = pair[1].replace("i", "");
        values.add(flaw == Flaw.DROPS_A_DIGIT ? value.replaceAll("(\\.\\d)\\d+", "$1") : value);
      }
    }
  }

  private void export(HttpExchange exchange) throws IOException {
    StringBuilder lines = new StringBuilder();
    Matcher site = Pattern.compile("site=(\"\\w+\")").matcher(exchange.getRequestURI().getQuery());
    String wanted = site.find() ? "\"site\":" + site.group(1) : "";
    for (var one : series.entrySet()) {
      if (!one.getKey().contains(wanted)) {
        continue;
      }
      for (var point : one.getValue().entrySet()) {
        for (String value : point.getValue()) {
          lines.append(
              "{\"metric\":%s,\"values\":[%s],\"timestamps\":[%d]}\n"
                  .formatted(one.getKey(), value, point.getKey()));
        }
      }
    }
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().write(lines.toString().getBytes(UTF_8));
    exchange.close();
  }

  private static void answer(HttpExchange exchange, int status) throws IOException {
    exchange.sendResponseHeaders(status, -1);
    exchange.close();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
