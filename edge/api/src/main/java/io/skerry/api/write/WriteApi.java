package io.skerry.api.write;

import io.skerry.api.params.InfluxHandshake;
import io.skerry.api.read.LeaseWait;
import io.skerry.api.read.Lookback;
import io.skerry.base.bytes.Bytes;
import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.DigestKey;
import io.skerry.base.cluster.FormatLevel;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Metrics;
import io.skerry.control.GatewayLink;
import io.skerry.control.timing.Phases;
import io.skerry.control.wire.GatewayIdentity;
import io.skerry.gateway.GatewayNode;
import io.skerry.gateway.PackedRows;
import io.skerry.gateway.Packer;
import io.skerry.gateway.limits.LeftOut;
import io.skerry.gateway.limits.Limit;
import io.skerry.gateway.limits.Limiter;
import io.skerry.gateway.replicas.Replicas;
import io.skerry.ingest.BodyFormat;
import io.skerry.ingest.WriteParser;
import io.skerry.ingest.lines.LineClock;
import io.skerry.ingest.otlp.OtlpEncoding;
import io.skerry.ingest.otlp.OtlpNaming;
import io.skerry.ingest.otlp.OtlpSettings;
import io.skerry.ingest.request.BodyException;
import io.skerry.ingest.request.Limits;
import io.skerry.ingest.request.Parsed;
import io.skerry.ingest.request.Precision;
import io.skerry.rows.NumberCache;
import io.skerry.runtime.http.HttpException;
import io.skerry.runtime.http.HttpExchange;
import io.skerry.runtime.http.HttpHandler;
import io.skerry.runtime.http.Route;
import io.skerry.runtime.security.Access;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The write endpoints: they have each request parsed, and post its rows to the loop. */
public final class WriteApi {
  /** Reads a request's parameters and body. */
  private interface Decoder {
    Parsed decode(WriteParser parser, WriteParameters parameters, Slice body);
  }

  private static final Logger LOG = LoggerFactory.getLogger(WriteApi.class);

  private static final String REMOTE_WRITE = "/api/v1/write";
  private static final String OTLP = "/v1/metrics";
  private static final String IMPORT = "/api/v1/import";
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final int TYPICAL_SNAPPY_RATIO = 4;

  /** Notes of refused requests that may wait for the loop. */
  private static final int NOTES_MAX = 1024;

  private final ArrivalTimes arrivalTimes = new ArrivalTimes(InstantSource.system());
  private final Semaphore notes = new Semaphore(NOTES_MAX);
  private final Loop loop;
  private final ClusterSpec cluster;
  private final Limiter limiter;
  private final Parsers parsers;

  @SuppressWarnings("ThreadLocalUsage") // A packer belongs to one gateway.
  private final ThreadLocal<Packer> packers;

  private final int repeatingRowsBytes;
  private final Mailbox mailbox;
  private final NumberCache knownKeys;

  private final GatewayLink link;
  private final FormatLevel formats;
  private final ClusterExpiry expiry;
  private final RestoreGate restores;
  private final Outcomes outcomes;
  private final Metrics.Counter rejectedLines;
  private final Metrics.Counter rejectedBodies;
  private final Metrics.Durations queueing;
  private final Metrics.Durations parsing;

  /** The loop reads every key of these tokens' writes, so those are better parsed beforehand. */
  private volatile Set<String> seriesCounted = Set.of();

  private volatile String replicaLabel = "";
  private volatile OtlpSettings otlp;

  /** It takes requests that suit a buffer of {@code nominalBufferBytes}. */
  public WriteApi(
      NodeContext context, GatewayNode gateway, Limiter limiter, long nominalBufferBytes) {
    loop = context.loop();
    cluster = context.cluster();
    this.limiter = limiter;
    link = gateway.controlLink();
    formats = context.formats();
    Handover handover = new Handover(gateway.settings().memoryBytes() / 4);
    mailbox = new Mailbox(context, gateway, limiter, handover);
    restores = new RestoreGate(context.store());
    expiry = new ClusterExpiry(gateway.controlLink());
    repeatingRowsBytes = Limits.repeatingRowsBytes(nominalBufferBytes);
    knownKeys = gateway.knownKeys();
    packers = ThreadLocal.withInitial(gateway::newPacker);

    parsers =
        new Parsers(
            gateway.partitioner(),
            gateway.settings().memoryBytes() / 4,
            handover,
            new LeaseWait(link.lease())::until);
    Metrics metrics = context.metrics();
    outcomes = new Outcomes(metrics);
    queueing = Phases.of(metrics, "write", "queue");
    parsing = Phases.of(metrics, "write", "parse");
    rejectedLines =
        metrics.counter("skerry_gateway_bad_lines_total", "Lines and series left out as bad data");
    rejectedBodies =
        metrics.counter("skerry_gateway_bad_requests_total", "Writes that could not be decoded");
    otlp = otlpOf(link.settings());
    update(link.settings());
    link.watchSettings(this::update);
  }

