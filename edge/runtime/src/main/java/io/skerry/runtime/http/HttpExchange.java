package io.skerry.runtime.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.skerry.runtime.security.Access;
import io.skerry.runtime.security.Caller;
import io.skerry.runtime.security.Tokens;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * One request and its answer. It may be handed to any thread, except that {@link #body} is valid
 * only while the handler runs. The first answer wins and later ones are ignored.
 */
public final class HttpExchange {
  /** The content type of JSON answers. */
  public static final String JSON = "application/json";

  /** A view of a pooled array that is reused as soon as the handler returns. */
  public record Body(byte[] array, int offset, int length) {}

  private final HttpConnection connection;
  private final RequestHead head;
  private final AnswerHeaders answerHeaders = new AnswerHeaders();
  private final AtomicBoolean answered = new AtomicBoolean();
  private final CompletableFuture<Boolean> left = new CompletableFuture<>();
  private final long idleSinceNanos;
  private long readNanos;
  private long heldNanos;
  private boolean bulk;
  private boolean slow;
  private String path = "";
  private @Nullable String hostOfUrl;
  private SentParameters parameters = SentParameters.NONE;
  private Map<String, String> pathVariables = Map.of();
  private @Nullable Body body;
  private volatile @Nullable ResponseStream streamed;
  private Tokens.Grant grant = new Tokens.Grant(Caller.ANONYMOUS, Set.of());

  HttpExchange(HttpConnection connection, RequestHead head, long idleSinceNanos) {
    this.idleSinceNanos = idleSinceNanos;
    this.connection = connection;
    this.head = head;
  }

  public String method() {
    return head.method;
  }

  /** When the last of the request was read, by {@link System#nanoTime}. */
  public long readNanos() {
    return readNanos;
  }

  /**
   * The longest that any part of it can have waited on this machine to be read: for the connection
   * to be accepted, behind other requests, or for a paused or starved thread. It may be up to half
   * a second too long.
   */
  public Duration held() {
    return Duration.ofNanos(heldNanos);
  }

  /** The earliest that all of it can have been here. */
  public long unreadSinceNanos() {
    return readNanos - heldNanos;
  }

  /** How long ago it can have been sent, if the network has held it up on its connection. */
  public Duration greatestAge() {
    return Duration.ofNanos(System.nanoTime() - idleSinceNanos);
  }

  /** Who sent it, as far as can be told: the same for one program on one host with one token. */
  public int sender() {
    return Objects.hash(connection.remoteHost(), header("authorization"), header("user-agent"));
  }

  /**
   * Has this connection's next request read by threads that no prompt client waits for. Call it
   * from the handler.
   */
  public void markBulk() {
    bulk = true;
  }

  /**
   * Holds the answer back for some seconds. A client that is refused at once sends again at once,
   * and reading its bodies takes time from the others. Call it from the thread that answers.
   */
  public void answerSlowly() {
    slow = true;
  }

  boolean isBulk() {
    return bulk;
  }

  /** Whom the request's token stands for. */
  public Caller caller() {
    return grant.caller();
  }

  /** Whether its token also has this access, beyond what the route needs. */
  public boolean allows(Access access) {
    return grant.isOfKind(access);
  }

  /** The address that the request came from. */
  public String remoteHost() {
    InetAddress host = connection.remoteHost();
    return host == null ? "" : host.getHostAddress();
  }

  /** The path as sent, without the query. */
  public String path() {
    return path;
  }

  /**
   * Whether it is to InfluxDB 2's API, whose clients look for an error where {@link #fail} puts it.
   */
  public boolean isOfInflux2() {
    return path.startsWith("/api/v2/");
  }

  /** The decoded segment that matched {@code {name}} in the route's path. */
  public String pathVariable(String name) {
    String value = pathVariables.get(name);
    if (value == null) {
      throw new IllegalArgumentException("the route has no variable " + name);
    }
    return value;
  }

  /** The value of a parameter that may have only one, so that no other is silently ignored. */
  public @Nullable String parameter(String name) {
    List<String> values = parameters(name);
    if (!values.isEmpty() && Collections.frequency(values, values.getFirst()) < values.size()) {
      throw new HttpException(400, "the parameter " + name + " is given with different values");
    }
    return values.isEmpty() ? null : values.getFirst();
  }

  /** Every value of a parameter, those of the URL before those of a form. */
  public List<String> parameters(String name) {
    return parameters.values(name);
  }

  /**
   * The result of a reader that looks only at the parameters and at the caller's db. A request that
   * repeats both may get an earlier result of the same reader object, so results must be immutable.
   */
  public <T> T derive(Function<HttpExchange, T> reader) {
    return parameters.derive(reader, this);
  }

  public Set<String> parameterNames() {
    return parameters.names();
  }

  /** The first value of a request header, whatever the case of its name. */
  public @Nullable String header(String name) {
    return hostOfUrl != null && name.equalsIgnoreCase("host") ? hostOfUrl : head.header(name);
  }

  /** A header that says who is asking, so that differing values are refused. */
  @Nullable String onlyHeader(String name) {
    String first = header(name);
    if (first != null && head.hasOtherValue(name, first)) {
      throw new HttpException(400, "the request has " + name + " twice, with different values");
    }
    return first;
  }

  /** The body as sent, still compressed if it was. */
  public Body body() {
    if (body == null) {
      throw new IllegalStateException("the body is valid only while the handler runs");
    }
    return body;
  }

  /** Sets a header of the coming answer. Call it on the thread that then answers. */
  public HttpExchange setHeader(String name, String value) {
    if (!answered.get()) {
      answerHeaders.set(name, value);
    }
    return this;
  }

  /** Answers with no body. */
  public void respond(int status) {
    if (status != 204 || slow) {
      send(status, null, new byte[0]);
    } else if (answered.compareAndSet(false, true)) {
      connection.sendNoContent(answerHeaders);
    }
  }

  /** Answers with a body, which the caller must not change afterwards. */
  public void respond(int status, String contentType, byte[] content) {
    send(status, contentType, content);
  }

  /** Answers with text in UTF-8. */
  public void respond(int status, String contentType, String content) {
    send(status, contentType, content.getBytes(UTF_8));
  }

  /** Answers {@code {"status":"error","error":message}}. */
  public void fail(int status, String message) {
    StringBuilder json = new StringBuilder("{\"status\":\"error\",\"error\":\"");
    JsonStringEncoder.getInstance().quoteAsString(message, json);
    if (status == 401 || status == 403 || isOfInflux2()) {
      // InfluxDB 2's clients show only this member.
      JsonStringEncoder.getInstance().quoteAsString(message, json.append("\",\"message\":\""));
    }
    fail(status, message, json.append("\"}\n").toString());
  }

  /**
   * Answers with an error's JSON, or with its message in MessagePack if the client asks for that.
   * InfluxDB's Java client would otherwise repeat a write whose error it cannot read.
   */
  public void fail(int status, String message, String json) {
    if (MessagePacks.areWantedBy(this)) {
      respond(status, MessagePacks.TYPE, MessagePacks.encode(Map.of("error", message)));
    } else {
      respond(status, JSON, json);
    }
  }

  /** Starts an answer of unknown length, to be written from a thread that may block. */
  public ResponseStream stream(int status, String contentType) {
    if (!answered.compareAndSet(false, true)) {
      throw new IllegalStateException("the request is already answered");
    }
    HttpHeaders responseHeaders = answerHeaders.forNetty();
    responseHeaders.set(HttpHeaderNames.CONTENT_TYPE, contentType);
    boolean gzip = negotiateGzip(contentType, responseHeaders);
    ResponseStream stream =
        connection.stream(
            new DefaultHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), responseHeaders),
            head.version);
    if (gzip) {
      stream.compress();
    }
    streamed = stream;
    return stream;
  }

  /** How long in all a streamed answer has waited for its client; zero unless it is waiting now. */
  public Duration waitForClient() {
    ResponseStream stream = streamed;
    return stream == null ? Duration.ZERO : stream.waitForClient();
  }

  /** The most of a streamed answer that its client can have read so far. */
  public long streamedBytes() {
    ResponseStream stream = streamed;
    return stream == null ? 0 : stream.sentBytes();
  }

  /** Breaks the answer off if it is waiting for its client, and says whether it did. */
  public boolean stopWaitingForClient() {
    ResponseStream stream = streamed;
    return stream != null && stream.stopWaiting();
  }

  public boolean answered() {
    return answered.get();
  }

  /** Whether the connection closed before the answer was complete. */
  public boolean clientLeft() {
    return left.isDone();
  }

  /**
   * Says, on another thread, whether the client was still there at some moment after this call.
   * {@link #clientLeft} can lag: a process that was paused reads a request before the end of its
   * connection.
   */
  public void checkClientWaits(Consumer<Boolean> onResult) {
    connection.checkOpen(onResult);
  }

  /** Runs a brief action when {@link #clientLeft} turns true, or at once if it has. */
  public void onClientLeft(Runnable action) {
    var _ = left.thenRun(action);
  }

  private void send(int status, @Nullable String contentType, byte[] content) {
    if (!answered.compareAndSet(false, true)) {
      return;
    }
    HttpHeaders responseHeaders = answerHeaders.forNetty();
    if (contentType != null) {
      responseHeaders.set(HttpHeaderNames.CONTENT_TYPE, contentType);
      responseHeaders.set("x-content-type-options", "nosniff");
      if (status == 200
          && content.length >= GzipAnswers.BYTES_MIN
          && negotiateGzip(contentType, responseHeaders)) {
        content = GzipAnswers.compress(content);
      }
    }
    if (status == 503 && !responseHeaders.contains(HttpHeaderNames.RETRY_AFTER)) {
      responseHeaders.setInt(HttpHeaderNames.RETRY_AFTER, 1);
    }
    if (status != 204) {
      responseHeaders.setInt(HttpHeaderNames.CONTENT_LENGTH, content.length);
    }
    var response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(status),
            Unpooled.wrappedBuffer(content),
            responseHeaders,
            EmptyHttpHeaders.INSTANCE);
    if (slow) {
      connection.sendSlowly(response);
    } else {
      connection.send(response);
    }
  }

  /** Says whether the answer is to be compressed, and sets its headers to match. */
  private boolean negotiateGzip(String contentType, HttpHeaders responseHeaders) {
    responseHeaders.set(HttpHeaderNames.VARY, HttpHeaderNames.ACCEPT_ENCODING);
    boolean gzip = GzipAnswers.applies(header("accept-encoding"), contentType);
    if (gzip) {
      responseHeaders.set(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.GZIP);
    }
    return gzip;
  }

  /** Takes the URL apart, unless it is known. Throws the refusal of a bad one. */
  void parseTarget(KnownTargets known) {
    RequestTarget target = known.find(head.uri);
    if (target == null) {
      target = RequestTarget.pathOf(head.uri);
      path = target.path();
      target = target.withQuery();
      known.add(target);
    }
    path = target.path();
    parameters = target.parameters();
    hostOfUrl = target.host();
  }

  /** Takes one character for each byte. */
  void addParameters(String encoded) {
    parameters = parameters.plus(encoded);
  }

  /** Refuses the request now, where reading one of its parameters would later. */
  void checkParameters() {
    parameters.check();
  }

  /** A part has been read that came no earlier than this. */
  void noteRead(long arrivedNanos) {
    readNanos = System.nanoTime();
    heldNanos = Math.max(heldNanos, readNanos - arrivedNanos);
  }

  void setGrant(Tokens.Grant authorized) {
    grant = authorized;
  }

  void setPathVariables(Map<String, String> variables) {
    pathVariables = variables;
  }

  void setBody(@Nullable Body body) {
    this.body = body;
  }

  void markClientLeft() {
    left.complete(true);
  }
}
