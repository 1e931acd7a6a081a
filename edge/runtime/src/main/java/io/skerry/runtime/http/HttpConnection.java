package io.skerry.runtime.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.skerry.runtime.Sockets;
import io.skerry.runtime.security.Access;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Locale;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one connection's requests, one at a time and in order. All state belongs to the channel's
 * event loop. The socket is still read while a handler works, to notice a client that leaves, but
 * no further once a pipelined request is waiting. Between requests it may move to another loop, as
 * {@link LoopChoice} says.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter implements RequestDecoder.Shortcut {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final Duration NO_DEADLINE = Duration.ofDays(365);

  private static final int SCREENED_BYTES = 2 << 10;
  private static final int UNSCREENED_BODY_BYTES = 32 << 10;

  /** Slow answers leave together in such steps, which saves waking the loop for each. */
  private static final long SLOW_STEP_NANOS = 25_000_000;

  /** The request in hand. It is over once it is both received and its answer written. */
  private static final class Call {
    final HttpExchange exchange;
    final RequestHead head;
    @Nullable Route route;

    /** Null once the body is unwanted. */
    @Nullable BodyBuffer body;

    /** Whether its client may send another after it, whatever the answer says. */
    final boolean mayBeFollowed;

    boolean keepAlive;

    /** Whether it was sent a 100, which may still be on its way to the socket. */
    boolean invited;

    boolean screened;
    boolean received;
    boolean written;

    Call(HttpExchange exchange, RequestHead head, boolean mayBeFollowed) {
      this.exchange = exchange;
      this.head = head;
      this.mayBeFollowed = mayBeFollowed;
      this.keepAlive = mayBeFollowed;
    }

    /**
     * A client that ends its input may still wait, or may have left, and TCP does not say which.
     * That is how a query or an operator's change is given up. The rest are harmless to finish.
     */
    boolean outlivesInput() {
      return route == null || route.access() == Access.WRITE || route.access() == Access.OPEN;
    }

    void dropBody() {
      if (body != null) {
        body.release();
        body = null;
      }
    }
  }

  private final HttpServer server;
  private final SocketChannel channel;
  private final boolean plain;
  private final LoopChoice loops;
  private final UnreadBytes unread;
  private final RequestDecoder decoder;
  private final HeadMemory heads;
  private final ArrayDeque<ParkedPart> pipelined = new ArrayDeque<>(0);
  private @Nullable Call call;
  private @Nullable Future<?> deadlineCheck;
  private @Nullable Future<?> slowAnswer;
  private long deadlineNanos;
  private boolean resuming;
  private int pipelinedRequests;

  /** Whether requests were dropped. The answer to the last one before them ends the connection. */
  private boolean overflowed;

  /** When its client can have opened it, or it last had no request in hand or waiting. */
  private long idleSinceNanos;

  private boolean moving;
  private boolean inputEnded;

  HttpConnection(HttpServer server, SocketChannel channel, RequestDecoder decoder) {
    this.server = server;
    this.decoder = decoder;
    idleSinceNanos =
        System.nanoTime() - Sockets.ageNanos(channel) - Sockets.handshakeNanos(channel);
    heads = new HeadMemory(server.headBudget(), () -> onLoop(this::closeForRoom));
    this.channel = channel;
    plain = channel.pipeline().get(SslHandler.class) == null;
    unread = new UnreadBytes(channel);
    channel.pipeline().addFirst(unread);
    loops = new LoopChoice(channel.eventLoop(), server.batchingLoops(), server.bulkLoops());
  }

  /** An encoder for this connection's answers, which leaves out the body of one to HEAD. */
  HttpResponseEncoder newEncoder() {
    return new HttpResponseEncoder() {
      @Override
      protected boolean isContentAlwaysEmpty(HttpResponse head) {
        return (call != null && call.exchange.method().equals("HEAD"))
            || super.isContentAlwaysEmpty(head);
      }
    };
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    var _ = channel.closeFuture().addListener(_ -> releaseSoon());
    allow(server.limits().idle());
    watchDeadline();
  }

  private void watchDeadline() {
    long period = server.limits().transfer().toNanos() / 6;
    deadlineCheck =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(this::checkDeadline, period, period, NANOSECONDS);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    noteRead();
    overflowed |= message instanceof HttpRequest && pipelinedRequests == HttpLimits.PIPELINED;
    if (overflowed) {
      ReferenceCountUtil.release(message);
    } else if ((call != null && call.received) || !pipelined.isEmpty() || moving) {
      park((HttpObject) message);
      unread.stopReading();
    } else {
      accept((HttpObject) message, unread.sinceNanos());
    }
  }

  @Override
  public boolean isIdle() {
    return call == null && pipelined.isEmpty() && !moving && !overflowed && channel.isActive();
  }

  @Override
  public void acceptWhole(RequestHead head, ByteBuf body) {
    noteRead();
    Call current = open(head, /* mayBeFollowed= */ true);
    current.received = true;
    try {
      current.exchange.noteRead(unread.sinceNanos());
      dispatch(current, admit(current, body.readableBytes()), WholeBody.of(body));
    } catch (RuntimeException thrown) {
      refuse(current, thrown);
    }
    endIfOver(current);
  }

  private void noteRead() {
    if (channel.eventLoop() instanceof BatchingLoop loop) {
      loop.noteRead();
    }
  }

  /** One request may always wait, since the answer before it may have promised to keep alive. */
  private void park(HttpObject part) {
    var parked = ParkedPart.of(part, unread.sinceNanos(), server.bodyBudget());
    if (part instanceof HttpRequest && !parked.fits() && pipelinedRequests > 0) {
      overflowed = true;
      ReferenceCountUtil.release(parked.part());
    } else {
      pipelinedRequests += part instanceof HttpRequest ? 1 : 0;
      pipelined.add(parked);
    }
  }

  private ParkedPart unpark() {
    ParkedPart next = pipelined.remove();
    pipelinedRequests -= next.part() instanceof HttpRequest ? 1 : 0;
    server.bodyBudget().releaseParked(next.bytes());
    return next;
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (channel.isActive() && !heads.setDecoderBytes(decoder.heapBytes())) {
      closeForRoom();
    }
    if (call != null && call.body != null && !call.screened) {
      screen(call, call.body);
    }
    if (channel.eventLoop() instanceof BatchingLoop loop) {
      if (call != null && !call.received) {
        loop.notePartialBody();
      }
      loop.writeAnswers();
    }
  }

  private void dropPipelined() {
    overflowed = true;
    while (!pipelined.isEmpty()) {
      ReferenceCountUtil.release(unpark().part());
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      unread.stopReading();
      closeIfDeserted();
    }
  }

  /** Once the input has ended, only whole requests that outlive it keep the connection open. */
  private void closeIfDeserted() {
    boolean unanswerable = (call == null || !call.received) && pipelined.isEmpty();
    if (inputEnded && (unanswerable || (call != null && !call.outlivesInput()))) {
      close();
    }
  }

  /**
   * Netty tells no handler of a close that falls into a move between loops, so this follows the
   * close itself. It waits for the task in hand, which may be the one that closed.
   */
  private void releaseSoon() {
    EventLoop loop = channel.eventLoop();
    if (!loop.isShutdown()) {
      loop.execute(() -> onLoop(this::release));
    }
  }

  private void release() {
    stopWatching();
    dropPipelined();
    heads.release();
    if (slowAnswer != null) {
      slowAnswer.cancel(false);
    }
    Call last = call;
    if (last != null) {
      call = null;
      last.dropBody();
      server.requestEnded();
      last.exchange.markClientLeft();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("closing the connection from {}", channel.remoteAddress(), cause);
    close();
  }

  private void accept(HttpObject part, long arrivedNanos) {
    if (!channel.isActive()) {
      ReferenceCountUtil.release(part);
      return;
    }
    if (part instanceof HttpRequest request) {
      var _ = open(RequestHead.of(request), HttpUtil.isKeepAlive(request));
      allow(server.limits().transfer());
    }
    Call current = call;
    try {
      if (current != null) {
        current.exchange.noteRead(arrivedNanos);
        advance(current, part);
      }
    } catch (RuntimeException thrown) {
      refuse(requireNonNull(current), thrown);
    } finally {
      ReferenceCountUtil.release(part);
    }
    if (current != null) {
      endIfOver(current);
    }
  }

  private Call open(RequestHead head, boolean mayBeFollowed) {
    call = new Call(new HttpExchange(this, head, idleSinceNanos), head, mayBeFollowed);
    server.requestBegan();
    return call;
  }

  private void advance(Call current, HttpObject part) {
    if (part.decoderResult().isFailure()) {
      // The decoder has lost its place, so nothing more can be read from this connection.
      current.received = true;
      current.keepAlive = false;
      throw malformed(part.decoderResult().cause());
    }
    if (part instanceof HttpRequest request) {
      begin(current, request);
    }
    if (part instanceof HttpContent content) {
      current.received = part instanceof LastHttpContent;
      if (current.body != null) {
        if (current.received) {
          dispatch(current, requireNonNull(current.route), current.body.end(content.content()));
        } else {
          current.body.append(content.content());
        }
      }
    }
  }

  /**
   * After an outage, thousands of senders begin their backlogs at one moment. Only a body that the
   * socket has not given whole would hold memory for long.
   */
  private void screen(Call current, BodyBuffer body) {
    Route route = requireNonNull(current.route);
    current.screened = body.limitBytes() - body.missingBytes() >= SCREENED_BYTES;
    if (current.screened
        && body.limitBytes() > UNSCREENED_BODY_BYTES
        && server.bodyBudget().crowded()
        && body.startsWith(start -> route.bulk().test(current.exchange, start))) {
      body.markBulk();
      current.exchange.markBulk();
      if (!server.bodyBudget().takeTurnForBulk()) {
        refuse(current, 503, BodyBuffer.NO_ROOM);
      }
    }
  }

  private void begin(Call current, HttpRequest request) {
    // A client that waits for leave to send its body may never send it after a refusal, so until
    // that leave is given, an answer also ends the connection.
    boolean waitsForLeave = HttpUtil.is100ContinueExpected(request);
    boolean keepAlive = current.keepAlive;
    current.keepAlive = keepAlive && !waitsForLeave;

    long announced = HttpUtil.getContentLength(request, -1L);
    Route route = admit(current, announced);
    current.keepAlive = keepAlive;
    current.body =
        new BodyBuffer(
            server.bodyBudget(),
            announced < 0 ? route.maxBodyBytes() : (int) announced,
            announced >= 0,
            () -> onLoop(() -> shed(current, BodyBuffer.NO_ROOM)));
    if (waitsForLeave) {
      current.invited = true;
      var _ =
          channel.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  /** Finds the route, or throws the refusal. */
  private Route admit(Call current, long announcedBytes) {
    heads.addHead(current.head, decoder.lineBytes());
    Route route = server.admit(current.exchange);
    current.route = route;
    loops.noteRequest(route);
    if (announcedBytes > route.maxBodyBytes()) {
      throw BodyBuffer.tooLarge(route.maxBodyBytes());
    }
    return route;
  }

  private void dispatch(Call current, Route route, HttpExchange.Body body) {
    HttpExchange exchange = current.exchange;
    allow(NO_DEADLINE);
    if (!heads.setInUse(true)) {
      throw new HttpException(503, HeadMemory.NO_ROOM);
    }
    if (route.form() && body.length() > 0) {
      if (!isForm(exchange)) {
        throw new HttpException(
            400, "parameters in a body must be application/x-www-form-urlencoded, uncompressed");
      }
      String form = new String(body.array(), body.offset(), body.length(), ISO_8859_1);
      heads.addParameters(form);
      exchange.addParameters(form);
    }
    // A write is refused by its handler, in the words that keep its clients from repeating it.
    if (route.access() != Access.WRITE) {
      exchange.checkParameters();
    }
    exchange.setBody(body);
    try {
      route.handler().handle(exchange);
    } finally {
      exchange.setBody(null);
      current.dropBody();
    }
  }

  private static void shed(Call current, String cause) {
    if (current.body != null) {
      refuse(current, 503, cause);
    }
  }

  /** Only the connection's end frees a head. A request that is running still gets its answer. */
  private void closeForRoom() {
    Call current = call;
    if (current != null) {
      current.keepAlive = false;
      shed(current, HeadMemory.NO_ROOM);
    }
    if (current == null || !current.received) {
      close();
    }
  }

  private static void refuse(Call current, RuntimeException thrown) {
    if (thrown instanceof HttpException refusal) {
      refuse(current, refusal.status(), String.valueOf(refusal.getMessage()));
    } else {
      LOG.error("{} failed", current.exchange.path(), thrown);
      refuse(current, 500, "internal error: " + thrown);
    }
  }

  private static void refuse(Call current, int status, String message) {
    if (status == 503 && current.body != null && current.body.isBulk()) {
      current.exchange.answerSlowly();
    }
    current.dropBody();
    if (current.route == null || status == 500) {
      current.exchange.fail(status, message);
    } else if (!current.exchange.answered()) {
      current.route.refusal().send(current.exchange, status, message);
    }
  }

  /** Null if the client left before it could be asked. */
  @Nullable InetAddress remoteHost() {
    InetSocketAddress remote = channel.remoteAddress();
    return remote == null ? null : remote.getAddress();
  }

  /** Sends a whole answer. Called from any thread. */
  void send(HttpResponse response) {
    answer(() -> writeWhole(response));
  }

  /** Sends a 204. Called from any thread. */
  void sendNoContent(AnswerHeaders headers) {
    answer(() -> writeNoContent(headers));
  }

  private void answer(Runnable write) {
    if (channel.eventLoop() instanceof BatchingLoop loop && !loop.inEventLoop()) {
      loop.answer(() -> onLoop(write));
    } else {
      onLoop(write);
    }
  }

  private void writeWhole(HttpResponse response) {
    markKeepAlive(response);
    writeLast(response);
  }

  private void writeNoContent(AnswerHeaders headers) {
    Call current = call;
    if (current == null
        || !plain
        || current.invited
        || !keepsAlive(current)
        || !current.head.version.isKeepAliveDefault()) {
      writeWhole(
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1,
              HttpResponseStatus.NO_CONTENT,
              Unpooled.EMPTY_BUFFER,
              headers.forNetty(),
              EmptyHttpHeaders.INSTANCE));
      return;
    }
    ByteBuf rest = NoContent.send(channel, headers);
    if (rest != null) {
      awaitWritten(current, channel.pipeline().context(decoder).writeAndFlush(rest));
    } else {
      current.written = true;
      endIfOver(current);
    }
  }

  /**
   * The same after 2 to 4 s. The delays vary, so that clients do not return together. The rest of
   * the request is left to the loops for bulk, since other clients' connections begin on this one.
   */
  void sendSlowly(HttpResponse response) {
    onLoop(
        () -> {
          long nanos = ThreadLocalRandom.current().nextLong(2_000_000_000L, 4_000_000_000L);
          nanos -= Math.floorMod(System.nanoTime() + nanos, SLOW_STEP_NANOS);
          if (call != null) {
            slowAnswer = channel.eventLoop().schedule(() -> send(response), nanos, NANOSECONDS);
            if (!moving && !resuming) {
              moveTo(loops.bulk());
            }
          }
        });
  }

  /** Sends the head of a streamed answer. Called from any thread. */
  ResponseStream stream(HttpResponse head, HttpVersion asked) {
    boolean chunked = !asked.equals(HttpVersion.HTTP_1_0);
    HttpUtil.setTransferEncodingChunked(head, chunked);
    if (!chunked) {
      channel.pipeline().addLast(new UnframedAnswer());
    }
    onLoop(
        () -> {
          if (call != null) {
            call.keepAlive &= chunked;
          }
          markKeepAlive(head);
          var _ = channel.writeAndFlush(head);
        });
    return new ResponseStream(
        channel,
        server.limits().transfer(),
        () -> onLoop(() -> writeLast(LastHttpContent.EMPTY_LAST_CONTENT)));
  }

  /**
   * Says whether the connection is open after the socket has been polled afresh. A scheduled task
   * runs only after the loop's next poll. Called from any thread.
   */
  void checkOpen(Consumer<Boolean> onResult) {
    onLoop(
        () -> {
          var _ =
              channel
                  .eventLoop()
                  .schedule(() -> onResult.accept(channel.isActive()), 1, NANOSECONDS);
        });
  }

  /** Closes the connection unless a request is in hand. Called from any thread. */
  void closeIfIdle() {
    onLoop(
        () -> {
          if (!moving && call == null && pipelined.isEmpty()) {
            close();
          }
        });
  }

  private void markKeepAlive(HttpResponse head) {
    if (call != null) {
      call.keepAlive = keepsAlive(call);
      HttpUtil.setKeepAlive(head.headers(), call.head.version, call.keepAlive);
    }
  }

  private boolean keepsAlive(Call current) {
    return current.keepAlive && !server.closing() && !(overflowed && pipelinedRequests == 0);
  }

  private void writeLast(HttpObject last) {
    Call current = call;
    if (current != null) {
      awaitWritten(current, channel.writeAndFlush(last));
    }
  }

  private void awaitWritten(Call current, ChannelFuture last) {
    allow(server.limits().transfer());
    var _ =
        last.addListener(
            write -> {
              if (write.isSuccess()) {
                current.written = true;
                endIfOver(current);
              } else {
                close();
              }
            });
  }

  /**
   * After an early refusal the rest of the body is still read and dropped, since closing on unread
   * bytes resets the connection and can destroy the answer.
   */
  private void endIfOver(Call current) {
    if (!current.equals(call) || !current.received || !current.written) {
      return;
    }
    call = null;
    heads.endRequest();
    server.requestEnded();
    allow(server.limits().idle());
    if (!current.keepAlive && current.mayBeFollowed && !inputEnded && channel.isActive()) {
      dropPipelined();
      allow(server.limits().transfer());
      LingeringClose.begin(channel);
    } else if (!current.keepAlive || (inputEnded && pipelined.isEmpty())) {
      close();
    } else if (!pipelined.isEmpty() && !resuming) {
      resuming = true;
      channel.eventLoop().execute(this::resume);
    } else if (!resuming) {
      idleSinceNanos = System.nanoTime();
      moveTo(current.exchange.isBulk() ? loops.bulk() : loops.next());
    }
  }

  /** Nothing is accepted from here until the new loop has the channel. */
  private void moveTo(EventLoop next) {
    if (next.inEventLoop()) {
      return;
    }
    moving = true;
    stopWatching();
    unread.stopReading();
    var _ = channel.deregister().addListener(_ -> register(next));
  }

  private void register(EventLoop next) {
    if (channel.isActive()) {
      var _ = next.register(channel).addListener(_ -> arrive());
    }
  }

  private void arrive() {
    if (channel.isActive()) {
      moving = false;
      watchDeadline();
      resuming = true;
      resume();
    }
  }

  private void stopWatching() {
    if (deadlineCheck != null) {
      deadlineCheck.cancel(false);
    }
  }

  private void resume() {
    while (!pipelined.isEmpty() && (call == null || !call.received)) {
      ParkedPart next = unpark();
      if (!next.fits() && call != null && call.body != null) {
        refuse(call, 503, BodyBuffer.NO_ROOM);
      }
      accept(next.part(), next.arrivedNanos());
      closeIfDeserted();
    }
    resuming = false;
    if (pipelined.isEmpty() && !overflowed && !inputEnded) {
      unread.resumeReading();
    }
  }

  private void allow(Duration time) {
    deadlineNanos = System.nanoTime() + time.toNanos();
  }

  private void checkDeadline() {
    if (System.nanoTime() - deadlineNanos > 0) {
      if (call != null) {
        call.keepAlive = false;
        shed(call, "the body is arriving too slowly");
      }
      close();
    }
  }

  private void onLoop(Runnable action) {
    if (channel.eventLoop().inEventLoop()) {
      action.run();
    } else {
      // The channel may be on another loop by the time that this one runs the task.
      channel.eventLoop().execute(() -> onLoop(action));
    }
  }

  private void close() {
    var _ = channel.close();
  }

  private static boolean isForm(HttpExchange exchange) {
    String type = exchange.header("content-type");
    String encoding = exchange.header("content-encoding");
    return type != null
        && type.toLowerCase(Locale.ROOT).startsWith("application/x-www-form-urlencoded")
        && (encoding == null || encoding.equalsIgnoreCase("identity"));
  }

  private static HttpException malformed(Throwable cause) {
    return switch (cause) {
      case TooLongHttpLineException _ ->
          new HttpException(
              414, "the URL is over the limit of " + HttpLimits.LINE_BYTES + " bytes");
      case TooLongHttpHeaderException _ ->
          new HttpException(
              431,
              "the headers are over the limit of %d bytes, or more than %d"
                  .formatted(HttpLimits.HEADER_BYTES, HttpLimits.HEADERS));
      default -> new HttpException(400, "malformed HTTP: " + cause.getMessage());
    };
  }
}