  private void update(ClusterSettings settings) {
    otlp = otlpOf(settings);
    replicaLabel = settings.get(Replicas.LABEL);
    seriesCounted = Limit.NEW_SERIES_PER_HOUR.tokensIn(settings);
  }

  private OtlpSettings otlpOf(ClusterSettings settings) {
    return new OtlpSettings(
        OtlpNaming.of(settings),
        settings.has(OtlpNaming.SETTING),
        Lookback.shortestOf("target_info", settings),
        DigestKey.of(settings, cluster),
        formats.level());
  }

  /** Whether live writes have lately been refused for want of their turn. For any thread. */
  public boolean refusesLiveWrites() {
    return parsers.refusesLiveWrites();
  }

  /** The bodies that wait to be parsed. For any thread. */
  public long queuedBytes() {
    return parsers.queuedBytes();
  }

  public List<Route> routes() {
    HttpHandler lines = lines(Precision.PRESUMED_NANOSECONDS);
    List<Route> routes = new ArrayList<>(InfluxHandshake.routes());
    routes.add(route("/write", lines, _ -> Style.LINES));
    routes.add(route("/api/v2/write", lines, _ -> Style.LINES));
    routes.add(route("/api/v3/write_lp", lines(Precision.AUTO), _ -> Style.LINES));
    routes.add(route(REMOTE_WRITE, this::remoteWrite, WriteParameters::remoteWriteStyle));
    routes.add(route(IMPORT, this::jsonLines, _ -> Style.PLAIN));
    routes.add(route(BucketTexts.PATH, Access.ADMIN, this::restore, _ -> Style.PLAIN));
    routes.add(route(OTLP, this::otlp, WriteParameters::otlpStyle));
    routes.add(route("/api/v1/otlp" + OTLP, this::otlp, WriteParameters::otlpStyle));
    return routes;
  }

  private Route route(String path, HttpHandler handler, Function<WriteParameters, Style> style) {
    return route(path, Access.WRITE, handler, style);
  }

  private Route route(
      String path, Access access, HttpHandler handler, Function<WriteParameters, Style> style) {
    return Route.post(path, access, handler)
        .withMaxBodyBytes(Limits.BODY_BYTES)
        .withRefusal(
            (exchange, status, cause) ->
                fail(exchange, counted(style.apply(new WriteParameters(exchange))), status, cause))
        .withBulk((exchange, start) -> startsAsBackFill(exchange, slice(start)))
        .withBatches(mailbox::nextTickNanos);
  }

  private Style counted(Style style) {
    return new Style.Counted(style, outcomes);
  }

  /** A sender gives up after a 4xx, so its operator is told too. */
  private void fail(HttpExchange exchange, Style style, int status, String cause) {
    if (status < 500 && notes.tryAcquire()) {
      String token = exchange.caller().name();
      LeftOut request = LeftOut.of(1, List.of(cause));
      loop.post(
          () -> {
            notes.release();
            limiter.noteLeftOut(token, request);
          });
    }
    style.failed(exchange, status, cause);
  }

  private HttpHandler lines(Precision byDefault) {
    return exchange -> {
      var clock = new RequestClock(exchange.caller().name());
      Decoder decoder =
          (parser, parameters, body) ->
              parser.lineProtocol(
                  body,
                  parameters.isGzip(),
                  parameters.precision(byDefault),
                  parameters.labels(),
                  clock);
      write(
          InfluxHandshake.announce(exchange),
          decoder,
          new Style.Undoing(Style.LINES, clock::giveBack));
    };
  }

