package io.skerry.runtime.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.util.concurrent.EventExecutor;
import io.skerry.runtime.Sockets;
import io.skerry.runtime.security.Access;
import io.skerry.runtime.security.Credentials;
import io.skerry.runtime.security.Tls;
import io.skerry.runtime.security.Tokens;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Listens on one port and serves a list of routes on I/O threads of its own. */
public final class HttpServer implements AutoCloseable {
  private static final int QUIET_ROUNDS = 100;

  /** How to listen. Port 0 picks a free one. */
  public record Options(
      InetSocketAddress address,
      int threads,
      HttpLimits limits,
      Supplier<Credentials> credentials) {
    public Tokens tokens() {
      return credentials.get().tokens();
    }

    @Nullable Tls tls() {
      return credentials.get().tls();
    }

    /** A plain server on a free loopback port. */
    public static Options local() {
      return new Options(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
          2,
          HttpLimits.withBodyBudget(256 << 20),
          () -> Credentials.withoutTls(Tokens.NONE));
    }
  }

  private final Options options;
  private final BodyBudget bodyBudget;
  private final BodyBudget headBudget;
  private final AnswerBudget answerBudget = new AnswerBudget(HttpLimits.UNSENT_BYTES);
  private final EventLoopGroup threads;
  private final EventLoopGroup bulkLoops;
  private final BatchingLoops batchingLoops;

  /** A loop accepts one client a turn, so one that naps would keep a crowd of them waiting. */
  private final EventLoopGroup acceptor = Sockets.newEventLoops("accept", 1);

  private final Channel listener;
  private final AtomicInteger connections = new AtomicInteger();
  private final Set<HttpConnection> served = ConcurrentHashMap.newKeySet();
  private final AtomicInteger requests = new AtomicInteger();
  private final KnownTargets targets = new KnownTargets();
  private final Router router;
  private volatile boolean closing;

