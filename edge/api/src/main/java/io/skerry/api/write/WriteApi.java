package io.skerry.api.write;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.gateway.GatewayNode;
import io.skerry.ingest.BodyException;
import io.skerry.ingest.Limits;
import io.skerry.ingest.Parsed;
import io.skerry.ingest.Precision;
import io.skerry.ingest.WriteParser;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.HttpHandler;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Parses writes on the HTTP threads, each with a parser of its own, and posts them to the loop. */
public final class WriteApi {
  private static final String PROTO_1 = "prometheus.writerequest";
  private static final String PROTO_2 = "io.prometheus.write.v2.request";

  /** Reads a request's parameters and body. */
  private interface Decoder {
    Parsed decode(WriteParser parser, HttpExchange exchange);
  }

  private final Loop loop;
  private final Mailbox mailbox;
  private final Metrics.Counter rejectedLines;
  private final Metrics.Counter rejectedBodies;

  /**
   * Large requests are parsed one at a time, as each may need 250 MB for a fraction of a second.
   */
  private final ReentrantLock largeRequest = new ReentrantLock();

  @SuppressWarnings("ThreadLocalUsage") // A parser belongs to one cluster's partitioner.
  private final ThreadLocal<WriteParser> parsers;

  public WriteApi(NodeContext context, GatewayNode gateway) {
    loop = context.loop();
    mailbox = new Mailbox(loop, gateway);
    parsers = ThreadLocal.withInitial(() -> new WriteParser(gateway.partitioner(), this::takeTurn));
    Metrics metrics = context.metrics();
    rejectedLines =
        metrics.counter("skerry_gateway_bad_lines_total", "Lines and series left out as bad data");
    rejectedBodies =
        metrics.counter("skerry_gateway_bad_requests_total", "Writes that could not be decoded");
  }

  public List<Route> routes() {
    HttpHandler lines = exchange -> write(exchange, this::decodeLines, false);
    HttpHandler samples = exchange -> write(exchange, WriteApi::decodeRemoteWrite, true);
    List<Route> routes = new ArrayList<>(InfluxHandshake.routes());
    routes.add(route("/write", lines));
    routes.add(route("/api/v2/write", lines));
    routes.add(route("/api/v1/write", samples));
    return routes;
  }

  private static Route route(String path, HttpHandler handler) {
    return Route.post(path, Access.WRITE, handler).withMaxBodyBytes(Limits.BODY_BYTES);
  }

  private void write(HttpExchange exchange, Decoder decoder, boolean countsSamples) {
    WriteParser parser = parsers.get();
    try {
      Parsed parsed = decoder.decode(parser, exchange);
      rejectedLines.add(parsed.rejected());
      mailbox.post(parsed.rows(), new Answer(exchange, parsed, countsSamples));
    } catch (BodyException bad) {
      reject(exchange, bad.tooLarge() ? 413 : 400, bad);
    } catch (HttpException bad) {
      reject(exchange, bad.status(), bad);
    } finally {
      if (largeRequest.isHeldByCurrentThread()) {
        parsers.remove();
        largeRequest.unlock();
      }
    }
  }

  private void takeTurn() {
    if (!largeRequest.isHeldByCurrentThread()) {
      largeRequest.lock();
    }
  }

  private void reject(HttpExchange exchange, int status, Exception cause) {
    rejectedBodies.increment();
    Answer.fail(exchange, status, "unable to parse the request: " + cause.getMessage());
  }

  private Parsed decodeLines(WriteParser parser, HttpExchange exchange) {
    String encoding = lowerCase(exchange.header("content-encoding"));
    boolean gzip =
        switch (encoding) {
          case "gzip", "x-gzip" -> true;
          case "", "identity" -> false;
          default -> throw unsupported("Content-Encoding " + encoding, "gzip or none");
        };
    String unit = Objects.requireNonNullElse(exchange.parameter("precision"), "");
    Precision precision =
        Precision.named(unit)
            .orElseThrow(
                () ->
                    new HttpException(
                        400, "precision " + unit + " is not one of ns, us, ms, s, m and h"));
    long nowNanos = TimeUnit.MILLISECONDS.toNanos(loop.wallMillis());
    return parser.lineProtocol(body(exchange), gzip, precision, database(exchange), nowNanos);
  }

  private static Parsed decodeRemoteWrite(WriteParser parser, HttpExchange exchange) {
    String encoding = lowerCase(exchange.header("content-encoding"));
    if (!encoding.isEmpty() && !encoding.equals("snappy")) {
      throw unsupported("Content-Encoding " + encoding, "snappy");
    }
    String proto = protoOf(lowerCase(exchange.header("content-type")));
    if (!proto.equals(PROTO_1) && !proto.equals(PROTO_2)) {
      throw unsupported("the message " + proto, "remote write 1.0 or 2.0");
    }
    return parser.remoteWrite(body(exchange), proto.equals(PROTO_2), database(exchange));
  }

  private static String protoOf(String contentType) {
    for (String parameter : contentType.split(";", -1)) {
      String[] pair = parameter.split("=", 2);
      if (pair.length == 2 && pair[0].strip().equals("proto")) {
        return pair[1].replace("\"", "").strip();
      }
    }
    return PROTO_1;
  }

  private static String database(HttpExchange exchange) {
    String db = Objects.requireNonNullElse(exchange.parameter("db"), "");
    String bucket = Objects.requireNonNullElse(exchange.parameter("bucket"), "");
    if (!db.isEmpty() && !bucket.isEmpty() && !db.equals(bucket)) {
      throw new HttpException(400, "the parameters db and bucket differ");
    }
    return db.isEmpty() ? bucket : db;
  }

  private static Slice body(HttpExchange exchange) {
    HttpExchange.Body body = exchange.body();
    return new Slice(body.array(), body.offset(), body.length());
  }

  private static String lowerCase(@Nullable String header) {
    return header == null ? "" : header.strip().toLowerCase(Locale.ROOT);
  }

  private static HttpException unsupported(String what, String wanted) {
    return new HttpException(415, what + " is not supported; send " + wanted);
  }
}