  private void remoteWrite(HttpExchange exchange) {
    Decoder decoder =
        (parser, parameters, body) -> {
          try {
            return parser.remoteWrite(body, parameters.isRemoteWrite2(), parameters.labels());
          } catch (BodyException bad) {
            if (!bad.tooLarge()) {
              parameters.checkIsProtobuf();
            }
            throw bad;
          }
        };
    write(exchange, decoder, new WriteParameters(exchange).remoteWriteStyle());
  }

  private void jsonLines(HttpExchange exchange) {
    Decoder decoder =
        (parser, parameters, body) ->
            parser.jsonLines(
                body,
                parameters.isGzip(),
                parameters.precision(Precision.PRESUMED_MILLISECONDS),
                parameters.labels());
    importLines(exchange, decoder);
  }

  private void restore(HttpExchange exchange) {
    Decoder decoder =
        (parser, parameters, body) -> {
          parser.setExpiry(expiry.forRestore(replicaLabel, exchange.caller().name()));
          return parser.jsonLines(
              body,
              parameters.isGzip(),
              parameters.precision(Precision.NANOSECONDS),
              parameters.labels(),
              BucketTexts.of(exchange, expiry, formats.level()));
        };
    importLines(exchange, decoder);
  }

  private void otlp(HttpExchange exchange) {
    OtlpEncoding encoding = new WriteParameters(exchange).otlpEncoding();
    Decoder decoder =
        (parser, parameters, body) ->
            parser.otlp(
                body,
                parameters.isGzip(),
                encoding,
                parameters.labels(),
                otlp.atLevel(formats.level()));
    write(exchange, decoder, new Style.Otlp(encoding));
  }

  private void importLines(HttpExchange exchange, Decoder decoder) {
    RestoreGate.Passage passage = restores.passageOf(exchange);
    Style style = passage == null ? Style.PLAIN : new Style.Ending(Style.PLAIN, passage::leave);
    submit(new Request(exchange, decoder, counted(style), passage));
  }

  private void write(HttpExchange exchange, Decoder decoder, Style style) {
    submit(new Request(exchange, decoder, counted(style), null));
  }

  private void submit(Request request) {
    HttpExchange exchange = request.exchange;
    Slice body = slice(exchange.body());
    parsers.submit(request, body, expectedBytes(exchange, body), request.arrivedNanos);
  }

  private static boolean startsAsBackFill(HttpExchange exchange, Slice body) {
    boolean gzip = encodingOf(exchange).contains("gzip");
    return formatOf(exchange).isBackFill(body, gzip, System.currentTimeMillis());
  }

  private static BodyFormat formatOf(HttpExchange exchange) {
    if (exchange.path().contains(OTLP)) {
      boolean json =
          new WriteParameters(exchange).otlpStyle().equals(new Style.Otlp(OtlpEncoding.JSON));
      return json ? BodyFormat.OTLP_JSON : BodyFormat.OTLP;
    } else if (exchange.path().contains(REMOTE_WRITE)) {
      return BodyFormat.REMOTE_WRITE;
    }
    return exchange.path().contains(IMPORT) ? BodyFormat.JSON_LINES : BodyFormat.LINES;
  }

  private static String encodingOf(HttpExchange exchange) {
    return Objects.requireNonNullElse(exchange.header("content-encoding"), "");
  }

  /** What a body says of its size once decompressed. It may be wrong. */
  private static long expectedBytes(HttpExchange exchange, Slice body) {
    String encoding = encodingOf(exchange);
    long stated = 0;
    if (body.length() >= Long.BYTES + 2 && encoding.contains("gzip")) {
      stated = Integer.toUnsignedLong(Bytes.getInt(body.array(), body.end() - Integer.BYTES));
    } else if (encoding.contains("snappy")) {
      stated = (long) TYPICAL_SNAPPY_RATIO * body.length();
    }
    return Math.max(stated, body.length());
  }

  /** It is used by one thread at a time, as its request is handed on. */
  private final class RequestClock implements LineClock {
    private final String token;
    private ArrivalTimes.@Nullable Times times;

    RequestClock(String token) {
      this.token = token;
    }

    void giveBack() {
      if (times != null) {
        times.giveBack();
        times = null;
      }
    }

    @Override
    public long nowNanos() {
      return arrivalTimes.nowNanos();
    }

