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
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/** Parses writes on the HTTP threads, each with a parser of its own, and posts them to the loop. */
public final class WriteApi {
  /** Reads a request's parameters and body. */
  private interface Decoder {
    Parsed decode(WriteParser parser, WriteParameters parameters, Slice body);
  }

  private final Loop loop;
  private final Mailbox mailbox;
  private final PartitionWatch partitionWatch;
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
    partitionWatch = new PartitionWatch(context);
    Metrics metrics = context.metrics();
    rejectedLines =
        metrics.counter("skerry_gateway_bad_lines_total", "Lines and series left out as bad data");
    rejectedBodies =
        metrics.counter("skerry_gateway_bad_requests_total", "Writes that could not be decoded");
  }

  public List<Route> routes() {
    HttpHandler lines = lines(Precision.NANOSECONDS);
    List<Route> routes = new ArrayList<>(InfluxHandshake.routes());
    routes.add(route("/write", lines));
    routes.add(route("/api/v2/write", lines));
    routes.add(route("/api/v3/write_lp", lines(Precision.AUTO)));
    routes.add(route("/api/v1/write", this::remoteWrite));
    return routes;
  }

  private static Route route(String path, HttpHandler handler) {
    return Route.post(path, Access.WRITE, handler).withMaxBodyBytes(Limits.BODY_BYTES);
  }

  private HttpHandler lines(Precision byDefault) {
    Decoder decoder =
        (parser, parameters, body) ->
            parser.lineProtocol(
                body,
                parameters.isGzip(),
                parameters.precision(byDefault),
                parameters.labels(),
                TimeUnit.MILLISECONDS.toNanos(loop.wallMillis()));
    return exchange -> write(InfluxHandshake.announce(exchange), decoder, Answer.Style.PLAIN);
  }

  private void remoteWrite(HttpExchange exchange) {
    Decoder decoder =
        (parser, parameters, body) ->
            parser.remoteWrite(body, parameters.isRemoteWrite2(), parameters.labels());
    boolean version2 = new WriteParameters(exchange).namesRemoteWrite2();
    write(exchange, decoder, version2 ? Answer.Style.REMOTE_WRITE_2 : Answer.Style.PLAIN);
  }

  private void write(HttpExchange exchange, Decoder decoder, Answer.Style style) {
    WriteParser parser = parsers.get();
    try {
      WriteParameters parameters = new WriteParameters(exchange);
      boolean acceptsPartial = parameters.acceptsPartial();
      Parsed parsed = decoder.decode(parser, parameters, body(exchange));
      rejectedLines.add(parsed.rejected());
      Answer answer = new Answer(exchange, parsed, style);
      if (parsed.rejected() > 0 && !acceptsPartial) {
        throw new HttpException(
            400, "nothing was stored, as accept_partial is false: " + answer.listCauses());
      }
      partitionWatch.note(parsed.unpartitioned());
      mailbox.post(parsed.rows(), answer);
    } catch (BodyException bad) {
      reject(exchange, style, bad.tooLarge() ? 413 : 400, bad);
    } catch (HttpException bad) {
      reject(exchange, style, bad.status(), bad);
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

  private void reject(HttpExchange exchange, Answer.Style style, int status, Exception cause) {
    rejectedBodies.increment();
    Answer.fail(exchange, style, status, "unable to parse the request: " + cause.getMessage());
  }

  private static Slice body(HttpExchange exchange) {
    HttpExchange.Body body = exchange.body();
    return new Slice(body.array(), body.offset(), body.length());
  }
}