  /** Starts to serve. */
  public HttpServer(Options options, List<Route> routes) {
    this.options = options;
    this.router = new Router(routes);
    this.bodyBudget = new BodyBudget(options.limits());
    this.headBudget =
        new BodyBudget(options.limits().headBudgetBytes(), options.limits().slowBody());
    this.threads = Sockets.newPacedEventLoops("http", options.threads());
    this.bulkLoops = Sockets.newEventLoops("http-bulk", options.threads());
    this.batchingLoops = new BatchingLoops(options.threads(), System.nanoTime());
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(acceptor, threads)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(ChannelOption.RECVBUF_ALLOCATOR, new SharedReadBuffer())
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    open(channel);
                  }
                });
    this.listener = Sockets.listen(bootstrap, options.address());
  }

  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  public int openConnections() {
    return connections.get();
  }

  /** The memory held by request bodies that are still arriving. */
  public long bodyBytes() {
    return bodyBudget.usedBytes();
  }

  /**
   * Stops listening, tells each client with its next answer to go elsewhere, and waits until no
   * request has been open for a second. Then it closes the idle connections, since a process takes
   * long enough to exit for a client to send on one and get no answer. Returns when no connection
   * is left, or the time is up.
   */
  public void drain(Duration patience) {
    closing = true;
    listener.close().awaitUninterruptibly();
    long deadline = System.nanoTime() + patience.toNanos();
    int quietRounds = 0;
    while (connections.get() > 0 && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
      quietRounds = requests.get() == 0 ? quietRounds + 1 : 0;
      if (quietRounds == QUIET_ROUNDS) {
        served.forEach(HttpConnection::closeIfIdle);
      }
    }
  }

  /** Closes every connection at once. */
  @Override
  public void close() {
    acceptor.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    bulkLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    batchingLoops.close();
  }

  EventLoopGroup bulkLoops() {
    return bulkLoops;
  }

  private void open(SocketChannel channel) {
    var _ = channel.closeFuture().addListener(_ -> connections.decrementAndGet());
    if (connections.incrementAndGet() > options.limits().connections()) {
      var _ = channel.close();
      return;
    }
    Tls tls = options.tls();
    if (tls != null) {
      channel.pipeline().addLast(Leftovers.tlsHandler(tls.server().newEngine(channel.alloc())));
    }
    channel.pipeline().addLast(answerBudget.newAccount(channel));
    HttpDecoderConfig decoding =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(HttpLimits.LINE_BYTES)
            .setMaxHeaderSize(HttpLimits.HEADER_BYTES)
            .setMaxChunkSize(SharedReadBuffer.BYTES);
    RequestDecoder decoder = new RequestDecoder(decoding);
    HttpConnection connection = new HttpConnection(this, channel, decoder);
    decoder.setShortcut(connection);
    channel.pipeline().addLast(decoder, connection.newEncoder(), connection);
    served.add(connection);
    var _ = channel.closeFuture().addListener(_ -> served.remove(connection));
  }

  /** Finds the route and checks the token, or throws the refusal. */
  Route admit(HttpExchange exchange) {
    exchange.parseTarget(targets);
    List<Router.Match> matches;
    try {
      matches = router.find(exchange.path());
    } catch (IllegalArgumentException badEscape) {
      throw new HttpException(400, "the path has a bad percent escape");
    }
    if (matches.isEmpty()) {
      throw new HttpException(404, "no such endpoint: " + exchange.path());
    }
    for (Router.Match match : matches) {
      if (match.route().methods().contains(exchange.method())) {
        authorize(exchange, match.route());
        exchange.setPathVariables(match.variables());
        return match.route();
      }
    }
    String allowed =
        String.join(
            ", ", matches.stream().flatMap(match -> match.route().methods().stream()).toList());
    exchange.setHeader("allow", allowed);
    throw new HttpException(405, exchange.path() + " takes " + allowed);
  }

  private void authorize(HttpExchange exchange, Route route) {
    ForeignPages.refuse(exchange, route.access(), options);
    Access needed = route.access();
    if (needed != Access.OPEN) {
      Tokens.Grant grant =
          options.tokens().required() ? grantFor(exchange, route) : Tokens.Grant.EVERYTHING;
      exchange.setGrant(
          new Tokens.Grant(Tenant.confine(grant.caller(), exchange, needed), grant.kinds()));
    }
  }

  private Tokens.Grant grantFor(HttpExchange exchange, Route route) {
    Access needed = route.access();
    Tokens.Grant grant = options.tokens().find(authorization(exchange, route)).orElse(null);
    if (grant == null) {
      exchange.setHeader("www-authenticate", "Basic realm=\"skerry\", charset=\"UTF-8\"");
      throw unauthorized(401, "the token is missing or unknown");
    } else if (!grant.isOfKind(needed)) {
      throw unauthorized(403, "this needs a token with " + needed.kind() + " access");
    }

    String db = grant.caller().db();
    if (db != null && !(needed.keepsToDb() && namesOnly(db, exchange))) {
      throw unauthorized(403, "this token is only for the db " + db);
    }
    return grant;
  }

  /** InfluxDB's Java client for 1.x repeats a request in silence unless it finds these words. */
  private static HttpException unauthorized(int status, String cause) {
    return new HttpException(status, "authorization failed: " + cause);
  }

  /** Whether the URL names no other db, by itself or as a bucket, which may be {@code db/rp}. */
  private static boolean namesOnly(String db, HttpExchange exchange) {
    return exchange.parameters("db").stream().allMatch(named -> named.isEmpty() || named.equals(db))
        && exchange.parameters("bucket").stream()
            .allMatch(named -> named.isEmpty() || named.equals(db) || named.startsWith(db + "/"));
  }

  Channel listener() {
    return listener;
  }

  HttpLimits limits() {
    return options.limits();
  }

  BatchingLoops batchingLoops() {
    return batchingLoops;
  }

  EventExecutor acceptor() {
    return acceptor.next();
  }

  BodyBudget bodyBudget() {
    return bodyBudget;
  }

  BodyBudget headBudget() {
    return headBudget;
  }

  boolean closing() {
    return closing;
  }

  void requestBegan() {
    requests.incrementAndGet();
  }

  void requestEnded() {
    requests.decrementAndGet();
  }

  /**
   * InfluxDB 1's agents may log in with {@code u=} and {@code p=}, where the token is the password.
   */
  private static @Nullable String authorization(HttpExchange exchange, Route route) {
    boolean forAgents = route.access() == Access.WRITE || route.access() == Access.ANY;
    String password = forAgents ? exchange.parameter("p") : null;
    return password == null || password.isEmpty()
        ? exchange.onlyHeader("Authorization")
        : "Bearer " + password;
  }
}