    @Override
    public IntToLongFunction reserve(int count) {
      GatewayIdentity self = link.identity();
      if (self == null) {
        throw new HttpException(503, link.explain("the gateway is starting"));
      }
      // A request that was broken off is parsed again.
      giveBack();
      times = arrivalTimes.reserve(self, token, count);
      return times;
    }
  }

  /** A write from when its body is whole until it is in the mailbox, or is answered. */
  private final class Request implements Parsers.Job {
    private final HttpExchange exchange;
    private final Decoder decoder;
    private final Style style;
    private final RestoreGate.@Nullable Passage passage;
    private final long arrivedNanos;

    Request(
        HttpExchange exchange,
        Decoder decoder,
        Style style,
        RestoreGate.@Nullable Passage passage) {
      this.passage = passage;
      this.exchange = exchange;
      this.decoder = decoder;
      this.style = style;
      arrivedNanos = GatewayNode.arrivalOf(exchange.readNanos(), exchange.held());
    }

    @Override
    public void parse(WriteParser parser, Slice body) {
      try {
        post(parser, body);
      } catch (BodyException bad) {
        reject(bad.tooLarge() ? 413 : 400, bad);
      } catch (HttpException bad) {
        if (bad.status() == 503) {
          refuse(String.valueOf(bad.getMessage()));
        } else {
          reject(bad.status(), bad);
        }
      } catch (RuntimeException | Error thrown) {
        if (thrown instanceof RuntimeException exception && Parsers.breaksOff(exception)) {
          throw thrown;
        }
        LOG.error("{} failed", exchange.path(), thrown);
        exchange.fail(500, "internal error: " + thrown);
      }
    }

    private void post(WriteParser parser, Slice body) {
      long beganNanos = System.nanoTime();
      WriteParameters parameters = new WriteParameters(exchange);
      boolean acceptsPartial = parameters.acceptsPartial();
      String takenOff = replicaLabel;
      parser.setRevision(parameters.revision());
      parser.setExpiry(expiry.current(takenOff, exchange.caller().name()));
      parser.setReplicaLabel(takenOff);
      parser.setKnownKeys(seriesCounted.contains(exchange.caller().name()) ? null : knownKeys);
      parser.setRepeatingRowsBytes(repeatingRowsBytes);

      Parsed parsed = decoder.decode(parser, parameters, body);
      rejectedLines.add(parsed.rejected());
      Answer answer = new Answer(exchange, parsed, afterGivenTimes(parsed), link);
      if (parsed.rejected() > 0 && !acceptsPartial) {
        throw new HttpException(
            400, "nothing was stored, as accept_partial is false: " + answer.causes());
      }
      PackedRows rows = packers.get().pack(parsed.rows());
      long parsedNanos = System.nanoTime();
      queueing.recordNanos(beganNanos - exchange.readNanos());
      parsing.recordNanos(parsedNanos - beganNanos);
      var letter = new Mailbox.Letter(rows, arrivedNanos, parsedNanos, answer);
      if (passage == null || answer.points() == 0) {
        mailbox.post(letter);
      } else {
        passage.enter(exchange, style, () -> mailbox.post(letter));
      }
    }

    /**
     * The sender's next read must find its lines, and its next lines must come after them, also for
     * a reader of milliseconds.
     */
    private Style afterGivenTimes(Parsed parsed) {
      if (!parsed.hasUntimedLines()) {
        return style;
      }
      long aheadNanos = parsed.lastGivenNanos() - arrivalTimes.nowNanos();
      return new Style.Delayed(style, loop, loop.nowNanos() + aheadNanos + NANOS_PER_MILLI);
    }

    @Override
    public void refuse(String cause) {
      Answer.refuse(exchange, style, cause);
    }

    @Override
    public void refuseSlowly(String cause) {
      exchange.answerSlowly();
      refuse(cause);
    }

    @Override
    public boolean isBackFill(Slice body) {
      boolean backFill = startsAsBackFill(exchange, body);
      if (backFill) {
        exchange.markBulk();
      }
      return backFill;
    }

    @Override
    public String kind() {
      return exchange.path();
    }

    private void reject(int status, Exception cause) {
      rejectedBodies.increment();
      fail(exchange, style, status, "unable to parse the request: " + cause.getMessage());
    }
  }

  private static Slice slice(HttpExchange.Body body) {
    return new Slice(body.array(), body.offset(), body.length());
  }
}
